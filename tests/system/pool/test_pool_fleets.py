"""A fleet on a pool ends with the histories of an undisturbed one, or says which vehicles it has lost."""

import json
import os
import shlex
import signal

import pytest
from pools import can_make_networks
from running import eventually
from runs import summary_of

VEHICLE = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "gauge", program = ["./gauge.py"]}]
stream = [{name = "level", sender = "gauge", class = "control", bytes = 4, period_ms = 50}]
"""
# While the file `slow` exists, the vehicle crawls after its first second, so no test races it to its end.
GAUGE = """#!/usr/bin/python3
import os, pathlib, time, kestrel
slow = pathlib.Path({slow!r})
class Gauge(kestrel.Application):
    ticks = 0
    def on_view(self, view):
        if self.ticks == 0:
            self.on_timer()
    def on_timer(self):
        self.ticks += 1
        self.node.set_timer(self.ticks * kestrel.MS)
        if self.ticks % 50 == 25:
            self.node.submit("level", {payload})
        if self.ticks > 1000 and slow.exists():
            time.sleep(0.04)
kestrel.run(Gauge())
"""


class Fleet:
    def __init__(self, pool, *options, payload="self.ticks.to_bytes(4, 'little')"):
        self.pool, self.out, self.slow = pool, pool.folder / "pooled", pool.folder / "slow"
        (pool.folder / "vehicle.toml").write_text(VEHICLE)
        (pool.folder / "gauge.py").write_text(GAUGE.format(slow=str(self.slow), payload=payload))
        (pool.folder / "gauge.py").chmod(0o755)
        self.slow.touch()
        self.arguments = "fleet", "vehicle.toml", "--duration", 8, *options, "--out", self.out
        self.command = pool.submit(*self.arguments)
        self.command.says("on the pool")

    def await_roll(self, condition):
        def roll():
            vehicles = json.loads(self.pool.kestrel("status", self.out, "--json").stdout or "{}").get(
                "vehicles"
            )
            return vehicles if vehicles and all(map(condition, vehicles)) else None

        return eventually(roll, "the vehicles are as wanted", 300)

    def machine(self, name):
        return next(machine for machine in self.pool.machines if name.endswith(str(machine.folder)))

    def inject(self, vehicle, *fault):
        result = self.pool.kestrel("inject", self.out, "--vehicle", vehicle, *fault)
        assert result.returncode == 0, result.stderr

    def expect_exact_histories(self, *injections):
        """Each is what one machine gives for the same faults."""
        self.slow.unlink(missing_ok=True)
        self.command.wait(0)
        eventually(lambda: not list(self.pool.folder.glob("m*/jobs/*")), "the workers' copies go", 300)
        for run, count in zip(summary_of(self.out)["runs"], injections, strict=True):
            assert run["replay"].count("kind =") == count and "inexact" not in run["replay"]
            from_folder = "replay", self.out / run["folder"], "--out", "replay"
            for replay in shlex.split(run["replay"])[1:], from_folder:
                assert self.pool.kestrel(*replay).returncode == 0
                assert self.pool.kestrel("diff", "replay", self.out / run["folder"]).returncode == 0


def is_flying(vehicle):
    return vehicle["state"] == "running" and vehicle["time_s"] > 1


def without_wall_times(value):
    if isinstance(value, dict):
        return {key: without_wall_times(one) for key, one in value.items() if key != "wall_s"}
    return list(map(without_wall_times, value)) if isinstance(value, list) else value


def test_a_fleet_leaves_the_folder_that_one_machine_would(make_pool, root, six, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=2)
    (tmp_path / "faults.toml").write_text(
        'duration_s = 0.3\nfault = [{kind = "crash", node = "any", at_ms = 50}]'
    )
    fleet = (
        "fleet",
        six,
        "faults.toml",
        "--vehicles",
        3,
        "--vehicle-file",
        f"2={root}/examples/python/vehicle.toml",
    )
    status = pool.kestrel(*fleet, "--out", "alone").returncode
    for _ in range(2):
        pool.submit(*fleet, "--out", "pooled").wait(status)
        assert without_wall_times(summary_of(tmp_path / "pooled")) == without_wall_times(
            summary_of(tmp_path / "alone")
        )
    assert (tmp_path / "pooled/earlier/001/vehicle-003/summary.json").exists()
    assert not list(pool.servers[0].folder.glob("shelf/*"))
    for command in (
        ["status", "pooled"],
        ["report", "pooled"],
        ["check", "pooled/vehicle-003"],
        ["pool", "fetch", "pooled"],
    ):
        assert pool.kestrel(*command, KESTREL_POOL="").returncode == 0
    assert "--standby needs" in pool.kestrel(*fleet, "--pool", "--standby", "--out", "new").stderr
    assert "takes no --resume" in pool.kestrel(*fleet, "--pool", "--resume", "--out", "pooled").stderr


def test_a_fleet_is_reached_without_its_command_and_a_killed_node_is_replayed_away(make_pool, tmp_path):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 2, "--realtime")
    fleet.await_roll(is_flying)
    fleet.command.kill()
    fleet.inject("all", "crash", "node=b", "restart_after_ms=100")
    fleet.inject(2, "burst", "bus=a", "frames=3", "at_ms=200")
    refused = pool.kestrel("inject", fleet.out, "--vehicle", 1, "crash", "node=nobody")
    assert refused.returncode == 2 and "nobody" in refused.stderr
    assert "has another fleet on the pool" in pool.kestrel(*fleet.arguments, "--pool", "--seed", 9).stderr

    def fetched_history():
        return pool.kestrel(
            "history", pool.kestrel("pool", "fetch", fleet.out, "--vehicle", 1).stdout.strip()
        ).stdout

    eventually(lambda: '"crash"' in fetched_history(), "the record so far has the crash", 300)
    report = pool.kestrel("report", fleet.out)
    assert (report.returncode, report.stderr) == (0, "") and "vehicle-002" in (
        fleet.out / "report.html"
    ).read_text()
    os.kill(
        json.loads(next(machine.folder.glob("jobs/*/scratch/*/pids.json")).read_text())["a"], signal.SIGKILL
    )
    fleet.command = pool.submit(*fleet.arguments, name="second")
    fleet.expect_exact_histories(1, 2)


@pytest.mark.parametrize("fault", ["death", "cut"])
def test_a_standby_takes_over_without_starting_again(make_pool, fault):
    pool = make_pool(3, network=fault == "cut" or can_make_networks())
    for machine in pool.servers:
        machine.start()
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", "--standby")
    (before,) = fleet.await_roll(lambda vehicle: is_flying(vehicle) and vehicle["standby"])
    owner, standby = fleet.machine(before["machine"]), fleet.machine(before["standby"])
    assert owner is not standby
    log_id = eventually(lambda: list(standby.folder.glob("jobs/*/scratch/*/id")), "the standby's run")[
        0
    ].read_text()
    fleet.inject(1, "crash", "node=leader", "restart_after_ms=100")
    owner.die() if fault == "death" else owner.link("down")
    fleet.await_roll(
        lambda vehicle: vehicle["machine"] == before["standby"] and "taking over" not in vehicle["troubles"]
    )
    fleet.inject(1, "bus_down", "bus=b", "for_ms=100")
    # The old owner has missed that one, and must not finish the vehicle.
    owner.link("up")
    fleet.expect_exact_histories(2)
    assert (fleet.out / "vehicle-001/id").read_text() == log_id


def test_an_injection_outlives_every_disk_of_the_pool(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start(cores=2)
    fleet = Fleet(pool, "--vehicles", 2)
    fleet.await_roll(is_flying)
    fleet.inject(2, "crash", "node=leader", "restart_after_ms=100")
    machine.die()
    machine.start(cores=2)
    fleet.expect_exact_histories(0, 1)


def test_a_large_folder_stays_on_its_machine_until_it_is_fetched(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    payload = "open(os.environ['KESTREL_DIR'] + '/dump', 'a').truncate(257 << 20) and bytes(4)"
    fleet = Fleet(pool, "--vehicles", 1, payload=payload)
    fleet.slow.unlink()
    fleet.command.wait(0)
    assert "pool fetch" in fleet.command.output() and not (fleet.out / "vehicle-001").exists()
    assert "are on the pool" in pool.kestrel(*fleet.arguments, "--resume").stderr
    machine.die(disk="kept")
    assert pool.kestrel("pool", "fetch", fleet.out).returncode == 2
    machine.start()
    fleet.await_roll(lambda vehicle: vehicle["state"] == "finished" and fleet.machine(vehicle["machine"]))
    assert pool.kestrel("pool", "fetch", fleet.out).returncode == 0
    assert (fleet.out / "vehicle-001/dump").stat().st_size == 257 << 20
    (fleet.out / "vehicle-001/dump").unlink()
    assert not list(machine.folder.glob("shelf/*")) and not (fleet.out / "pool").exists()
    fleet.expect_exact_histories(0)


def test_a_vehicle_that_cannot_be_replayed_is_lost_and_has_not_passed(make_pool):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    first = pool.add_machine().start()
    fleet = Fleet(
        pool, "--vehicles", 1, "--realtime", "--standby", "--junit", "fleet.xml", payload="os.urandom(4)"
    )
    fleet.await_roll(is_flying)
    pool.add_machine().start()
    fleet.await_roll(lambda vehicle: "its standby gave another history" in vehicle["troubles"])
    first.die()
    fleet.command.wait(2)
    assert "vehicle-001: LOST: its replay gave another history" in fleet.command.output()
    assert (summary_of(fleet.out)["missing"], summary_of(fleet.out)["finished"]) == (["vehicle-001"], 0)
    assert "<error" in (pool.folder / "fleet.xml").read_text()


def test_such_a_vehicle_is_lost_even_if_the_pool_forgets_how_far_it_had_come(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, payload="os.urandom(4)")
    deeds = fleet.out / "pool/deeds.json"
    eventually(
        lambda: deeds.exists() and json.loads(deeds.read_text())[0][1]["checkpoint"]["at_ns"] > 1e8,
        "a checkpoint",
        300,
    )
    machine.die()
    fleet.slow.unlink()
    machine.start()
    fleet.command.wait(2)
    assert "vehicle-001: LOST" in fleet.command.output()


def fly_unfollowed(pool, payload):
    """Gives a fleet whose vehicle has ended with no command to collect it, and the machine that has it."""
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, payload=payload)
    fleet.await_roll(is_flying)
    fleet.command.kill()
    fleet.slow.unlink()
    fleet.await_roll(lambda vehicle: vehicle["state"] == "finished")
    return fleet, machine


def test_a_vehicle_that_ended_with_a_failure_does_not_pass_by_losing_its_folder(make_pool):
    pool = make_pool()
    payload = "bytes(4 // (self.ticks < 7900 or os.environ.get('MACHINE') != 'm1'))"
    fleet, machine = fly_unfollowed(pool, payload)
    machine.die()
    pool.add_machine().start()
    command = pool.submit(*fleet.arguments, name="second")
    command.wait(1)
    assert "vehicle-001: LOST" in command.output()


def test_a_folder_arrives_whole_although_its_machine_has_torn_it_and_a_name_is_not_utf8(make_pool):
    pool = make_pool()
    name = os.fsdecode("höhe.log".encode("latin-1"))
    payload = f"pathlib.Path(os.environ['KESTREL_DIR'], {name!r}).write_text('high') and bytes(4)"
    fleet, machine = fly_unfollowed(pool, payload)
    machine.die(disk="kept")
    (record,) = machine.folder.glob("shelf/*/record.kr")
    os.truncate(record, record.stat().st_size // 2)
    machine.start().join.says("joined")
    fleet.command = pool.submit(*fleet.arguments, name="second")
    fleet.expect_exact_histories(0)
    assert (fleet.out / "vehicle-001" / name).read_text() == "high"


def test_another_history_is_noticed_although_its_frames_are_the_same(make_pool, monkeypatch):
    # A frame waits for its turn, which hides a small change in the time of its submission.
    jitter = GAUGE.replace("* kestrel.MS", "* kestrel.MS + 999 * os.urandom(1)[0]")
    monkeypatch.setitem(globals(), "GAUGE", jitter.replace("> 1000", "> 2000"))
    pool = make_pool()
    pool.servers[0].start()
    pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", "--standby")
    fleet.await_roll(lambda vehicle: "its standby gave another history" in vehicle["troubles"])


def test_machines_that_die_during_its_replays_do_not_get_a_vehicle_given_up(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine, crawl = pool.add_machine().start(), tmp_path / "crawl"
    payload = f"time.sleep(os.path.exists({str(crawl)!r})) or bytes(4)"
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", payload=payload)
    fleet.await_roll(lambda vehicle: vehicle["time_s"] > 1.15)
    crawl.touch()
    for _ in range(5):
        machine.die()
        machine.start()
        fleet.await_roll(lambda vehicle: vehicle["time_s"] > 0.1)
    crawl.unlink()
    fleet.expect_exact_histories(0)

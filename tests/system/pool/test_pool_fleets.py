"""A fleet on a pool ends with the histories of an undisturbed one, or says which vehicles it has lost."""

import json
import os
import re
import shlex
import signal

import pooled_fleets
import pytest
from pooled_fleets import GAUGE, VEHICLE, Fleet, fly_unfollowed, is_flying, without_wall_times
from pools import can_make_networks
from running import eventually
from runs import summary_of
from watching import Watch


def test_keep_bounds_a_pooled_vehicle(make_pool, six, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=1)
    pool.submit("fleet", six, "--vehicles", 1, "--duration", 3.3, "--keep", 1, "--out", "pooled").wait(0)
    assert "--keep dropped 0.000 to" in pool.kestrel("check", "pooled/vehicle-001").stdout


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
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    payload = "open(os.environ['KESTREL_DIR'] + '/dump', 'a').truncate(257 << 20) and bytes(4)"
    fleet = Fleet(pool, "--vehicles", 1, payload=payload)
    fleet.await_roll(is_flying)
    for _ in range(9):  # too many for the summary's replay command
        fleet.inject(1, "burst", "bus=a", "frames=1")
    fleet.slow.unlink()
    fleet.command.wait(0)
    assert "pool fetch" in fleet.command.output() and not (fleet.out / "vehicle-001").exists()
    assert "are on the pool" in pool.kestrel(*fleet.arguments, "--resume").stderr
    machine.die(disk="kept")
    refused = pool.kestrel("pool", "fetch", fleet.out)
    assert refused.returncode == 2
    assert pool.kestrel(*shlex.split(refused.stderr.partition("makes it again: kestrel")[2])).returncode == 0
    machine.start()
    fleet.await_roll(lambda vehicle: vehicle["state"] == "finished" and fleet.machine(vehicle["machine"]))
    assert pool.kestrel("pool", "fetch", fleet.out).returncode == 0
    assert (fleet.out / "vehicle-001/dump").stat().st_size == 257 << 20
    (fleet.out / "vehicle-001/dump").unlink()
    assert not list(machine.folder.glob("shelf/*")) and not (fleet.out / "pool").exists()
    assert pool.kestrel("history", "replay").stdout.count('"burst"') == 9
    assert pool.kestrel("diff", "replay", fleet.out / "vehicle-001").returncode == 0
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
    resume = pool.kestrel("fleet", "vehicle.toml", "--vehicles", 1, "--resume", "--out", fleet.out)
    assert resume.returncode == 2 and "vehicle-001 was lost" in resume.stderr


def test_such_a_vehicle_is_lost_even_if_the_pool_forgets_how_far_it_had_come(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, payload="os.urandom(4)")
    fleet.await_checkpoint(0.1)
    machine.die()
    fleet.slow.unlink()
    machine.start()
    fleet.command.wait(2)
    assert "vehicle-001: LOST" in fleet.command.output()


def test_such_a_vehicle_flies_on_while_only_the_servers_forget_it(make_pool):
    pool = make_pool()
    server = pool.servers[0].start(cores=0)
    pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", payload="os.urandom(4)")
    fleet.await_checkpoint(0.1)
    fleet.command.kill(), server.die(), server.start(cores=0)
    # Once the worker has run another job, it has seen that the fleet's is gone.
    pool.status()
    pool.submit("campaign", "--seeds", 1, "--no-shrink", "--out", "other", name="other").wait(0, 1)
    fleet.command = pool.submit(*fleet.arguments, name="second")
    fleet.slow.unlink()
    fleet.command.wait(0)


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
    eventually(lambda: not list(machine.folder.glob("shelf/*")), "the spare folder goes", 300)


def test_another_history_is_noticed_although_its_frames_are_the_same(make_pool, monkeypatch):
    # A frame waits for its turn, which hides a small change in the time of its submission.
    jitter = GAUGE.replace("* kestrel.MS", "* kestrel.MS + 999 * os.urandom(1)[0]")
    monkeypatch.setattr(pooled_fleets, "GAUGE", jitter.replace("> 1000", "> 2000"))
    pool = make_pool()
    pool.servers[0].start()
    pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", "--standby")
    fleet.await_roll(lambda vehicle: "its standby gave another history" in vehicle["troubles"])


def test_machines_that_die_during_its_replays_do_not_get_a_vehicle_given_up(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine, crawl = pool.add_machine().start(), tmp_path / "crawl"
    payload = f"time.sleep(self.ticks > 450 and os.path.exists({str(crawl)!r})) or bytes(4)"
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", payload=payload)
    fleet.await_roll(lambda vehicle: vehicle["time_s"] > 1.15)
    crawl.touch()
    for _ in range(5):
        machine.die()
        machine.start()
        fleet.await_roll(lambda vehicle: vehicle["time_s"] > 0.1)
    crawl.unlink()
    fleet.expect_exact_histories(0)


@pytest.mark.parametrize("witness", ["command", "status"])
def test_a_failure_that_was_shown_stands_although_its_machine_dies_at_once(make_pool, tmp_path, witness):
    pool = make_pool()
    server, machine = pool.servers[0].start(cores=0), pool.add_machine().start()
    flaky = tmp_path / "flaky"
    payload = f"bytes(4 // (not os.path.exists({str(flaky)!r})))"
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", payload=payload)
    fleet.await_roll(is_flying)
    if witness == "status":
        fleet.command.kill()
        flaky.touch()
        fleet.await_roll(lambda vehicle: vehicle["program_failed"])
    else:
        flaky.touch()
        fleet.command.says("PROGRAM FAILED")
    fleet.command.kill(), machine.die(), server.die()
    server.start(cores=0)
    flaky.unlink(), fleet.slow.unlink()
    machine.start().join.says("joined")
    if not (fleet.out / "summary.json").exists():  # or else this test was held up until the vehicle's end
        pool.submit(*fleet.arguments, name="second").wait(1)
    summary = summary_of(fleet.out)
    assert "ZeroDivisionError" in str(summary["program_failures"] or summary["failed_without_result"])


def test_kills_from_outside_never_reach_the_history(make_pool, tmp_path, monkeypatch):
    (tmp_path / "plant.py").write_text("import kestrel\nkestrel.run(kestrel.Plant())")
    plant = 'plant = {program = ["/usr/bin/python3", "plant.py"], step_ms = 10}'
    monkeypatch.setattr(pooled_fleets, "VEHICLE", VEHICLE + plant)
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, "--realtime")

    def kill(victim, earlier):
        fleet.await_roll(lambda vehicle: vehicle["time_s"] > max([1, *earlier]) + 0.002)
        (pids,) = machine.folder.glob("jobs/*/scratch/*/pids.json")
        os.kill(json.loads(pids.read_text())[victim], signal.SIGKILL)
        eventually(lambda: len(disturbances()) > len(earlier), "a replay", 300)

    def disturbances():
        return list(map(float, re.findall(r"disturbed from outside at (\S+) s", machine.join.output())))

    for victim in "a", "a", "a", "plant":
        kill(victim, disturbances())
    fleet.expect_exact_histories(0)


def test_a_stopped_fleet_has_a_verdict_on_what_it_has_flown(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 2)
    fleet.command.says("slowest at 1.")
    stop = pool.kestrel("pool", "stop", fleet.out)
    assert stop.returncode == 0, stop.stderr
    fleet.expect_exact_histories(0, 0, status=130)
    waiting, flying = sorted(run["simulated_s"] for run in summary_of(fleet.out)["runs"])
    assert waiting < 0.9 < flying < 8 and summary_of(fleet.out)["promises"]["agreement"]["verdict"] == "held"
    assert pool.kestrel(*fleet.arguments, "--resume").returncode == 0


def test_a_vehicle_that_misses_a_file_which_was_not_sent_is_not_blamed(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (tmp_path / "gain table").write_text("1234")
    fleet = Fleet(
        pool, "--vehicles", 1, payload="open('gain table', 'rb').read() if self.ticks > 500 else bytes(4)"
    )
    fleet.slow.unlink()
    fleet.command.wait(2)
    assert f"LOST: a program reads {tmp_path}/gain table" in fleet.command.output()
    assert "FAILED" not in fleet.command.output()


def test_a_fleet_is_watched_from_the_machine_that_submitted_it(make_pool, binary, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    with Watch(binary, fleet.out, tmp_path / "watch.log", pool.environment) as watch:
        watch.await_roll(lambda roll: is_flying(roll[0]) and roll[0]["machine"])
        eventually(lambda: 'kestrel_members{vehicle="vehicle-001"} 4' in watch.metrics(), "its members", 300)
        remote = eventually(lambda: watch.stretch(0, 0, 500_000, 10_000).get("curves"), "its plots", 300)
        assert remote[0]["points"] and not (fleet.out / "vehicle-001").exists()
        fleet.slow.unlink()
        fleet.command.wait(0)
        watch.await_roll(lambda roll: roll[0]["state"] == "finished" and not roll[0]["machine"])
        assert eventually(lambda: watch.stretch(0, 0, 500_000, 10_000).get("curves"), "its plots") == remote


def test_a_resume_leaves_the_folder_that_one_machine_would(make_pool, six, tmp_path):
    pool = make_pool()
    machine = pool.servers[0].start(cores=2)
    added = '\n[[stream]]\nname = "added"\nsender = "fc-a"\nclass = "telemetry"\nbytes = 2\nperiod_ms = 100\n'
    (tmp_path / "changed.toml").write_text(six.read_text() + added)
    first = "fleet", six, "--vehicles", 2, "--duration", 0.3
    second = "fleet", "changed.toml", "--vehicles", 3, "--duration", 0.3, "--resume"
    for out in "alone", "pooled":
        assert pool.kestrel(*first, "--out", out).returncode == 0
    notes = tmp_path / "pooled/vehicle-002/pids.json.old"
    notes.symlink_to(tmp_path)
    assert "is a symbolic link" in pool.kestrel(*second, "--pool", "--out", "pooled").stderr
    notes.unlink(), notes.touch(0o600), notes.with_name("plots").mkdir()
    assert pool.kestrel(*second, "--out", "alone").returncode == 0
    pool.submit(*second, "--out", "pooled").wait(0)
    alone, pooled = tmp_path / "alone", tmp_path / "pooled"
    assert without_wall_times(summary_of(pooled)) == without_wall_times(summary_of(alone))
    assert sorted(os.listdir(pooled)) == sorted(os.listdir(alone)) and notes.stat().st_mode & 0o777 == 0o600
    assert notes.with_name("plots").is_dir()
    for vehicle in "vehicle-001", "vehicle-002", "vehicle-003":
        assert pool.kestrel("diff", alone / vehicle, pooled / vehicle).returncode == 0
        assert pool.kestrel("check", pooled / vehicle).returncode == 0
    # A changed vehicle makes the replay command inexact, as a disturbance does.
    assert "disturbed" not in machine.join.output()
    pool.submit(*second, "--out", "pooled").wait(0)
    assert not (pooled / "earlier").exists()
    assert pool.kestrel(*second, "--out", "pooled").returncode == 0


def test_a_resume_outlives_its_machine_its_command_and_a_cancellation(make_pool, monkeypatch):
    from_now = GAUGE.replace("self.ticks * kestrel.MS", "self.node.now_ns + kestrel.MS")
    monkeypatch.setattr(pooled_fleets, "GAUGE", from_now)
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.slow.unlink()
    fleet.command.wait(0)
    before = pool.kestrel("history", fleet.out / "vehicle-001").stdout
    resume = *fleet.arguments, "--resume"
    fleet.slow.touch()
    fleet.command = pool.submit(*resume, name="second")
    fleet.await_checkpoint(0.1)
    assert not list(machine.folder.glob("jobs/*/scratch/*/summary.json")), "it could pass for this part's"
    fleet.inject(1, "crash", "node=b", "restart_after_ms=100")
    assert pool.kestrel("pool", "cancel", re.search(r"job (\w+)", fleet.command.output())[1]).returncode == 0
    fleet.command.wait(2)
    for other in [], ["--pool", "--seed", 9]:
        assert "earlier/001 has the fleet from before" in pool.kestrel(*resume, *other).stderr
    machine.die(), machine.start(), pool.status()
    assert pool.kestrel("history", fleet.out / "earlier/001/vehicle-001").stdout == before
    fleet.slow.unlink()
    pool.submit(*resume, name="third").wait(0)
    after = pool.kestrel("history", fleet.out / "vehicle-001").stdout
    assert after.startswith(before) and after.count('"power_cycle"') == after.count('"crash"') == 1
    assert pool.kestrel("replay", fleet.out / "vehicle-001", "--out", "replay").returncode == 0
    assert pool.kestrel("diff", "replay", fleet.out / "vehicle-001").returncode == 0
    assert not (fleet.out / "earlier").exists()


def test_a_vehicle_that_failed_before_its_resume_still_fails(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (flaky := tmp_path / "flaky").touch()
    fleet = Fleet(pool, "--vehicles", 1, payload=f"bytes(4 // (not os.path.exists({str(flaky)!r})))")
    fleet.slow.unlink()
    fleet.command.wait(1)
    flaky.unlink()
    pool.submit(*fleet.arguments, "--resume", name="second").wait(1)
    summary = summary_of(fleet.out)
    assert summary["finished"] == 1 and "ZeroDivisionError" in str(summary["program_failures"])


def test_a_followed_history_has_each_line_once_although_its_vehicle_is_replayed(make_pool, binary):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, "--keep", 10)  # several volumes, of which none is dropped
    run = fleet.out / "vehicle-001"
    follow = pool.start([binary, "history", run, "--follow"], "follow")
    follow.says('"deliver"')
    fleet.inject(1, "crash", "node=b", "restart_after_ms=100")
    (pids,) = machine.folder.glob("jobs/*/scratch/*/pids.json")
    os.kill(json.loads(pids.read_text())["a"], signal.SIGKILL)
    machine.join.says("disturbed")
    fleet.command.kill(), machine.die()
    pool.add_machine().start()
    fleet.slow.unlink()
    follow.wait(0)
    pool.submit(*fleet.arguments, name="second").wait(0)
    assert follow.output() == pool.kestrel("history", run).stdout and '"crash"' in follow.output()

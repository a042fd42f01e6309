"""No clock, lost connection or edit costs a pooled fleet a flight or a record."""

import contextlib
import json
import os
import shutil
import signal
import stat
import time

import pytest
from pooled_fleets import Fleet, fly_unfollowed, is_flying
from preload import preload
from proxy import Proxy
from running import eventually
from runs import summary_of

RANDOM = "os.urandom(4)"  # so that the vehicle cannot be flown again


def with_dump(size, payload):
    return f"open(os.environ['KESTREL_DIR'] + '/dump', 'a').truncate({size}) and {payload}"


def test_a_command_that_is_cut_off_while_it_collects_a_folder_waits_for_it(make_pool):
    pool = make_pool()
    fleet, _ = fly_unfollowed(pool, with_dump(6 << 20, RANDOM))
    passed, cut_at = 0, None

    def cable(data):
        nonlocal passed, cut_at
        passed += len(data)
        if passed > 2 << 20:
            cut_at = cut_at or time.monotonic()
            if time.monotonic() < cut_at + 20:  # longer than a machine may be silent
                raise OSError
        return data

    with Proxy(pool.servers[0].serve) as proxy:
        proxy.alterations = [cable] * 1000
        command = pool.submit(
            *fleet.arguments, name="second", KESTREL_POOL=proxy.address.removeprefix("tcp://")
        )
        command.wait(0)
    assert cut_at and "replayed" not in command.output()
    assert (fleet.out / "vehicle-001/dump").stat().st_size == 6 << 20


def test_the_flight_of_a_lost_vehicle_is_kept_for_when_its_machine_returns(make_pool):
    pool = make_pool()
    fleet, machine = fly_unfollowed(pool, RANDOM)
    shown = pool.kestrel("history", fleet.out / "vehicle-001", "--follow").stdout
    machine.die(disk="kept")
    pool.add_machine().start()
    pool.submit(*fleet.arguments, name="second").wait(2)
    machine.start()
    eventually(lambda: len(pool.status()["machines"]) == 3, "its return", 300)
    fetched = pool.kestrel("pool", "fetch", fleet.out)
    assert fetched.returncode == 0, fetched.stderr
    assert '"accept"' in shown and pool.kestrel("history", fetched.stdout.strip()).stdout == shown


def test_nothing_of_a_flying_job_expires_and_its_worker_posts_it_again(make_pool):
    pool = make_pool()
    server = pool.servers[0].start(cores=0)
    worker = pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, "--realtime")
    fleet.await_roll(is_flying)
    streams = server.folder.glob("server/jetstream/*/streams/*/meta.inf")
    assert [json.loads(stream.read_text())["max_age"] for stream in streams] == [0, 0, 0]
    fleet.command.kill(), server.die(), server.start(cores=0)
    (job,) = eventually(lambda: pool.status()["jobs"], "the job's return", 300)
    assert pool.kestrel("pool", "cancel", job["id"]).returncode == 0
    eventually(lambda: not list(worker.folder.glob("jobs/*")), "the flight's end", 300)


@pytest.mark.parametrize("damage", ["deleted", "changed"])
def test_a_folder_that_is_damaged_on_its_shelf_is_not_taken_for_whole(make_pool, damage):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, payload=with_dump(257 << 20, "bytes(4)"))
    fleet.slow.unlink()
    fleet.command.wait(0)
    file = max(machine.folder.glob("shelf/*/disks/*/*"), key=lambda one: one.stat().st_size)
    file.unlink() if damage == "deleted" else file.write_bytes(file.read_bytes()[::-1])
    refused = pool.kestrel("pool", "fetch", fleet.out)
    assert refused.returncode == 2 and "no longer has it whole. This makes it again" in refused.stderr
    assert list(machine.folder.glob("shelf/*/record.kr")) and not (fleet.out / "vehicle-001").exists()
    for dump in pool.folder.rglob("dump"):
        dump.unlink()


@pytest.mark.parametrize("file", ["record.kr", "disks", "secret"])
def test_a_move_home_that_is_cut_short_is_completed_without_the_shelf(make_pool, tmp_path, file):
    pool = make_pool()
    secret = "pathlib.Path(os.environ['KESTREL_DIR'], 'secret').touch(0o600)"
    fleet, machine = fly_unfollowed(pool, RANDOM, start=secret)
    kill = preload("sudden_kill", tmp_path) | {"KILL_BEFORE": f"rename:{file}"}
    pool.submit(*fleet.arguments, name="second", **kill).wait(-signal.SIGKILL)
    machine.die(), machine.start()
    pool.submit(*fleet.arguments, name="third").wait(0)
    assert pool.kestrel("check", fleet.out / "vehicle-001").returncode == 0
    assert stat.S_IMODE((fleet.out / "vehicle-001/secret").stat().st_mode) == 0o600


def test_the_same_command_follows_its_fleet_and_sends_it_again_after_an_edit(make_pool, tmp_path):
    pool = make_pool()
    machine = pool.servers[0].start()
    (tmp_path / "plot.py").write_text("# Nothing imports this.")
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    fleet.inject(1, "burst", "bus=a", "frames=3")
    fleet.command.kill()
    (tmp_path / "plot.py").write_text("# Nor this.")
    fleet.command = pool.submit(*fleet.arguments, name="second")
    fleet.command.says(f"WITHOUT the changes to {tmp_path}/plot.py")
    machine.die(), machine.start()
    fleet.expect_exact_histories(1)


@pytest.mark.parametrize("trouble", ["outage", "failed start"])
def test_trouble_at_one_vehicles_start_ends_no_other_flight(make_pool, tmp_path, trouble):
    pool = make_pool()
    server = pool.servers[0].start(cores=0)
    worker = pool.add_machine().start(cores=2)
    # The worker starts the programs once for each vehicle that it takes. This hinders all but the first.
    hinder = """
if "MACHINE" in os.environ and "running-" in os.environ["KESTREL_DIR"]:
    try:
        slow.with_name("first").mkdir()
    except FileExistsError:
        slow.with_name("second").touch()
        while not slow.with_name("go").exists():
            os.system("kill -STOP $PPID; sleep 0.2; kill -CONT $PPID")
        assert not slow.with_name("failed start").exists()
"""
    (tmp_path / trouble).touch()
    fleet = Fleet(pool, "--vehicles", 2, "--realtime", payload=RANDOM, start=hinder)
    eventually((tmp_path / "second").exists, "the second vehicle's start", 300)
    fleet.await_checkpoint(0.1)
    if trouble == "outage":
        server.die(disk="kept")
        (tmp_path / "go").touch()
        time.sleep(15)  # longer than a command waits for its first contact
        server.start(cores=0)
    else:
        (tmp_path / "go").touch()
        worker.join.says("cannot run on this machine")
    (tmp_path / trouble).unlink()
    fleet.await_roll(is_flying)
    fleet.slow.unlink()
    fleet.command.wait(0)


def test_tasks_that_go_round_beside_their_flights_use_up_no_tries(make_pool):
    pool = make_pool()
    server = pool.servers[0].start(cores=0)
    workers = [pool.add_machine().start(cores=4) for _ in range(8)]
    fleet = Fleet(
        pool, "--vehicles", 6, "--realtime", "--standby", tick="self.ticks > 1000 and time.sleep(0.2)"
    )
    fleet.await_roll(lambda vehicle: is_flying(vehicle) and vehicle["standby"])
    server.die(), server.start(cores=0)

    def surplus_copies():
        stored = server.folder.glob("server/jetstream/*/streams/KEPT/msgs/1.blk")
        assert not any(b'"result":null' in block.read_bytes() for block in stored), "one was given up"
        return sum(worker.join.output().count("no longer needed") for worker in workers)

    eventually(lambda: time.sleep(0.5) or surplus_copies() > 80, "many rounds", 600)
    assert fleet.command.process.poll() is None


def test_a_follower_gives_out_the_lines_that_it_holds_although_keep_has_dropped_them(
    make_pool, binary, tmp_path
):
    pool = make_pool()
    machine = pool.servers[0].start()
    # The vehicle goes on by a quarter of a second each time that its program is told to.
    wait = "while self.ticks % 250 == 0 and self.ticks > max(250, leave.stat().st_size): "
    wait += "leave.with_name(f'at-{self.ticks}').touch(); time.sleep(0.01)"
    fleet = Fleet(
        pool,
        "--vehicles",
        1,
        "--keep",
        1,
        "--stall-limit",
        600,
        tick=wait,
        start="leave = slow.with_name('leave'); leave.touch()",
    )
    fleet.slow.unlink()
    follow = pool.start([binary, "history", fleet.out / "vehicle-001", "--follow"], "follow")

    def is_copied():
        with contextlib.suppress(FileNotFoundError):
            copies = [file.read_bytes() for file in fleet.out.glob("**/*mirror*/**/record.kr")]
            flown = [file.read_bytes() for file in machine.folder.glob("jobs/*/scratch/*/record.kr")]
            return flown and flown[0] in copies

    for ticks in range(500, 8001, 250):
        eventually((tmp_path / f"at-{ticks}").exists, "its next halt", 300)
        eventually(is_copied, "the follower's copy", 300)
        os.truncate(tmp_path / "leave", ticks)
    os.truncate(tmp_path / "leave", 10_000)
    fleet.command.wait(0), follow.wait(0)
    assert "--keep dropped" in pool.kestrel("history", fleet.out / "vehicle-001").stderr
    assert follow.output().count('"submit"') == 160


@pytest.mark.parametrize("file", ["gauge.py", "vehicle.toml"])
def test_the_same_command_collects_its_fleet_although_an_input_has_gone(make_pool, tmp_path, file):
    pool = make_pool()
    fleet, _ = fly_unfollowed(pool, RANDOM)
    (tmp_path / file).unlink()
    pool.submit(*fleet.arguments, "--seed", 9, name="other").wait(2)
    pool.submit(*fleet.arguments, name="second").wait(0)
    assert pool.kestrel("check", fleet.out / "vehicle-001").returncode == 0


@pytest.mark.parametrize("damage", ["deleted", "cut short"])
def test_a_vehicle_whose_worker_loses_its_injections_is_replayed(make_pool, damage):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    (journal,) = machine.folder.glob("jobs/*/scratch/*/injections.jsonl")
    before = journal.stat().st_size
    fleet.inject(1, "burst", "bus=a", "frames=3")
    eventually(lambda: journal.stat().st_size > before, "its line", 300)
    journal.unlink() if damage == "deleted" else os.truncate(journal, before)
    fleet.expect_exact_histories(1)
    assert "injections.jsonl is missing or cut short" in fleet.command.output()
    eventually(lambda: not list(machine.folder.glob("shelf/*")), "the damaged flight goes", 300)


def test_a_damaged_flight_stays_on_the_shelf_just_until_its_large_replay_is_fetched(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, payload=with_dump(257 << 20, "bytes(4)"))
    fleet.await_roll(is_flying)
    next(machine.folder.glob("jobs/*/scratch/*/injections.jsonl")).unlink()
    fleet.slow.unlink()
    fleet.command.wait(0)
    assert len(list(machine.folder.glob("shelf/*"))) == 2
    assert pool.kestrel("pool", "fetch", fleet.out).returncode == 0
    (fleet.out / "vehicle-001/dump").unlink()
    eventually(lambda: not list(machine.folder.glob("shelf/*")), "the damaged flight goes", 300)


def test_a_copy_in_a_vehicles_place_does_not_pass_for_its_large_flight(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    dump = f"self.ticks == 7900 and {with_dump(257 << 20, 'None')}"
    fleet = Fleet(pool, "--vehicles", 1, tick=dump)
    fleet.await_roll(is_flying)
    so_far = pool.kestrel("pool", "fetch", fleet.out).stdout.strip()
    shutil.copytree(so_far, run := fleet.out / "vehicle-001")
    fleet.slow.unlink()
    fleet.command.wait(0)
    assert "still on the pool's machines" in fleet.command.output()
    assert pool.kestrel("pool", "fetch", fleet.out).returncode == 0
    (run / "dump").unlink()
    assert pool.kestrel("log", run).stdout.count('"deliver"') == summary_of(fleet.out)["accepted"]
    assert list(run.glob("earlier/*/record.kr")), "the user's copy is kept too"


def test_a_run_in_a_lost_vehicles_place_does_not_cost_it_its_salvaged_flight(make_pool, kestrel, six):
    pool = make_pool()
    fleet, machine = fly_unfollowed(pool, RANDOM)
    machine.die(disk="kept"), pool.add_machine().start()
    pool.submit(*fleet.arguments, name="second").wait(2)
    kestrel("run", six, "--in-process", "--duration", 0.1, "--out", pool.folder / "other")
    shutil.copytree(pool.folder / "other", fleet.out / "vehicle-001")
    machine.start()
    salvaged = eventually(lambda: pool.kestrel("pool", "fetch", fleet.out).stdout.strip(), "its flight", 300)
    assert "salvaged" in salvaged and pool.kestrel("check", salvaged).returncode == 0

"""What happens only once on a pool is neither flown away nor hidden."""

import contextlib
import fcntl
import json
import os
import select
import shutil
import signal
from pathlib import Path

import pooled_fleets
import pytest
from pooled_fleets import Fleet, is_flying
from pools import Rig
from running import eventually
from runs import summary_of
from watching import Watch, fetch


def test_a_campaign_counts_a_crash_that_does_not_repeat(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    rig = Rig(pool, 4)
    rig.have(2, "(signs / f'do-{seed}').unlink(); os.abort()")
    rig.submit("--no-shrink").wait(1)
    assert "program/signal" in summary_of(rig.out)["failures"]


def test_a_fleet_counts_a_crash_that_a_wrapper_passes_on_late(make_pool, monkeypatch, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (wrapper := tmp_path / "start.sh").write_text('#!/bin/sh\n"$1" && exit\nsleep 3\nexit 3\n')
    wrapper.chmod(0o755)
    wrapped = pooled_fleets.VEHICLE.replace('"./gauge.py"', '"./start.sh", "./gauge.py"')
    monkeypatch.setattr(pooled_fleets, "VEHICLE", wrapped)
    (unlucky := tmp_path / "unlucky").touch()
    once = f"if self.ticks == 600 and os.path.exists('{unlucky}'): os.remove('{unlucky}'); os.abort()"
    fleet = Fleet(pool, "--vehicles", 1, "--realtime", tick=once)
    fleet.slow.unlink()
    fleet.command.wait(1)
    assert "status 3" in str(summary_of(fleet.out)["program_failures"])


def fleet_to_resume(make_pool, monkeypatch, **lines):
    from_now = pooled_fleets.GAUGE.replace("self.ticks * kestrel.MS", "self.node.now_ns + kestrel.MS")
    monkeypatch.setattr(pooled_fleets, "GAUGE", from_now)
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(
        pool,
        "--vehicles",
        1,
        "--keep",
        40,
        start="print('The gauge is warming up now.', flush=True)",
        **lines,
    )
    fleet.slow.unlink()
    fleet.command.wait(0)
    (fleet.out / "vehicle-001/notes").write_text("The first flight went as planned.")
    return fleet, machine


def start_resume(fleet, machine):
    """Gives its command, and the worker's folder in which the vehicle now crawls."""
    fleet.slow.touch()
    resume = fleet.pool.submit(*fleet.arguments, "--resume", name="resume")

    def flights():
        folders = (pids.parent for pids in machine.folder.glob("jobs/*/scratch/*/pids.json"))
        return [folder for folder in folders if (folder / "notes").exists()]

    fleet.await_roll(lambda vehicle: vehicle["state"] == "running")
    return resume, eventually(flights, "its folder")[0]


@pytest.mark.parametrize("file", ["record.d/00000000.kr", "notes", "logs/gauge.log"])
def test_a_resume_keeps_the_earlier_run_if_a_worker_has_damaged_its_copy(make_pool, monkeypatch, file):
    fleet, machine = fleet_to_resume(make_pool, monkeypatch)
    sound = (fleet.out / "vehicle-001" / file).read_bytes()
    resume, flight = start_resume(fleet, machine)
    (flight / file).write_bytes(sound[:20] + bytes([sound[20] ^ 1]) + sound[21:])
    fleet.slow.unlink()
    resume.wait(0)
    assert (fleet.out / "earlier/001/vehicle-001" / file).read_bytes() == sound
    assert f"{file} has not come back" in resume.output()


def test_watch_shows_a_dead_machine_and_a_dead_pool(make_pool, binary, tmp_path):
    pool = make_pool()
    server, machine = pool.servers[0].start(cores=0), pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1)
    with Watch(binary, fleet.out, tmp_path / "watch.log", pool.environment) as watch:
        watch.await_roll(lambda roll: is_flying(roll[0]))
        machine.die()
        watch.await_roll(lambda roll: (roll[0]["state"], roll[0]["condition"]) == ("silent", "stopped"))
        fleet.await_roll(lambda vehicle: vehicle["state"] == "silent")
        server.die()
        eventually(lambda: "the pool does not answer" in fetch(watch.url + "roll")[1], "an error", 300)
        assert fetch(watch.url + "metrics")[0] == 503


def test_a_new_standby_does_not_erase_a_failure_that_the_servers_have_forgotten(make_pool):
    pool = make_pool()
    server, first = pool.servers[0].start(cores=0), pool.add_machine().start()
    fails = "self.node.check(self.ticks != 1020 or os.environ['MACHINE'] != 'm1', 'too hot')"
    fleet = Fleet(pool, "--vehicles", 1, "--standby", "--realtime", tick=fails)
    first.join.says("became the owner")
    fleet.command.kill()

    def is_saved():
        return any(
            b"PROGRAM FAILED" in file.read_bytes() for file in server.folder.glob("server/**/KEPT/msgs/*.blk")
        )

    eventually(is_saved, "the failure is on the server", 300)
    first.pause()
    server.die(), server.start(cores=0), pool.status()
    second = pool.add_machine().start()
    command = pool.submit(*fleet.arguments, name="again")
    second.join.says("became the owner")
    command.kill()  # or it would hear of the failure itself
    first.resume()
    first.join.says("was replaced")
    eventually(is_saved, "the failure is on the server again", 300)
    fleet.slow.unlink()
    pool.submit(*fleet.arguments, name="last").wait(1)


@pytest.mark.parametrize("attempt", range(3))
def test_an_injection_that_comes_as_a_flight_ends_does_not_cost_that_flight(make_pool, binary, attempt):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    bus = json.loads(next(machine.folder.glob("jobs/*/scratch/*/pids.json")).read_text())["bus"]
    vehicle = parent_of(bus)
    # The lock holds the request back until the vehicle's process has gone.
    with (fleet.out / "pool/vehicle-001.lock").open("a") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        fcntl.flock(lock, fcntl.LOCK_EX)
        inject = pool.start([binary, "inject", fleet.out, "--vehicle", 1, "burst", "frames=1"], "inject")
        files = Path(f"/proc/{inject.process.pid}/fd")

        def has_opened_the_lock():
            with contextlib.suppress(FileNotFoundError):  # it may close another file meanwhile
                return lock.name in map(os.path.realpath, files.iterdir())

        eventually(has_opened_the_lock, "its wait", 300)
        ended = os.pidfd_open(vehicle)
        fleet.slow.unlink()
        select.select([ended], [], [])
        os.close(ended)
    fleet.command.wait(0)
    assert "disturbed" not in machine.join.output()


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])


def test_a_copy_that_a_late_fetch_has_left_blocks_no_resume(make_pool, six, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    fleet = "fleet", six, "--vehicles", 1, "--duration", 0.1, "--out", "out"
    pool.submit(*fleet).wait(0)
    for left in "so-far/vehicle-001", "vehicle-001.so-far":
        shutil.copytree(tmp_path / "out/vehicle-001", tmp_path / "out/pool" / left)
    pool.submit(*fleet, "--resume").wait(0)


def test_a_machine_joins_again_while_its_killed_worker_still_holds_the_folder(make_pool):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine = pool.add_machine()
    machine.folder.mkdir()
    with open(machine.folder / ".kestrel-pool", "w") as dying_worker:
        fcntl.flock(dying_worker, fcntl.LOCK_EX)
        machine.start().join.says("to come free")
    machine.join.says("joined")


def test_a_resume_keeps_the_earlier_run_if_a_worker_has_lost_some_of_its_log(make_pool, monkeypatch):
    # The program does it, so that no scrub can come between two disks. Only the resumed run has notes.
    run = "pathlib.Path(os.environ['KESTREL_DIR'])"
    wipe = f"[one.write_bytes(bytes(one.stat().st_size)) for one in {run}.glob('disks/*/*.klog')]"
    fleet, _ = fleet_to_resume(
        make_pool, monkeypatch, tick=f"if self.ticks == 100 and ({run} / 'notes').exists(): {wipe}"
    )
    log = fleet.pool.kestrel("log", fleet.out / "vehicle-001").stdout
    resume = fleet.pool.submit(*fleet.arguments, "--resume", name="resume")
    resume.wait(1)
    assert "disks has not come back" in resume.output()
    assert log and fleet.pool.kestrel("log", fleet.out / "earlier/001/vehicle-001").stdout == log


@pytest.mark.parametrize("name", ["SIGKILL", "SIGTERM", "SIGQUIT"])
def test_a_campaign_repeats_a_seed_whose_plant_was_killed(make_pool, name):
    pool = make_pool()
    pool.servers[0].start()
    rig = Rig(pool, 4)
    number = int(signal.Signals[name])
    fatal = f"import signal; {number} == 9 or signal.signal({number}, signal.SIG_DFL)"
    rig.have(2, f"(signs / f'do-{{seed}}').unlink(); {fatal}; os.kill(os.getpid(), {number})")
    rig.expect_one_machines_results(rig.submit())
    assert len(rig.machines_of(2)) == 2


def test_a_machine_stays_in_the_pool_if_only_its_worker_is_told_to_stop(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    (first,) = eventually(lambda: pool.status()["machines"], "its worker")
    (worker,) = (pid for pid in machine.join.family() if Path(f"/proc/{pid}/comm").read_text() == "worker\n")
    os.kill(worker, signal.SIGTERM)
    machine.join.says("starting another")
    eventually(lambda: any(one["id"] != first["id"] for one in pool.status()["machines"]), "another worker")


@pytest.mark.parametrize("payload, status", [("bytes(4)", 0), ("os.urandom(4)", 2)])
def test_a_vehicle_whose_worker_loses_a_volume_of_its_record_is_replayed(make_pool, payload, status):
    pool = make_pool()
    pool.servers[0].start()
    (cleaner := pool.folder / "cleaner").touch()
    volume = "os.environ['KESTREL_DIR'] + '/record.d/00000000.kr'"
    cleans = (
        f"if self.ticks == 7900 and os.path.exists('{cleaner}'): os.remove({volume}); os.remove('{cleaner}')"
    )
    fleet = Fleet(pool, "--vehicles", 1, "--keep", 40, payload=payload, tick=cleans)
    fleet.slow.unlink()
    fleet.command.wait(status)
    assert not cleaner.exists() and "so it is replayed" in fleet.command.output()
    if status == 0:
        assert pool.kestrel("check", fleet.out / "vehicle-001").returncode == 0
    else:
        assert "salvaged" in pool.kestrel("pool", "fetch", fleet.out, "--vehicle", 1).stdout


def test_a_fetch_during_a_replay_keeps_an_earlier_copy_that_reaches_further(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine, crawl = pool.add_machine().start(), tmp_path / "crawl"
    fleet = Fleet(
        pool, "--vehicles", 1, tick=f"if self.ticks > 450 and os.path.exists('{crawl}'): time.sleep(1)"
    )

    def fetched_history():
        fetch = pool.kestrel("pool", "fetch", fleet.out, "--vehicle", 1)
        assert fetch.returncode == 0, fetch.stderr
        return pool.kestrel("history", fetch.stdout.strip()).stdout

    fleet.await_roll(is_flying)
    before = fetched_history()
    machine.die()
    crawl.touch()
    machine.start()
    fleet.await_roll(lambda vehicle: 0.2 < vehicle["time_s"] < 0.7)
    assert before and fetched_history() == before


def test_a_campaign_repeats_a_seed_whose_plant_was_killed_behind_a_shell(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    rig = Rig(pool, 4)
    rig.have(2, f"(signs / f'do-{{seed}}').unlink(); os._exit({128 + signal.SIGKILL})")
    rig.expect_one_machines_results(rig.submit())


def test_damage_from_before_a_resume_costs_no_flight(make_pool, monkeypatch):
    fleet, _ = fleet_to_resume(make_pool, monkeypatch)
    volume = fleet.out / "vehicle-001/record.d/00000000.kr"
    os.truncate(volume, volume.stat().st_size // 2)
    resume = fleet.pool.submit(*fleet.arguments, "--resume", name="resume")
    resume.wait(0)
    assert "replayed" not in resume.output()

"""What goes wrong on a worker is blamed on no vehicle or seed, and holds up no job for good."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pooled_fleets
import pytest
from pooled_fleets import GAUGE, VEHICLE, Fleet, is_flying
from pools import Rig
from preload import preload
from running import eventually
from runs import summary_of


def make_read_only(machine):
    enter = (
        "nsenter",
        "--target",
        str(machine.join.process.pid),
        "--user",
        "--mount",
        "--preserve-credentials",
    )
    subprocess.run([*enter, "mount", "--bind", "-o", "ro", machine.folder, machine.folder], check=True)


def add_plant(monkeypatch, folder, start=""):
    (folder / "plant.py").write_text(f"import os, kestrel\n{start}\nkestrel.run(kestrel.Plant())")
    plant = 'plant = {program = ["/usr/bin/python3", "plant.py"], step_ms = 10}'
    monkeypatch.setattr(pooled_fleets, "VEHICLE", VEHICLE + plant)


def pid_of(machine, name):
    if name == "runner":
        return next(
            pid for pid in machine.join.family() if Path(f"/proc/{pid}/comm").read_text() == "runner\n"
        )
    (pids,) = machine.folder.glob("jobs/*/scratch/*/pids.json")
    return json.loads(pids.read_text())[name]


def test_a_flight_ends_although_its_workers_clock_is_set_back(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    pool.add_machine().start(**preload("stepped_wall_clock", tmp_path), STEP_FILE=str(tmp_path / "step"))
    struck = "self.ticks == 7999 and time.time() < began and slow.with_name('struck').touch()"
    fleet = Fleet(pool, "--vehicles", 1, start="began = time.time()", tick=struck)
    fleet.await_roll(is_flying)
    (tmp_path / "step").touch()
    fleet.expect_exact_histories(0)
    assert (tmp_path / "struck").exists()


@pytest.mark.parametrize("victim", ["bus", "plant", "runner"])
def test_a_process_that_is_stopped_from_outside_is_continued(make_pool, monkeypatch, tmp_path, victim):
    add_plant(monkeypatch, tmp_path)
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    os.kill(pid_of(machine, victim), signal.SIGSTOP)
    fleet.expect_exact_histories(0)
    assert "continuing it" in machine.join.output()


def test_a_vehicle_that_is_killed_at_varying_times_is_lost_in_the_end(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (kills := tmp_path / "kills").touch()
    start = "kills = slow.with_name('kills'); count = kills.stat().st_size"
    tick = "if count < 20 and self.ticks == (7500, 500)[count % 2]: "
    tick += "os.truncate(kills, count + 1); os.kill(os.getpid(), 9)"
    fleet = Fleet(pool, "--vehicles", 1, start=start, tick=tick)
    fleet.slow.unlink()
    fleet.command.wait(2)
    assert "LOST: its processes kept being killed" in fleet.command.output() and kills.stat().st_size >= 8


def test_a_flight_that_is_abandoned_leaves_no_folder(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    (first,) = machine.folder.glob("jobs/*/scratch/*/record.kr")
    os.kill(pid_of(machine, "runner"), signal.SIGKILL)
    machine.join.says("the task's process died")
    assert not first.exists()
    fleet.expect_exact_histories(0)


def test_two_workers_with_one_host_name_and_folder_finish_a_fleet(make_pool, own_mounts, six, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    (same := tmp_path / "same").mkdir()
    for _ in range(2):
        twin = pool.add_machine()
        twin.folder.mkdir()
        mount = [*own_mounts, "sh", "-c", f'mount --bind "$0" {same} && exec "$@"', twin.folder]
        twin.folder = same
        twin.start(before=mount).join.says("joined")
    command = pool.submit("fleet", six, "--vehicles", 6, "--duration", 0.3, "--out", "pooled")
    eventually(lambda: command.process.poll() is not None or "replayed" in command.output(), "its end", 300)
    assert "replayed" not in command.output()
    command.wait(0)
    eventually(
        lambda: sum(one["name"].endswith("same") for one in pool.status()["machines"]) == 2, "both", 300
    )


def test_a_disk_that_turns_read_only_fails_no_seed(make_pool, own_mounts):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    sick = pool.add_machine().start(before=own_mounts)
    rig = Rig(pool, 6)
    rig.hold(2)
    submit = rig.submit()
    rig.await_start(2)
    make_read_only(sick)
    rig.hold()
    submit.says("m1 cannot run this job: its disk cannot be written")
    pool.add_machine().start()
    rig.expect_one_machines_results(submit)


def test_a_disk_that_turns_read_only_loses_no_vehicle(make_pool, own_mounts):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    sick = pool.add_machine().start(before=own_mounts)
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    make_read_only(sick)
    fleet.slow.unlink()
    sick.join.says("cannot run on this machine: its disk cannot be written")
    pool.add_machine().start()
    fleet.command.wait(0)


@pytest.mark.parametrize("victim", ["gauge", "plant"])
@pytest.mark.parametrize("end", ["sys.exit()", "os._exit(143)"])
def test_a_program_that_exits_when_it_is_told_to_is_replayed(make_pool, monkeypatch, tmp_path, victim, end):
    handler = f"import signal, sys; signal.signal(signal.SIGTERM, lambda *_: {end})"
    add_plant(monkeypatch, tmp_path, handler)
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, start=handler)
    fleet.await_roll(is_flying)
    os.kill(pid_of(machine, victim), signal.SIGTERM)
    fleet.expect_exact_histories(0)
    assert "was disturbed from outside" in machine.join.output()


def test_a_resumed_vehicle_is_followed_through_its_machines_death(make_pool, monkeypatch, binary):
    from_now = GAUGE.replace("self.ticks * kestrel.MS", "self.node.now_ns + kestrel.MS")
    monkeypatch.setattr(pooled_fleets, "GAUGE", from_now)
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.slow.unlink()
    fleet.command.wait(0)
    fleet.slow.touch()
    command = pool.submit(*fleet.arguments, "--resume", "--realtime", name="second")
    fleet.await_checkpoint(0.5)
    run = fleet.out / "vehicle-001"
    follow = pool.start([binary, "history", run, "--follow"], "follow")
    follow.says('"life":2')
    machine.die(), machine.start()
    fleet.slow.unlink()
    command.wait(0), follow.wait(0)
    assert sorted(follow.output().splitlines()) == sorted(pool.kestrel("history", run).stdout.splitlines())


def test_a_file_that_a_worker_loses_during_a_job_fails_no_seed(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    rig = Rig(pool, 6)
    rig.hold(*range(1, 7))
    submit = rig.submit("--no-shrink")
    eventually(lambda: any(map(rig.machines_of, range(1, 7))), "a seed", 300)
    next(machine.folder.glob("jobs/**/limits.py")).unlink()
    rig.hold()
    submit.wait(1)
    assert summary_of(rig.out)["failed_runs"] == 1


@pytest.mark.parametrize("stranger", ["deletes a file", "deletes the job", "reads a decoy", "reads all"])
def test_no_vehicle_is_blamed_for_what_a_stranger_does_to_its_files(make_pool, tmp_path, stranger):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    machine = pool.add_machine().start()
    for name in "gains", "notes":
        (tmp_path / name).write_text("1")
    fleet = Fleet(pool, "--vehicles", 1, "--send", "gains", tick="open('gains').close()")
    fleet.await_roll(is_flying)
    gains = next(machine.folder.glob("jobs/*/files/**/gains"))
    job = next(machine.folder.glob("jobs/*/files")).parent
    words = {
        "deletes a file": ["rm", gains],
        "deletes the job": ["mv", job, tmp_path / "bin"],
        "reads a decoy": ["cat", gains.with_name("notes")],
        "reads all": ["cp", "-r", job, tmp_path / "backup"],
    }
    subprocess.run(words[stranger], check=True)
    fleet.slow.unlink()
    fleet.command.wait(0)

"""A pool passes nothing that has failed, was cut short, or was not flown as one machine would fly it."""

import contextlib
import os
import re
import shutil
import signal
import time

import pooled_fleets
import pytest
from pooled_fleets import GAUGE, Fleet, fly_unfollowed, is_flying
from pools import Rig
from running import eventually
from runs import summary_of

FAILS_ON_M1 = "bytes(4 // (self.ticks < 2000 or os.environ.get('MACHINE') != 'm1'))"


def test_a_failed_flight_counts_although_the_servers_lose_it_before_anybody_has_seen_it(make_pool, tmp_path):
    pool = make_pool()
    server, machine = pool.servers[0].start(cores=0), pool.add_machine().start()
    fleet = Fleet(pool, "--vehicles", 1, tick="assert not slow.with_name('flaky').exists()")
    fleet.await_roll(is_flying)
    fleet.command.kill()
    fleet.slow.rename(tmp_path / "flaky")
    eventually(lambda: [job["state"] for job in pool.status()["jobs"]] == ["uncollected"], "its end", 300)
    (tmp_path / "flaky").rename(fleet.slow)
    server.die(), server.start(cores=0), pool.status()
    command = pool.submit(*fleet.arguments, name="second")
    eventually((fleet.out / "pool/vehicle-001.whole").exists, "its record", 300)
    fleet.slow.unlink()  # for the comparison
    command.wait(1)
    assert "AssertionError" in str(summary_of(fleet.out / "vehicle-001")["program_failures"])
    eventually(lambda: not list(machine.folder.glob("shelf/*")), "the shelf is cleared", 300)


def test_status_keeps_a_failure_that_the_whole_pool_has_forgotten(make_pool):
    pool = make_pool()
    fleet, machine = fly_unfollowed(pool, FAILS_ON_M1)
    machine.die(), pool.servers[0].die(), pool.servers[0].start(cores=0), pool.status()
    command = pool.submit(*fleet.arguments, name="second")
    eventually(lambda: pool.status()["jobs"], "the job", 300)
    command.kill()
    pool.add_machine().start()
    (vehicle,) = fleet.await_roll(lambda vehicle: vehicle["state"] in ("finished", "no_result"))
    assert vehicle["program_failed"] and "PROGRAM FAILED" in pool.kestrel("status", fleet.out).stdout


@pytest.mark.parametrize("other", ["ends sooner", "differs only at its end"])
def test_a_replay_is_held_to_the_whole_of_a_finished_flight(make_pool, monkeypatch, other):
    pool, first = make_pool(), "(os.environ.get('MACHINE') == 'm1')"
    if other == "ends sooner":
        # A later message keeps the flight going, and a slow outcome gives it a checkpoint at its very end.
        slow_end = "    def on_accept(self, *_): time.sleep(0.2 * (self.ticks > 7900))\nkestrel.run"
        gauge = GAUGE.replace("== 25", f"== 1 + 48 * (self.ticks > 500 and {first})").replace(
            "kestrel.run", slow_end
        )
        monkeypatch.setattr(pooled_fleets, "GAUGE", gauge)
        fleet, machine = fly_unfollowed(pool, "bytes(4)", "--realtime")
    else:
        fleet, machine = fly_unfollowed(pool, f"bytes([self.ticks > 7950 and {first}] * 4)")
    machine.die(), pool.add_machine().start()
    command = pool.submit(*fleet.arguments, name="second")
    command.wait(2)
    assert "LOST: its replay gave another history" in command.output()


@pytest.mark.parametrize("later_injections", [0, 1])
def test_a_folder_that_is_restored_from_a_copy_takes_over_the_injections_since(
    make_pool, tmp_path, later_injections
):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    fleet.command.kill()
    shutil.copytree(fleet.out, tmp_path / "backup")
    fleet.inject(1, "burst", "bus=a", "frames=3")
    shutil.rmtree(fleet.out)
    (tmp_path / "backup").rename(fleet.out)
    for _ in range(later_injections):
        fleet.inject(1, "crash", "node=b", "restart_after_ms=100")
    fleet.command = command = pool.submit(*fleet.arguments, name="second")
    fleet.slow.unlink()
    eventually(lambda: command.process.poll() is not None or "replayed" in command.output(), "its end", 300)
    assert "replayed" not in command.output()
    fleet.expect_exact_histories(1 + later_injections)


def reads_its_settings(tmp_path):
    """Gives a line that fails with the file, and passes without it."""
    (tmp_path / "etc").mkdir()
    (tmp_path / "etc/gauge.ini").touch()
    return "import configparser; assert not configparser.ConfigParser().read('etc/gauge.ini')"


def test_a_program_that_starts_without_its_settings_has_not_passed(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=2).join.says("joined")
    fleet = Fleet(pool, "--vehicles", 1, start=reads_its_settings(tmp_path))
    fleet.slow.unlink()
    campaign = (
        "campaign",
        "vehicle.toml",
        "--seeds",
        1,
        "--duration",
        0.1,
        "--no-shrink",
        "--no-random-faults",
    )
    for command in fleet.command, pool.submit(*campaign, name="campaign"):
        command.wait(2)
        assert "etc/gauge.ini, which has not travelled; give it to --send" in command.output()
    pool.submit(*campaign, "--send", "etc", name="sent").wait(1)


@pytest.mark.parametrize("file, mode", [("gains", "r+"), (".config/gains", "r"), ("linked/gains", "r")])
def test_settings_are_missed_wherever_they_lie_and_however_they_are_opened(make_pool, tmp_path, file, mode):
    pool = make_pool()
    pool.servers[0].start()
    (tmp_path / ".config").mkdir()
    (tmp_path / "linked").symlink_to(".config")
    (tmp_path / file).write_text("30")
    fleet = Fleet(
        pool, "--vehicles", 1, start=f"os.path.exists({file!r}) and open({file!r}, {mode!r}).read()"
    )
    fleet.slow.unlink()
    fleet.command.says(f"{file}, which has not travelled")


def test_files_that_a_program_only_writes_need_not_be_sent(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    start = "open('log', 'a').write('up'); open('state', 'w').close(); open('state').read()"
    fleet = Fleet(pool, "--vehicles", 1, start=start)
    fleet.slow.unlink()
    fleet.command.wait(0)


def test_a_program_that_later_does_without_a_file_has_not_passed(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, tick="if self.ticks == 500: " + reads_its_settings(tmp_path))
    fleet.slow.unlink()
    campaign = "campaign vehicle.toml --seeds 2 --duration 0.6 --no-shrink --no-random-faults".split()
    for command in fleet.command, pool.submit(*campaign, name="campaign"):
        command.wait(2)
        assert "etc/gauge.ini, which has not travelled" in command.output()
        assert "FAILED" not in command.output()


@pytest.mark.parametrize(
    "use",
    [
        "os.path.exists('f') and (open('f').read(), os.rename('f', 'done'))",
        "open('f', 'a').write('x'); open('f').read()",
        "os.path.exists('copy') or pathlib.Path('copy').write_text(open('f').read())",
        "__import__('subprocess').run('./f')",
    ],
    ids=["moves", "appends", "caches", "runs"],
)
def test_a_read_is_noticed_although_the_program_changes_the_file(make_pool, tmp_path, use):
    pool = make_pool()
    pool.servers[0].start()
    (tmp_path / "f").write_text("orders")
    fleet = Fleet(pool, "--vehicles", 1, tick="if self.ticks == 500: " + use)
    fleet.slow.unlink()
    fleet.command.wait(2)
    assert "f, which has not travelled" in fleet.command.output()


def test_a_helper_beside_a_program_on_the_path_is_missed(make_pool, monkeypatch, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (tools := tmp_path / "bin").mkdir()
    pool.environment["PATH"] = f"{tools}:{os.environ['PATH']}"
    for tool in tools / "launch", tools / "site-limit":
        tool.write_text('#!/bin/sh\nexec "$@"\n')
        tool.chmod(0o755)
    launched = pooled_fleets.VEHICLE.replace('"./gauge.py"', '"launch", "./gauge.py"')
    monkeypatch.setattr(pooled_fleets, "VEHICLE", launched)
    start = "import shutil; shutil.which('site-limit') and os.system('site-limit')"
    Fleet(pool, "--vehicles", 1, start=start).slow.unlink()
    eventually(
        lambda: re.search("travelled|No promise", (tmp_path / "submit.log").read_text()), "its end", 300
    )
    assert "site-limit, which has not travelled" in (tmp_path / "submit.log").read_text()


def test_backups_of_a_worker_do_not_end_its_part_in_a_job(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    rig = Rig(pool, 4)
    for number in range(150):
        (rig.folder / f"{number}.md").touch()
    rig.hold(1)
    submit = rig.submit()
    rig.await_start(1)
    for _ in range(2):
        for file in *machine.folder.glob("jobs/*/files/**/*.md"), *machine.folder.glob("jobs/*/bait"):
            with contextlib.suppress(FileNotFoundError):
                file.read_bytes()
            time.sleep(0.01)
        time.sleep(4)
    rig.hold()
    rig.expect_one_machines_results(submit)


def test_a_program_finds_the_files_that_it_only_tests_for(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (tmp_path / "strict").touch()
    fleet = Fleet(pool, "--vehicles", 1, tick="assert self.ticks != 500 or not os.path.exists('strict')")
    fleet.slow.unlink()
    fleet.command.wait(1)


def test_a_program_that_does_without_a_distant_file_has_not_passed(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    pool.folder, beside = tmp_path / "project", tmp_path / "beside"
    pool.folder.mkdir(), beside.mkdir()
    fleet = Fleet(
        pool, "--vehicles", 1, start=reads_its_settings(beside).replace("etc/", f"../{beside.name}/etc/")
    )
    fleet.slow.unlink()
    fleet.command.wait(2)
    assert "on the submitter it fails" in fleet.command.output() and "--send" in fleet.command.output()


def test_a_stopped_fleet_is_incomplete_in_every_output(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 2, "--junit", "fleet.xml")
    fleet.command.says("slowest at 1.")
    assert pool.kestrel("pool", "stop", fleet.out).returncode == 0
    fleet.command.wait(130)
    assert summary_of(fleet.out)["finished"] == 0 and "<error" in (tmp_path / "fleet.xml").read_text()
    assert pool.kestrel("status", fleet.out).stdout.count("INCOMPLETE") == 2


def test_no_other_job_puts_its_verdict_in_a_flying_fleets_folder(make_pool):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.command.kill()
    campaign = "campaign", "--seeds", 1, "--no-shrink"
    pool.kestrel(*campaign, "--out", "other")
    for command in campaign, ("merge", "other"):
        assert "choose another --out" in pool.kestrel(*command, "--out", fleet.out).stderr
    assert not (fleet.out / "summary.json").exists()


def test_a_resume_after_an_edit_of_its_scenario_has_no_exact_command(make_pool, six, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    fleet = "fleet", six, "faults.toml", "--vehicles", 1, "--out", "pooled"
    for at_ms, resume, inexact in (50, [], False), (50, ["--resume"], False), (60, ["--resume"], True):
        (tmp_path / "faults.toml").write_text(
            f'duration_s = 0.2\n[[fault]]\nkind = "crash"\nnode = "imu"\nat_ms = {at_ms}'
        )
        pool.submit(*fleet, *resume).wait(0)
        assert ("inexact" in summary_of(tmp_path / "pooled")["runs"][0]["replay"]) == inexact


@pytest.mark.parametrize("line, lost", [("open('state')", True), ("os.rename('typo', 'state')", False)])
def test_a_missing_file_excuses_no_broken_promise(make_pool, tmp_path, line, lost):
    pool = make_pool()
    pool.servers[0].start()
    (tmp_path / "state").touch()
    wipe = 'kind = "power_cycle", at_ms = 900, for_ms = 10, disk = "empty", nodes = ["a", "b", "c"]'
    (tmp_path / "wipe.toml").write_text(f"fault = [{{{wipe}}}]")
    fleet = Fleet(pool, "wipe.toml", "--vehicles", 1, tick=f"self.ticks == 500 and {line}")
    fleet.slow.unlink()
    fleet.command.wait(1)
    summary = summary_of(fleet.out)
    if lost:
        assert "durability" in summary["failed_without_result"]["vehicle-001"]
    else:
        assert summary["violations"] and summary["program_failures"]


def test_a_failure_that_spoils_the_next_start_still_counts(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    rig = Rig(pool, 4)
    rig.have(4, "open('data/unlucky.txt', 'w').close()")
    submit = rig.submit("--no-shrink")
    submit.wait(1)
    assert summary_of(rig.out)["failed_runs"]


def test_a_fleet_whose_folder_is_moved_leaves_the_next_one_of_that_name_alone(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start(cores=2)
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(is_flying)
    fleet.command.process.send_signal(signal.SIGSTOP)
    fleet.out.rename(tmp_path / "old")
    second = pool.submit(*fleet.arguments, "--seed", 9, name="second")
    second.says("on the pool")
    fleet.command.process.send_signal(signal.SIGCONT)
    fleet.slow.unlink()
    fleet.command.wait(2), second.wait(0)
    assert summary_of(fleet.out / "vehicle-001")["seed"] == 9


def test_a_resume_that_never_took_off_can_be_given_the_file_that_it_lacked(make_pool, tmp_path):
    pool = make_pool()
    pool.servers[0].start()
    (tmp_path / "gains").touch()
    fleet = Fleet(pool, "--vehicles", 1, "--send=gains", start="open('gains').read()")
    fleet.slow.unlink()
    fleet.command.wait(0)
    resume = "fleet", "vehicle.toml", "--vehicles", 1, "--duration", 0.1, "--out", fleet.out, "--resume"
    (tmp_path / "gauge.py").write_text(
        "#!/usr/bin/python3\nimport kestrel\nopen('gains').read()\nkestrel.run(kestrel.Application())"
    )
    pool.submit(*resume, name="second").wait(2)
    pool.submit(*resume, "--send", "gains", name="third").wait(0)
    assert not (fleet.out / "earlier").exists()

"""A file that programs find only on the submitter's machine is noticed, however far from them it lies."""

import os
import signal
import subprocess
import time

import pooled_fleets
import pytest
from known import known_breach
from pooled_fleets import VEHICLE, Fleet, is_flying
from running import eventually
from runs import summary_of

CAMPAIGN = "campaign vehicle.toml --seeds 2 --duration 0.6 --no-shrink --no-random-faults".split()


@pytest.fixture
def far(tmp_path_factory):
    """A folder outside the job's, as its programs name it."""
    folder = tmp_path_factory.mktemp("far")
    (folder / "site").mkdir()
    for name in "gains.ini", "tuning.py", "site/gains.ini":
        (folder / name).touch()
    return f"../{folder.name}"


def start_worker_without(pool, own_mounts, folder):
    """It has a folder of its own, and cannot see the submitter's."""
    pool.servers[0].start(cores=0)
    machine = pool.add_machine()
    machine.folder = pool.folder.with_name(pool.folder.name + "-worker")
    machine.start(before=[*own_mounts, "sh", "-c", 'mount -t tmpfs none "$0" && cd / && exec "$@"', folder])


def fly(pool, *options, **lines):
    fleet = Fleet(pool, "--vehicles", 1, *options, **lines)
    fleet.slow.unlink()
    return fleet


@pytest.mark.parametrize(
    "use",
    [
        "os.path.exists('{}/gains.ini')",
        "__import__('glob').glob('{}/*.ini')",
        "__import__('glob').glob('{}/site/*.ini')",
        "__import__('importlib.machinery').machinery.PathFinder.find_spec('tuning', ['{}'])",
        "os.system('cd {} && cat gains.ini')",
    ],
    ids=["tests", "lists", "lists deeper", "imports", "runs a shell"],
)
def test_a_distant_file_is_missed_however_a_program_looks_for_it(make_pool, far, use):
    pool = make_pool()
    pool.servers[0].start()
    fleet = fly(pool, tick="if self.ticks == 500: " + use.format(far))
    for command in fleet.command, pool.submit(*CAMPAIGN, name="campaign"):
        command.wait(2)
        assert far[2:] in command.output() and "has not travelled; give it to --send" in command.output()
    pool.submit(*CAMPAIGN, "--send", far, name="sent").wait(0)


@pytest.mark.parametrize("misses_before", [0, 3000])
def test_a_program_that_fails_for_want_of_a_distant_file_is_not_blamed(make_pool, far, misses_before):
    pool = make_pool()
    pool.servers[0].start()
    tick = f"if self.ticks == 500: assert any(map(os.path.exists, [*range_of_names, '{far}/gains.ini']))"
    start = f"range_of_names = [f'none-{{n}}' for n in range({misses_before})]"
    fleet = fly(pool, start=start, tick=tick)
    for command in fleet.command, pool.submit(*CAMPAIGN, name="campaign"):
        command.wait(2)
        assert "has not travelled" in command.output()
    assert not summary_of(fleet.out).get("failed_without_result")


def test_a_file_that_is_missed_later_excuses_no_earlier_failure(make_pool, monkeypatch, tmp_path, far):
    (tmp_path / "plant.py").write_text(
        "import os, time, kestrel\n"
        "class Plant(kestrel.Plant):\n"
        "    steps = 0\n"
        "    def on_step(self, _):\n"
        "        self.steps += 1\n"
        f"        if self.steps == 790: os.path.exists('{far}/gains.ini')\n"
        f"        time.sleep(0.5 * (self.steps > 100 and os.path.exists({str(tmp_path / 'slow')!r})))\n"
        "kestrel.run(Plant())"
    )
    plant = 'plant = {program = ["/usr/bin/python3", "plant.py"], step_ms = 10}'
    monkeypatch.setattr(pooled_fleets, "VEHICLE", VEHICLE + plant)
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, tick="assert self.ticks != 500")
    fleet.command.says("PROGRAM FAILED")
    fleet.slow.unlink()
    fleet.command.wait(1)
    assert "AssertionError" in summary_of(fleet.out)["failed_without_result"]["vehicle-001"]


@pytest.mark.parametrize(
    "edit",
    [
        "sed -i s/a/b/",
        pytest.param(
            "rm", marks=pytest.mark.known_failure("its command looks only once the vehicle has ended")
        ),
    ],
)
def test_a_distant_file_is_missed_although_it_is_edited_during_the_flight(make_pool, tmp_path, far, edit):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, start=f"os.path.exists('{far}/gains.ini')")
    fleet.await_roll(is_flying)
    subprocess.run([*edit.split(), tmp_path / far / "gains.ini"], check=True)
    fleet.slow.unlink()
    fleet.command.wait(0, 2)
    with known_breach():
        assert "gains.ini, which has not travelled" in fleet.command.output()


def test_a_programs_distant_outputs_need_not_be_sent(make_pool, far):
    pool = make_pool()
    pool.servers[0].start()
    start = f"""
open(pathlib.Path('{far}/gauge.csv').resolve(), 'w')
__import__('shutil').copy(__file__, '{far}/flown.py')
os.system('rm -f {far}/started; date > {far}/started')
"""
    later = f"self.ticks == 500 and open(pathlib.Path('{far}/gains.ini').resolve(), 'w')"
    fly(pool, start=start, tick=later).command.wait(0)
    pool.submit(*CAMPAIGN, name="campaign").wait(0)


def test_python_may_import_from_a_crowded_folder_above(make_pool, tmp_path):
    for number in range(600):
        (tmp_path / f"{number}.csv").touch()
    (project := tmp_path / "project").mkdir()
    pool = make_pool()
    pool.folder = project
    pool.servers[0].start()
    fly(pool, start="import sys; sys.path.insert(0, '..'); import colorsys").command.wait(0)


def test_a_command_that_is_run_again_does_not_count_later_files(make_pool, tmp_path):
    (tmp_path / "project").mkdir()
    (folder := tmp_path / "ops").mkdir()
    pool = make_pool()
    pool.folder = tmp_path / "project"
    pool.servers[0].start(cores=0)
    fleet = fly(pool, start=f"__import__('glob').glob('../{folder.name}/*.cal')")
    eventually(lambda: pool.status()["jobs"], "the job", 300)
    fleet.command.kill()
    time.sleep(0.1)  # past the tick of the clock that dates files
    (folder / "notes.txt").touch()
    command = pool.submit(*fleet.arguments, name="second")
    command.says("has no machine")
    pool.add_machine().start()
    command.wait(0)


@pytest.mark.known_failure("a file that a program makes is taken for its output")
def test_a_program_that_writes_defaults_for_its_distant_settings_has_not_passed(make_pool, far):
    pool = make_pool()
    pool.servers[0].start()
    fleet = fly(pool, start=f"os.path.exists('{far}/gains.ini') or open('{far}/gains.ini', 'w').write('1')")
    fleet.command.wait(0, 2)
    with known_breach():
        assert fleet.command.process.returncode == 2


def test_a_shells_background_jobs_spoil_none_of_its_lookups(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    tests = "[ -f gauge.py ] || exit 3; " * 10
    script = f"for job in $(seq 200); do true & {tests} done; wait"
    fly(pool, tick=f"assert self.ticks != 500 or os.system({script!r}) == 0").command.wait(0)


def test_a_static_program_is_heard_too(make_pool, tmp_path, far):
    source = f'#include <stdio.h>\nint main(void) {{ return !fopen("{far}/gains.ini", "r"); }}'
    subprocess.run(
        ["cc", "-static", "-xc", "-o", tmp_path / "load", "-"], input=source, text=True, check=True
    )
    pool = make_pool()
    pool.servers[0].start()
    fleet = fly(pool, "--send", "load", start="os.system('./load')")
    fleet.command.wait(2)
    assert "gains.ini, which has not travelled" in fleet.command.output()


def test_a_file_is_missed_by_its_absolute_path(make_pool, own_mounts, tmp_path, far):
    pool = make_pool()
    start_worker_without(pool, own_mounts, folder := (tmp_path / far).resolve())
    fleet = fly(pool, "--send", folder, start=f"os.path.exists('{folder}/gains.ini')")
    fleet.command.wait(2)
    assert "gains.ini, which this machine has and a worker lacks" in fleet.command.output()


def test_an_ordinary_program_passes_on_a_worker_that_has_none_of_the_submitters_files(
    make_pool, own_mounts, tmp_path, far
):
    for folder in "bin", "lib", ".local/lib/python3.11/site-packages":
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "bin/true").symlink_to("/bin/true")
    (tmp_path / "lib/libunused.so").touch()
    (tmp_path / far / "site/__init__.py").touch()
    (tmp_path / far / "site").rename(tmp_path / far / "shared")
    start = f"""
import logging.handlers, sqlite3, ssl, subprocess, sys, tempfile
sys.path.insert(0, '{far}')
import shared
os.makedirs('{far}/logs/today', exist_ok=True)
logging.FileHandler(pathlib.Path('{far}/logs/today/gauge.log').resolve())
subprocess.run('true; date | cat', shell=True, check=True, capture_output=True)
tempfile.TemporaryFile(), os.path.exists('{far}/nowhere.ini')
"""
    pool = make_pool()
    pool.environment |= {"HOME": str(tmp_path), "LD_LIBRARY_PATH": str(tmp_path / "lib")}
    pool.environment["PATH"] = f"{tmp_path / 'bin'}:{pool.environment['PATH']}"
    start_worker_without(pool, own_mounts, tmp_path)
    fly(pool, "--send", f"{far}/shared", start=start).command.wait(0)
    pool.submit(*CAMPAIGN, "--send", f"{far}/shared", name="campaign").wait(0)


def test_no_program_is_blamed_for_its_wait_while_its_worker_is_stopped(make_pool):
    pool = make_pool()
    machine = pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1, "--stall-limit", 2)
    fleet.await_roll(is_flying)
    (runner,) = (pid for pid in machine.join.family() if open(f"/proc/{pid}/comm").read() == "runner\n")
    worker = int(open(f"/proc/{runner}/stat").read().split()[3])
    os.kill(worker, signal.SIGSTOP)
    time.sleep(6)
    os.kill(worker, signal.SIGCONT)
    fleet.expect_exact_histories(0)


@pytest.mark.known_failure("Python lists that folder too, so a listing of it is not judged")
def test_a_program_that_lists_a_crowded_folder_of_its_own_has_not_passed(make_pool, tmp_path):
    for number in range(2100):
        (tmp_path / f"{number}.csv").touch()
    pool = make_pool()
    pool.servers[0].start()
    fleet = fly(pool, tick="assert self.ticks != 500 or len(__import__('glob').glob('*.csv')) < 2100")
    fleet.command.wait(0, 1, 2)
    with known_breach():
        assert fleet.command.process.returncode != 0


@pytest.mark.known_failure("a lookup that waits for the worker can be interrupted")
def test_a_programs_own_signal_handler_spoils_no_lookup(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    start = """
import signal
def look_among_signals():
    signal.signal(signal.SIGALRM, lambda *_: None)
    for pause_us in range(5000):  # so that some signal falls inside a lookup, however long those take
        signal.setitimer(signal.ITIMER_REAL, (1 + pause_us % 100) / 1e6)
        os.stat('gauge.py')
"""
    fleet = fly(pool, start=start, tick="if self.ticks == 500: look_among_signals()")
    fleet.command.wait(0, 1)
    with known_breach():
        assert "InterruptedError" not in fleet.command.output()

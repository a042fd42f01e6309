"""A pooled program may look for files as it likes. One that it lacks is noticed if that matters."""

import os
import signal
import subprocess
import time

import pytest
from known import known_breach
from pooled_fleets import GAUGE, VEHICLE, Fleet, is_flying
from running import eventually

CAMPAIGN = "campaign vehicle.toml --seeds 2 --duration 0.6 --no-shrink --no-random-faults".split()


@pytest.fixture
def tmp_path(tmp_path):
    """Runs get a copy of the folder above only if that is small."""
    (tmp_path / "job").mkdir()
    return tmp_path / "job"


@pytest.fixture
def far(tmp_path):
    """A folder outside the job's, as its programs name it."""
    folder = tmp_path.with_name("far")
    (folder / "site").mkdir(parents=True)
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


def test_a_search_that_changes_nothing_is_no_cause_for_refusal(make_pool, far):
    pool = make_pool()
    pool.servers[0].start()
    tick = f"self.ticks == 500 and __import__('glob').glob('{far}/*.ini')"
    fly(pool, tick=tick).command.wait(0)
    pool.submit(*CAMPAIGN, name="campaign").wait(0)


@pytest.mark.parametrize("edit", ["sed -i s/a/b/", "rm"])
def test_a_distant_file_is_missed_although_it_is_edited_during_the_job(make_pool, tmp_path, far, edit):
    pool = make_pool()
    pool.servers[0].start(cores=0)
    fleet = fly(pool, tick=f"assert self.ticks != 100 or not os.path.exists('{far}/gains.ini')")
    subprocess.run([*edit.split(), tmp_path / far / "gains.ini"], check=True)
    pool.add_machine().start()
    fleet.command.wait(2)
    assert "its rehearsal differs" in fleet.command.output()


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


def beside_a_crowd(make_pool, tmp_path, far, *options):
    """The statuses of a fleet and a campaign that search and write in a folder of a crowded one above."""
    for number in range(600):
        tmp_path.with_name(f"{number}.csv").touch()
    pool = make_pool()
    pool.servers[0].start()
    start = f"__import__('glob').glob('{far}/*.ini'), open('{far}/gauge.csv', 'w')"
    (tmp_path / "vehicle.toml").write_text(VEHICLE)
    (tmp_path / "gauge.py").write_text(GAUGE.format(slow="", payload="bytes(4)", start=start, tick=""))
    (tmp_path / "gauge.py").chmod(0o755)
    fleet = "fleet vehicle.toml --vehicles 1 --duration 0.6 --out pooled".split()
    commands = [pool.submit(*words, *options, name=words[0]) for words in (fleet, CAMPAIGN)]
    return [command.process.wait(600) for command in commands]


@pytest.mark.known_failure("nothing is copied from a crowded folder above, so its use is refused")
def test_a_distant_folder_in_a_crowded_one_need_not_be_sent(make_pool, tmp_path, far):
    statuses = beside_a_crowd(make_pool, tmp_path, far)
    assert set(statuses) <= {0, 2}
    with known_breach():
        assert statuses == [0, 0]


def test_a_distant_folder_in_a_crowded_one_serves_once_it_is_sent(make_pool, tmp_path, far):
    assert beside_a_crowd(make_pool, tmp_path, far, "--send", far) == [0, 0]
    assert not (tmp_path / far / "gauge.csv").exists()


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


def test_a_shells_background_jobs_spoil_none_of_its_lookups(make_pool):
    pool = make_pool()
    pool.servers[0].start()
    tests = "[ -f gauge.py ] || exit 3; " * 10
    script = f"for job in $(seq 200); do true & {tests} done; wait"
    fly(pool, tick=f"assert self.ticks != 500 or os.system({script!r}) == 0").command.wait(0)


def test_a_file_is_missed_by_its_absolute_path(make_pool, own_mounts, tmp_path, far):
    pool = make_pool()
    start_worker_without(pool, own_mounts, folder := (tmp_path / far).resolve())
    fleet = fly(pool, "--send", folder, payload=f"bytes([os.path.exists('{folder}/gains.ini')] * 4)")
    fleet.command.wait(2)
    assert "its rehearsal differs" in fleet.command.output()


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

"""Disks that an operator replaces during a run, or unpacks a backup over."""

import contextlib
import ctypes
import os
import shutil
import tomllib

import pytest
from running import eventually
from runs import json_lines
from spread import Spread, await_life
from stored import RIGS, durability, files_in, gather, spread, swap, unmark

QUICK = ["--duration", 0.1]
STREAM = '\n[[stream]]\nname = "valve"\nsender = "imu"\nclass = "bulk"\nbytes = 4\nperiod_ms = 20\n'


class Live(Spread):
    def begin(self, vehicle, where, *options):
        """Gives a paced run, and the folder that has its disks."""
        if where == "rig":
            run, self.address = self.bus(vehicle, *options)
            self.start_rig()
        else:
            words = "--realtime", "--duration", 3600, *options, *["--in-process"] * (where == "in-process")
            run = self.start("run", vehicle, *words, "--out", self.folder / "run")
        run.wait_for_view(6)
        return run, self.folder / ("rig" if where == "rig" else "run")

    def start_rig(self):
        self.rig = self.start("node", self.address, "--dir", self.folder / "rig")


@pytest.fixture
def live(binary, environment, tmp_path):
    with Live(binary, tmp_path, environment) as made:
        yield made


def exchange(one, other):
    """In one step, so that no write can come between."""
    here, swaps = -100, 2  # AT_FDCWD, RENAME_EXCHANGE
    assert ctypes.CDLL(None).renameat2(here, bytes(one), here, bytes(other), swaps) == 0


@contextlib.contextmanager
def switched_off(kestrel, run, node):
    kestrel("inject", run.folder, "crash", f"node={node}")
    run.wait_for_view(5)
    run.run_on(0.3)  # by when its launcher has seen it go, and the record has some history
    yield
    kestrel("inject", run.folder, "restart", f"node={node}", status=None)


@pytest.mark.parametrize("marked", [True, False])
@pytest.mark.parametrize("where", ["processes", "in-process", "rig"])
def test_a_computer_stays_off_while_it_has_another_runs_disk(kestrel, six, live, tmp_path, where, marked):
    other = tmp_path / "other"
    kestrel("run", six, *QUICK, "--seed", 7, "--out", other)
    if not marked:
        unmark(other)
    run, home = live.begin(six, where)
    with switched_off(kestrel, run, "fc-a"):
        swap(home, other)
    run.run_on(0.3)
    assert "fc-a" not in run.status()["view"]
    assert "stays off" in (live.rig if where == "rig" else run).output()
    assert files_in(home / "disks/node-00") == files_in(other / "disks/node-00")
    shutil.rmtree(home / "disks/node-00")
    kestrel("inject", run.folder, "restart", "node=fc-a")
    await_life(run, "fc-a", 2)
    run.interrupt()


@pytest.mark.parametrize("how", ["moved in", "moved in without a mark", "copied over"])
@pytest.mark.parametrize("where", ["processes", "in-process", "rig"])
def test_a_running_computer_does_not_use_a_disk_that_is_put_in_its_place(
    kestrel, six, live, tmp_path, where, how
):
    other = tmp_path / "other"
    kestrel("run", six, *QUICK, "--seed", 7, "--out", other)
    if "without" in how:
        unmark(other)
    theirs = files_in(other / "disks/node-00")
    run, home = live.begin(six, where)
    disk = home / "disks/node-00"
    if how == "copied over":
        shutil.copy(other / "disks/node-00/.lineage", disk)
    else:
        exchange(disk, other / "disks/node-00")
    eventually(
        lambda: "replaced while it was in use" in (live.rig if where == "rig" else run).output(), "a word"
    )
    eventually(lambda: run.status()["log"]["to_refill"] > 0, "the lack of its copies")
    assert how == "copied over" or files_in(disk) == theirs
    with switched_off(kestrel, run, "fc-a"):
        shutil.rmtree(disk)
    await_life(run, "fc-a", 2)
    eventually(lambda: run.status()["log"]["to_refill"] == 0, "a refill")
    run.interrupt()


@pytest.mark.parametrize("where, marked", [("processes", True), ("processes", False), ("rig", True)])
def test_a_backup_of_the_same_run_may_be_put_in(kestrel, six, live, tmp_path, where, marked):
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    for copy in "rig", "backup":
        shutil.copytree(tmp_path / "run/disks", tmp_path / copy / "disks")
    if not marked:
        unmark(tmp_path / "backup")
    run, home = live.begin(six, where, "--resume")
    with switched_off(kestrel, run, "fc-a"):
        swap(home, tmp_path / "backup")
    await_life(run, "fc-a", 3)
    run.interrupt()


def test_disks_that_were_replaced_by_hand_on_a_rig_are_judged(kestrel, six, live, tmp_path):
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    shutil.copytree(tmp_path / "run/disks", tmp_path / "rig/disks")
    run, home = live.begin(six, "rig", "--resume")
    for place, node in enumerate(["fc-a", "fc-b"]):
        with switched_off(kestrel, run, node):
            shutil.rmtree(home / f"disks/node-0{place}")
        await_life(run, node, 3)
    run.interrupt()
    live.rig.wait()
    swap(run.folder, home, "disks")
    assert durability(kestrel, run.folder) == "held"


@pytest.mark.parametrize("who", ["computer", "launcher"])
def test_a_rigs_disk_that_lost_its_mark_while_in_use_is_still_its_own(kestrel, six, live, tmp_path, who):
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    shutil.copytree(tmp_path / "run/disks", tmp_path / "rig/disks")
    run, home = live.begin(six, "rig", "--resume")
    run.run_on(0.3)
    unmark(home)
    if who == "computer":
        kestrel("inject", run.folder, "crash", "node=fc-a", "restart_after_ms=50")
    else:
        live.rig.__exit__()
        eventually(lambda: "fc-a" not in run.pids(), "the loss")
        live.start_rig()
    await_life(run, "fc-a", 3)
    run.interrupt()


def test_a_rig_comes_back_with_a_disk_that_was_marked_as_its_computer_ended(kestrel, six, live, tmp_path):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text(six.read_text() + STREAM)
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    shutil.copytree(tmp_path / "run/disks", tmp_path / "rig/disks")
    run, home = live.begin(vehicle, "rig", "--resume")
    run.run_on(0.1)
    mark = home / "disks/node-00/.lineage"
    mark.unlink()
    kestrel("inject", run.folder, "crash", "node=fc-a")
    eventually(mark.exists, "a new mark")
    live.rig.__exit__()
    eventually(lambda: "fc-b" not in run.pids(), "the loss")
    live.start_rig()
    eventually(lambda: "fc-a" in run.pids() or live.rig.process.poll() is not None, "an answer")
    assert live.rig.process.poll() is None, live.rig.output()
    await_life(run, "fc-a", 3)


def leave_newer_segments(backup, folder):
    """As unpacking the backup over the folder does, once its disks have begun their second segments."""
    for segment in folder.glob("disks/*/00000000.klog"):
        segment.rename(segment.with_name("00000001.klog"))
    shutil.copytree(backup, folder, dirs_exist_ok=True)


@pytest.mark.parametrize("how", ["finished", "interrupted", "killed"])
def test_a_backup_that_is_unpacked_over_the_folder_is_not_resumed(kestrel, six, live, tmp_path, how):
    run, changed = tmp_path / "run", tmp_path / "changed.toml"
    if how == "interrupted":
        live.begin(six, "in-process")[0].interrupt()
    else:
        kestrel("run", six, *QUICK, "--out", run)
    if how == "killed":
        os.truncate(run / "record.kr", (run / "record.kr").stat().st_size - 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    # Only a stream that the record lacks tells a later part from the lost tail of a killed one.
    changed.write_text(six.read_text() + STREAM * (how == "killed"))
    kestrel("run", changed, *QUICK, "--resume", "--out", run)
    leave_newer_segments(backup, run)
    before = files_in(run)
    assert "record is older" in kestrel("run", changed, *QUICK, "--resume", "--out", run, status=2).stderr
    assert files_in(run) == before


@pytest.mark.parametrize("under", ["another run", "another run without marks", "a later part"])
def test_segments_that_a_backup_leaves_in_place_do_not_join_its_log(kestrel, six, tmp_path, under):
    run, long_run = tmp_path / "run", ["--duration", 20, "--in-process", "--seed", 2]
    kestrel("run", six, "--duration", 1, "--in-process", "--out", run)
    if under == "a later part":  # as if it had been copied while it ran
        os.truncate(run / "record.kr", (run / "record.kr").stat().st_size - 1)
        long_run.append("--resume")
    backup = shutil.copytree(run, tmp_path / "backup")
    kestrel("run", six, *long_run, "--out", run)
    assert len(list(run.glob("disks/*/00000001.klog"))) == 3
    if "without" in under:
        unmark(run)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    before = files_in(run)
    refusal = kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    assert ("another run" if "without" in under else "unpack it into an empty one") in refusal
    assert files_in(run) == before
    if under != "a later part":
        log = kestrel("log", run, status=None)
        assert "deliver" not in log.stdout and "counts as blank" in log.stderr


@pytest.mark.parametrize("where", ["processes", "rig"])
def test_a_segment_that_is_copied_into_a_running_computers_folder_is_not_adopted(
    kestrel, six, live, tmp_path, where
):
    kestrel("run", six, "--duration", 1, "--in-process", "--seed", 7, "--out", tmp_path / "other")
    run, home = live.begin(six, where)
    run.run_on(1)
    shutil.copy(tmp_path / "other/disks/node-00/00000000.klog", home / "disks/node-00/00000005.klog")
    kestrel("inject", run.folder, "crash", "node=fc-a", "restart_after_ms=50")
    eventually(lambda: "stays off" in (live.rig if where == "rig" else run).output(), "a refusal")


@pytest.mark.parametrize("damaged", [".lineage", "00000000.lineage"])
def test_another_runs_disk_is_known_by_what_is_left_of_its_marks(kestrel, binary, six, tmp_path, damaged):
    spread(binary, six, tmp_path)
    gather(tmp_path)
    kestrel("run", six, *QUICK, "--out", tmp_path / "other")  # with the same seed
    os.truncate(tmp_path / "other/disks/node-00" / damaged, 0)
    swap(tmp_path / "run", tmp_path / "other")
    assert "counts as blank" in kestrel("log", tmp_path / "run").stderr
    assert (
        "another run" in kestrel("run", six, *QUICK, "--resume", "--out", tmp_path / "run", status=2).stderr
    )


def test_a_damaged_label_does_not_keep_a_rigs_computer_off(kestrel, six, live):
    run, home = live.begin(six, "rig")
    run.run_on(0.3)
    (home / "disks/node-00/00000000.lineage").write_text("{")
    kestrel("inject", run.folder, "crash", "node=fc-a", "restart_after_ms=50")
    await_life(run, "fc-a", 2)
    run.interrupt()


def fill_segments(segments):
    """A computer moves its retention limit as it begins another."""
    for segment in segments:
        os.truncate(segment, 1 << 20)


@pytest.mark.parametrize("on_rigs", [False, True])
def test_newer_segments_do_not_erase_the_backup_of_a_killed_run(kestrel, binary, six, tmp_path, on_rigs):
    run, vehicle = tmp_path / "run", tmp_path / "vehicle.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\ndisk_retention_s = 0.6\n")
    folders = ["run", *RIGS] if on_rigs else ["run"]

    def play(*options, status=0, duration_s=0.1):
        if on_rigs:
            return spread(binary, vehicle, tmp_path, *options, status=status, duration_s=duration_s)
        return kestrel("run", vehicle, "--duration", duration_s, *options, "--out", run, status=status).stderr

    play()
    os.truncate(run / "record.kr", (run / "record.kr").stat().st_size - 1)
    for folder in folders:
        shutil.copytree(tmp_path / folder, tmp_path / "backup" / folder)
    play("--resume", duration_s=1.5)
    fill_segments(tmp_path.glob("*/disks/*/00000000.klog"))
    play("--resume")
    shutil.copytree(tmp_path / "backup", tmp_path, dirs_exist_ok=True)
    assert "record is older" in play("--resume", status=2)


def test_a_run_that_is_killed_early_again_and_again_still_resumes(kestrel, six, tmp_path):
    run, vehicle = tmp_path / "run", tmp_path / "vehicle.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\ndisk_retention_s = 0.6\n")
    kestrel("run", vehicle, *QUICK, "--out", run)
    for kills in range(7):
        fill_segments(run.glob("disks/*/00000000.klog") if kills == 5 else [])
        record = (run / "record.kr").read_bytes()
        # No computer knows at its start what was accepted. A blank disk makes them move their limits later.
        swap = '{kind="crash", node="fc-c", disk="empty", at_ms=100, restart_after_ms=5}'
        words = ["--inject", swap] * (kills == 5)
        kestrel("run", vehicle, "--duration", 0.24, *words, "--resume", "--out", run, status=None)
        whole = (run / "record.kr").read_bytes()
        assert len(whole) > len(record)
        info_size = int.from_bytes(whole[len(record) + 4 :][:4], "little")
        (run / "record.kr").write_bytes(whole[: len(record) + 80 + info_size])
    assert json_lines(kestrel("log", run, status=None).stdout)[0]["pos"] > 1 << 20


def test_a_first_resume_that_never_began_leaves_an_older_releases_disks_its_own(
    kestrel, live, root, tmp_path
):
    stored = root / "tests/released/0.4.0"
    run, vehicle = shutil.copytree(stored / "run", tmp_path / "run"), stored / "vehicle.toml"
    bus, _ = live.bus(vehicle, "--resume", "--wait", 3600)
    computer = tomllib.loads(vehicle.read_text())["node"][0]["name"]
    with bus, live.start("node", run, computer):
        eventually((run / "disks/node-00/.lineage").exists, "its mark")
    kestrel("run", vehicle, *QUICK, "--resume", "--out", run)


def test_backups_that_are_unpacked_over_the_rigs_are_not_resumed(binary, six, tmp_path):
    spread(binary, six, tmp_path)
    for folder in "run", *RIGS:
        shutil.copytree(tmp_path / folder, tmp_path / "backup" / folder)
    spread(binary, six, tmp_path, "--resume")
    for folder in "run", *RIGS:
        leave_newer_segments(tmp_path / "backup" / folder, tmp_path / folder)
    assert "record is older" in spread(binary, six, tmp_path, "--resume", status=2)

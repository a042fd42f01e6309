"""Folders get copied, linked and added to. Nothing unknown is deleted, and a refusal changes nothing."""

import os
import shutil
import subprocess
import sys

import pytest
from preload import preload
from running import Running, eventually
from stored import files_in, spread

NO_PLANT = '\n[plant]\nprogram = ["echo", "no plant"]\nstep_ms = 1\ninputs = ["valve"]\noutputs = ["level"]\n'
COMMANDS = pytest.mark.parametrize("command", [["run"], ["fleet", "--vehicles", 2]], ids=["run", "fleet"])


@pytest.fixture
def out(tmp_path):
    return tmp_path / "out"


@pytest.fixture
def fly(kestrel, six, out):
    def run(command=("run",), *options, vehicle=six, **keywords):
        return kestrel(*command, vehicle, "--duration", 0.05, "--out", out, *options, **keywords)

    return run


@pytest.fixture
def refused(six, tmp_path):
    """A vehicle that is refused only after the earlier run has been set aside."""
    (tmp_path / "refused.toml").write_text(six.read_text() + NO_PLANT)
    return tmp_path / "refused.toml"


@pytest.mark.parametrize(
    "name",
    ["disks/backup/node-00/00000001.klog", "disks/node-00/log.gz", "disks/node-00/notes.lineage"]
    + ["logs/imu.log", "summary.json", "report.html", "id"],
)
def test_a_new_run_sets_aside_what_it_does_not_recognise(fly, out, name):
    (out / name).parent.mkdir(parents=True)
    (out / ".kestrel-run").touch()
    (out / name).write_text("the only copy")
    fly()
    assert (out / "earlier/001" / name).read_text() == "the only copy"


def test_a_new_fleet_keeps_the_summary_of_one_whose_vehicles_were_deleted(fly, out):
    fly(["fleet", "--vehicles", 1])
    shutil.rmtree(out / "vehicle-001")
    summary = (out / "summary.json").read_text()
    fly(["fleet", "--vehicles", 1])
    assert (out / "earlier/001/summary.json").read_text() == summary


@COMMANDS
def test_earlier_may_lead_to_another_volume(kestrel, fly, out, other_volume, refused, command):
    fly(command)
    first = files_in(out)
    (out / "earlier").symlink_to(other_volume)
    fly(command, "--seed", 7)
    assert files_in(other_volume / "001") == first

    before = files_in(out), files_in(other_volume)
    assert "did not attach" in fly(command, vehicle=refused, status=2).stderr
    assert (out / "earlier").is_symlink() and (files_in(out), files_in(other_volume)) == before


def test_a_refused_run_leaves_no_new_folder(fly, out, refused):
    fly(vehicle=refused, status=2)
    assert not out.exists()


@COMMANDS
def test_a_link_to_an_absent_archive_is_named(fly, out, command):
    fly(command)
    (out / "earlier").symlink_to("../unplugged")
    before = files_in(out)
    assert "earlier leads to no folder" in fly(command, status=2).stderr
    assert (out / "earlier").is_symlink() and files_in(out) == before


@COMMANDS
@pytest.mark.parametrize("options", [["--resume"], []])
def test_a_copy_without_hidden_files_serves(fly, out, tmp_path, command, options):
    fly(command)
    shutil.copytree(out.rename(tmp_path / "original"), out, ignore=shutil.ignore_patterns(".*"))
    fly(command, *options)
    assert (out / "earlier").exists() == (not options)


@pytest.mark.parametrize("options", [["--resume"], []])
def test_so_do_the_folders_of_rigs(binary, six, tmp_path, options):
    spread(binary, six, tmp_path)
    for hidden in list(tmp_path.rglob(".*")):
        hidden.unlink()
    spread(binary, six, tmp_path, *options)
    assert (tmp_path / "rig-1/earlier").exists() == (not options)


@COMMANDS
def test_a_new_volume_counts_as_empty(fly, out, command):
    (out / "lost+found").mkdir(parents=True)
    fly(command)
    assert (out / "lost+found").exists()


@pytest.fixture(scope="module")
def share(tmp_path_factory):
    loaded = os.environ | preload("poor_share", tmp_path_factory.mktemp("share"))
    return lambda lacks, path: loaded | {"SHARE_LACKS": lacks, "SHARE_PATH": str(path)}


@pytest.mark.parametrize(
    "lacks, cause",
    [("folder-sync", "cannot sync folders"), ("locks", "cannot lock"), ("byte-locks", "cannot lock")],
)
def test_a_file_system_that_cannot_keep_a_log_is_refused_by_name(fly, out, share, tmp_path, lacks, cause):
    assert cause in fly(env=share(lacks, tmp_path), status=2).stderr
    assert not out.exists()


def test_so_is_one_that_holds_only_a_disk(fly, out, share):
    fly()
    before = files_in(out)
    said = fly(["run"], "--resume", env=share("folder-sync", "node-01"), status=2).stderr
    assert "node-01: its file system cannot sync folders" in said and files_in(out) == before


def test_a_campaign_does_not_write_a_ledger_that_it_cannot_lock(kestrel, out, share):
    said = kestrel("campaign", "--seeds", 1, "--out", out, env=share("locks", out), status=2).stderr
    assert "cannot lock" in said


def stranger(file, lock):
    """A process that holds that lock until its input ends."""
    script = (
        f"import fcntl, sys; f = open(sys.argv[1], 'r+'); fcntl.lockf(f, {lock}); print(); sys.stdin.read()"
    )
    process = subprocess.Popen(
        [sys.executable, "-uc", script, file], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    process.stdout.readline()
    return process


def test_a_copier_that_has_locked_the_folder_is_named_and_left_alone(fly, out):
    fly()
    with stranger(out / ".kestrel-lives", "fcntl.LOCK_SH") as copier:
        assert f"process {copier.pid} has locked" in fly(["run"], "--resume", status=2).stderr
    assert copier.returncode == 0


def test_nodes_in_the_bus_process_respect_a_computers_lock_too(fly, out):
    fly()
    before = files_in(out)
    with stranger(out / ".kestrel-lives", "fcntl.LOCK_EX, 1, 0"):
        assert "still has the lock" in fly(["run"], "--resume", "--in-process", status=2).stderr
    assert files_in(out) == before


@pytest.fixture
def without_fc_a(binary, kestrel, six, out, tmp_path):
    with Running(
        binary, ["run", six, "--duration", 3600, "--realtime", "--out", out], out, tmp_path / "log"
    ) as run:
        run.wait_for_view(6)
        kestrel("inject", out, "crash", "node=fc-a")
        run.wait_for_view(5)
        yield run


def test_a_stranger_with_a_computers_own_lock_is_not_killed(kestrel, out, without_fc_a):
    with stranger(out / ".kestrel-lives", "fcntl.LOCK_EX, 1, 0") as holder:
        kestrel("inject", out, "restart", "node=fc-a")
        eventually(lambda: f"process {holder.pid} still has the lock" in without_fc_a.output(), "the message")
    assert holder.returncode == 0


def test_a_computer_that_can_get_no_lock_flies_on_and_writes_nothing(kestrel, out, without_fc_a):
    (out / ".kestrel-lives").unlink()
    (out / ".kestrel-lives").mkdir()
    before = files_in(out / "disks/node-00")
    kestrel("inject", out, "restart", "node=fc-a")
    without_fc_a.wait_for_view(6)
    without_fc_a.run_on(0.1)
    without_fc_a.interrupt()
    assert files_in(out / "disks/node-00") == before
    assert "will not be written" in without_fc_a.output() and "sync_fail" in without_fc_a.output()


@pytest.mark.parametrize("written_meanwhile", [False, True])
def test_it_writes_again_once_the_locks_return_unless_another_has(
    kestrel, out, without_fc_a, written_meanwhile
):
    (out / ".kestrel-lives").unlink()
    (out / ".kestrel-lives").mkdir()
    kestrel("inject", out, "restart", "node=fc-a")
    without_fc_a.wait_for_view(6)
    if written_meanwhile:
        with (out / "disks/node-00/00000000.klog").open("ab") as segment:
            segment.write(bytes(8))
    before = files_in(out / "disks/node-00")
    (out / ".kestrel-lives").rmdir()
    without_fc_a.run_on(0.5)
    without_fc_a.interrupt()
    assert "will not be written" in without_fc_a.output()
    assert (files_in(out / "disks/node-00") == before) == written_meanwhile


@COMMANDS
@pytest.mark.parametrize("far", [False, True], ids=["near", "far"])
def test_a_move_that_is_killed_at_any_step_is_undone_by_the_next_command(
    kestrel, fly, out, tmp_path, request, command, far
):
    fly(command, "--in-process")
    whole = files_in(out)
    if far:
        (out / "earlier").symlink_to(request.getfixturevalue("other_volume"))
    shim = os.environ | preload("killing_move", tmp_path)
    for step in range(2, 200):  # the first gives the note its name
        fly(command, "--in-process", status=-9, env=shim | {"KILL_AT": str(step)})
        if not list(out.glob("moving-*")):
            break
        assert "unfinished" in kestrel("check", out / "earlier/001", status=2).stderr
        assert "cut short" in kestrel("check", out if command == ["run"] else out / "vehicle-002").stderr
        assert files_in(out) == whole and not list(out.glob("earlier/*")), step
    assert step > 6 and files_in(out / "earlier/001") == whole


@pytest.mark.parametrize("deleted", [False, True])
@pytest.mark.parametrize("command", [["run"], ["run", "--in-process"], ["fleet", "--vehicles", 1]], ids=str)
def test_a_held_run_whose_folder_is_gone_leaves_the_next_one_alone(
    kestrel, binary, six, fly, out, tmp_path, command, deleted
):
    words = [*command, six, "--realtime", "--duration", 3600, "--keep", 1, "--out", out]
    with Running(binary, words, out, tmp_path / "log") as first:
        vehicle = out / "vehicle-001" if "fleet" in command else out
        eventually(lambda: kestrel("step", vehicle, 0.9, status=None).returncode == 0, "a hold")
        shutil.rmtree(out) if deleted else out.rename(tmp_path / "moved")
        fly(command, "--seed", 9)
        second = files_in(out)
        first.process.terminate()
        first.wait(2)
        assert "moved or deleted" in first.output()
    assert files_in(out) == second


def test_a_campaign_that_ends_early_keeps_its_folders_summary_as_a_baseline(
    kestrel, heater, environment, out
):
    vehicle = heater("pass")
    campaign = ["campaign", vehicle, "--seeds", 2, "--no-random-faults", "--duration", 0.1, "--out", out]
    kestrel(*campaign, env=environment)
    program = vehicle.with_name("heater.py")
    program.chmod(0o644)
    kestrel(*campaign, "--baseline", out, env=environment, status=2)
    assert not (out / "summary.json").exists()
    program.chmod(0o755)
    assert "had 2 of the same runs" in kestrel(*campaign, "--baseline", out, env=environment).stdout
    assert not (out / "earlier-summary.json").exists()

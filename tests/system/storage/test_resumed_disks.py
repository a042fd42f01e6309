"""Which disks a resume runs on, when rigs are absent, records are restored and runs are copied or killed."""

import os
import re
import shutil

import pytest
from running import Running, eventually
from stored import RIGS, TOKEN, durability, files_in, gather, spread, swap, unmark, with_program

QUICK = ["--duration", 0.1]


def without(absent):
    return {"rigs": {rig: names for rig, names in RIGS.items() if rig != absent}, "absent": RIGS[absent]}


@pytest.fixture
def stale_rigs(kestrel, binary, six, tmp_path):
    """A run that was spread, gathered and then resumed at home."""
    spread(binary, six, tmp_path)
    gather(tmp_path)
    kestrel("run", six, *QUICK, "--resume", "--out", tmp_path / "run")
    return tmp_path / "run"


def test_stale_disks_are_refused_while_a_rig_is_absent(binary, six, stale_rigs, tmp_path):
    before = files_in(stale_rigs)
    said = spread(binary, six, tmp_path, "--resume", **without("rig-3"), status=2)
    assert "cannot resume" in said and files_in(stale_rigs) == before


def test_stale_disks_that_come_late_form_no_group(kestrel, binary, six, stale_rigs, tmp_path):
    options = "--resume", "--realtime", "--duration", 100, "--wait", 0, "--listen", "127.0.0.1:0"
    with Running(
        binary, ["bus", six, *options, "--out", stale_rigs], stale_rigs, tmp_path / "log", TOKEN
    ) as bus:
        address = eventually(lambda: re.search(r"listening on (\S+)\n", bus.output()), "a port")[1]
        eventually(lambda: "starting without" in bus.output(), "a start")
        first = ["node", address, "fc-a", "--dir", tmp_path / "rig-1"]
        with Running(binary, first, tmp_path, tmp_path / "first.log", TOKEN):
            eventually(lambda: (stale_rigs / "pids.json").exists() and "fc-a" in bus.pids(), "fc-a")
            second = "node", address, "fc-b", "--dir", tmp_path / "rig-2"
            refused = kestrel(*second, status=2, env=os.environ | TOKEN, timeout=30)
    assert "last part accepted" in refused.stderr


@pytest.mark.parametrize("mishap", ["absent", "lost", "old"])
@pytest.mark.parametrize("rig", RIGS)
def test_one_rig_may_be_absent_lost_or_old(kestrel, binary, six, tmp_path, mishap, rig):
    spread(binary, six, tmp_path)
    shutil.copytree(tmp_path / rig, tmp_path / "backup")
    spread(binary, six, tmp_path, "--resume")
    if mishap == "absent":
        spread(binary, six, tmp_path, "--resume", **without(rig))
    else:
        shutil.rmtree(tmp_path / rig)
    if mishap == "old":
        shutil.copytree(tmp_path / "backup", tmp_path / rig)
    spread(binary, six, tmp_path, "--resume")
    gather(tmp_path)
    assert durability(kestrel, tmp_path / "run") == "held"


@pytest.mark.parametrize("gathered", [False, True])
def test_a_spread_run_is_not_resumed_on_an_older_record(kestrel, binary, six, tmp_path, gathered):
    run = tmp_path / "run"
    spread(binary, six, tmp_path)
    backup = (run / "record.kr").read_bytes()
    spread(binary, six, tmp_path, "--resume")
    (run / "record.kr").write_bytes(backup)
    if gathered:
        gather(tmp_path)
    before = files_in(run)
    if gathered:
        said = kestrel("bus", six, *QUICK, "--resume", "--wait", 0, "--out", run, status=2).stderr
    else:
        said = spread(binary, six, tmp_path, "--resume", status=2)
    assert "record is older" in said and "move it away" not in said and files_in(run) == before


def test_a_disk_of_a_copy_that_was_killed_is_refused(kestrel, binary, root, tmp_path):
    """A kill leaves the open segment at its allocated size, which a short part does not outgrow."""
    vehicle, ours = root / "tests/released/0.4.0/vehicle.toml", tmp_path / "ours"

    def killed(folder, *options):
        words = ["run", vehicle, "--in-process", "--realtime", "--duration", 100, "--out", folder, *options]
        with Running(binary, words, folder, tmp_path / "log") as run:
            run.wait_for_view(4)
            run.run_on(0.05)

    killed(ours)
    fork = shutil.copytree(ours, tmp_path / "fork")
    killed(fork, "--resume", "--seed", 7)
    kestrel("run", vehicle, *QUICK, "--resume", "--out", ours)
    swap(ours, fork)
    assert "another run" in kestrel("run", vehicle, *QUICK, "--resume", "--out", ours, status=2).stderr


def test_a_disk_that_is_cut_after_a_refused_resume_is_still_the_runs_own(binary, six, tmp_path):
    spread(binary, six, tmp_path)
    spread(binary, with_program(six, tmp_path / "vehicle.toml", "true"), tmp_path, "--resume", status=2)
    segment = tmp_path / "rig-1/disks/node-00/00000000.klog"
    os.truncate(segment, segment.stat().st_size // 2)
    spread(binary, six, tmp_path, "--resume")


@pytest.mark.parametrize("seeds", [(5, 6), (6, 5)])
@pytest.mark.parametrize("killed", [False, True])
def test_an_unmarked_disk_of_a_copy_is_refused(kestrel, six, tmp_path, seeds, killed):
    ours = tmp_path / "ours"
    kestrel("run", six, "--duration", 0.4, "--out", ours)
    if killed:
        os.truncate(ours / "record.kr", (ours / "record.kr").stat().st_size - 1)
    fork = shutil.copytree(ours, tmp_path / "fork")
    for seed, folder in zip(seeds, [ours, fork]):
        kestrel("run", six, *QUICK, "--seed", seed, "--resume", "--out", folder)
    log = kestrel("log", ours).stdout
    unmark(fork)
    swap(ours, fork)
    assert kestrel("log", ours).stdout == log
    assert "another run" in kestrel("run", six, *QUICK, "--resume", "--out", ours, status=2).stderr


@pytest.mark.parametrize("share", [0.2, 0.6, 0.99])
def test_unmarked_disks_may_have_the_tail_that_a_record_lost(kestrel, six, tmp_path, share):
    run, record = tmp_path / "run", tmp_path / "run/record.kr"
    kestrel("run", six, *QUICK, "--out", run)
    before = record.stat().st_size
    kestrel("run", six, "--duration", 0.4, "--resume", "--out", run)
    os.truncate(record, before + int(share * (record.stat().st_size - before)))
    for _ in range(2):
        unmark(run)
        assert "blank" not in kestrel("log", run).stderr
        kestrel("run", six, *QUICK, "--resume", "--out", run)


def test_the_manuals_spreading_and_gathering_keep_the_fresh_disks(kestrel, binary, six, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, *QUICK, "--out", run)
    rigs = {"rig-1": ["fc-a"], "rig-2": ["fc-b", "fc-c"], "rig-3": ["imu", "thruster", "camera"]}
    for _ in range(2):
        for rig in rigs:
            shutil.copytree(run / "disks", tmp_path / rig / "disks", dirs_exist_ok=True)
        spread(binary, six, tmp_path, "--resume", rigs=rigs)
        gather(tmp_path)
        assert durability(kestrel, run) == "held"
    shutil.rmtree(run / "disks/node-02")
    kestrel("run", six, *QUICK, "--resume", "--out", run)


def test_a_spare_disk_comes_back_with_its_computer(kestrel, binary, six, tmp_path):
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    shutil.copytree(tmp_path / "run/disks", tmp_path / "rig/disks")
    log = kestrel("log", tmp_path / "run").stdout
    # Each of these is a launcher of its own, in one folder.
    spread(
        binary, six, tmp_path, "--resume", rigs={f"{'./' * n}rig": RIGS[rig] for n, rig in enumerate(RIGS)}
    )
    assert not list((tmp_path / "rig").glob("spare/disks/*"))
    swap(tmp_path / "run", tmp_path / "rig", "disks")
    assert kestrel("log", tmp_path / "run").stdout.startswith(log)


def test_local_disks_that_were_copied_before_the_record_are_refused(kestrel, six, tmp_path):
    """A shorter run with the same seed shows how long the disks were in the longer one's middle."""
    run, shorter = tmp_path / "run", tmp_path / "shorter"
    kestrel("run", six, "--duration", 0.3, "--out", run)
    kestrel("run", six, *QUICK, "--out", shorter)
    for segment in shorter.glob("disks/*/*.klog"):
        own = run / segment.relative_to(shorter)
        own.write_bytes(own.read_bytes()[: segment.stat().st_size])
    before = files_in(run)
    assert "last part accepted" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    assert files_in(run) == before

"""Segments that are restored from the wrong backup, over those of the same names."""

import os
import shutil
import sys

import pytest
from running import Running, eventually
from runs import json_lines
from stored import RIGS, files_in, forge_entry, gather, spread

SEGMENT = "disks/node-00/00000000.klog"
QUICK = ["--in-process", "--duration", 0.4]
OTHERS = {
    "another seed": ["--seed", 7],
    "the same until a fault": ["--inject", '{kind="crash", node="imu", at_ms=300}'],
}


def bare_labels(folder):
    """As 0.6.0 wrote them."""
    for label in folder.rglob("0*.lineage"):
        label.write_bytes(label.read_bytes().splitlines(keepends=True)[0])


@pytest.mark.parametrize("other", OTHERS)
def test_a_resume_refuses_and_names_another_runs_segment(kestrel, six, tmp_path, other):
    run = tmp_path / "run"
    kestrel("run", six, *QUICK, "--out", run)
    kestrel("run", six, *QUICK, *OTHERS[other], "--out", tmp_path / "other")
    log = kestrel("log", run).stdout
    shutil.copy(tmp_path / "other" / SEGMENT, run / SEGMENT)
    before = files_in(run)
    assert SEGMENT in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    assert files_in(run) == before
    printed = kestrel("log", run)
    assert printed.stdout == log and SEGMENT in printed.stderr
    (run / SEGMENT).unlink()
    kestrel("run", six, *QUICK, "--resume", "--out", run)


@pytest.mark.parametrize("copied", [False, True])
def test_labels_that_list_no_blocks_have_the_disk_held_against_the_record(kestrel, six, tmp_path, copied):
    run = tmp_path / "run"
    kestrel("run", six, *QUICK, "--out", run)
    bare_labels(run)
    if copied:
        forge_entry(run / SEGMENT)
    kestrel("run", six, *QUICK, "--resume", "--out", run, status=2 if copied else 0)


@pytest.mark.parametrize("copied", [False, True])
def test_where_the_record_is_dropped_such_disks_are_held_against_each_other(kestrel, six, tmp_path, copied):
    kestrel("run", six, "--in-process", "--duration", 6, "--keep", 1, "--out", tmp_path)
    bare_labels(tmp_path)
    if copied:
        forge_entry(tmp_path / SEGMENT)
    said = kestrel("run", six, *QUICK, "--resume", "--out", tmp_path, status=2 if copied else 0).stderr
    assert ("node-00 has a log file of another run" in said) == copied


def test_damage_to_a_labels_list_disowns_nothing(kestrel, six, tmp_path):
    kestrel("run", six, *QUICK, "--out", tmp_path)
    label = (tmp_path / SEGMENT).with_suffix(".lineage")
    text = bytearray(label.read_bytes())
    for at in range(text.index(b"\n") + 1, len(text), 17):
        text[at] ^= 0x40
    label.write_bytes(text)
    for _ in range(2):
        kestrel("run", six, *QUICK, "--resume", "--out", tmp_path)


def test_a_running_computer_serves_nothing_of_a_segment_copied_over_its_own(kestrel, binary, six, tmp_path):
    folder = tmp_path / "run"
    kestrel("run", six, "--in-process", "--duration", 30, "--seed", 7, "--out", tmp_path / "other")
    with Running(
        binary, ["run", six, "--realtime", "--duration", 3600, "--out", folder], folder, tmp_path / "log"
    ) as run:
        run.run_on(0.3)
        kestrel("step", folder, 0.01)
        shutil.copy(tmp_path / "other" / SEGMENT, folder / SEGMENT)
        kestrel("continue", folder)
        kestrel("inject", folder, "crash", "node=fc-b", "restart_after_ms=20", "disk=empty")
        eventually(lambda: f"{SEGMENT} is a log file of another run" in run.output(), "its refusal")
        run.run_on(1)
        run.process.terminate()
        run.process.wait()
    shutil.rmtree(folder / "disks/node-00")
    logged = {line["pos"]: line.get("data") for line in json_lines(kestrel("log", folder).stdout)}
    delivered = json_lines(kestrel("history", folder, "--node", "imu", "--event", "deliver").stdout)
    assert all(logged[line["pos"]] == line["data"] for line in delivered[:500])


@pytest.mark.parametrize("resumed_too", [False, True])
def test_a_segment_that_a_copy_went_on_with_is_refused_with_its_label_too(
    kestrel, six, tmp_path, resumed_too
):
    run, copy = tmp_path / "run", tmp_path / "copy"
    kestrel("run", six, *QUICK, "--out", run)
    shutil.copytree(run, copy)
    kestrel("run", six, *QUICK, *OTHERS["the same until a fault"], "--resume", "--out", copy)
    if resumed_too:
        kestrel("run", six, *QUICK, "--resume", "--out", run)
    for file in copy.glob("disks/node-00/0*"):
        shutil.copy(file, run / "disks/node-00")
    before = files_in(run)
    assert "disks/node-00" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    assert files_in(run) == before


def move_to_rigs(home):
    bare_labels(home / "run")
    for rig, disk in zip(RIGS, sorted(home.glob("run/disks/node-*"))):
        shutil.move(disk, home / rig / "disks" / disk.name)


# The checker still has each entry of a short run, but only sums of a longer one's.
@pytest.mark.parametrize("ours_s, theirs_s", [(0.4, 0.4), (0.4, 1), (20, 20), (20, 0.4)])
@pytest.mark.parametrize("keep", [[], ["--keep", 1]])
def test_a_rigs_segment_of_another_run_is_refused_although_its_label_lists_no_blocks(
    kestrel, binary, six, tmp_path, ours_s, theirs_s, keep
):
    fly = "run", six, "--in-process", "--duration"
    kestrel(*fly, ours_s, *keep, "--out", tmp_path / "run")
    kestrel(*fly, theirs_s, *OTHERS["the same until a fault"], "--out", tmp_path / "other")
    move_to_rigs(tmp_path)
    shutil.copy(tmp_path / "other" / SEGMENT, tmp_path / "rig-1" / SEGMENT)
    before = files_in(tmp_path / "run"), files_in(tmp_path / "rig-1")
    assert "fc-a's disk" in spread(binary, six, tmp_path, "--resume", status=2)
    assert (files_in(tmp_path / "run"), files_in(tmp_path / "rig-1")) == before
    gather(tmp_path)
    shutil.rmtree(tmp_path / "run/disks/node-00")
    assert "fc-a's disk differs" in spread(binary, six, tmp_path, "--resume", status=2)
    shutil.rmtree(tmp_path / "rig-1/disks")
    spread(binary, six, tmp_path, "--resume")


@pytest.mark.parametrize("keep", [[], ["--keep", 1]])
def test_a_rigs_own_old_disk_with_such_labels_is_resumed(kestrel, binary, six, tmp_path, keep):
    crash = '{kind="crash", node="fc-a", at_ms=400}'
    kestrel("run", six, "--in-process", "--duration", 20, *keep, "--inject", crash, "--out", tmp_path / "run")
    move_to_rigs(tmp_path)
    if keep:
        assert "copy the other computers' disks" in spread(binary, six, tmp_path, "--resume", status=2)
        gather(tmp_path)
    spread(binary, six, tmp_path, "--resume")


@pytest.mark.parametrize("left", ["early copies", "empty folders"])
def test_disks_that_were_gathered_too_early_vouch_for_no_rigs_segment(kestrel, binary, six, tmp_path, left):
    fly = "run", six, "--in-process", "--duration"
    kestrel(*fly, 20, "--keep", 1, "--out", tmp_path / "run")
    kestrel(*fly, 0.4, *OTHERS["the same until a fault"], "--out", tmp_path / "other")
    move_to_rigs(tmp_path)
    shutil.copy(tmp_path / "other" / SEGMENT, tmp_path / "rig-1" / SEGMENT)
    gather(tmp_path)
    shutil.rmtree(tmp_path / "run/disks/node-00")
    for file in tmp_path.glob("run/disks/*/*"):
        if left == "empty folders" or file.stem.strip("0").isdigit():
            file.unlink()
        elif file.suffix == ".klog":
            os.truncate(file, 1000)
    assert "copy the other computers' disks" in spread(binary, six, tmp_path, "--resume", status=2)


@pytest.mark.parametrize("copied", [False, True])
def test_a_computer_that_is_started_by_hand_on_a_gathered_disk_is_audited_too(
    kestrel, binary, environment, six, tmp_path, copied
):
    run = tmp_path / "run"
    spread(binary, six, tmp_path, duration_s=0.4)
    gather(tmp_path)
    bare_labels(run)
    if copied:
        forge_entry(run / SEGMENT)
    resume = "bus", six, "--resume", "--wait", 3600, "--out", run
    program = "-c", "import kestrel; kestrel.run(kestrel.Application())"
    by_hand = environment | {"KESTREL_BUS": str(run), "KESTREL_NODE": "fc-a"}
    with Running(binary, resume, run, tmp_path / "bus.log") as bus:
        eventually(lambda: "fc-a" in bus.awaited(), "the bus")
        with Running(sys.executable, program, run, tmp_path / "fc-a.log", by_hand) as computer:

            def seated():
                awaited = kestrel("status", run, status=None).stderr.partition("is waiting for")[2]
                return "fc-b" in awaited and "fc-a" not in awaited

            eventually(lambda: computer.process.poll() is not None or seated(), "its greeting")
            assert ("fc-a's disk differs" in computer.output()) == copied, computer.output()


@pytest.mark.parametrize("theirs_s", [0.31, 2])
@pytest.mark.parametrize("off_ms", [20, 5000])
def test_such_a_segment_is_refused_if_it_only_goes_on_for_longer(
    kestrel, binary, six, tmp_path, theirs_s, off_ms
):
    run = tmp_path / "run"
    kestrel(
        "run", six, *QUICK, "--inject", f'{{kind="power_cycle", at_ms=300, for_ms={off_ms}}}', "--out", run
    )
    kestrel("run", six, "--in-process", "--duration", theirs_s, "--out", tmp_path / "other")
    bare_labels(run)
    shutil.copy(tmp_path / "other" / SEGMENT, run / SEGMENT)
    assert "never had" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    move_to_rigs(tmp_path)
    assert "never had" in spread(binary, six, tmp_path, "--resume", status=2)

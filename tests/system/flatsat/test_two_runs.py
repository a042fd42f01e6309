"""A flatsat's computer that is given another run's disk. two_runs/script.sh says how."""

import shutil
from pathlib import Path

import pytest
from benches import ON_X86
from guests import Guest
from runs import json_lines
from stored import files_in

INPUTS = Path(__file__).parent / "two_runs"


@ON_X86
def test_another_runs_disk_is_refused_named_and_left_unchanged(binary, kestrel, tmp_path):
    guest = Guest(tmp_path)
    guest.add_program(binary, "/usr/local/bin/kestrel")
    guest.add(INPUTS / "vehicle.toml", "/in/vehicle.toml")
    out = guest.run(INPUTS / "script.sh")

    for case in "together", "late", "segment":
        complaint = (out / case).read_text()
        assert "disks/node-00" in complaint and "another run" in complaint and complaint.endswith("\n2\n")
    assert files_in(out / "yesterday.fc-a") == files_in(out / "before")
    said = (out / "tie.fc-a.log").read_text()
    assert "of two runs" in said and "members" not in said and (out / "tie").read_text() == "2\n"
    assert kestrel("log", out / "tie.fc-a").stdout == kestrel("log", out / "before").stdout

    # An empty disk takes the run's name, and is refilled.
    assert '"view"' in (out / "blank.fc-a/nodes/fc-a/life-2.jsonl").read_text()
    first_life = json_lines((out / "today.fc-b/nodes/fc-b/life-1.jsonl").read_text())
    accepted = {line["pos"] for line in first_life if line["ev"] == "accept"}
    assert accepted and accepted <= {
        line["pos"] for line in json_lines(kestrel("log", out / "blank.fc-a").stdout)
    }

    for name in "today.fc-b", "today.fc-c":
        shutil.copytree(out / name, out / "all", dirs_exist_ok=True)
    log = kestrel("log", out / "all").stdout
    shutil.copytree(out / "before/disks", out / "all/disks", dirs_exist_ok=True)
    gathered = kestrel("log", out / "all")
    assert gathered.stdout == log and "node-00: this disk is of another run" in gathered.stderr


def said_of_unnamed_disk(binary, kestrel, folder, *options, seconds=2):
    """Simulated runs make the disks, since their positions begin at 0, as a flatsat's did in 0.6.0."""
    guest = Guest(folder)
    guest.add_program(binary, "/usr/local/bin/kestrel")
    guest.add(INPUTS / "vehicle.toml", "/in/vehicle.toml")
    for name, more in ("ours", [2]), ("other", [seconds, *options]):
        kestrel("run", INPUTS / "vehicle.toml", "--in-process", "--duration", *more, "--out", folder / name)
        for segment in (folder / name).glob("disks/*/*.klog"):
            guest.add(segment, f"/in/{name}/{segment.parent.name}/{segment.name}")
    out = guest.run(INPUTS / "unnamed.sh")
    assert "the members are fc-a, fc-b, fc-c" in (out / "ours.log").read_text()
    return (out / "other.log").read_text()


@ON_X86
def test_disks_without_names_are_told_by_their_first_entries(binary, kestrel, tmp_path):
    crash = '{kind="crash", node="fc-c", at_ms=100, restart_after_ms=300}'
    assert "another run" in said_of_unnamed_disk(binary, kestrel, tmp_path, "--inject", crash)


@ON_X86
@pytest.mark.parametrize("seconds", [1.5, 2, 3])
def test_disks_without_names_are_told_by_their_later_entries(binary, kestrel, tmp_path, seconds):
    crash = '{kind="crash", node="fc-c", at_ms=1000, restart_after_ms=300}'
    said = said_of_unnamed_disk(binary, kestrel, tmp_path, "--inject", crash, seconds=seconds)
    assert "another run" in said

    ours = tmp_path / "out/ours"
    shutil.rmtree(ours / "disks/node-00")
    log = kestrel("log", ours).stdout
    shutil.copytree(tmp_path / "out/other/disks/node-00", ours / "disks/node-00")
    gathered = kestrel("log", ours)
    assert gathered.stdout == log and "node-00: this disk is of another run" in gathered.stderr

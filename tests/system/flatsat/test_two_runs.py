"""A flatsat's computer that is given another run's disk. two_runs/script.sh says how."""

import platform
import shutil
from pathlib import Path

import pytest
from guests import Guest
from runs import json_lines
from stored import files_in

INPUTS = Path(__file__).parent / "two_runs"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest runs this machine's programs")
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

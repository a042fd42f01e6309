"""`log` reads only the part that it is asked for, and `check` gives one verdict on any number of cores."""

import json
import os
import shutil

import pytest
from sketches import crash, write_scenario

VEHICLE = """
bound = {crashes = 1}
classes = {control = 200}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "image", sender = "a", class = "control", bytes = 200, period_ms = 10}]
"""


@pytest.fixture(scope="module")
def long_run(kestrel, tmp_path_factory):
    """It has three volumes, and each disk has three segments."""
    folder = tmp_path_factory.mktemp("long")
    (folder / "vehicle.toml").write_text(VEHICLE)
    faults = [crash("b", at, restart_after_ms=300) for at in (30_000, 63_900, 127_990)]
    files = folder / "vehicle.toml", write_scenario(folder, 135, *faults)
    kestrel("run", *files, "--in-process", "--out", folder / "run")
    return folder / "run"


@pytest.fixture
def run(long_run, tmp_path):
    return shutil.copytree(long_run, tmp_path / "run")


def test_a_part_of_the_log_is_that_part_of_the_whole(kestrel, long_run):
    whole = kestrel("log", long_run).stdout.splitlines()
    assert [json.loads(line)["pos"] for line in whole] == list(range(len(whole)))
    for first, last in (0, 0), (5000, 9000), (13_000, 2**63 - 1), (10**6, 10**7):
        part = kestrel("log", long_run, "--from-pos", first, "--to-pos", last).stdout
        assert part.splitlines() == whole[first : last + 1]
    assert kestrel("log", long_run, "--to-pos", 3).stdout.splitlines() == whole[:4]
    assert "must not be before" in kestrel("log", long_run, "--from-pos", 2, "--to-pos", 1, status=2).stderr


def test_a_loss_counts_only_in_the_part_that_is_read(kestrel, run):
    for disk in run.glob("disks/*"):
        min(disk.glob("*.klog")).unlink()
    assert len(kestrel("log", run, "--from-pos", 12_000, "--to-pos", 12_099).stdout.splitlines()) == 100
    said = kestrel("log", run, "--from-pos", 100, "--to-pos", 199, status=1).stderr
    assert "lack 100 of the accepted messages, the first at position 100" in said


def test_the_verdict_is_the_same_on_one_core_and_on_all(kestrel, long_run, run, tmp_path):
    one_core = {"preexec_fn": lambda: os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])}
    assert kestrel("check", run, "--json").stdout == kestrel("check", run, "--json", **one_core).stdout
    # The checkpoints were made without this stream, so they cannot stand in for the volumes before them.
    echo = 'period_ms = 10}, {name = "echo", sender = "b", class = "control", bytes = 1, period_ms = 50}]'
    (tmp_path / "changed.toml").write_text(VEHICLE.replace("period_ms = 10}]", echo))
    kestrel("run", tmp_path / "changed.toml", "--resume", "--duration", 0.3, "--in-process", "--out", run)
    assert kestrel("check", run, "--json").stdout == kestrel("check", run, "--json", **one_core).stdout

"""Messages go on while too few disks can be written."""

import shutil

import pytest
from known import known_breach
from sketches import fault, write_scenario


def two_full_disks(folder, for_ms):
    full = [fault("disk_full", 100, node=node, for_ms=for_ms) for node in ("fc-a", "fc-b")]
    return write_scenario(folder, for_ms / 1000 + 0.2, *full)


def test_nothing_is_refused_while_most_disks_are_full_for_under_a_second(kestrel, six, tmp_path):
    kestrel("run", six, two_full_disks(tmp_path, 800), "--in-process", "--out", tmp_path / "run")


@pytest.mark.known_failure("a sender has room for a second of open outcomes", "timeliness/refused")
def test_nothing_is_refused_while_most_disks_stay_full(simulate, six, tmp_path):
    with known_breach():
        assert simulate(six, two_full_disks(tmp_path, 2000), judged=False)["violations"] == 0


def test_a_disk_that_failed_for_longer_than_its_backlog_is_refilled(kestrel, simulate, six, tmp_path):
    failing = fault("disk_full", 10, node="fc-a", for_ms=50_000)
    accepted = simulate(six, write_scenario(tmp_path, 150, failing))["accepted"]
    for other in ("node-01", "node-02"):
        shutil.rmtree(tmp_path / "run/disks" / other)
    assert kestrel("log", tmp_path / "run").stdout.count("\n") > accepted

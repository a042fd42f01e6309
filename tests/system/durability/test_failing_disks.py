"""Messages go on while too few disks can be written."""

import pytest
from sketches import fault, write_scenario


def fill_two_disks(kestrel, six, folder, for_ms):
    full = [fault("disk_full", 100, node=node, for_ms=for_ms) for node in ("fc-a", "fc-b")]
    scenario = write_scenario(folder, for_ms / 1000 + 0.2, *full)
    kestrel("run", six, scenario, "--in-process", "--out", folder / "run")


def test_nothing_is_refused_while_most_disks_are_full_for_under_a_second(kestrel, six, tmp_path):
    fill_two_disks(kestrel, six, tmp_path, 800)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sender has room for a second of open outcomes"
)
def test_nothing_is_refused_while_most_disks_stay_full(kestrel, six, tmp_path):
    fill_two_disks(kestrel, six, tmp_path, 2000)

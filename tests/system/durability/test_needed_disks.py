"""A computer returns while only f other disks work, so every accept waits for its disk."""

import pytest
from sketches import crash, fault, write_scenario


@pytest.fixture
def nine(root):
    return root / "vehicles/kestrel-9.toml"


def is_timely(summary):
    return summary["accepted"] > 500 and summary["promises"]["timeliness"]["verdict"] == "held"


@pytest.mark.parametrize("at_ms", [10, 20, 30])
def test_a_snapshot_hurries_while_the_view_still_has_the_dead_computer(simulate, nine, tmp_path, at_ms):
    faults = crash("fc-a", at_ms + 1.3), fault("disk_full", at_ms + 1.7, node="fc-b")
    scenario = write_scenario(tmp_path, 0.15, *faults, crash("dh-a", at_ms + 4.1, restart_after_ms=1))
    assert is_timely(simulate(nine, scenario, judged=False))


@pytest.mark.parametrize("away_ms", [25, 28, 31])
def test_a_linked_disk_announces_before_its_computer_has_a_snapshot(simulate, nine, tmp_path, away_ms):
    (tmp_path / "linked.toml").write_text(f"{nine.read_text()}\n[hardware]\ncross_link_mbit_s = 100\n")
    faults = [fault("sync_fail", 20, node=node, for_ms=200) for node in ("fc-a", "dh-a")]
    scenario = write_scenario(tmp_path, 0.2, *faults, crash("dh-b", 65, restart_after_ms=away_ms))
    assert is_timely(simulate(tmp_path / "linked.toml", scenario, judged=False))

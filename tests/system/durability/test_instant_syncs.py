"""A store may end or fail a sync at once. Time must still pass between two."""

import pytest
from test_refill_pace import write_scenario

FAULTS = {"disk_full": {"for_ms": 100}, "sync_fail": {"for_ms": 100}, "leave": {}}


@pytest.mark.parametrize("at_ms", [100, 101.3])
@pytest.mark.parametrize("kind", FAULTS)
def test_no_computer_spins_on_a_sync_that_takes_no_time(simulate, history_of, six, tmp_path, kind, at_ms):
    (tmp_path / "instant.toml").write_text(f"{six.read_text()}\n[hardware]\ndisk_sync_ms = 0\n")
    fault = {"kind": kind, "node": "fc-c", "at_ms": at_ms} | FAULTS[kind]
    summary = simulate(tmp_path / "instant.toml", write_scenario(tmp_path / "faults.toml", 0.3, [fault]))
    assert kind in {line["kind"] for line in history_of(tmp_path / "run", "--event", "fault")}
    assert summary["program_failures"] == [] and summary["promises"]["durability"]["verdict"] == "held"

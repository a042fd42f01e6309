"""What is left of a refill's page when its sender goes for good."""

import pytest
from runs import json_lines
from test_refill_pace import parts_of, swaps, write_scenario

PARTS_IN_TWO_MS = 14


@pytest.mark.parametrize("first_ms", [325, 335])
def test_a_holders_last_two_ms_of_copying_are_never_wholly_lost(kestrel, simulate, root, tmp_path, first_ms):
    """Only computer-3 has the log, and each of its pages takes over 4 ms by then."""
    others = {"nodes": ["computer-1", "computer-2"], "disk": "empty"}
    cycle = {"kind": "power_cycle", "at_ms": 300, "for_ms": 2, **others}
    vehicle = root / "vehicles/nodes-3.toml"
    parts = parts_of(kestrel, tmp_path, vehicle, write_scenario(tmp_path / "faults.toml", 0.37, [cycle]))
    instants = [at_ms for at_ms, _ in parts if at_ms >= first_ms][::PARTS_IN_TWO_MS][:4]
    assert len(instants) == 4
    kept = []
    for at_ms in instants:
        faults = [cycle, *swaps(at_ms, order=["computer-3"])]
        scenario = write_scenario(tmp_path / "faults.toml", 0.37, faults)
        summary = simulate(vehicle, scenario, judged=False)
        assert summary["refills"]["replaced"] == 3 and summary["promises"]["agreement"]["verdict"] == "held"
        log = json_lines(kestrel("log", tmp_path / "run", status=None).stdout)
        kept.append(sum(line["pos"] == place for place, line in enumerate(log)))
    assert kept == sorted(set(kept)) and kept[0] > 0

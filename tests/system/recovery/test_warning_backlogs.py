"""A vehicle works off what noise and an outage have left waiting."""

import pytest
from runs import summary_of
from sketches import fault, write_scenario


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("vehicle", ["nodes-64", "streams-1000"])
def test_warnings_of_old_stamps_do_not_keep_the_bus_full(kestrel, history_of, root, tmp_path, vehicle, seed):
    noise = fault("noise", 100, frame_error_rate=0.3, for_ms=3500)
    scenario = write_scenario(tmp_path, 6, noise, fault("bus_down", 700, bus="both", for_ms=5), seed=seed)
    out = tmp_path / "run"
    kestrel("run", root / f"vehicles/{vehicle}.toml", scenario, "--in-process", "--out", out, status=None)
    assert summary_of(out)["promises"]["no_silent_failure"]["verdict"] == "held"
    outcomes = history_of(out, "--event", "accept,refuse,excluded", "--from-ms", 5000)
    assert len(outcomes) > 5000 and {line["ev"] for line in outcomes} == {"accept"}

"""Most of three computers misread a frame, and one flip then makes the objection go a second time."""

from pathlib import Path

import pytest
from known import known_breach

CASE = Path(__file__).with_name("hit_objection")


@pytest.mark.known_failure("the readers' wait runs out during the error frame", "agreement/not-submitted")
def test_one_error_in_the_objection_gets_no_wrong_bytes_delivered(simulate):
    summary = simulate(CASE / "vehicle.toml", CASE / "scenario.toml", judged=False)
    assert summary["misled"] > 0, "the flips have lost their aim"
    with known_breach():
        assert summary["promises"]["agreement"]["verdict"] == "held"

"""Most of three computers misread a frame, and one flip then makes the objection go a second time."""

from pathlib import Path

CASE = Path(__file__).with_name("hit_objection")


def test_one_error_in_the_objection_gets_no_wrong_bytes_delivered(simulate):
    summary = simulate(CASE / "vehicle.toml", CASE / "scenario.toml", judged=False)
    assert summary["misled"] > 0, "the flips have lost their aim"
    assert summary["promises"]["agreement"]["verdict"] == "held"

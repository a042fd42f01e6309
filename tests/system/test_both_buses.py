"""Drawn faults of both buses that cost a correct node its membership (K38)."""

from pathlib import Path

import pytest

INPUTS = Path(__file__).parent / "both_buses"


@pytest.fixture
def play(simulate):
    return lambda name: simulate(INPUTS / f"{name}.toml", INPUTS / f"{name}.scenario.toml", judged=False)


def test_a_frame_from_before_a_long_jam_can_be_sent_again(play):
    summary = play("undated-frame")
    assert summary["exclusions"] == 0 and summary["promises"]["membership"]["breaches"] == 0

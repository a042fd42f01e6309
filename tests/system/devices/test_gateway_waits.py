"""The checker demands a frame that either gateway has heard, whatever else they send."""

import pytest
from pair import NODES, SPEED, TORQUE, frames

PATIENT = NODES.replace("control = 10", "control = 400, slow = 800")
RARE = SPEED + "period_ms = 5000, min_gap_ms = 5, offset_ms = 50"
OWN = 'name = "own", sender = "gw-a", class = "%s", bytes = 8, period_ms = 100'
CASES = pytest.mark.parametrize("own", ["slow", "control"])


def unpassed(history, at_us, heard_by):
    return frames(history, "181")[0] | {"t": at_us, "frame": "181#" + "00" * 8, "heard_by": heard_by}


@CASES
def test_a_standby_must_pass_on_or_tell_of_a_frame(fly, checks_failed_by, own):
    history = fly(f"{RARE}}}, {{{OWN % own}", duration_s=0.3, nodes=PATIENT)
    history.append(unpassed(history, 100_000, ["gw-b"]))
    assert checks_failed_by(history) == {"reading-lost"}


@CASES
def test_a_mute_gateway_holds_no_reading_back(fly, checks_failed_by, own):
    command = TORQUE + "period_ms = 5000, offset_ms = 90"
    dead = 'kind = "bus_down", segment = "wheels", at_ms = 80'
    history = fly(f"{RARE}}}, {{{command}}}, {{{OWN % own}", dead, duration_s=0.45, nodes=PATIENT)
    history.append(unpassed(history, 120_000, ["gw-a"]))
    assert checks_failed_by(history) == {"reading-lost"}

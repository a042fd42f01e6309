"""The checker lets a gateway wait for a reading's deadline only where other messages can hold that up."""

import pytest
from pair import NODES, SPEED, TORQUE, frames

PATIENT = NODES.replace("control = 10", "control = 400, slow = 800")
RARE = SPEED + "period_ms = 5000, min_gap_ms = 5, offset_ms = 50"
OWN = 'name = "own", sender = "gw-a", class = "%s", bytes = 8, period_ms = 100'
CASES = pytest.mark.parametrize("own, failed", [("slow", {"reading-lost"}), ("control", set())])


def unpassed(history, at_us, heard_by):
    return frames(history, "181")[0] | {"t": at_us, "frame": "181#" + "00" * 8, "heard_by": heard_by}


@CASES
def test_a_standby_must_claim_within_four_removal_times(fly, checks_failed_by, own, failed):
    history = fly(f"{RARE}}}, {{{OWN % own}", duration_s=0.3, nodes=PATIENT)
    history.append(unpassed(history, 100_000, ["gw-b"]))
    assert checks_failed_by(history, status=len(failed)) == failed


@CASES
def test_a_mute_gateway_holds_a_reading_back_for_four_removal_times(fly, checks_failed_by, own, failed):
    command = TORQUE + "period_ms = 5000, offset_ms = 90"
    dead = 'kind = "bus_down", segment = "wheels", at_ms = 80'
    history = fly(f"{RARE}}}, {{{command}}}, {{{OWN % own}", dead, duration_s=0.45, nodes=PATIENT)
    history.append(unpassed(history, 120_000, ["gw-a"]))
    assert checks_failed_by(history, status=len(failed)) == failed

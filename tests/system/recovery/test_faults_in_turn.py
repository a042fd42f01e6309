"""Faults that follow each other must not cost a restart or an outcome long after the last of them."""

import pytest
from breaches import failures_in
from inputs import files_of
from known import known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle

UNKNOWN = "no_silent_failure/needless-unknown"
ERAS = 80


def test_babbles_pauses_and_cuts_in_turn_cause_no_later_restart(simulate, tmp_path):
    """One seed in ten once did."""
    for seed in range(100, 120):
        summary = simulate(*files_of("babble-stalls-the-group"), "--seed", seed, judged=False)
        assert summary["exclusions"] > 0
        assert not failures_in(tmp_path / "run").keys() & {"order/needless-restart", UNKNOWN}


def test_outcomes_of_many_ended_eras_do_not_hold_up_those_of_the_present_one(simulate, tmp_path):
    """Each era must last long enough to admit the sender, but not for it to ask about the one before."""
    vehicle = write_vehicle(tmp_path, "abc", ["imu"], stream("rate", "imu", 1))
    restarts = 0
    for era_ms in (36, 39, 33, 42, 45):
        crashes = [crash(node, 50 + era_ms * era, restart_after_ms=1) for era in range(ERAS) for node in "ab"]
        calm_ms = 50 + era_ms * ERAS
        cut = fault("link_down", calm_ms + 20, node="imu", for_ms=20)
        scenario = write_scenario(tmp_path, (calm_ms + 60) / 1000, *crashes, cut)
        restarts += simulate(vehicle, scenario, judged=False)["group_restarts"]
        assert UNKNOWN not in failures_in(tmp_path / "run")
    assert restarts >= 2 * ERAS


@pytest.mark.known_failure("a sender asks about one era at a time, the oldest first", UNKNOWN)
def test_ended_eras_hold_up_no_outcome_among_nine_computers_on_a_slow_bus(simulate, tmp_path):
    slow = {"head": "bitrate = 125_000", "bound": "removal_ms = 160"}
    vehicle = write_vehicle(tmp_path, "abcdefghi", ["imu"], stream("rate", "imu", 20), **slow)
    for era_ms in 290, 350, 400, 450:
        crashes = [
            crash(node, 50 + era_ms * era, restart_after_ms=1) for era in range(14) for node in "abcde"
        ]
        calm_ms = 50 + era_ms * 14
        cut = fault("link_down", calm_ms + 20, node="imu", for_ms=20)
        scenario = write_scenario(tmp_path, (calm_ms + 60) / 1000, *crashes, cut)
        assert simulate(vehicle, scenario, judged=False)["group_restarts"] > 8
        with known_breach():
            assert UNKNOWN not in failures_in(tmp_path / "run")

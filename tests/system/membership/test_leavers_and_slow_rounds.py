"""Rounds of vouches that take long cost no healthy node its place, and keep no leaver in its own."""

import json
import random

import pytest
from breaches import failures_in
from inputs import VEHICLES
from sketches import crash, fault, stream, write_scenario, write_vehicle


@pytest.mark.parametrize("seed", range(922, 926))
def test_a_computer_gets_out_that_leaves_while_another_reboots(simulate, history_of, tmp_path, seed):
    """The leaver's vouch comes so late in each beat that the other could take that beat for the next."""
    faults = crash("c2", 20, restart_after_ms=30), fault("leave", 21, node="c1")
    simulate(VEHICLES / "late-beats.toml", write_scenario(tmp_path, 0.6, *faults, seed=seed))
    (excluded,) = history_of(tmp_path / "run", "--node", "c1", "--event", "excluded")
    assert excluded["t"] > 50_000


def test_a_long_urgent_message_excludes_nobody(kestrel, tmp_path):
    """Its vehicle misses deadlines, since the beats slip through one vouch at a time."""
    run = tmp_path / "run"
    kestrel(
        "run",
        VEHICLES / "long-urgent.toml",
        "--duration",
        10,
        "--seed",
        30,
        "--in-process",
        "--out",
        run,
        status=1,
    )
    summary = json.loads((run / "summary.json").read_text())
    assert (summary["exclusions"], summary["marks"]["carry"]) == (0, 0)


@pytest.mark.parametrize("dies", [False, True], ids=["the last member stalls", "it crashes"])
def test_a_leaver_stores_nothing_that_nobody_delivers(kestrel, history_of, tmp_path, dies):
    """When the buses return, c1 and the leaver confirm a round, which then waits for the veto of c0."""
    run, draws = tmp_path / "run", random.Random(1)
    for seed, cut_at, cut_ms, leave_at, down_at, down_ms in [
        (335, 11.446, 0.67, 13.117, 13.989, 25.9),
        (774, 13.017, 0.7, 13.297, 14.256, 27.17),
        (881, 16.695, 0.61, 17.134, 18.036, 37.44),
        (1200, 19.542, 0.37, 21.024, 21.777, 26.53),
    ] * (10 if dies else 1):
        faults = [
            fault("link_down", cut_at, node="c0", for_ms=cut_ms),
            fault("leave", leave_at, node="c2", restart_after_ms=1),
            fault("bus_down", down_at, bus="both", stuck="dominant", for_ms=down_ms),
        ]
        if dies:
            faults.append(crash("c1", round(down_at + down_ms + draws.uniform(0, 6), 3), restart_after_ms=5))
        scenario = write_scenario(tmp_path, 0.1, *faults, seed=seed)
        kestrel("run", VEHICLES / "busy-three.toml", scenario, "--in-process", "--out", run, status=None)
        assert history_of(run, "--node", "c2", "--event", "excluded")
        assert not [check for check in failures_in(run) if check.startswith(("durability", "agreement"))]


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_sensor_that_missed_the_round_is_no_witness(simulate, history_of, tmp_path, seed):
    """The last computer that is a member crashes between a round and its delivery."""
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["imu"], stream("rate", "imu", 2, "slow"))
    run, faults = tmp_path / "run", [fault("leave", 5, node="c2"), crash("c0", 5.8, restart_after_ms=60)]
    simulate(vehicle, write_scenario(tmp_path, 0.2, *faults, seed=seed), judged=False)
    at_ms = next(
        line["t"] / 1000
        for line in history_of(run, "--event", "deliver", "--node", "c1")
        if line["t"] > 19_000
    )
    faults += [
        crash("c1", at_ms - 0.03, restart_after_ms=40),
        fault("link_down", at_ms - 0.6, node="imu", for_ms=1.2),
    ]
    simulate(vehicle, write_scenario(tmp_path, 0.2, *faults, seed=seed), judged=False)
    accepted, delivered = (
        {line["pos"] for line in history_of(run, "--event", event)} for event in ("accept", "deliver")
    )
    assert accepted and accepted <= delivered

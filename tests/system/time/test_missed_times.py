"""Promised times that a few plain faults still break. docs/known-issues.md has a row for each."""

import pytest
from known import known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle

COMPUTERS = ["a", "b", "c"]


@pytest.mark.known_failure("the returning disk must first copy the backlog", "timeliness/accept-time")
def test_accepts_are_in_time_when_a_computer_returns_beside_a_full_disk(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["gyro"], stream("rate", "gyro", 2))
    for away_ms in 150, 200, 400:
        faults = crash("c", 112, restart_after_ms=away_ms), fault("disk_full", 113, node="b")
        summary = simulate(vehicle, write_scenario(tmp_path, 0.8, *faults), judged=False)
        assert summary["views"] == 3
        with known_breach():
            assert summary["violations"] == 0


def test_a_node_rejoins_in_time_on_a_slow_bus_with_2000_streams(simulate, tmp_path):
    sensors = ["d", "e", "f"]
    streams = [
        stream(f"s{n}", (COMPUTERS + sensors)[n % 6], 200_000, "slow", bytes=64, offset_ms=100 * n)
        for n in range(2000)
    ]
    vehicle = write_vehicle(
        tmp_path, COMPUTERS, sensors, *streams, head="bitrate = 125_000", bound="removal_ms = 160"
    )
    vehicle.write_text(vehicle.read_text().replace("control = 10\nslow = 200", "slow = 1000"))
    scenario = write_scenario(tmp_path, 2, crash("f", 1000, restart_after_ms=300))
    assert simulate(vehicle, scenario)["views"] == 3


def test_three_unhurried_swaps_cost_no_refusal(simulate, six, tmp_path):
    swaps = [
        crash(f"fc-{name}", 1000 + 1450 * n, restart_after_ms=100, disk="empty")
        for n, name in enumerate("abc")
    ]
    summary = simulate(six, write_scenario(tmp_path, 4.1, *swaps), judged=False)
    assert summary["marks"]["refill"] > 0 and summary["refused"] == 0


def test_a_short_babble_beside_two_failed_computers_costs_no_deadline(simulate, root):
    scenario = root / "experiments/worst-attitude/short-babble.toml"
    summary = simulate(root / "vehicles/kestrel-9.toml", scenario, judged=False)
    assert summary["violations"] == 0


@pytest.mark.known_failure("a destroyed vouch delays the first view, and not the clocks")
def test_a_long_burst_on_the_first_view_costs_no_release(kestrel, history_of, root, tmp_path):
    out = tmp_path / "run"
    run = "run", root / "vehicles/kestrel-9.toml", "--duration", 0.006, "--in-process", "--out", out
    boot = kestrel(*run, "--trace").stdout.split("vehicle time 0 is")[0]
    frames = sum(" a " in line for line in boot.splitlines())
    for skip in range(frames - 9, frames):
        burst = {"kind": "burst", "frames": 12, "bus": "both", "at_power_on": True, "skip": skip}
        kestrel(*run, write_scenario(tmp_path, 0.006, burst))
        first, *_ = history_of(out, "--stream", "imu-a.rate", "--event", "submit")
        with known_breach():
            assert first["t"] <= 100


@pytest.mark.known_failure("brief-cuts-flag-a-punctual-message", "timeliness/flagged-late")
def test_brief_cuts_of_two_computers_cost_no_deadline(simulate, root, tmp_path):
    cuts = [
        fault("link_down", 126.679, node=node, bus="both", for_ms=1.327, every_ms=100.137)
        for node in ("fc-b", "fc-a")
    ]
    violations = 0
    for seed in range(1, 9):
        scenario = write_scenario(tmp_path, 4, *cuts, seed=seed)
        summary = simulate(root / "vehicles/kestrel-9.toml", scenario, judged=False)
        assert summary["exclusions"] > 0
        violations += summary["violations"]
    assert violations <= 1
    with known_breach():
        assert violations == 0


@pytest.mark.known_failure(
    "a message that waits to share a round has no time for a dispute",
    "timeliness/flagged-late",
    "timeliness/deadline",
    "timeliness/refused",
)
def test_a_guarded_babbler_that_repeats_an_objection_costs_no_deadline(simulate, root, tmp_path):
    cut = fault("link_down", 100, node="computer-2", bus="both", for_ms=0.5)
    babble = fault("babble", 106, node="computer-2", own_frames=True, for_ms=1500)
    failing = []
    for seed in range(1, 21):
        scenario = write_scenario(tmp_path, 1.7, cut, babble, seed=seed)
        summary = simulate(root / "vehicles/loop-rates.toml", scenario, judged=False)
        assert summary["views"] > 1
        failing += [seed] if summary["violations"] else []
    assert len(failing) <= 5
    with known_breach():
        assert not failing


@pytest.mark.parametrize("node, tick_ms", [("fc-b", 270), ("fc-a", 277.5)])
def test_a_cut_of_one_computer_that_ends_in_a_tick_costs_no_deadline(simulate, root, tmp_path, node, tick_ms):
    for for_ms in 8.161, *(7.9 + 0.047 * step for step in range(10)):
        cut = fault("link_down", tick_ms - 7.657, node=node, bus="both", for_ms=for_ms)
        summary = simulate(root / "vehicles/kestrel-9.toml", write_scenario(tmp_path, 0.42, cut, seed=3))
        assert summary["exclusions"] == 1


@pytest.mark.known_failure(
    "slow software takes over a millisecond to end a dispute",
    "timeliness/flagged-late",
    "timeliness/deadline",
)
def test_brief_cuts_of_one_computer_cost_no_deadline_with_slow_software(simulate, root, tmp_path):
    vehicle = tmp_path / "vehicle.toml"
    six = (root / "vehicles/six-nodes.toml").read_text()
    vehicle.write_text(six.replace("[classes]", "[hardware]\nreaction_us = 50\n[classes]"))
    cuts = fault("link_down", 50, node="fc-b", every_ms=61.137, for_ms=0.15)
    for seed in (1, 2, 3):
        summary = simulate(vehicle, write_scenario(tmp_path, 20, cuts, seed=seed), judged=False)
        assert summary["exclusions"] > 10
        with known_breach():
            assert summary["violations"] == 0


@pytest.mark.known_failure(
    "it refuses an overdue message before it knows that it is out", "timeliness/refused"
)
def test_a_computer_refuses_nothing_between_a_brief_cut_and_its_exclusion(simulate, tmp_path):
    streams = stream("fast", "c1", 1), stream("other", "c2", 5, "slow")
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["sensor"], *streams)
    vehicle.write_text(vehicle.read_text().replace("control = 10", "control = 3"))
    for step in range(100):
        cut = fault("link_down", 50 + 0.37 * (step % 20), node="c1", bus="both", for_ms=3 + 0.011 * step)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.12, cut, seed=step), judged=False)
        assert summary["exclusions"] > 0
        with known_breach():
            assert summary["violations"] == 0

"""Open bugs by which stock adapters lose a healthy member."""

from breaches import failures_in
from sketches import crash, fault, stream, write_scenario, write_vehicle

EXCLUDED = "membership/correct-excluded"
SENSORS = ["imu", "gyro", "valve"]


def stock_vehicle(folder, computers, reaction_us, spread_us, period_ms):
    streams = [stream(f"{sensor}.state", sensor, period_ms, "slow") for sensor in SENSORS]
    head = f"hardware = {{adapter = 'stock', reaction_us = {reaction_us}, reaction_spread_us = {spread_us}}}"
    return write_vehicle(folder, computers, SENSORS, *streams, head=head)


def instants(first_ms, count):
    """Each with a seed of its own."""
    return [(seed, first_ms + 1.37 * seed) for seed in range(count)]


def test_a_leaver_that_the_majority_needs_costs_no_other_computer_its_membership(simulate, tmp_path):
    vehicle = stock_vehicle(tmp_path, "abcde", 2000, 1800, 7)
    for seed, at_ms in instants(27, 50):
        cut, leave = fault("link_down", at_ms, node="d", for_ms=7), fault("leave", at_ms + 10, node="a")
        scenario = write_scenario(tmp_path, 0.2, crash("c", at_ms), cut, leave, seed=seed)
        assert simulate(vehicle, scenario, judged=False)["exclusions"] > 0
        assert EXCLUDED not in failures_in(tmp_path / "run")


def test_one_burst_of_50_frames_costs_no_slow_adapter_its_membership(simulate, tmp_path):
    vehicle = stock_vehicle(tmp_path, "abc", 4000, 2000, 30)
    for seed, at_ms in instants(60, 100):
        scenario = write_scenario(tmp_path, 0.35, fault("burst", at_ms, frames=50), seed=seed)
        assert simulate(vehicle, scenario, judged=False)["omissions"] >= 45
        assert EXCLUDED not in failures_in(tmp_path / "run")


def test_a_burst_that_needs_its_whole_deadline_never_pauses(simulate, tmp_path):
    sensors = [f"n{number}" for number in range(50)]
    streams = stream("loop", "n0", 20), stream("dump", "n49", 500, "slow", burst=440, offset_ms=20)
    head = "hardware = {adapter = 'stock', reaction_us = 250}"
    summary = simulate(write_vehicle(tmp_path, "abc", sensors, *streams, head=head), "--duration", 0.3)
    assert 180_000 < summary["max_latency_us"]["slow"] < 200_000

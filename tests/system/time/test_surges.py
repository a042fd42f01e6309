"""What a stream with room for jitter is admitted, in a surge and after it."""

import pytest
from known import known_breach
from runs import json_lines
from sketches import fault, stream, write_scenario, write_vehicle

COMPUTERS = ["fc-a", "fc-b", "fc-c"]


def surge(at_ms, factor, **more):
    return fault("surge", at_ms, factor=factor, **more) | {"class": "slow"}


def test_a_stream_with_much_jitter_is_not_refused_for_an_old_surge(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], stream("event", "fc-a", 125, "slow", jitter_ms=112.5))
    scenario = write_scenario(tmp_path, 4, surge(6.7, 20, for_ms=35))
    summaries = [simulate(vehicle, scenario, "--seed", seed) for seed in range(1, 41)]
    assert any(summary["refused"] for summary in summaries)


def test_a_stream_with_several_periods_of_jitter_is_not_refused_for_an_old_surge(simulate, tmp_path):
    events = stream("event", "fc-a", 250, "slow", jitter_ms=1000, burst=4)
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], events)
    scenario = write_scenario(tmp_path, 4, surge(84, 4, for_ms=1200))
    broken = [
        simulate(vehicle, scenario, "--seed", seed, judged=False)["violations"] for seed in range(1, 31)
    ]
    assert not any(broken)


@pytest.mark.known_failure("its room for jitter comes back too late", "timeliness/refused")
def test_a_surge_costs_a_stream_with_over_250_ms_of_jitter_only_500_ms(simulate, tmp_path):
    vehicle = write_vehicle(
        tmp_path, COMPUTERS, [], stream("event", "fc-a", 50, "slow", jitter_ms=262, burst=4)
    )
    scenario = write_scenario(tmp_path, 3.5, surge(265, 1.5, for_ms=1232), seed=11)
    summary = simulate(vehicle, scenario, judged=False)
    with known_breach():
        assert summary["violations"] == 0


@pytest.mark.parametrize(
    "jitter_ms, burst, at_ms, factor, for_ms, seed",
    [(83, 2, 52, 1.5, 1258, 849), (62, 4, 89, 2, 629, 1264), (104, 1, 289, 1.5, 585, 1679)],
)
def test_a_surge_costs_a_very_jittery_stream_only_500_ms(
    kestrel, failures_of, tmp_path, jitter_ms, burst, at_ms, factor, for_ms, seed
):
    events = stream("event", "fc-a", 20, "slow", jitter_ms=jitter_ms, burst=burst)
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], events)
    scenario = write_scenario(tmp_path, 3, surge(at_ms, factor, for_ms=for_ms), seed=seed)
    result = kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", status=None)
    assert not failures_of(result, tmp_path / "run")


def test_a_slow_stream_that_is_always_too_fast_is_refused(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], stream("event", "fc-a", 1000, "slow", jitter_ms=300))
    summary = simulate(vehicle, write_scenario(tmp_path, 30, surge(0, 1.39)))
    assert summary["submitted"] > 40 and summary["accepted"] <= 31


@pytest.mark.parametrize("jitter_ms, factor, burst", [(50, 1.1, 4), (175, 1.5, 1), (175, 1.3, 2)])
def test_a_stream_that_goes_on_surging_is_not_owed_its_deadlines(
    simulate, tmp_path, jitter_ms, factor, burst
):
    events = stream("event", "fc-a", 250, "slow", jitter_ms=jitter_ms, burst=burst)
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], events)
    summary = simulate(vehicle, write_scenario(tmp_path, 6, surge(111, factor)))
    assert summary["refused"] > 0 and summary["violations"] == 0


@pytest.mark.parametrize(
    "count, period_ms, jitter_ms, excess",
    [(40, 1000, 300, surge(0, 1.39)), (10, 250, 500, surge(0, 20, for_ms=100, every_ms=1050))],
    ids=["steady", "repeated"],
)
def test_retention_keeps_its_span_of_streams_that_surge(
    kestrel, simulate, history_of, tmp_path, count, period_ms, jitter_ms, excess
):
    streams = [
        stream(f"s{i}", "imu", period_ms, "slow", jitter_ms=jitter_ms, bytes=256) for i in range(count)
    ]
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], *streams, head="[hardware]\ndisk_retention_s = 50")
    spans = []
    for duration in 68, 100:  # entries are dropped only as a segment is sealed
        simulate(vehicle, write_scenario(tmp_path, duration, excess), judged=False)
        oldest = json_lines(kestrel("log", tmp_path / "run").stdout)[0]["pos"]
        accepts = history_of(tmp_path / "run", "--event", "accept")
        spans += [duration - line["t"] / 1e6 for line in accepts if line["pos"] < oldest]
    assert spans and min(spans) > 50

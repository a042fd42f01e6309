"""Vehicles that nearly fill a bus keep their deadlines, and come out of an overload (journal/bus-load.md)."""

import json

import cases
import pytest

NOISE = """
duration_s = 3
fault = [{ kind = "noise", bus = "both", frame_error_rate = 0.1, at_ms = 200, for_ms = 500 }]
"""


def run(kestrel, out, *arguments):
    kestrel("run", *arguments, "--in-process", "--out", out, status=None)
    return json.loads((out / "summary.json").read_text())


@pytest.mark.parametrize("vehicle", ["loop-rates", "sporadic", "streams-1000"])
def test_deadlines_hold_at_the_edge_of_the_bound(kestrel, root, tmp_path, vehicle):
    files = root / f"vehicles/{vehicle}.toml", root / "scenarios/one-bus-edge.toml"
    summary = run(kestrel, tmp_path, *files, "--duration", 6)
    assert summary["accepted"] > 20_000
    assert (summary["violations"], summary["refused_from_correct"]) == (0, 0)


@pytest.mark.parametrize("vehicle", ["hot-senders", "sporadic"])
def test_the_streams_of_a_class_share_the_backlog_that_restarts_leave(kestrel, root, tmp_path, vehicle):
    files = root / f"vehicles/{vehicle}.toml", root / "scenarios/one-bus-edge.toml"
    summary = run(kestrel, tmp_path, *files, "--duration", 3, "--seed", 1)
    assert summary["max_latency_us"]["bulk"] < 160_000  # after which it would go long


@pytest.mark.parametrize("payload", ["random", "zeros"])
def test_many_prompt_streams_need_no_further_rounds_and_no_long_frames(kestrel, tmp_path, payload):
    """Four rounds in 10 ms have 7.8% of the bus in votes and commits, and the messages have 65%."""
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    files[0].write_text(cases.to_toml(cases.make_vehicle("station")))
    files[1].write_text(f'duration_s = 1\npayload = "{payload}"')
    load = run(kestrel, tmp_path / "run", *files)["load_by_purpose"]["a"]
    assert load["vote"] < 0.083
    assert load["data"] + load["life_sign"] < 0.73


def test_a_backlog_that_has_outlived_its_short_frames_drains(kestrel, root, tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(NOISE)
    summary = run(kestrel, tmp_path / "run", root / "vehicles/loop-rates.toml", scenario)
    assert summary["refused"] > 0 and summary["share_judged"] > 0.4
    assert summary["violations"] == 0

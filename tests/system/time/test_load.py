"""Vehicles that nearly fill a bus keep their deadlines, and come out of an overload."""

import re

import cases
import pytest
from breaches import over_limit


@pytest.mark.parametrize("vehicle", ["loop-rates", "sporadic", "streams-1000"])
def test_deadlines_hold_at_the_edge_of_the_bound(simulate, root, vehicle):
    files = root / f"vehicles/{vehicle}.toml", root / "scenarios/one-bus-edge.toml"
    summary = simulate(*files, "--duration", 6)
    assert summary["accepted"] > 20_000
    assert (summary["violations"], summary["refused_from_correct"]) == (0, 0)


@pytest.mark.parametrize("vehicle", ["hot-senders", "sporadic"])
def test_the_streams_of_a_class_share_the_backlog_that_restarts_leave(simulate, root, vehicle):
    files = root / f"vehicles/{vehicle}.toml", root / "scenarios/one-bus-edge.toml"
    summary = simulate(*files, "--duration", 3, "--seed", 1)
    assert summary["max_latency_us"]["bulk"] < 160_000  # after which it would go long


@pytest.mark.parametrize("payload", ["random", "zeros"])
def test_many_prompt_streams_need_no_long_frames(simulate, tmp_path, payload):
    """In the short form the messages have 65% of the bus."""
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    files[0].write_text(cases.to_toml(cases.make_vehicle("station")))
    files[1].write_text(f'duration_s = 1\npayload = "{payload}"')
    load = simulate(*files)["load_by_purpose"]["a"]
    assert load["data"] < 0.67


@pytest.mark.parametrize("rate", [0.1, 0.3])
def test_the_backlog_that_noise_leaves_drains(simulate, root, tmp_path, rate):
    scenario = tmp_path / "scenario.toml"
    noise = f'kind = "noise", bus = "both", frame_error_rate = {rate}, at_ms = 200, for_ms = 500'
    scenario.write_text(f"duration_s = 3\nfault = [{{{noise}}}]\n")
    summary = simulate(root / "vehicles/loop-rates.toml", scenario)
    assert summary["share_judged"] > 0.4
    assert rate < 0.3 or summary["refused"] > 0, "no backlog filled a queue"


def test_a_vehicle_at_72_percent_keeps_its_deadlines(simulate, tmp_path):
    (tmp_path / "vehicle.toml").write_text(cases.to_toml(cases.make_vehicle("station", load=0.72)))
    summary = simulate(tmp_path / "vehicle.toml", "--duration", 2)
    assert summary["refused"] == 0 and summary["max_latency_us"]["bulk"] < 200_000


def test_messages_on_their_schedule_are_short(kestrel, tmp_path):
    """The first after an admission is long, since it must give its time. A check is no time."""
    vehicle = cases.make_vehicle("cubesat")
    stream = {"class": "telemetry", "bytes": 8, "period_ms": 100, "offset_ms": 0}
    vehicle["stream"] = [stream | {"name": f"s{i}", "sender": f"n{i % 5}"} for i in range(50)]
    (tmp_path / "vehicle.toml").write_text(cases.to_toml(vehicle))
    options = "--duration", 1, "--in-process", "--trace", "--out", tmp_path / "run"
    trace = kestrel("run", tmp_path / "vehicle.toml", *options).stdout
    identifiers = re.findall(r" a ([0-9A-F]+)#\w+ +data", trace)[100:]
    assert len(identifiers) >= 300
    first_check = 0x3C000
    stamped = [each for each in identifiers if len(each) > 3 and int(each, 16) % 2**18 < first_check]
    assert len(stamped) < len(identifiers) / 5


@pytest.mark.parametrize("seed", [1, 2])
def test_a_member_that_noise_keeps_behind_to_the_end_reports_it(simulate, root, tmp_path, seed):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        'duration_s = 1\nfault = [{ kind = "noise", bus = "both", frame_error_rate = 0.25, at_ms = 100 }]\n'
    )
    summary = simulate(root / "vehicles/streams-1000.toml", scenario, "--seed", seed, judged=False)
    verdicts = {name.lower(): promise["verdict"] for name, promise in summary["promises"].items()}
    assert (verdicts["agreement"], verdicts["order"], verdicts["durability"]) == ("held", "held", "held")


def released_together(count, size, deadline_ms, period_ms):
    """One urgent stream on a 5 ms tick, and slow ones whose first releases all fall on it."""
    nodes = [{"name": f"n{i}", "role": "computer" if i < 5 else "device"} for i in range(9)]
    streams = [{"name": "tick", "sender": "n5", "class": "attitude", "bytes": 8, "period_ms": 5}]
    streams += [
        {"name": f"s{i}", "sender": f"n{i % 9}", "class": "slow", "bytes": size, "period_ms": period_ms(i)}
        for i in range(count)
    ]
    return {
        "name": "together",
        "bitrate": 1_000_000,
        "bound": {"omissions": 1, "window_ms": 10, "crashes": 2},
        "classes": {"attitude": 2, "slow": deadline_ms},
        "node": nodes,
        "stream": [stream | {"offset_ms": 0} for stream in streams],
    }


BURSTS = {
    "full": (released_together(55, 8, 10, lambda i: 100), 10),
    "small": (released_together(400, 2, 50, lambda i: 100), 42),
    "uneven": (released_together(100, 4, 14, lambda i: 400 + i), 7),
    "empty": (released_together(500, 0, 50, lambda i: 400 + i), 27),
}


@pytest.mark.parametrize("name", BURSTS)
def test_a_burst_is_ordered_as_fast_as_the_bus_carries_it(simulate, expect_known, tmp_path, name):
    vehicle, most_ms = BURSTS[name]
    (tmp_path / "vehicle.toml").write_text(cases.to_toml(vehicle))
    summary = simulate(tmp_path / "vehicle.toml", "--duration", 0.5)
    assert summary["accepted"] == summary["submitted"] > 100
    slowest = over_limit("slowest", summary["max_latency_us"]["slow"], 1000 * most_ms - 1)
    expect_known("burst", {name: slowest | over_limit("flagged", summary["late"], 0)})


@pytest.mark.parametrize("name, most_ms", [("small", 45), ("uneven", 14), ("empty", 48)])
def test_a_burst_is_in_time(simulate, tmp_path, name, most_ms):
    (tmp_path / "vehicle.toml").write_text(cases.to_toml(BURSTS[name][0]))
    summary = simulate(tmp_path / "vehicle.toml", "--duration", 0.5)
    assert summary["late"] == 0 and summary["max_latency_us"]["slow"] < 1000 * most_ms


def test_computers_that_begin_the_same_page_send_it_once(simulate, root, tmp_path):
    """So early in an era none has another's inventory. Four copies of the page kept telemetry for 50 ms."""
    (tmp_path / "scenario.toml").write_text(
        """duration_s = 0.034
        seed = 133759
        fault = [
          { kind = "crash", node = "dh-a", at_power_on = true },
          { kind = "crash", node = "dh-a", at_ms = 10.66, restart_after_ms = 0.154 },
        ]"""
    )
    summary = simulate(root / "vehicles/kestrel-9.toml", tmp_path / "scenario.toml")
    assert summary["violations"] == 0 and summary["max_latency_us"]["telemetry"] < 35_000


def test_a_burst_on_a_slow_bus_does_not_hold_up_the_accepts(simulate, tmp_path):
    (tmp_path / "vehicle.toml").write_text(
        """bitrate = 125_000
        bound = {crashes = 1, omissions = 1, window_ms = 80, removal_ms = 160}
        classes = {fast = 16, control = 110}
        node = [{name = "a", role = "computer"}, {name = "b", role = "computer"},
                {name = "c", role = "computer"}, {name = "d"}]
        stream = [{name = "x", sender = "d", class = "fast", bytes = 8, period_ms = 20},
                  {name = "y", sender = "a", class = "control", bytes = 8, period_ms = 203, burst = 40}]"""
    )
    assert simulate(tmp_path / "vehicle.toml", "--duration", 5)["accepted"] > 1000

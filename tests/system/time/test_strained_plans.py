"""A plan saves the bus's time where a vehicle needs it, in the long run or in one burst."""

import re

import cases
import pytest


def vehicle_of(folder, nodes, computers, classes, streams, **more):
    roles = [{"name": f"n{i}", "role": "computer" if i < computers else "device"} for i in range(nodes)]
    named = [{"name": f"s{i}", "sender": f"n{i % nodes}", "bytes": 8} | one for i, one in enumerate(streams)]
    document = {"name": "strained", "bound": {"omissions": 1, "crashes": computers // 2}, "classes": classes}
    path = folder / "vehicle.toml"
    path.write_text(cases.to_toml(more | document | more | {"node": roles, "stream": named}))
    return path


def frames_of(kestrel, vehicle, seconds):
    """The label and the payload of each frame on one bus, from the first message on."""
    options = "--duration", seconds, "--in-process", "--trace", "--out", vehicle.parent / "traced"
    frames = re.findall(r" a \w+#+(\w*) +(\w+)", kestrel("run", vehicle, *options).stdout)
    first = [label for _, label in frames].index("data")
    return [(label, payload) for payload, label in frames[first:]]


def pile(folder, count, offset_ms, nodes=8):
    tick = {"class": "attitude", "period_ms": 5, "offset_ms": 0}
    control = {"class": "control", "period_ms": 100, "offset_ms": offset_ms}
    return vehicle_of(folder, nodes, 3, {"attitude": 2, "control": 10}, [tick] + [control] * count)


@pytest.mark.parametrize("offset_ms", [0, 1.5, 2.2, 20])
def test_a_burst_that_outlasts_its_last_beat_is_in_time(simulate, tmp_path, offset_ms):
    summary = simulate(pile(tmp_path, 60, offset_ms), "--duration", 0.25)
    assert summary["late"] == 0 and 9_000 < summary["max_latency_us"]["control"] < 10_000


@pytest.mark.parametrize("count, late", [(55, False), (70, True)])
def test_a_run_warns_of_a_burst_that_cannot_fit(kestrel, tmp_path, count, late):
    options = "--duration", 0.05, "--in-process", "--out", tmp_path / "run"
    result = kestrel("run", pile(tmp_path, count, 0), *options, status=int(late))
    assert ("releases too much at once" in result.stderr) == late


def test_a_smaller_burst_gets_no_round_of_its_own(kestrel, tmp_path):
    labels = [label for label, _ in frames_of(kestrel, pile(tmp_path, 40, 20), 0.25)]
    assert labels.count("data") > 150 and "vouch" not in labels[10:]


def test_life_signs_are_rarer_if_a_burst_needs_their_time(simulate, tmp_path):
    summary = simulate(pile(tmp_path, 51, 0, nodes=50), "--duration", 0.15)
    assert summary["late"] == 0 and summary["max_latency_us"]["control"] < 10_000


def test_the_rounds_for_a_burst_beat_no_bound_of_the_urgent_class(kestrel, tmp_path):
    search = "--faults", "crashes", "--class", "attitude", "--climbs", 2, "--steps", 60, "--jobs", 1
    result = kestrel("adversary", pile(tmp_path, 60, 20), *search, status=None)
    found, analysed = map(float, re.search(r"([\d.]+) us found, ([\d.]+) us", result.stdout).groups())
    assert found <= analysed <= 2_000


def test_loops_at_odd_rates_share_their_rounds_on_a_full_bus(simulate, tmp_path):
    loops = [{"class": "attitude", "period_ms": period} for period in (3.6, 4.3, 5.1, 6.7)]
    bulk = [{"class": "bulk", "period_ms": 2.01 + i / 100} for i in range(10)]
    vehicle = vehicle_of(tmp_path, 12, 9, {"attitude": 2, "bulk": 200}, loops + bulk)
    summary = simulate(vehicle, "--duration", 1)
    assert summary["refused"] == 0 and summary["max_latency_us"]["bulk"] < 50_000


def fd_loops(folder, jitter_ms, bulk_period_ms):
    periods = 3.6, 4.3, 5.1, 5.9, 6.7, 7.3
    loops = [{"class": "attitude", "period_ms": period, "jitter_ms": jitter_ms} for period in periods]
    bulk = [{"class": "bulk", "period_ms": bulk_period_ms + i / 100, "bytes": 48} for i in range(10)]
    more = {"data_bitrate": 2_000_000, "bound": {"omissions": 2, "crashes": 2}}
    return vehicle_of(folder, 10, 7, {"attitude": 2, "bulk": 50}, loops + bulk, **more)


@pytest.mark.parametrize("jitter_ms, bulk_period_ms", [(0, 6.7), (0.3, 7)])
def test_fewer_rounds_make_a_full_fd_bus_fit(simulate, tmp_path, jitter_ms, bulk_period_ms):
    for seed in 1, 2, 3:
        summary = simulate(fd_loops(tmp_path, jitter_ms, bulk_period_ms), "--duration", 2, "--seed", seed)
        assert summary["refused"] == summary["late"] == 0 and summary["bus_load"]["a"] > 0.9


@pytest.mark.parametrize("slower", [4, 8])
def test_vouches_announce_the_disks_on_a_slow_bus_too(kestrel, tmp_path, slower):
    bound = {"crashes": 2, "window_ms": 10 * slower, "removal_ms": 20 * slower}
    streams = [{"class": "attitude", "period_ms": 7.3 * slower}]
    streams += [{"class": "control", "period_ms": 2 * slower}] * 6
    classes = {"attitude": 2 * slower, "control": 10 * slower}
    vehicle = vehicle_of(tmp_path, 6, 5, classes, streams, bitrate=1_000_000 // slower, bound=bound)
    labels = [label for label, _ in frames_of(kestrel, vehicle, 2)]
    assert len(labels) > 1_000 and "disk" not in labels[100:-100]


@pytest.mark.parametrize("size, lengths", [(13, [16, 5]), (24, [16, 16]), (26, [16, 16, 6]), (17, [16, 12])])
def test_the_last_fd_frame_of_a_message_is_no_longer_than_it_need_be(kestrel, tmp_path, size, lengths):
    streams = [{"class": "bulk", "period_ms": 10, "offset_ms": 0, "bytes": size}]
    vehicle = vehicle_of(tmp_path, 3, 3, {"bulk": 200}, streams, data_bitrate=2_000_000, consent=False)
    sent = [len(payload) // 2 for label, payload in frames_of(kestrel, vehicle, 0.095) if label == "data"]
    assert sent == lengths * 10


def nine_computers(folder, period_ms):
    tick = {"class": "attitude", "period_ms": 5, "offset_ms": 0}
    bulk = [{"class": "bulk", "period_ms": period_ms + i / 100} for i in range(10)]
    return vehicle_of(folder, 9, 9, {"attitude": 2, "bulk": 200}, [tick, *bulk])


@pytest.mark.parametrize("period_ms, longer", [(3, False), (1.31, True)])
def test_beats_are_longer_only_if_the_bus_has_no_time_for_them(kestrel, tmp_path, period_ms, longer):
    vehicle = nine_computers(tmp_path, period_ms)
    beats = [label for label, _ in frames_of(kestrel, vehicle, 2)].count("beat") / 5
    due = 400 if longer else 800
    assert 0.95 * due < beats < 1.2 * due  # a sixth computer may be too late to take its vouch back


def test_long_beats_still_remove_a_crashed_computer_in_time(simulate, tmp_path):
    vehicle = nine_computers(tmp_path, 1.31)
    crash = {"kind": "crash", "node": "leader", "at_ms": 50, "every_ms": 301, "restart_after_ms": 40}
    scenario = tmp_path / "crashes.toml"
    scenario.write_text(cases.to_toml({"duration_s": 2, "fault": [crash]}))
    assert 10_000 < simulate(vehicle, scenario)["max_removal_us"] <= 20_000


def test_rare_streams_get_short_identifiers_if_the_bus_needs_that(kestrel, tmp_path):
    bulk = [{"class": "bulk", "period_ms": 1.27 + i / 100} for i in range(10)]
    rare = [{"class": "bulk", "period_ms": 160}] * 250
    vehicle = vehicle_of(tmp_path, 5, 5, {"bulk": 200}, bulk + rare, data_bitrate=2_000_000)
    trace = kestrel(
        "run", vehicle, "--duration", 1, "--in-process", "--trace", "--out", tmp_path / "run"
    ).stdout
    assert len(re.findall(r" a \w{8}##\w* +data", trace)) == len(bulk + rare)  # each stream's first


@pytest.mark.parametrize("command", ["analyze", "run"])
def test_a_vehicle_that_cannot_fit_is_told_the_arithmetic(kestrel, tmp_path, command):
    streams = [{"class": "bulk", "bytes": 240, "period_ms": 2.35}]  # 20 frames, for 15 plain ones
    vehicle = vehicle_of(tmp_path, 5, 5, {"bulk": 200}, streams, data_bitrate=2_000_000)
    options = ["--duration", 0.01, "--in-process", "--out", tmp_path / "run"] if command == "run" else []
    result = kestrel(command, vehicle, *options, status=None)
    shares = re.search(r"for (\d+)% of it \((\d+)% for messages .*? (\d+)%", result.stdout + result.stderr)
    whole, messages, rest = map(int, shares.groups())
    plain = float(re.search(r"Application load ([\d.]+)", kestrel("analyze", vehicle, status=1).stdout)[1])
    assert messages == pytest.approx(plain * 20 / 15, abs=1) and whole == messages + rest > 100

"""Musters, in which the gates show that the quiet nodes are alive. Any broken promise fails a run."""

import importlib
import json
import tomllib
from collections import Counter, namedtuple

import pytest
from known import known_breach
from sketches import crash, fault, write_scenario

Frame = namedtuple("Frame", "start_ms text kind sender")
CYCLE_MS = 15


@pytest.fixture(scope="module")
def nine(root):
    return root / "vehicles/kestrel-9.toml"


@pytest.fixture(scope="module")
def slots_of(kestrel):
    def read(vehicle):
        gates = json.loads(kestrel("plan", vehicle, "--muster").stdout)
        return {node: parameters["SLOT"] for node, parameters in gates.items() if parameters["SLOT"] >= 0}

    return read


@pytest.fixture
def frames_of(kestrel, tmp_path):
    """frames_of(VEHICLE, SECONDS, FAULTS...) gives what went over bus a after the first view."""

    def run(vehicle, duration_s, *faults, status=0):
        scenario = write_scenario(tmp_path, duration_s, *faults)
        trace = kestrel(
            "run", vehicle, scenario, "--in-process", "--trace", "--out", tmp_path / "traced", status=status
        ).stdout
        rows = [line.split() for line in trace.splitlines() if " a " in line and "#" in line]
        frames = [Frame(float(row[0]) / 1000, *row[3:6]) for row in rows]
        return [frame for frame in frames if 0 < frame.start_ms < 1000 * duration_s]

    return run


@pytest.fixture(scope="module")
def forge(kestrel, nine, slots_of):
    """forge(FRAME, BUS) gives the flip that answers for sun-1 in that frame's muster."""
    group, place = divmod(slots_of(nine)["sun-1"], 4)

    def flip(frame, bus):
        bits = len(kestrel("frame", frame.text).stdout.strip())
        return fault("flip", frame.start_ms - 0.001, bus=bus, bit=bits + 4 + 6 * group + place)

    return flip


def test_kestrel_9_spends_under_14_percent_of_the_bus_on_the_protocol(simulate, nine, tmp_path):
    def busy_s(duration_s, protocol):
        summary = simulate(nine, write_scenario(tmp_path, duration_s), "--protocol", protocol)
        return summary["bus_load"]["a"] * duration_s

    ours, plain = (busy_s(4, protocol) - busy_s(1, protocol) for protocol in ("kestrel", "native"))
    assert 0.11 < (ours - plain) / 3 < 0.14


def test_8000_messages_a_second_leave_no_backlog_at_the_edge_of_the_bound(
    simulate, nine, root, tmp_path, monkeypatch
):
    monkeypatch.syspath_prepend(root / "bench")
    capacity = importlib.import_module("capacity")
    busier = capacity.scaled(tomllib.loads(nine.read_text()), 1.4166)
    assert capacity.message_rate(busier) == 8000
    (tmp_path / "busier.toml").write_text(capacity.as_toml(busier))
    summary = simulate(tmp_path / "busier.toml", root / "scenarios/one-bus-edge.toml", "--duration", 6)
    assert summary["max_latency_us"]["bulk"] < 120_000


@pytest.mark.parametrize(
    "hardware", ["muster = false", "monitor = false", "guardian = false", "reaction_us = 70"]
)
def test_hardware_that_cannot_hold_musters_keeps_its_life_signs(
    frames_of, slots_of, nine, tmp_path, hardware
):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text(f"{nine.read_text()}\n[hardware]\n{hardware}\n")
    kinds = Counter(frame.kind for frame in frames_of(vehicle, 0.05))
    assert (slots_of(vehicle), kinds["muster"]) == ({}, 0) and kinds["life_sign"] > 50


def test_a_bus_with_room_has_no_musters(slots_of, six, kestrel, tmp_path):
    light = tmp_path / "light.toml"
    light.write_text(kestrel("generate", "--shape", "same-tick", "--load", 0.3).stdout)
    assert slots_of(six) == slots_of(light) == {}


@pytest.mark.parametrize("kind", ["crash", "pause"])
@pytest.mark.parametrize("other_bus", ["dead", "forging"])
def test_a_node_is_removed_in_time_although_all_the_answers_that_the_bound_allows_are_forged(
    simulate, frames_of, forge, nine, tmp_path, kind, other_bus
):
    musters = [frame for frame in frames_of(nine, 0.07) if frame.kind == "muster"][3:9]
    faults = [fault(kind, musters[1].start_ms - (0.3 if kind == "pause" else 0), node="sun-1")]
    faults += [forge(frame, "a") for frame in musters[1:5]]
    faults += (
        [fault("bus_down", 1, bus="b")]
        if other_bus == "dead"
        else [forge(frame, "b") for frame in musters[1:]]
    )
    kinds = [frame.kind for frame in frames_of(nine, 0.05, *faults) if frame.kind in ("muster", "call")]
    assert kinds == ["muster"] * (3 + 3 + 5) + ["call"]
    summary = simulate(nine, write_scenario(tmp_path, 0.07, *faults))
    assert 16_000 < summary["max_removal_us"] < 19_000


@pytest.mark.parametrize(
    "failure",
    [{"kind": kind, "bus": "both"} for kind in ("link_down", "bus_off", "babble")] + [{"kind": "pause"}],
    ids=lambda failure: failure["kind"],
)
def test_a_failed_node_stops_answering_and_answers_again_once_it_is_back(frames_of, nine, failure):
    frames = frames_of(nine, 0.25, failure | {"node": "sun-1", "at_ms": 20, "for_ms": 30})
    calls = [frame.start_ms for frame in frames if frame.kind == "call"]
    assert len(calls) == 1 and 20 < calls[0] < 20 + CYCLE_MS


@pytest.mark.known_failure("a forged answer cannot be told from a true one", "membership/removal-time")
def test_a_node_is_removed_in_time_although_a_whole_cycle_is_forged(
    simulate, frames_of, forge, nine, tmp_path
):
    musters = [frame for frame in frames_of(nine, 0.07) if frame.kind == "muster"][3:9]
    faults = [crash("sun-1", musters[2].start_ms + 1), *(forge(frame, "both") for frame in musters[3:])]
    summary = simulate(nine, write_scenario(tmp_path, 0.07, *faults), judged=False)
    assert 0 < summary["max_removal_us"] < 20_000 + 1000 * CYCLE_MS
    with known_breach():
        assert summary["violations"] == 0


def test_a_node_whose_log_differs_wakes_at_once_to_stop_answering(frames_of, nine):
    cuts = [20, 63, 109]
    frames = frames_of(
        nine, 0.14, *(fault("link_down", at, node="sun-1", bus="both", for_ms=0.5) for at in cuts)
    )
    pleas = [frame.start_ms for frame in frames if frame.kind == "plea"]
    assert all(any(at < plea < at + CYCLE_MS / 2 for plea in pleas) for at in cuts)


def test_a_short_pause_ends_no_answers_for_good(frames_of, nine):
    frames = frames_of(nine, 0.1, fault("pause", 20, node="sun-1", for_ms=1))
    assert "call" not in {frame.kind for frame in frames}


def test_a_cut_cable_brings_no_life_signs_back_but_one_lost_link_does(frames_of, nine, slots_of):
    def answering(*faults):
        quiet = slots_of(nine)
        return [
            frame
            for frame in frames_of(nine, 0.15, *faults)
            if frame.kind == "life_sign" and frame.sender in quiet
        ]

    half = [node["name"] for node in tomllib.loads(nine.read_text())["node"][::2]]
    # Only their answers in the first cycle tell a cut from another cable that answers for the dead.
    first = answering(fault("split", 5, bus="b", side=half))
    assert (
        len(first) == len({frame.sender for frame in first})
        and max(frame.start_ms for frame in first) < 5 + 20
    )
    assert {frame.sender for frame in answering(fault("link_down", 5, bus="b", node="sun-1"))} == {"sun-1"}


@pytest.mark.known_failure("only their answers tell a cut from a cable that answers for the dead")
def test_a_cut_cable_brings_not_even_one_life_sign_back(frames_of, nine, slots_of):
    half = [node["name"] for node in tomllib.loads(nine.read_text())["node"][::2]]
    frames = frames_of(nine, 0.15, fault("split", 5, bus="b", side=half))
    answering = {frame.sender for frame in frames if frame.kind == "life_sign"} & set(slots_of(nine))
    with known_breach():
        assert answering == set()


def test_can_fd_vehicles_have_musters_too(kestrel, simulate, slots_of, tmp_path):
    vehicle = tmp_path / "fd.toml"
    vehicle.write_text(kestrel("generate", "--shape", "fd", "--seed", 55).stdout)
    crashes = [crash(node, 20 + 31 * n) for n, node in enumerate(list(slots_of(vehicle))[:4])]
    assert 0 < simulate(vehicle, write_scenario(tmp_path, 0.15, *crashes))["max_removal_us"] < 20_000


def test_short_cuts_change_no_history(kestrel, nine, tmp_path):
    scenario = write_scenario(
        tmp_path,
        0.2,
        fault("noise", 0, bus="both", frame_error_rate=0.05),
        fault("link_down", 10, node="mag-1", bus="a", for_ms=60),
        fault("link_down", 40, node="sun-2", bus="both", for_ms=0.5),
        fault("pause", 58.3, node="fc-a", for_ms=0.4),
        fault("pause", 80, node="sun-3", for_ms=25),
        crash("sun-1", 118.5, restart_after_ms=5),
    )
    histories = set()
    for number, options in enumerate([[], ["--in-process", "--eager"], ["--in-process", "--every-bit"]]):
        kestrel("run", nine, scenario, *options, "--out", tmp_path / str(number))
        histories.add("".join(sorted(kestrel("history", tmp_path / str(number)).stdout.splitlines())))
    assert len(histories) == 1


def test_one_bad_cable_keeps_no_dead_node_in_the_view(kestrel, simulate, frames_of, slots_of, nine, tmp_path):
    """Two nodes die just after a third has rebooted, and flips on bus b answer for all three."""
    nodes = {slot: node for node, slot in slots_of(nine).items()}
    died_ms = [frame for frame in frames_of(nine, 0.1) if frame.kind == "muster"][5].start_ms // 1 + 4
    now_ms = died_ms - 2
    faults = [crash(nodes[0], died_ms), crash(nodes[1], died_ms), crash(nodes[2], now_ms, restart_after_ms=1)]
    while musters := [
        frame
        for frame in frames_of(nine, (died_ms + 19) / 1000, *faults, status=None)
        if frame.kind == "muster" and frame.start_ms > now_ms
    ]:
        now_ms, bits = musters[0].start_ms, len(kestrel("frame", musters[0].text).stdout.strip())
        silent = [slot for slot in range(3) if faults[slot]["at_ms"] < now_ms]
        faults += [fault("flip", now_ms - 0.001, bus="b", bit=bits + 4 + slot) for slot in silent]
    summary = simulate(nine, write_scenario(tmp_path, (died_ms + 70) / 1000, *faults), judged=False)
    assert summary["omissions"] > 0 and summary["share_within_bound"] == 1
    assert summary["violations"] == 0

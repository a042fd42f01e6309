"""Membership on loaded vehicles, in processes of their own. Any broken promise fails a run."""

import tomllib

import pytest
from cases import to_toml
from inputs import files_of
from known import known_breach
from runs import summary_of
from sketches import crash, fault, stream, write_scenario, write_vehicle


def run(kestrel, tmp_path, vehicle, duration_s, faults):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(to_toml({"duration_s": duration_s, "seed": 1, "fault": faults}))
    kestrel("run", vehicle, scenario, "--out", tmp_path / "run")
    return summary_of(tmp_path / "run")


def test_dozens_of_nodes_that_are_cut_off_together_leave_the_view_in_time(kestrel, root, tmp_path):
    vehicle = root / "vehicles/kestrel-9.toml"
    side = [node["name"] for node in tomllib.loads(vehicle.read_text())["node"][8:]]
    cut = {"kind": "split", "bus": "both", "side": side, "at_ms": 100, "for_ms": 40, "every_ms": 400.37}
    summary = run(kestrel, tmp_path, vehicle, 1.5, [cut])
    assert 15_000 < summary["max_removal_us"] < 20_000


@pytest.mark.parametrize("name, node", [("six-nodes", "camera"), ("kestrel-9", "sun-1")])
def test_a_burst_on_the_bus_that_a_node_is_just_left_with_removes_nobody(kestrel, root, tmp_path, name, node):
    again = {"every_ms": 100.7}
    faults = [
        {"kind": "link_down", "node": node, "bus": "a", "at_ms": 100, "for_ms": 60} | again,
        {"kind": "burst", "bus": "b", "frames": 50, "at_ms": 102} | again,
    ]
    summary = run(kestrel, tmp_path, root / f"vehicles/{name}.toml", 3, faults)
    assert summary["exclusions"] == 0 and summary["omissions"] >= 29 * 50


def test_computers_that_vouch_for_a_dead_node_do_not_wait_for_each_other(simulate):
    """Two of them take a relay of its last message for a sign of life. They once took 35.6 ms."""
    files = files_of("two-vouchers")
    summary = simulate(*files)
    assert 0 < summary["max_removal_us"] < 23_000


def test_nine_computers_that_miss_twenty_members_reach_a_verdict_and_stop_polling(simulate):
    """They once polled in turn for good, and nothing else got the bus."""
    files = files_of("poll-storm")
    promises = simulate(*files)["promises"]
    assert promises["no_silent_failure"]["verdict"] == "held"


@pytest.mark.parametrize("removal_ms, gap_ms", [(20, 7), (20, 9), (14, 8), (10, 5), (8, 0)])
def test_a_lone_computer_removes_a_node_in_time_when_nobody_is_left_to_acknowledge(
    simulate, tmp_path, removal_ms, gap_ms
):
    streams = [stream(f"{node}.state", node, 1) for node in ("n0", "n1")]
    vehicle = write_vehicle(tmp_path, ["fc"], ["n0", "n1"], *streams, bound=f"removal_ms = {removal_ms}")
    for at_ms in 100, 100.7, 101.4, 102.1:
        scenario = write_scenario(tmp_path, 0.2, crash("n0", at_ms), crash("n1", at_ms + gap_ms))
        assert 0 < simulate(vehicle, scenario)["max_removal_us"] <= 1000 * removal_ms


OUTAGE_FIRST = pytest.mark.known_failure(
    "it has heard nothing of the burst yet", "membership/correct-removed", "membership/correct-excluded"
)


@pytest.mark.parametrize(
    "seed, at_ms, frames, outage_at_ms, outage_ms",
    [
        (10, 57.97, 48, 64.17, 6.54),
        (32, 51.51, 26, 53.54, 6.69),
        pytest.param(1285, 52.52, 28, 52.55, 6.13, marks=OUTAGE_FIRST),
    ],
)
def test_a_short_outage_in_a_burst_costs_a_lone_computer_no_member(
    simulate, tmp_path, seed, at_ms, frames, outage_at_ms, outage_ms
):
    streams = stream("a", "n2", 2), stream("b", "c0", 5), stream("c", "n1", 100)
    vehicle = write_vehicle(tmp_path, ["c0"], ["n0", "n1", "n2"], *streams)
    faults = fault("burst", at_ms, frames=frames), fault(
        "bus_down", outage_at_ms, bus="both", for_ms=outage_ms
    )
    summary = simulate(vehicle, write_scenario(tmp_path, 0.2, *faults, seed=seed), judged=False)
    with known_breach():
        assert summary["violations"] == 0


def test_a_dismissal_saves_the_round_that_would_confirm_a_removal(kestrel, root, tmp_path):
    crashes = [crash(f"thruster-{n + 1}", 50 + 21.3 * n) for n in range(12)]
    options = "--in-process", "--trace", "--out", tmp_path / "run"
    scenario = write_scenario(tmp_path, 0.35, *crashes)
    trace = kestrel("run", root / "vehicles/kestrel-9.toml", scenario, *options).stdout
    rows = [line.split() for line in trace.splitlines() if " a " in line and "#" in line]
    kinds = [row[4] for row in rows]
    kinds = kinds[kinds.index("dismissal") :]
    assert (kinds.count("dismissal"), kinds.count("vouch")) == (12, 0)

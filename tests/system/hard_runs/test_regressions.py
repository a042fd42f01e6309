"""The shipped scenarios, and shrunk runs that once broke a promise.

A seed soon stops reaching its bug, so these are only hard runs. test_aims.py aims their faults afresh.
"""

import pytest
from breaches import failures_in
from inputs import TESTS, files_of

CASES = sorted(folder.name for folder in (TESTS / "regressions").iterdir())
ADVERSARY = sorted(f"{file.parent.name}/{file.stem}" for file in TESTS.glob("adversary/*/*.toml"))
VEHICLES = sorted(TESTS.parent.glob("vehicles/*.toml"))


@pytest.mark.parametrize("name", CASES)
def test_a_run_that_once_broke_a_promise(simulate, expect_known, tmp_path, name):
    simulate(*files_of(f"regressions/{name}"), judged=False)
    expect_known("regression", {name: failures_in(tmp_path / "run")})


@pytest.mark.parametrize("scenario, seed", [("mission", 6), ("mission", 17), ("one-bus-edge", 2)])
def test_nothing_is_late_or_refused_within_the_bound(simulate, root, scenario, seed):
    files = root / "vehicles/kestrel-9.toml", root / f"scenarios/{scenario}.toml"
    summary = simulate(*files, "--seed", seed)
    assert summary["accepted"] > 59_000
    assert (summary["refused_from_correct"], summary["late_between_correct"]) == (0, 0)
    assert summary["max_latency_us"]["attitude"] < 1600
    assert 0 < summary["max_removal_us"] < 20_000


def test_a_follower_that_returns_in_a_round_does_not_call_for_its_tick(simulate, root, tmp_path):
    """Every message of the tick then came twice more, and attitude took 1.97 ms."""
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        "duration_s = 0.15\nseed = 800294\n"
        'fault = [{ kind = "bus_down", bus = "b", stuck = "dominant", at_ms = 5 },'
        '{ kind = "split", side = ["dh-b"], bus = "both", for_ms = 1.645, at_ms = 128.935 }]'
    )
    summary = simulate(root / "vehicles/kestrel-9.toml", scenario)
    assert summary["max_latency_within_bound_us"]["attitude"] < 1600


def test_a_storm_refuses_and_flags_but_breaks_nothing(simulate, root):
    summary = simulate(root / "vehicles/kestrel-9.toml", root / "scenarios/storm.toml")
    assert summary["violations"] == 0
    assert summary["refused"] > 0 and summary["late"] > 0 and summary["marks"]["founding"] > 1


@pytest.mark.parametrize("vehicle", VEHICLES, ids=lambda path: path.stem)
def test_every_example_vehicle_fits_one_bus_with_zeros(simulate, tmp_path, vehicle):
    scenario = tmp_path / "one-bus.toml"
    scenario.write_text('duration_s = 1\npayload = "zeros"\n[[fault]]\nkind = "bus_down"\nbus = "b"\n')
    summary = simulate(vehicle, scenario)
    assert summary["accepted"] == summary["submitted"] > 0
    assert summary["late"] == 0


@pytest.mark.parametrize("pause_ms", [2, 9, 12, 17])
@pytest.mark.parametrize("node", ["leader", "dh-b"])
def test_a_short_pause_costs_no_deadline(simulate, root, tmp_path, node, pause_ms):
    scenario = tmp_path / "pauses.toml"
    scenario.write_text(
        'duration_s = 1.5\n[[fault]]\nkind = "bus_down"\nbus = "b"\n'
        f'[[fault]]\nkind = "pause"\nnode = "{node}"\nat_ms = 100\nevery_ms = 150.37\nfor_ms = {pause_ms}\n'
    )
    summary = simulate(root / "vehicles/kestrel-9.toml", scenario)
    assert (summary["violations"], summary["late_between_correct"]) == (0, 0)


@pytest.mark.parametrize("seed", [8, 7101])
def test_nodes_that_fall_behind_together_do_not_fill_the_bus_with_asks(simulate, root, seed):
    case = root / "tests/regressions/burst-on-the-only-bus-across-a-cut"
    files = case / "vehicle.toml", case / "many-bursts.toml"
    summary = simulate(*files, "--seed", seed)
    assert summary["unknown"] == 0
    assert summary["accepted"] > 0.95 * summary["submitted"]


@pytest.mark.parametrize("name", ADVERSARY)
def test_what_the_adversary_once_made_late_is_on_time(simulate, name):
    assert simulate(*files_of(f"adversary/{name}"))["late_between_correct"] == 0


def test_a_node_back_from_a_babble_does_not_doubt_the_quorum(simulate, history_of, root, tmp_path):
    scenario = tmp_path / "babble.toml"
    scenario.write_text(
        'duration_s = 0.4\n[[fault]]\nkind = "babble"\nnode = "imu-a"\nown_frames = true\n'
        "at_ms = 100\nfor_ms = 199.99\n"
    )
    simulate(root / "vehicles/kestrel-9.toml", scenario)
    events = history_of(tmp_path / "run")
    back = [event for event in events if event.get("node") == "imu-a" and event["t"] >= 299_990]
    kinds = [event["ev"] for event in back]
    assert kinds.index("excluded") < kinds.index("view") and "accept" in kinds
    assert "refuse" not in kinds[kinds.index("view") :]


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_calls_for_a_dead_listeners_ticks_depose_no_leader(simulate, tmp_path, seed):
    """They come so often that a guardian would stop the third, were they all alike."""
    nodes = ", ".join(f'{{name = "n{n}", role = "{"computer" if n < 3 else "sensor"}"}}' for n in range(30))
    streams = ", ".join(
        f'{{name = "s{n}", sender = "n{n}", class = "attitude", bytes = 8, period_ms = 2.5, offset_ms = 1}}'
        for n in (28, 29)
    )
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    files[0].write_text(
        f'name = "quiet"\nbitrate = 1_000_000\nnode = [{nodes}]\nstream = [{streams}]\n'
        "bound = {omissions = 1, window_ms = 10, crashes = 1}\nclasses = {attitude = 4}\n"
    )
    files[1].write_text('duration_s = 0.1\nfault = [{kind = "crash", node = "n28", at_ms = 40}]\n')
    assert simulate(*files, "--seed", seed)["marks"]["carry"] == 0


def test_a_computer_may_start_at_any_step_of_the_founding(simulate, history_of, root, tmp_path):
    scenario = tmp_path / "late.toml"
    in_first_view = set()
    for restart_ms in (5, *range(25, 36), *range(46, 90, 3)):
        fault = f'kind = "crash", node = "fc-c", at_power_on = true, restart_after_ms = {restart_ms}'
        scenario.write_text(f"duration_s = 0.06\nfault = [{{{fault}}}]\n")
        simulate(root / "vehicles/kestrel-9.toml", scenario)
        in_first_view.add(history_of(tmp_path / "run", "--event", "view", "--node", "fc-c")[0]["pos"] == 0)
    assert in_first_view == {True, False}

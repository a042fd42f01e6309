"""The scenarios and vehicles that come with Kestrel."""

import pytest
from inputs import TESTS


SHIPPED = sorted(TESTS.parent.glob("vehicles/*.toml"))


@pytest.mark.parametrize("scenario, seed", [("mission", 6), ("mission", 17), ("one-bus-edge", 2)])
def test_nothing_is_late_or_refused_within_the_bound(simulate, root, scenario, seed):
    files = root / "vehicles/kestrel-9.toml", root / f"scenarios/{scenario}.toml"
    summary = simulate(*files, "--seed", seed)
    assert summary["accepted"] > 59_000
    assert (summary["refused_from_correct"], summary["late_between_correct"]) == (0, 0)
    assert summary["max_latency_us"]["attitude"] < 1600
    assert 0 < summary["max_removal_us"] < 20_000


def test_a_storm_refuses_and_flags_but_breaks_nothing(simulate, root):
    summary = simulate(root / "vehicles/kestrel-9.toml", root / "scenarios/storm.toml")
    assert summary["violations"] == 0
    assert summary["refused"] > 0 and summary["late"] > 0 and summary["marks"]["founding"] > 1


@pytest.mark.parametrize("vehicle", SHIPPED, ids=lambda path: path.stem)
def test_every_example_vehicle_fits_one_bus_with_zeros(simulate, tmp_path, vehicle):
    scenario = tmp_path / "one-bus.toml"
    scenario.write_text('duration_s = 1\npayload = "zeros"\n[[fault]]\nkind = "bus_down"\nbus = "b"\n')
    summary = simulate(vehicle, scenario)
    assert summary["accepted"] == summary["submitted"] > 0
    assert summary["late"] == 0

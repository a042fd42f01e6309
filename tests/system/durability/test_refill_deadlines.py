"""A refill breaks no promise at all. test_refill.py has quicker swaps, and pins what they miss."""

import tomllib

import cases
import pytest
import test_refill
from inputs import files_of
from known import known_breach
from runs import summary_of
from test_refill import copy_ms, swap_in_turn  # noqa: F401


@pytest.fixture
def simulate(kestrel, failures_of, tmp_path):
    """Unlike the usual one, it knows no failures."""

    def run(*arguments, judged=True):
        result = kestrel("run", *arguments, "--in-process", "--out", tmp_path / "run", status=None)
        failed = failures_of(result, tmp_path / "run")
        assert all(check.startswith("timeliness/") for check in failed), failed
        assert not judged or all(pin["breaches"] <= 170 for pin in failed.values()), failed
        with known_breach():
            assert not (judged and failed), result.stdout
        return summary_of(tmp_path / "run")

    return run


@pytest.fixture
def swap_slowly(swap_in_turn, monkeypatch):  # noqa: F811
    """After a short log, with a tenth more time than Durability gives, and some for each rejoin."""
    for name, value in {"FIRST_MS": 400, "ALLOWANCE": 1.1, "REJOIN_MS": 15}.items():
        monkeypatch.setattr(test_refill, name, value)
    return swap_in_turn


@pytest.mark.parametrize("name", ["six-nodes", "long-messages", "kestrel-9", "hot-senders", "loop-rates"])
def test_slow_swaps(swap_slowly, root, name):
    swap_slowly(root / f"vehicles/{name}.toml")


@pytest.mark.parametrize("seed", [2, 7303, 7305])
def test_slow_swaps_beside_mostly_prompt_messages(swap_slowly, tmp_path, seed):
    (tmp_path / "station.toml").write_text(cases.to_toml(cases.make_vehicle("station")))
    swap_slowly(tmp_path / "station.toml", seed)


@pytest.mark.parametrize("seed", [1, 4])
def test_slow_swaps_beside_only_urgent_and_prompt_messages(swap_slowly, tmp_path, seed):
    swap_slowly(test_refill.prompt_station(tmp_path, 0.55), seed)


def test_five_swaps_in_five_seconds(simulate, tmp_path):
    vehicle, file = files_of("disk-refill-48")
    scenario = tomllib.loads(file.read_text()) | {"duration_s": 6.45}
    for fault, at_ms in zip(scenario["fault"], (1000, 2312, 3625, 4937, 6250), strict=True):
        fault["at_ms"] = at_ms
    (tmp_path / "swaps.toml").write_text(cases.to_toml(scenario))
    simulate(vehicle, tmp_path / "swaps.toml")


def test_an_old_and_an_empty_disk_in_the_middle_of_a_refill(kestrel, tmp_path):
    def simulate(*files):
        kestrel("run", *files, "--in-process", "--out", tmp_path / "run")

    test_refill.run_script(simulate, tmp_path, cases.make_vehicle("cubesat"), "crashes", 41004)


def test_inventories_on_a_slow_bus(simulate, root):
    case = root / "tests/resumed/inventories-on-a-slow-bus"
    simulate(case / "earlier-vehicle.toml", case / "earlier-scenario.toml")
    resumed = simulate(case / "vehicle.toml", case / "scenario.toml", "--resume")
    assert {promise["verdict"] for promise in resumed["promises"].values()} == {"held"}

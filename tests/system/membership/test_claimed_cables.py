"""Of two crosswise cables, the gates keep none for an absent computer, and their choice stands."""

import pytest
from known import known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle


@pytest.mark.parametrize("buses", ["ba", "ab"])
def test_the_choice_stands_if_a_computer_starts_on_a_crosswise_cable(simulate, history_of, tmp_path, buses):
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["n0", "n1"], stream("s", "n0", 5))
    cuts = [fault("link_down", 40 + 5 * n, node=f"c{n}", bus=bus) for n, bus in enumerate(buses)]
    for seed in range(1, 7):
        reboot = crash("c0", 10, restart_after_ms=60 + 1.7 * seed)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.7, reboot, *cuts, seed=seed))
        assert summary["max_removal_us"] > 0
        assert all(line["t"] < 350_000 for line in history_of(tmp_path / "run", "--event", "excluded"))


def test_a_computer_that_starts_on_the_preferred_cable_costs_nobody_its_membership(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["n0", "n1"], stream("s", "n0", 5))
    cuts = fault("link_down", 40, node="c0", bus="b"), fault("link_down", 45, node="c1", bus="a")
    for seed in range(1, 17):
        reboot = crash("c0", 10, restart_after_ms=40 + 2.74 * seed)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.3, reboot, *cuts, seed=seed))
        assert summary["max_removal_us"] > 0 and summary["exclusions"] == 0


@pytest.fixture
def cut_crosswise(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, ["c1", "c2", "c3"], ["s"])

    def sweep(failure, its_bus, for_ms):
        for seed in range(1, 9):
            cuts = [
                fault("link_down", 70 + seed * step, node=node, bus=bus, for_ms=for_ms)
                for node, bus, step in [("c1", "ab".replace(its_bus, ""), 0.137), ("s", its_bus, 0.31)]
            ]
            yield simulate(vehicle, write_scenario(tmp_path, 0.5, failure, *cuts, seed=seed))

    return sweep


@pytest.mark.parametrize("its_bus", "ab")
def test_a_computer_with_the_wrong_plan_takes_no_cable_from_a_member(cut_crosswise, its_bus):
    for summary in cut_crosswise(fault("wrong_plan", 10, node="c1", for_ms=250), its_bus, 100):
        assert summary["max_removal_us"] > 0 and summary["exclusions"] == 0


@pytest.mark.parametrize("its_bus", "ab")
def test_the_choice_stands_if_a_computer_starts_on_one_of_two_crosswise_cables(cut_crosswise, its_bus):
    for summary in cut_crosswise(crash("c1", 10, restart_after_ms=80), its_bus, 350):
        assert summary["promises"]["recovery"]["verdict"] == "held"


@pytest.mark.known_failure(
    "a computer that started among the cuts never becomes firm",
    "order/needless-restart",
    "no_silent_failure/needless-unknown",
    "membership/removal-time",
    "recovery/rejoin-time",
    "membership/correct-excluded",
    "membership/correct-removed",
)
def test_a_sensor_that_returns_on_the_other_cable_restarts_no_group(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, [f"c{n}" for n in range(5)], ["n0", "n1", "n2"], stream("s", "n1", 5))
    faults = [
        fault("link_down", 9.281, node="c0", bus="b"),
        fault("split", 12.46, bus="a", side=["n0", "c3", "c4"]),
        {"kind": "power_cycle", "at_ms": 22.757, "for_ms": 23.457},
    ]

    def restarts(seed, *more):
        scenario = write_scenario(tmp_path, 0.4, *faults, *more, seed=seed)
        return simulate(vehicle, scenario, judged=False)["group_restarts"]

    seeds = range(90011, 90015)
    assert {restarts(seed) for seed in seeds} == {1}
    with known_breach():
        returns = crash("n0", 52.299, restart_after_ms=200)
        assert all(restarts(seed, returns) == 1 for seed in range(90011, 90027))  # it takes some seeds only

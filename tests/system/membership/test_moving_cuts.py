"""Cuts that move between computers, while a majority stays joined."""

import random

import pytest
from breaches import failures_in
from known import known_breach
from runs import TIMED
from sketches import crash, fault, stream, write_scenario, write_vehicle

THREE_CUTS = [("computer-3", 32.842), ("computer-1", 41.598), ("computer-2", 48.122)]
COMPUTERS = ["computer-1", "computer-2", "computer-3"]


def split(node, at_ms, for_ms):
    return f'[[fault]]\nkind = "split"\nat_ms = {at_ms:.3f}\nfor_ms = {for_ms:.3f}\nside = ["{node}"]\n'


def moving_cuts(seed):
    draw = random.Random(seed)
    at_ms = 30 + 10 * draw.random()
    length_ms = draw.choice([4, 6.5, 9])
    faults = ""
    for _ in range(8):
        for_ms = length_ms * draw.uniform(0.5, 1.5)
        faults += split(draw.choice(COMPUTERS), at_ms, for_ms)
        at_ms += for_ms + 0.25
    return faults


def brief_cuts(seed):
    """No computer is away for 3 ms, so nothing excuses a restart."""
    draw = random.Random(seed)
    at_ms, faults = 30 + 10 * draw.random(), ""
    for node in draw.sample(COMPUTERS, 3):
        for_ms = draw.uniform(0.1, 2.5)
        faults += split(node, at_ms, for_ms)
        at_ms += for_ms + draw.uniform(0.25, 10)
    return faults


@pytest.fixture
def play(simulate, expect_known, root, tmp_path):
    """These runs may be late. They must give no wrong answer, lose nothing, and restart only if excused."""

    def run(name, faults_by_seed):
        found, scenario = {}, tmp_path / "cuts.toml"
        for seed, faults in faults_by_seed.items():
            scenario.write_text(f"duration_s = 0.2\nseed = {seed}\n{faults}")
            summary = simulate(root / "vehicles/nodes-3.toml", scenario, judged=False)
            assert summary["omissions"] + summary["exclusions"] > 0, "the cuts met no frame"
            failed = failures_in(tmp_path / "run").items()
            found[f"{name}-{seed}"] = {check: what for check, what in failed if not check.startswith(TIMED)}
        expect_known("cuts", found)

    return run


def test_three_cuts_in_a_row(play):
    play("three", {4: "".join(split(node, at_ms, 6.514) for node, at_ms in THREE_CUTS)})


@pytest.mark.parametrize("first", [1, 26, 51, 76])
@pytest.mark.parametrize("cuts", [moving_cuts, brief_cuts])
def test_drawn_cuts(play, cuts, first):
    play(cuts.__name__.removesuffix("_cuts"), {seed: cuts(seed) for seed in range(first, first + 25)})


def test_a_cut_just_after_a_carry_restarts_nothing(simulate, root, tmp_path):
    """The computer that the carry left out must say that it has vouched for neither side of the next fork."""
    for seed in 82, 91, 204, 224, 304:
        (tmp_path / "cuts.toml").write_text(f"duration_s = 0.2\nseed = {seed}\n{brief_cuts(seed)}")
        summary = simulate(root / "vehicles/nodes-3.toml", tmp_path / "cuts.toml", judged=False)
        assert summary["group_restarts"] == 0, seed


def test_three_logs_at_once_restart_nothing(simulate, root, tmp_path):
    (tmp_path / "cuts.toml").write_text(f"duration_s = 0.2\nseed = 239\n{brief_cuts(239)}")
    assert (
        simulate(root / "vehicles/nodes-3.toml", tmp_path / "cuts.toml", judged=False)["group_restarts"] == 0
    )


@pytest.mark.known_failure("K37: no majority has read its last frame", "order/needless-restart")
def test_a_computer_that_dies_while_another_is_cut_off_restarts_nothing(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2", "c3"], [], stream("state", "c3", 1))
    vehicle.write_text(vehicle.read_text().replace("crashes = 2", "crashes = 1"))
    faults = fault("link_down", 68, node="c1", for_ms=46), crash("c3", 69.7)
    with known_breach():
        assert simulate(vehicle, write_scenario(tmp_path, 0.4, *faults), judged=False)["group_restarts"] == 0

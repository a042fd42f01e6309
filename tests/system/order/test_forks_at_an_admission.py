"""The computers' logs fork while some of them are being admitted. That may cost time, but nothing else."""

import random

import pytest
from judge import failed_by_summary
from sketches import fault, stream, write_scenario, write_vehicle


@pytest.fixture(params=[3, 5])
def computers(request):
    return [f"c{n}" for n in range(request.param)]


@pytest.fixture
def forks_in(simulate, computers, tmp_path):
    """Runs those faults, requires one log and no loss, and counts the nodes that found their log outvoted."""
    # Slow software makes the nodes wait longer for a veto, between confirming a view and delivering it.
    head = "hardware = {reaction_us = 150, reaction_spread_us = 135}"
    vehicle = write_vehicle(tmp_path, computers, ["n0", "n1"], stream("s", "n0", 0.4, "slow"), head=head)

    def run(until_ms, seed, *faults):
        scenario = write_scenario(tmp_path, until_ms / 1000, *faults, seed=seed)
        summary = simulate(vehicle, scenario, judged=False)
        failed = failed_by_summary(summary)
        wrong = {check for check in failed if check.startswith(("agreement/", "durability/", "order/"))}
        assert wrong <= {"order/needless-restart"}, scenario.read_text()
        return summary["marks"]["mismatch"]

    return run


def test_a_fork_just_before_an_admission_leaves_one_log(forks_in, computers, history_of, tmp_path):
    """A rehearsal finds the admission. Then one of the old voters pauses, and the others are cut off."""
    forks, f = 0, len(computers) // 2
    for seed in range(20):
        draw = random.Random(seed)
        paused, *others = draw.sample(computers, len(computers))
        first_cut = fault("split", draw.uniform(20, 23), side=[*others[:f], "n1"], for_ms=1.5)
        rehearsed = forks_in(150, seed, first_cut)
        views = history_of(tmp_path / "run", "--event", "view", "--node", others[0])
        admitted_ms = views[-1]["t"] / 1000
        assert admitted_ms > first_cut["at_ms"]
        # The view is delivered only after the wait for a veto.
        for aim_ms in [admitted_ms] * 8 + [admitted_ms - 0.8] * 12:
            pause = fault("pause", aim_ms - draw.uniform(1, 2.5), node=paused, for_ms=draw.uniform(3, 6))
            cut_ms = aim_ms - draw.uniform(0.5, 2.5)
            cut = fault("split", cut_ms, side=others[f:], for_ms=draw.uniform(1.5, 2.5))
            forks += forks_in(admitted_ms + 40, seed, first_cut, pause, cut) > rehearsed
    assert forks >= 10


def test_dense_forks_leave_one_log(forks_in, computers):
    forks = 0
    for seed in range(10):
        draw, faults = random.Random(seed), []
        for at_ms in sorted(draw.uniform(20, 2000) for _ in range(150)):
            side = draw.sample([*computers, "n0", "n1"], draw.randint(1, len(computers)))
            faults.append(fault("split", at_ms, side=side, for_ms=draw.uniform(0.1, 2.5)))
            pause_ms = at_ms + draw.uniform(-2, 2)
            faults.append(fault("pause", pause_ms, node=draw.choice(computers), for_ms=draw.uniform(0.1, 6)))
        forks += forks_in(2000, seed, *faults)
    assert forks >= 10

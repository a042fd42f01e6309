"""Cuts that move between computers, while a majority stays joined."""

import random

import pytest

THREE_CUTS = [("computer-3", 32.842), ("computer-1", 41.598), ("computer-2", 48.122)]
COMPUTERS = ["computer-1", "computer-2", "computer-3"]


def split(node, at_ms, for_ms):
    return f'[[fault]]\nkind = "split"\nat_ms = {at_ms:.3f}\nfor_ms = {for_ms:.3f}\nside = ["{node}"]\n'


def moving_cuts(seed, lengths_ms):
    draw = random.Random(seed)
    at_ms = 30 + 10 * draw.random()
    length_ms = draw.choice(lengths_ms)
    faults = ""
    for _ in range(8):
        for_ms = length_ms * draw.uniform(0.5, 1.5)
        faults += split(draw.choice(COMPUTERS), at_ms, for_ms)
        at_ms += for_ms + 0.25
    return faults


@pytest.fixture
def play(simulate, root, tmp_path):
    """The summary of a run that must give no wrong answer, lose nothing, and restart only if excused."""

    def run(seed, faults):
        scenario = tmp_path / "cuts.toml"
        scenario.write_text(f"duration_s = 0.2\nseed = {seed}\n{faults}")
        summary = simulate(root / "vehicles/nodes-3.toml", scenario, status=None)
        for promise in "agreement", "order", "no_silent_failure", "durability":
            assert summary["promises"][promise]["first"] == [], f"seed {seed}"
        return summary

    return run


def test_three_cuts_in_a_row(play):
    assert play(4, "".join(split(node, at_ms, 6.514) for node, at_ms in THREE_CUTS))["exclusions"] > 0


@pytest.mark.parametrize("first", [1, 26, 51, 76])
def test_cuts_that_leave_a_majority_behind_lose_nothing(play, first):
    for seed in range(first, first + 25):
        assert play(seed, moving_cuts(seed, [4, 6.5, 9]))["exclusions"] > 0


@pytest.mark.parametrize("first", [1, 26, 51, 76])
def test_brief_cuts_do_not_restart_the_group(play, history_of, tmp_path, first):
    for seed in range(first, first + 25):
        summary = play(seed, moving_cuts(seed, [0.3, 0.6, 0.9]))
        assert (summary["group_restarts"], summary["unknown"]) == (0, 0), f"seed {seed}"
        delivered = {line["pos"] for line in history_of(tmp_path / "run", "--event", "deliver,view")}
        assert max(delivered) == len(delivered) - 1, f"seed {seed} has a hole"

"""Cuts and pauses that move between computers, while a majority stays joined and keeps its votes."""

import json
import random

import pytest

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


def assert_every_position_is_delivered(kestrel, root, folder, seed, faults):
    scenario = folder / "cuts.toml"
    scenario.write_text(f"duration_s = 0.2\nseed = {seed}\n{faults}")
    out = folder / f"run-{seed}"
    kestrel("run", root / "vehicles/nodes-3.toml", scenario, "--in-process", "--out", out, status=None)
    lines = [json.loads(line) for line in kestrel("history", out).stdout.splitlines()]
    delivered = {line["pos"] for line in lines if line["ev"] in ("deliver", "view")}
    assert max(delivered) == len(delivered) - 1, f"seed {seed} has a hole"
    assert {line["pos"] for line in lines if line["ev"] == "accept"} <= delivered, seed
    assert not [line for line in lines if line["ev"] == "unknown"], seed


def test_three_cuts_in_a_row_do_not_restart_the_group(kestrel, root, tmp_path):
    faults = "".join(split(node, at_ms, 6.514) for node, at_ms in THREE_CUTS)
    assert_every_position_is_delivered(kestrel, root, tmp_path, 4, faults)


@pytest.mark.parametrize("first", [1, 26, 51, 76])
def test_no_position_is_passed_that_nobody_delivers(kestrel, root, tmp_path, first):
    for seed in range(first, first + 25):
        assert_every_position_is_delivered(kestrel, root, tmp_path, seed, moving_cuts(seed))

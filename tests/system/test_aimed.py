"""The scenarios that catch the deliberate bugs must break no promise on the real protocol."""

from pathlib import Path

import pytest
from judge import failed_by_summary

AIMED = sorted(path for path in Path(__file__).parents[1].glob("mutants/*/*.toml") if path.stem != "vehicle")


@pytest.mark.parametrize("scenario", AIMED, ids=lambda path: path.stem)
def test_every_promise_holds(simulate, expect_known, scenario):
    files = scenario.with_name("vehicle.toml"), scenario
    expect_known("harsh", {scenario.stem: failed_by_summary(simulate(*files, status=None))})


@pytest.mark.parametrize("seed", range(2, 13))  # about one in five leaves a passive node beside a refill
def test_a_passive_receiver_gets_back_in_while_disks_are_refilled(simulate, expect_known, root, seed):
    files = root / "tests/mutants/1mbit/vehicle.toml", root / "tests/mutants/1mbit/stalled-leaders.toml"
    failed = failed_by_summary(simulate(*files, "--seed", seed, status=None))
    expect_known("harsh", {f"{files[1].stem}-{seed}": failed})


@pytest.mark.parametrize("seed", [13, 20])
def test_a_late_answer_does_not_pass_for_a_later_round(simulate, expect_known, root, seed):
    files = root / "tests/mutants/1mbit/vehicle.toml", root / "tests/mutants/1mbit/moving-cut.toml"
    failed = failed_by_summary(simulate(*files, "--seed", seed, status=None))
    expect_known("harsh", {f"{files[1].stem}-{seed}": failed})

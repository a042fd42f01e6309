"""The scenarios that catch the deliberate bugs must break no promise on the real protocol."""

import json
from pathlib import Path

import pytest
from judge import failed_by_summary

AIMED = sorted(path for path in Path(__file__).parents[1].glob("mutants/*/*.toml") if path.stem != "vehicle")


@pytest.mark.parametrize("scenario", AIMED, ids=lambda path: path.stem)
def test_every_promise_holds(kestrel, expect_known, tmp_path, scenario):
    files = scenario.with_name("vehicle.toml"), scenario
    run = kestrel("run", *files, "--in-process", "--out", tmp_path / "run", status=None)
    failed = failed_by_summary(json.loads((tmp_path / "run/summary.json").read_text()))
    assert run.returncode == int(bool(failed)), run.stdout + run.stderr
    expect_known("aimed", {scenario.stem: failed})


@pytest.mark.parametrize("seed", range(2, 13))  # about one in five leaves a passive node beside a refill
def test_a_passive_receiver_gets_back_in_while_disks_are_refilled(kestrel, root, tmp_path, seed):
    files = root / "tests/mutants/1mbit/vehicle.toml", root / "tests/mutants/1mbit/stalled-leaders.toml"
    kestrel("run", *files, "--seed", seed, "--in-process", "--out", tmp_path / "run")


@pytest.mark.parametrize("seed", [13, 20])
def test_a_late_answer_does_not_pass_for_a_later_round(kestrel, root, tmp_path, seed):
    files = root / "tests/mutants/1mbit/vehicle.toml", root / "tests/mutants/1mbit/moving-cut.toml"
    kestrel("run", *files, "--seed", seed, "--in-process", "--out", tmp_path / "run")

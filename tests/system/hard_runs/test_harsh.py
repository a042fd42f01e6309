"""The long runs of tests/harsh, in which one fault repeats until it has met every step of the protocol."""

import pytest
from breaches import failures_in
from inputs import TESTS

SCENARIOS = {path.stem: path for path in sorted(TESTS.glob("harsh/*/*.toml")) if path.stem != "vehicle"}
# These once broke a promise too.
OTHER_SEEDS = {"stalled-leaders": range(2, 13), "moving-cut": (13, 20)}


# Its bus is full, and a node without a log sends one more veto at each restart.
OVER = {("forgetful-voter", 1): pytest.mark.over_ceiling(no_silent_failure=5)}
RUNS = [(name, seed) for name in SCENARIOS for seed in (1, *OTHER_SEEDS.get(name, ()))]


@pytest.mark.parametrize("name, seed", [pytest.param(*run, marks=OVER.get(run, [])) for run in RUNS])
def test_every_promise_holds(simulate, expect_known, tmp_path, name, seed):
    scenario = SCENARIOS[name]
    simulate(scenario.with_name("vehicle.toml"), scenario, "--seed", seed, judged=False)
    expect_known("harsh", {f"{name}-{seed}": failures_in(tmp_path / "run")})

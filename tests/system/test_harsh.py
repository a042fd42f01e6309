"""The long runs of tests/harsh, in which one fault repeats until it has met every step of the protocol."""

import pytest
from inputs import TESTS
from judge import failed_by_summary

SCENARIOS = {path.stem: path for path in sorted(TESTS.glob("harsh/*/*.toml")) if path.stem != "vehicle"}
# These once broke a promise too.
OTHER_SEEDS = {"stalled-leaders": range(2, 13), "moving-cut": (13, 20)}


@pytest.mark.parametrize(
    "name, seed", [(n, seed) for n in SCENARIOS for seed in (1, *OTHER_SEEDS.get(n, ()))]
)
def test_every_promise_holds(simulate, expect_known, name, seed):
    scenario = SCENARIOS[name]
    summary = simulate(scenario.with_name("vehicle.toml"), scenario, "--seed", seed, judged=False)
    expect_known("harsh", {f"{name}-{seed}": failed_by_summary(summary)})

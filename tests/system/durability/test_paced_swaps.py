"""Losses inside Durability's limits that are still open. Each swap is fitted to the build's own limit."""

import importlib

import pytest
from known import known_breach
from test_refill_pace import swaps, write_scenario

# Seeds of experiments/refill/paced.py, and the most messages that one of them may lose.
PLANS = {
    "every disk goes within 40 ms": ([5045, 5061, 5271, 20247], 130),
    "a computer keeps being cut off": ([5029, 5197, 5379, 20037], 250),
    "both buses keep dying": ([5608, 20084], 1300),
}


@pytest.mark.known_failure("a refill beside a repeating fault is slower than the promise counts on")
@pytest.mark.parametrize("name", PLANS)
def test_swaps_at_the_promised_pace_lose_nothing_beside_a_repeating_fault(
    root, binary, monkeypatch, tmp_path, name
):
    monkeypatch.syspath_prepend(root / "experiments/refill")
    monkeypatch.chdir(tmp_path)
    seeds, most = PLANS[name]
    plans = [importlib.import_module("paced").draw((str(binary), seed)) for seed in seeds]
    fitted = [plan for plan in plans if plan]
    assert fitted and all(plan["accepted"] and not plan["past"] and not plan["missed"] for plan in fitted)
    lost = max(plan["lost"] for plan in fitted)
    assert lost <= most
    with known_breach():
        assert lost == 0


@pytest.mark.known_failure("the promise counts time in which no sync can end", "durability/lost")
def test_swaps_lose_nothing_while_the_power_never_lasts_for_one_sync(simulate, root, tmp_path):
    """Each life takes 4.5 ms and a sync 5, so no design could store a copy. All that was accepted is lost."""
    cycles = {"kind": "power_cycle", "at_ms": 60, "every_ms": 5.5, "for_ms": 1}
    faults = [cycles, *swaps(101, 255, 409, away_ms=1, order=[f"computer-{number}" for number in (1, 2, 3)])]
    scenario = write_scenario(tmp_path / "faults.toml", 0.45, faults)
    summary = simulate(root / "vehicles/nodes-3.toml", scenario, judged=False)
    assert summary["passed_limit"] is None and summary["refills"]["replaced"] == 3 and summary["accepted"] > 0
    with known_breach():
        assert summary["promises"]["durability"]["verdict"] == "held"

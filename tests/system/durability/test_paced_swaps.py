"""Swaps beside a repeating fault. Each is fitted to the limit of Durability, by the build's own checker."""

import importlib

import pytest
from known import known_breach
from sketches import stream, write_vehicle
from test_refill_pace import swaps, write_scenario

# Seeds of experiments/refill/paced.py.
KEPT = {
    "a table takes missed pages for delivered": [20343, 20247],
    "a blank notice is missed": [20708],
    "the last holder keeps being cut off": [5197, 20037, 20289, 20751],
    "the last holder keeps restarting": [20122, 20445],
    "a computer keeps being cut off": [5029, 5379, 30215, 30339],
    "both buses keep dying": [20392, 30346],
    "both buses die every 3 ms": [63526],
    "some computer restarts every few ms": [20753, 31001],
    "a complaint is stale when the buses return": [61370],
    "holders take the pages from each other after a cut": [62051, 62163],
    "a new era's rinses meet the first pages": [62559, 63021],
}
# Likewise, with the most messages that one of them may lose.
LOST = {
    "every disk goes within 40 ms": ([5045, 5061, 5271, 30499], 130),
    "both buses keep dying": ([5608, 20084], 1300),
}


@pytest.fixture
def most_lost(root, binary, monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(root / "experiments/refill")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("paced.LONGEST_TURN", 12_000)  # or a seed could pass by giving no plan

    def play(seeds):
        plans = [importlib.import_module("paced").draw((str(binary), seed)) for seed in seeds]
        fitted = [plan for plan in plans if plan]
        assert fitted == plans
        assert all(plan["accepted"] and not plan["past"] and not plan["missed"] for plan in fitted)
        return max(plan["lost"] for plan in fitted)

    return play


@pytest.mark.parametrize("name", KEPT)
def test_swaps_at_the_promised_pace_need_no_agreement_on_who_lacks_what(most_lost, name):
    assert most_lost(KEPT[name]) == 0


@pytest.mark.known_failure("a refill beside a repeating fault is slower than the promise counts on")
@pytest.mark.parametrize("name", LOST)
def test_swaps_at_the_promised_pace_lose_nothing_beside_a_repeating_fault(most_lost, name):
    seeds, most = LOST[name]
    lost = most_lost(seeds)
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


def swaps_beside_a_slow_mailbox(simulate, tmp_path, hardware, last_ms=3433):
    streams = [stream(f"s{i}", "n", 10, "slow") for i in range(5)]
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["n"], *streams, head=f"hardware = {{{hardware}}}")
    vehicle.write_text(vehicle.read_text().replace("control = 10\nslow = 200", "slow = 50"))
    faults = swaps(3000, 3218, last_ms, away_ms=2, order=["c0", "c1", "c2"])
    summary = simulate(vehicle, write_scenario(tmp_path / "faults.toml", 3.493, faults), judged=False)
    assert summary["refills"]["replaced"] == 3
    return summary["passed_limit"], summary["promises"]["durability"]["verdict"]


@pytest.mark.known_failure(
    "the promise counts on a bus that one slow mailbox cannot fill",
    "durability/lost",
    "timeliness/deadline",
    "timeliness/refused",
)
def test_swaps_lose_nothing_through_one_slow_mailbox(simulate, tmp_path):
    """Such a mailbox sends 92 bits in 935 us. Two holders for 218 ms and one for 215 thus send 64,000 bits,
    and the payloads alone are 94,000. So no design could keep them on the buses."""
    assert swaps_beside_a_slow_mailbox(simulate, tmp_path, "")[1] == "held"
    slow = "tx_mailboxes = 1, reaction_us = 800"
    for last_ms in range(3433, 3440):  # the limit moves a little with the data that gives way
        limit, verdict = swaps_beside_a_slow_mailbox(simulate, tmp_path, slow, last_ms)
        if limit is None:
            break
    assert limit is None
    with known_breach():
        assert verdict == "held"

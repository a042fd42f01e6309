"""Shrunk runs from campaigns, each of which shows a row of docs/known-issues.md. They are in tests/open_bugs,
and move to tests/cured_bugs with their cure.

Any change on the wire can spare one run by chance, so each is also tried with other seeds and later faults.
"""

import tomllib

import pytest
from breaches import failures_in, over_tries
from cases import to_toml
from inputs import TESTS
from known import HELD_UP, known_breach

TRIES, SHIFT_MS = 40, 0.137
LATE = *HELD_UP, "recovery/deadline", "recovery/flagged-late", "recovery/refused"
PUT_OUT = "membership/correct-excluded", "membership/correct-removed"
RESTART = "order/needless-restart", "no_silent_failure/needless-unknown"
REMOVAL, REJOIN, ACCEPT = "membership/removal-time", "recovery/rejoin-time", "timeliness/accept-time"
# The checks that show each bug, and those that may fail beside them.
BUGS = {
    "accepts-behind-a-snapshot": ([ACCEPT], []),
    "babble-in-noise-passes-an-old-reading": (["agreement/reading-not-heard"], []),
    "babbler-claims-a-cable": ([*PUT_OUT, *RESTART], []),
    "babbler-forks-its-own-log": (HELD_UP, PUT_OUT),
    "blank-and-missing-delay-a-restart": ([REJOIN], []),
    "bus-off-computer-delays-its-removal": ([REMOVAL], []),
    "failed-node-claims-a-cable": (["membership/correct-removed"], [*PUT_OUT, *HELD_UP]),
    "failing-musters-hold-attitude": (HELD_UP, []),
    "faults-on-a-nearly-full-bus": (LATE, []),
    "fd-plan-does-not-fit": (LATE, []),
    "flipped-ack-slot-holds-attitude": (HELD_UP, PUT_OUT),
    "fruitless-carry-holds-a-removal": ([REMOVAL], []),
    "heirs-withhold-what-was-delivered": (RESTART, []),
    "joiner-cannot-testify": (RESTART, [REMOVAL]),
    "last-member-reboots-before-its-sync": (RESTART, []),
    "leaver-adds-up-old-hellos": (RESTART, []),
    "lost-entry-stops-accepts": ([ACCEPT, "recovery/accept-time"], [*LATE, *PUT_OUT, *RESTART, REJOIN]),
    "members-fail-as-they-deliver": (RESTART, PUT_OUT),
    "noise-restarts-the-group": (RESTART, [REJOIN]),
    "noise-starves-a-rejoin": ([REJOIN], []),
    "one-burst-excludes-a-stock-computer": (PUT_OUT, []),
    "paused-leaver-under-a-babbler": (PUT_OUT, []),
    "pleader-lacks-the-time-after-a-carry": (["membership/correct-removed"], []),
    "refill-keeps-computers-from-standing": (RESTART, []),
    "removal-after-a-mended-cut": ([REMOVAL], []),
    "removal-before-a-restart": ([REMOVAL], []),
    "removal-behind-a-carry": ([REMOVAL], []),
    "removal-behind-a-snapshot": ([REMOVAL], []),
    "removal-while-computers-stall": ([REMOVAL], PUT_OUT),
    "second-babbler-delays-urgent-messages": (HELD_UP, [ACCEPT]),
    "short-pauses-hold-attitude": (HELD_UP, []),
    "spares-stand-after-a-short-outage": (PUT_OUT, []),
    "split-excludes-a-healthy-node": (PUT_OUT, []),
    "standstill-delays-a-removal": ([REMOVAL], []),
    "stock-babble-puts-off-a-restart": (RESTART, PUT_OUT),
    "stock-burst-behind-paused-data": (HELD_UP, []),
    "stock-burst-excludes-a-computer": (PUT_OUT, []),
    "stock-cut-under-a-babbler": (PUT_OUT, []),
    "stock-fork-outlasts-its-excuse": (RESTART, [*PUT_OUT, REMOVAL]),
    "stock-refill-beside-a-failing-disk": (HELD_UP, []),
    "stock-refill-is-late": (["recovery/refill-time"], []),
    "stock-slow-data-fills-every-adapter": (HELD_UP, []),
    "stock-start-of-a-large-vehicle": (HELD_UP, []),
    "time-source-dies-at-a-founding": ([REJOIN], []),
    "told-disk-syncs-before-its-chunks": ([ACCEPT], []),
    "vetoes-crowd-out-a-carrys-calls": (PUT_OUT, []),
    "voter-fails-during-a-rejoin": ([REJOIN], []),
    "wrong-plan-claims-a-cable": (PUT_OUT, []),
}


def marked(name):
    signs, others = BUGS[name]
    return pytest.param(name, marks=pytest.mark.known_failure(name, *signs, *others))


def signs_in_each_try(simulate, tmp_path, folder):
    file = tmp_path / "scenario.toml"
    scenario = tomllib.loads((folder / "scenario.toml").read_text())
    for _ in range(TRIES):
        file.write_text(to_toml(scenario))
        simulate(folder / "vehicle.toml", file, judged=False)
        yield failures_in(tmp_path / "run").keys() & set(BUGS[folder.name][0])
        scenario["seed"] += 1
        for fault in scenario.get("fault", []):
            if "at_ms" in fault:
                fault["at_ms"] = round(fault["at_ms"] + SHIFT_MS, 6)


@pytest.mark.parametrize("name", [marked(folder.name) for folder in sorted((TESTS / "open_bugs").iterdir())])
def test_no_seed_or_instant_shows_the_bug(simulate, tmp_path, name):
    for shown in signs_in_each_try(simulate, tmp_path, TESTS / "open_bugs" / name):
        with known_breach():
            assert not shown


@pytest.mark.parametrize("name", [folder.name for folder in sorted((TESTS / "cured_bugs").iterdir())])
def test_no_seed_or_instant_brings_the_bug_back(simulate, expect_known, tmp_path, name):
    tries = []
    for shown in signs_in_each_try(simulate, tmp_path, TESTS / "cured_bugs" / name):
        assert not shown
        tries.append(failures_in(tmp_path / "run"))
        assert tries[-1].keys() <= set(BUGS[name][1])
    expect_known("cured", {name: over_tries(tries)})


def test_the_campaign_of_the_flatsats_walkthrough_meets_none(kestrel, root, tmp_path):
    kestrel("campaign", root / "examples/flatsat/vehicle.toml", "--seeds", 20, "--jobs", 1, "--out", tmp_path)

"""Plays every input of tests/corpus. Its README says what an input's entry asks for."""

import functools
import json
import re
import shutil
import subprocess
import tomllib

import pytest
from aiming import ON_ONE_FRAME, matches, take_aim
from breaches import failures_in, pin
from cases import to_toml
from inputs import CORPUS, TESTS, files_of
from judge import broken_by_summary, describe, judge_folder
from known import known_breach
from known_failures import differences
from runs import json_lines


# No multiple of a frame's or a beat's length, so each rehearsal's faults meet other frames.
SHIFT_MS, REHEARSALS = 0.137, 60
FULL_BUS = 0.85
LOSS_KEYS = {"messages", "inside_limits"}


def paths_reached(summary):
    counts = summary["marks"] | {
        "restart": summary["group_restarts"],
        "misled": summary["misled"],
        "omission": summary["omissions"],
        "refusal": summary["refused"],
        "new-view": summary["views"] > 1,
        "full-bus": max(summary["bus_load"].values()) > FULL_BUS,
    }
    return {path for path, count in counts.items() if count}


def loss_of(summary):
    """In the form of a `known_loss`."""
    found = [one["what"] for one in summary["promises"]["durability"]["first"] if one["check"] == "lost"]
    messages = sum(1 + int((re.search(r"at (\d+) more", what) or [0, 0])[1]) for what in found)
    return {"messages": messages, "inside_limits": summary["passed_limit"] is None}


def check_known_loss(loss, known):
    if loss["messages"] and known:
        assert loss["messages"] <= known["messages"] and loss["inside_limits"] == known["inside_limits"], loss


def run_and_judge(kestrel, name, out):
    """On real processes, before `kestrel check` and the outside checker."""
    vehicle, scenario = files_of(name)
    run = kestrel("run", vehicle, scenario, "--out", out, status=None)
    check = kestrel("check", out, "--json", status=None)
    verdict, summary = judge_folder(out, vehicle), json.loads(check.stdout)
    outside = {check: pin(first) for check, first in verdict.failed_checks().items()}
    (out / "summary.json").write_text(check.stdout)
    checks = outside | failures_in(out)
    shutil.rmtree(out)
    return {
        "statuses": [run.returncode, check.returncode],
        "loss": loss_of(summary),
        "durability": summary["promises"]["durability"]["verdict"],
        "own": sorted(broken_by_summary(summary)),
        "outside": sorted(verdict.broken()),
        "checks": checks,
        "reached": sorted(paths_reached(summary)),
        "details": "\n".join([run.stdout, *describe(verdict.findings)]),
    }


@pytest.fixture
def result(name, once, kestrel, tmp_path):
    return once(name, lambda: run_and_judge(kestrel, name, tmp_path / "run"))


def test_each_input_has_one_entry():
    folders = sorted(folder for folder in TESTS.glob("corpus/*/*") if folder.is_dir())
    assert sorted(entry["folder"] for entry in CORPUS.values()) == folders
    for name, entry in CORPUS.items():
        assert (
            {"reaches"}
            <= entry.keys()
            <= {"folder", "reaches", "aims", "turns", "seeds", "loses_data", "known_loss", "over_ceiling"}
        ), name
        assert set(entry.get("known_loss", LOSS_KEYS)) == LOSS_KEYS, name
        has_timed_faults = "at_ms" in files_of(name)[1].read_text()
        assert entry["reaches"] or "aims" in entry or not has_timed_faults, f"{name} needs a path or an aim"


LOST = {"durability/lost"}
KNOWN_LOSS = pytest.mark.known_failure("the next disk is lost before the refill has copied what it held")


def marks_of(entry):
    over = [pytest.mark.over_ceiling(**entry["over_ceiling"])] if "over_ceiling" in entry else []
    return [KNOWN_LOSS] if "known_loss" in entry else over


PAST_ITS_MARK = "swaps-new-disk-keeps-losing-its-links"


@pytest.mark.known_failure("a burst begins the wait for an objection again")
@pytest.mark.parametrize("name", [PAST_ITS_MARK])
def test_a_new_disk_that_keeps_losing_its_links_stays_under_its_mark(name, result):
    found, mark = {name: result["checks"]}, CORPUS[name]["over_ceiling"]
    assert result["durability"] != "not judged"
    assert differences("case", found, mark | {"attitude": 3001}) == ""
    with known_breach():
        assert differences("case", found, mark) == ""


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=marks_of(CORPUS[name])) for name in CORPUS if name != PAST_ITS_MARK]
)
def test_it_comes_out_as_expected(name, result, expect_known):
    failed = result["checks"]
    pinned = {check: failed[check] for check in failed.keys() - LOST}
    expect_known("case", {name: pinned})
    assert result["durability"] != "not judged" or CORPUS[name]["folder"].parent.name != "durability"
    check_known_loss(result["loss"], CORPUS[name].get("known_loss"))
    with known_breach():
        assert failed.keys() & LOST == (LOST if "loses_data" in CORPUS[name] else set()), result["details"]


@pytest.mark.may_be_known
@pytest.mark.parametrize("name", CORPUS)
def test_the_checkers_and_the_exit_statuses_agree(result):
    assert result["statuses"] == [int(bool(result["checks"]))] * 2, result["details"]
    assert result["own"] == result["outside"], result["details"]


@pytest.mark.parametrize("name", [name for name in CORPUS if CORPUS[name]["reaches"]])
def test_it_reaches_its_paths(name, result, simulate, expect_known, tmp_path):
    """Once a change has moved the frames, rehearsals delay all of its faults until it reaches them again."""
    wanted = set(CORPUS[name]["reaches"])
    if not (missed := wanted - set(result["reached"])):
        expect_known("aimed", {f"{name}-delayed": {}})
        return
    vehicle, file = files_of(name)
    scenario = tomllib.loads(file.read_text())
    for _ in range(REHEARSALS):
        for fault in scenario.get("fault", []):
            if "at_ms" in fault:
                fault["at_ms"] = round(fault["at_ms"] + SHIFT_MS, 6)
        scenario["duration_s"] = round(scenario["duration_s"] + SHIFT_MS / 1000, 9)
        (tmp_path / "delayed.toml").write_text(to_toml(scenario))
        summary = simulate(vehicle, tmp_path / "delayed.toml", judged=False)
        if wanted <= paths_reached(summary):
            expect_known("aimed", {f"{name}-delayed": failures_in(tmp_path / "run")})
            return
    pytest.fail(f"No delay of its faults makes it reach {sorted(missed)}. See tests/corpus/README.md.")


@pytest.mark.parametrize(
    "name, seed", [(name, seed) for name in CORPUS for seed in CORPUS[name].get("seeds", [])]
)
def test_it_holds_with_other_seeds(simulate, expect_known, tmp_path, name, seed):
    summary = simulate(*files_of(name), "--seed", seed, judged=False)
    assert summary["accepted"] > 0 or CORPUS[name]["folder"].parent.name != "durability"
    expect_known("case", {f"{name}-seed-{seed}": failures_in(tmp_path / "run")})


@pytest.fixture
def play(kestrel, binary, tmp_path):
    @functools.cache
    def run(vehicle, scenario):
        file, out = tmp_path / "aimed.toml", tmp_path / "run"
        file.write_text(scenario)
        result = kestrel("run", vehicle, file, "--in-process", "--out", out, status=None)
        assert result.returncode in (0, 1), result.stderr
        listed = subprocess.check_output([binary.with_name("list_attempts"), out], text=True)
        return failures_in(out), sorted(json_lines(listed), key=lambda attempt: attempt["start_ns"])

    return run


@pytest.mark.parametrize("name", [name for name, entry in CORPUS.items() if "aims" in entry])
def test_its_aimed_faults_hit_and_every_promise_holds(play, expect_known, tmp_path, name):
    vehicle, file = files_of(name)
    print(f"kestrel run {vehicle} {tmp_path / 'aimed.toml'} --in-process --out replay")
    found = {}
    for turn in range(CORPUS[name].get("turns", 3)):
        scenario, targets = tomllib.loads(file.read_text()), []
        for aim in CORPUS[name]["aims"]:
            scenario, target = take_aim(play, vehicle, scenario, aim, turn)
            targets.append(target)
        failed, attempts = play(vehicle, to_toml(scenario))
        for aim, target in zip(CORPUS[name]["aims"], targets):
            fault = scenario["fault"][aim["fault"]]
            hit = [one for one in attempts if one["start_ns"] == target["start_ns"] and matches(one, aim)]
            assert hit, f"{aim} missed its frame"
            if fault["kind"] in ON_ONE_FRAME:
                assert not all(one["clean"] for one in hit), f"{aim} left its frame whole"
        found[f"{name}-turn-{turn}"] = failed
    expect_known("aimed", found)

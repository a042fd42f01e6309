"""The runs of tests/cases, on real processes, before `kestrel check` and the outside checker."""

import json
import shutil

import pytest
from breaches import failures_in, pin
from inputs import CASES, files_of
from judge import broken_by_summary, describe, judge_folder

BOUND_TO_FAIL = {"held": set(), "lost": {"durability/lost"}}


def run_and_judge(kestrel, name, out):
    vehicle, scenario = files_of(f"cases/{name}")
    run = kestrel("run", vehicle, scenario, "--out", out, status=None)
    check = kestrel("check", out, "--json", status=None)
    verdict, summary = judge_folder(out, vehicle), json.loads(check.stdout)
    outside = {check: pin(first) for check, first in verdict.failed_checks().items()}
    (out / "summary.json").write_text(check.stdout)
    checks = outside | failures_in(out)
    shutil.rmtree(out)
    return {
        "statuses": [run.returncode, check.returncode],
        "own": sorted(broken_by_summary(summary)),
        "outside": sorted(verdict.broken()),
        "checks": checks,
        "details": "\n".join([run.stdout, *describe(verdict.findings)]),
    }


@pytest.fixture(params=CASES)
def name(request):
    return request.param


@pytest.fixture
def result(name, once, kestrel, tmp_path):
    return once(name, lambda: run_and_judge(kestrel, name, tmp_path / "run"))


def test_it_comes_out_as_expected(name, result, expect_known):
    bound_to_fail, failed = BOUND_TO_FAIL[CASES[name]["expect"]], result["checks"]
    assert bound_to_fail <= failed.keys(), result["details"]
    expect_known("case", {name: {check: failed[check] for check in failed.keys() - bound_to_fail}})


@pytest.mark.may_be_known
def test_the_checkers_and_the_exit_statuses_agree(result):
    assert result["own"] == result["outside"], result["details"]
    assert result["statuses"] == [int(bool(result["checks"]))] * 2, result["details"]


ONCE_FAILED = {
    "unknown-at-shutdown": (27, 30, 38, 41),
    "fast-stream-hides-breach": (13, 16, 17, 18),
    "two-cable-cuts": (1, 3, 9),
    "slow-bus-timers": (105, 106, 126, 127),
    "restart-without-need": (101, 102, 122, 128),
}


@pytest.mark.parametrize("case, seed", [(case, seed) for case in ONCE_FAILED for seed in ONCE_FAILED[case]])
def test_it_holds_with_other_seeds(simulate, expect_known, tmp_path, case, seed):
    simulate(*files_of(f"cases/{case}"), "--seed", seed, judged=False)
    expect_known("case", {f"{case}-seed-{seed}": failures_in(tmp_path / "run")})

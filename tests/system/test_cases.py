"""The runs of tests/cases, on real processes, before `kestrel check` and the outside checker."""

import fcntl
import json
import shutil
import tomllib
from pathlib import Path

import pytest
from judge import broken_by_summary, describe, judge_folder

FOLDER = Path(__file__).resolve().parents[1] / "cases"
CASES = {case["name"]: case for case in tomllib.loads((FOLDER / "cases.toml").read_text())["case"]}
EXPECTED = {"held": (0, []), "lost": (1, ["Durability"])}


def vehicle_of(name):
    if CASES[name]["vehicle"] == "own":
        return FOLDER / name / "vehicle.toml"
    return FOLDER.parents[1] / f"vehicles/{CASES[name]['vehicle']}.toml"


def run_and_judge(kestrel, name, out):
    vehicle = vehicle_of(name)
    run = kestrel("run", vehicle, FOLDER / name / "scenario.toml", "--out", out, status=None)
    check = kestrel("check", out, "--json", status=None)
    verdict = judge_folder(out, vehicle)
    return {
        "statuses": [run.returncode, check.returncode],
        "own": sorted(broken_by_summary(json.loads(check.stdout))),
        "outside": sorted(verdict.broken()),
        "details": "\n".join([run.stdout, *describe(verdict.findings)]),
    }


@pytest.fixture(params=CASES)
def name(request):
    return request.param


@pytest.fixture
def result(name, kestrel, tmp_path, tmp_path_factory, worker_id):
    """Each case runs once, whichever workers its two tests go to."""
    base = tmp_path_factory.getbasetemp()
    with open((base if worker_id == "master" else base.parent) / f"{name}.json", "a+") as kept:
        fcntl.flock(kept, fcntl.LOCK_EX)
        if kept.seek(0, 2) == 0:
            json.dump(run_and_judge(kestrel, name, tmp_path / "run"), kept)
            shutil.rmtree(tmp_path / "run")
        kept.seek(0)
        return json.load(kept)


def test_it_comes_out_as_expected(name, result):
    status, broken = EXPECTED[CASES[name]["expect"]]
    assert result["own"] == result["outside"] == broken, result["details"]
    assert result["statuses"] == [status, status], result["details"]


def test_the_checkers_agree(result):
    assert result["own"] == result["outside"], result["details"]


ONCE_FAILED = {
    "unknown-at-shutdown": (27, 30, 38, 41),
    "fast-stream-hides-breach": (13, 16, 17, 18),
    "two-cable-cuts": (1, 3, 9),
}


@pytest.mark.parametrize("case, seed", [(case, seed) for case in ONCE_FAILED for seed in ONCE_FAILED[case]])
def test_it_holds_with_other_seeds(kestrel, tmp_path, case, seed):
    scenario = FOLDER / case / "scenario.toml"
    kestrel("run", vehicle_of(case), scenario, "--seed", seed, "--in-process", "--out", tmp_path / "run")

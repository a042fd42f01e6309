"""A slice of tests/outside/run, the command that judges any run, and real recordings that are doctored."""

import json
import shutil
import subprocess

import cases
import pytest
from breaches import pin
from commands import check_commands
from compare import both_verdicts
from history import Vehicle
from judge import Verdict, describe
from runner import Case, load_vehicle, run_case


@pytest.mark.parametrize("script", ["bursts", "power", "absences"])
def test_promises_hold_seen_from_outside(script, tmp_path):
    result = run_case(Case("cubesat", script, 1), tmp_path / "run")
    assert not describe(result.findings)
    assert result.counts["messages"] > 5000


@pytest.mark.parametrize(
    "script", ["mixture", "lost_quorums", "two_cuts", "short_cuts", "lone_surges", "removals_in_outages"]
)
def test_the_checkers_agree_on_a_run_that_promised_too_much(kestrel, script, tmp_path):
    vehicle = cases.make_vehicle("cubesat")
    # Equal payloads without an outcome can be matched in more than one way.
    scenario = cases.make_scenario(vehicle, script, 1) | {"payload": "random"}
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    for file, document in zip(files, (vehicle, scenario)):
        file.write_text(cases.to_toml(document))
    kestrel("run", *files, "--in-process", "--out", tmp_path / "out", status=None)
    own, outside = both_verdicts(tmp_path / "out", vehicle)
    assert own == outside
    assert own["untimely"] > 0


def test_with_a_pulse_the_history_has_the_very_times_that_a_program_saw(tmp_path):
    assert not describe(run_case(Case("cubesat", "absences", 2), tmp_path / "run").findings)


def test_without_one_a_program_sees_the_same_history_on_a_clock_that_drifts(tmp_path):
    assert not describe(run_case(Case("cubesat", "absences", 1, bus_time=True), tmp_path / "run").findings)


def test_the_commands_are_as_promised(expect_known, tmp_path):
    failed = {f"commands/{finding.check}": pin(finding.text) for finding in check_commands(tmp_path / "run")}
    expect_known("outside", {"commands": failed})


@pytest.mark.parametrize("script", cases.SCRIPTS)
def test_every_script_draws_a_scenario_that_kestrel_takes(kestrel, script, tmp_path):
    vehicle = load_vehicle(Case("hot", script, 1), tmp_path)
    vehicle["node"] = [{key: node[key] for key in ("name", "role")} for node in vehicle["node"]]
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    for file, document in zip(files, (vehicle, cases.make_scenario(vehicle, script, 1))):
        file.write_text(cases.to_toml(document))
    kestrel("run", *files, "--duration", 0.01, "--in-process", "--out", tmp_path / "out")


def test_the_judge_command_takes_any_run_folder(kestrel, root, six, tmp_path):
    def judge(folder):
        return subprocess.run([root / "tests/outside/judge.py", folder], capture_output=True, text=True)

    out = tmp_path / "a run"
    kestrel("run", six, "--duration", 0.2, "--out", out)
    assert judge(out).returncode == 0
    shutil.rmtree(out / "disks")
    assert (judge(out).returncode, judge(out).stdout[:15]) == (1, "Durability/lost")
    assert (judge(tmp_path).returncode, judge(tmp_path).stdout) == (2, "")


@pytest.fixture(scope="module")
def recorded(kestrel, tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside")
    vehicle = cases.make_vehicle("cubesat", load=0.2)
    (folder / "vehicle.toml").write_text(cases.to_toml(vehicle))
    kestrel("run", folder / "vehicle.toml", "--duration", 0.4, "--out", folder / "out")
    return vehicle, kestrel("history", folder / "out").stdout, kestrel("log", folder / "out").stdout


def first(lines, ev, **fields):
    return next(line for line in lines if line["ev"] == ev and fields.items() <= line.items())


def crash_unnoticed(lines, log):
    lines.append({"ev": "fault", "t": 100_000, "kind": "crash", "node": "n3"})


def exclude_for_good(lines, log):
    lines[:] = [line for line in lines if line["node"] != "n3" or line["t"] < 100_000]
    lines.append({"ev": "excluded", "t": 100_000, "node": "n3", "life": 1})


DOCTORINGS = {
    "same-position": lambda lines, log: first(lines, "deliver", node="n3").update(data="00"),
    "rise-by-one": lambda lines, log: lines.remove(first(lines, "deliver", node="n3", pos=9)),
    "no-outcome": lambda lines, log: lines.remove(first(lines, "accept")),
    "refused-but-delivered": lambda lines, log: first(lines, "accept").update(ev="refuse", reason="excluded"),
    "needless-unknown": lambda lines, log: first(lines, "accept").update(ev="unknown"),
    "late-unflagged": lambda lines, log: first(lines, "deliver", node="n3").update(t=300_000),
    "deadline": lambda lines, log: first(lines, "deliver", node="n3").update(t=300_000, late=True),
    "flagged-late": lambda lines, log: first(lines, "deliver", node="n3").update(late=True),
    "accept-time": lambda lines, log: first(lines, "accept").update(t=300_000),
    "lost": lambda lines, log: log.pop(5),
    "removal-time": crash_unnoticed,
    "correct-excluded": exclude_for_good,
    "rejoin-time": exclude_for_good,
}


@pytest.mark.parametrize("check", [None, *DOCTORINGS])
def test_a_doctored_recording_is_noticed(recorded, check):
    vehicle, *texts = recorded
    lines, log = ([json.loads(line) for line in text.splitlines()] for text in texts)
    if check:
        DOCTORINGS[check](lines, log)
    verdict = Verdict(Vehicle(vehicle), [json.dumps(x, separators=(",", ":")) for x in lines], log)
    found = {finding.check for finding in verdict.findings}
    assert check in found if check else not found

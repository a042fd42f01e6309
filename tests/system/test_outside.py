"""A slice of tests/outside/run, and the command that judges any run."""

import shutil
import subprocess

import cases
import pytest
from commands import check_commands
from judge import describe
from runner import Case, load_vehicle, run_case


@pytest.mark.parametrize("script", ["bursts", "power", "absences"])
def test_promises_hold_seen_from_outside(script, tmp_path):
    result = run_case(Case("cubesat", script, 1), tmp_path / "run")
    assert not describe(result.findings)
    assert result.counts["messages"] > 5000


def test_the_commands_are_as_promised(tmp_path):
    assert not check_commands(tmp_path / "run")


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

"""The command that a run prints does to the vehicle all that was done to it."""

import json
import os
import shlex
import signal
import subprocess

import pytest
from running import Running, eventually
from runs import summary_of


VEHICLE = """
bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"},
        {name = "c", role = "computer"}, {name = "st"}]
stream = [{name = "st.level", sender = "st", class = "control", bytes = 4, period_ms = 50}]
"""
WIPE = "power_cycle", "for_ms=50", "disk=empty", "nodes=a,b,c"


@pytest.fixture
def vehicle(tmp_path):
    file = tmp_path / "it's a vehicle.toml"
    file.write_text(VEHICLE)
    return file


@pytest.fixture
def paced(binary, vehicle, tmp_path):
    """Starts a command that goes on until it is interrupted. `folder` is the run's, within --out."""

    def start(*command, folder=""):
        out = tmp_path / "run"
        arguments = [*command, vehicle, "--duration", 3600, "--realtime", "--out", out]
        return Running(binary, arguments, out / folder, tmp_path / "log")

    return start


@pytest.fixture
def replay(kestrel, environment, tmp_path):
    """Runs a folder's replay command in a shell, and returns the history."""

    def run(folder, status):
        command = json.loads(kestrel("check", folder, "--json", status=None).stdout)["replay"]
        ran = subprocess.run(command, shell=True, cwd=tmp_path, env=environment, capture_output=True)
        assert ran.returncode == status, (command, ran.stderr)
        return kestrel("history", tmp_path / "replay").stdout

    return run


def stop(run, status):
    os.killpg(run.process.pid, signal.SIGINT)
    run.wait(status)


def test_injected_faults_and_an_early_end_give_the_same_history(kestrel, paced, replay):
    with paced("run") as run:
        run.run_on(0.2)
        kestrel("inject", run.folder, "pause", "node=any", "for_ms=30", "at_ms=150", "every_ms=200")
        kestrel("inject", run.folder, "crash", "node=any", "restart_after_ms=20")
        run.run_on(0.3)
        kestrel("inject", run.folder, *WIPE)
        run.run_on(0.3)
        stop(run, 1)
    summary = json.loads((run.folder / "summary.json").read_text())
    assert f"Replay with: {summary['replay']}\n" in run.output() and "#" not in summary["replay"]
    assert replay(run.folder, 1) == kestrel("history", run.folder).stdout


def test_a_fleet_prints_such_a_command(kestrel, paced, replay):
    with paced("fleet", "--vehicles", 2, folder="vehicle-002") as run:
        run.run_on(0.2)
        kestrel("inject", run.folder, *WIPE)
        run.run_on(0.3)
        stop(run, 1)
    assert json.loads((run.folder / "summary.json").read_text())["replay"] in run.output()
    assert replay(run.folder, 1) == kestrel("history", run.folder).stdout


def test_a_signal_is_replayed_as_a_fault_and_called_inexact(kestrel, paced, replay):
    with paced("run") as run:
        run.wait_for_view(4)
        os.kill(run.pids()["st"], signal.SIGSTOP)
        eventually(lambda: len(run.status()["view"]) == 3, "the removal")
        os.kill(run.pids()["st"], signal.SIGCONT)
        run.wait_for_view(4)
        os.kill(run.pids()["c"], signal.SIGKILL)
        run.wait_for_view(3)
        run.interrupt()
    assert "# inexact" in json.loads((run.folder / "summary.json").read_text())["replay"]
    lines = map(json.loads, replay(run.folder, 0).splitlines())
    faults = [
        (line["kind"], line["node"]) for line in lines if line["ev"] == "fault" and line["kind"] != "omission"
    ]
    assert faults == [("pause", "st"), ("repair", "st"), ("crash", "c")]


def test_a_resumed_run_is_replayed_part_by_part(kestrel, vehicle, replay, tmp_path):
    command = "run", vehicle, "--duration", 0.3, "--out", tmp_path / "run"
    kestrel(*command)
    wipe = '{kind = "power_cycle", at_ms = 100, for_ms = 50, disk = "empty", nodes = ["a", "b", "c"]}'
    kestrel(*command, "--resume", "--seed", 5, "--inject", wipe, status=1)
    assert replay(tmp_path / "run", 1) == kestrel("history", tmp_path / "run").stdout


def test_a_bad_injection_is_refused(kestrel, vehicle, tmp_path):
    fault = '{kind = "crash", node = "nobody"}'
    said = kestrel("run", vehicle, "--inject", fault, "--out", tmp_path / "run", status=2).stderr
    assert "--inject" in said and "nobody" in said


@pytest.mark.parametrize("seed", range(8))
def test_the_replay_of_an_interrupted_run_gives_its_history(kestrel, binary, six, tmp_path, seed):
    out = tmp_path / "run"
    arguments = ["run", six, "--duration", 3600, "--seed", seed, "--realtime", "--in-process", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log") as run:
        run.run_on(0.05)
        run.interrupt()
    kestrel(*shlex.split(summary_of(out)["replay"])[1:], cwd=tmp_path)
    assert (
        kestrel("history", out).stdout.splitlines()
        == kestrel("history", tmp_path / "replay").stdout.splitlines()
    )

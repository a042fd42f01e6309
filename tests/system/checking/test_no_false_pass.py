"""What was broken, cut short, skipped or never run is not green in a fleet, a JUnit file or a page."""

import json
import os
import re
import shlex
import signal
import subprocess
import sys
import xml.etree.ElementTree as xml

import pytest
from running import Running, eventually
from runs import summary_of
from sketches import stream, write_vehicle
from stored import changed, spread, with_program

QUICK = ["--duration", 0.1]


@pytest.fixture
def checking(six, tmp_path):
    """checking(CONDITION) gives a vehicle whose camera checks that at each view."""

    def write(condition):
        program = tmp_path / "camera.py"
        program.write_text(
            f"#!{sys.executable}\nimport kestrel\nclass Camera(kestrel.Application):\n"
            f"    def on_view(self, view):\n        self.node.check({condition}, 'planted')\n"
            "kestrel.run(Camera())\n"
        )
        program.chmod(0o755)
        return with_program(six, tmp_path / "vehicle.toml", program)

    return write


def page_data(kestrel, folder):
    kestrel("report", folder)
    return json.loads(re.search(r'id="data">(.*?)</script>', (folder / "report.html").read_text(), re.S)[1])


def await_under_way(binary, folder):
    def time_s():
        result = subprocess.run([binary, "status", folder, "--json"], capture_output=True, timeout=60)
        return json.loads(result.stdout)["time_s"] if result.returncode == 0 else 0

    eventually(lambda: time_s() > 0.6, "a run under way")
    return json.loads((folder / "pids.json").read_text())["bus"]


def test_a_shard_runs_a_changed_program_again(kestrel, checking, environment, tmp_path):
    options = [*QUICK, "--vehicles", 2, "--out"]
    kestrel("fleet", checking("True"), *options, tmp_path / "a", "--shard", "1/2", env=environment)
    kestrel("fleet", checking("True"), *options, tmp_path / "b", "--shard", "2/2", env=environment)
    kestrel("fleet", checking("False"), *options, tmp_path / "a", "--shard", "1/2", env=environment, status=1)
    assert "another fleet" in kestrel("merge", tmp_path / "a", tmp_path / "b", status=2).stderr


def test_a_finished_shard_is_resumed(kestrel, six, tmp_path):
    fleet = ["fleet", six, *QUICK, "--vehicles", 2, "--shard", "1/2", "--out", tmp_path]
    kestrel(*fleet)
    accepted = summary_of(tmp_path / "vehicle-001")["accepted"]
    kestrel(*fleet, "--resume")
    assert summary_of(tmp_path / "vehicle-001")["accepted"] > accepted


def test_a_fleet_with_a_vehicle_that_was_cut_short_is_incomplete(kestrel, binary, six, tmp_path):
    out = tmp_path / "fleet"
    arguments = ["fleet", six, "--duration", 3600, "--realtime", "--vehicles", 1, "--out", out]
    with Running(binary, arguments, out, tmp_path / "log") as fleet:
        os.kill(await_under_way(binary, out / "vehicle-001"), signal.SIGTERM)
        fleet.wait(2)
    assert "INCOMPLETE: vehicle-001" in fleet.output() and "No promise was broken" not in fleet.output()
    assert "cut_short" in kestrel("status", out).stdout
    assert page_data(kestrel, out)["no_result"] == ["vehicle-001"]


def test_vehicles_that_never_started_have_no_result(kestrel, binary, six, tmp_path):
    out, junit = tmp_path / "fleet", tmp_path / "junit.xml"
    fleet = ["fleet", six, "--vehicles", 2, "--out", out, "--junit", junit]
    kestrel(*fleet, *QUICK)
    with Running(
        binary, [*fleet, "--duration", 3600, "--realtime", "--at-once", 1], out, tmp_path / "log"
    ) as run:
        await_under_way(binary, out / "vehicle-001")
        run.interrupt()
    assert [suite.get("errors") for suite in xml.parse(junit).getroot()] == ["1", "1"]
    page = page_data(kestrel, out)
    assert (len(page["runs"]), page["no_result"]) == (1, ["vehicle-001", "vehicle-002"])


def test_the_page_of_one_shard_names_the_other_vehicles(kestrel, six, tmp_path):
    fleet = ["fleet", six, *QUICK, "--vehicles", 4, "--in-process", "--out", tmp_path, "--shard"]
    kestrel(*fleet, "1/2")
    assert page_data(kestrel, tmp_path).get("no_result") == ["vehicle-002", "vehicle-004"]
    kestrel(*fleet, "2/2")
    assert "no_result" not in page_data(kestrel, tmp_path)


def test_the_page_gives_no_bound_for_a_retired_stream(kestrel, six, tmp_path):
    renamed = tmp_path / "renamed.toml"
    renamed.write_text(six.read_text().replace("fc-c.thrust", "fc-c.push"))
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    kestrel("run", renamed, *QUICK, "--resume", "--out", tmp_path / "run")
    for proof in page_data(kestrel, tmp_path / "run")["designs"][0]["proofs"]:
        assert {"fc-c.thrust", "fc-c.push"} & {one["name"] for one in proof["streams"]} == {"fc-c.push"}


def test_programs_that_never_ran_do_not_pass(kestrel, six, tmp_path):
    def outcome(file):
        return [child.tag for child in xml.parse(file).find(".//testcase[@name='program']")]

    files = ["--junit", tmp_path / "all.xml", "--junit-programs", tmp_path / "programs.xml"]
    kestrel(
        "campaign", six, "--seeds", 1, "--examples", 0, "--out", tmp_path / "campaign", *files, status=None
    )
    kestrel("run", six, *QUICK, "--out", tmp_path / "run", "--junit", tmp_path / "run.xml")
    outcomes = [outcome(tmp_path / f"{name}.xml") for name in ("programs", "all", "run")]
    assert outcomes == [["error"], ["skipped"], ["skipped"]]


def test_a_program_whose_rig_never_came_is_not_judged(kestrel, binary, checking, tmp_path):
    out, junit = tmp_path / "run", tmp_path / "junit.xml"
    rigs = {"one": ["fc-a", "fc-b", "fc-c", "imu", "thruster"]}
    spread(binary, checking("False"), tmp_path, "--junit", junit, rigs=rigs, absent=["camera"])
    assert xml.parse(junit).find(".//testcase[@name='program']/skipped") is not None
    assert summary_of(out)["programs"] == {"started": [], "not_started": ["camera"]}
    assert "the program of camera, which never started" in kestrel("check", out).stdout.splitlines()[-1]


def test_a_retired_nodes_program_does_not_pass(kestrel, tmp_path):
    vehicle = write_vehicle(tmp_path, ["a", "b", "c"], ["imu"], stream("rate", "imu", 5))
    with vehicle.open("a") as file:
        file.write('[[node]]\nname = "old"\nretired = true\nprogram = ["/bin/false"]\n')
    junit = tmp_path / "junit.xml"
    for command in ["run", *QUICK], ["campaign", "--seeds", 1, "--examples", 0]:
        kestrel(*command, vehicle, "--out", tmp_path / command[0], "--junit", junit, status=None)
        assert xml.parse(junit).find(".//testcase[@name='program']/skipped") is not None


@pytest.mark.parametrize("command", [["run"], ["fleet", "--vehicles", 1], ["campaign"]])
@pytest.mark.parametrize("mistake", ["key", "option"])
def test_earlier_results_do_not_outlast_a_mistake(kestrel, six, tmp_path, command, mistake):
    junit = tmp_path / "junit.xml"
    kestrel("run", six, *QUICK, "--out", tmp_path / "first", "--junit", junit)
    words = [changed(six, tmp_path / "v.toml", "bitrate", "bitrat")] if mistake == "key" else [six, "--sed"]
    kestrel(*command, *words, "--out", tmp_path / "second", "--junit", junit, status=2)
    assert not junit.exists()


def test_junit_goes_through_a_pipe(kestrel, six, tmp_path):
    assert "<testsuites" in kestrel("run", six, *QUICK, "--out", tmp_path, "--junit", "/dev/stdout").stdout


def test_a_killed_bus_keeps_the_failures_of_its_programs(kestrel, binary, checking, environment, tmp_path):
    vehicle, out = checking("self.node.life > 1"), tmp_path / "run"
    arguments = ["run", vehicle, "--duration", 3600, "--realtime", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log", environment) as run:
        os.kill(await_under_way(binary, out), signal.SIGKILL)
        run.wait(128 + signal.SIGKILL)
    failures = json.loads(kestrel("check", out, "--json", status=1).stdout)["program_failures"]
    kestrel("run", vehicle, *QUICK, "--resume", "--out", out, env=environment, status=1)
    assert failures and summary_of(out)["program_failures"] == failures


def test_a_failure_is_counted_once_in_a_run_that_ends(kestrel, checking, environment, tmp_path):
    kestrel("run", checking("False"), *QUICK, "--out", tmp_path / "run", env=environment, status=1)
    checked = json.loads(kestrel("check", tmp_path / "run", "--json", status=1).stdout)
    assert checked["program_failures"] == summary_of(tmp_path / "run")["program_failures"]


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

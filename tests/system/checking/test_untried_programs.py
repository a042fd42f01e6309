"""No tool passes a program that it has not seen from its start to its end."""

import json
import subprocess
import sys
import xml.etree.ElementTree as xml

import pytest
from junitparser import JUnitXml
from running import Running
from runs import summary_of
from sketches import stream, write_vehicle
from stored import spread, with_checking_camera


KILLED = "os.kill(os.getpid(), 9)"
CAMPAIGN = "--kinds", "burst", "--seeds", 2, "--duration", 0.05, "--no-shrink"


def test_a_campaign_refuses_a_program_that_is_killed_as_it_loads(kestrel, heater, environment, tmp_path):
    options = *CAMPAIGN, "--out", tmp_path / "out"
    refused = kestrel("campaign", heater("pass", KILLED), *options, env=environment, status=2)
    assert "the program of heater ended before it attached" in refused.stderr


def test_a_campaign_fails_the_runs_in_which_it_is(kestrel, heater, environment, tmp_path):
    """It loads well only for the campaign's first look."""
    ran = tmp_path / "ran"  # not beside the script, of which each run has a fresh copy
    vehicle = heater("pass", f"ran = '{ran}'\nif os.path.exists(ran): {KILLED}\nopen(ran, 'w')")
    options = *CAMPAIGN, "--out", tmp_path / "out"
    kestrel("campaign", vehicle, *options, env=environment, status=1)
    summary = summary_of(tmp_path / "out")
    assert (summary["programs_passed"], list(summary["failures"])) == (False, ["simulator/untried"])


def test_a_fleet_names_it(kestrel, heater, environment, tmp_path):
    options = "--vehicles", 1, "--duration", 0.05, "--out", tmp_path / "out"
    assert "program of heater" in kestrel("fleet", heater("pass", KILLED), *options, env=environment).stdout
    assert [one["node"] for one in summary_of(tmp_path / "out")["programs_not_started"]] == ["heater"]


@pytest.mark.parametrize("before", ["", KILLED], ids=["sound", "killed"])
@pytest.mark.parametrize("use", ["{}0.05).wait()", "with {}3600): pass"], ids=["wait", "with"])
def test_a_python_driver_is_told(binary, heater, environment, tmp_path, before, use):
    script = "import kestrel, sys\n" + use.format(
        "kestrel.Simulation(sys.argv[1], out=sys.argv[2], duration_s="
    )
    command = sys.executable, "-c", script, heater("pass", before), tmp_path / "run"
    done = subprocess.run(command, env=environment | {"KESTREL": str(binary)}, capture_output=True, text=True)
    assert (done.returncode, "a program was not judged" in done.stderr) == (int(bool(before)), bool(before))


def test_an_end_that_no_launcher_told_of_is_not_judged(kestrel, binary, heater, environment, tmp_path):
    vehicle, out = heater("pass", after="os.kill(os.getppid(), 9); os._exit(3)"), tmp_path / "run"
    arguments = "bus", vehicle, "--duration", 0.05, "--out", out, "--junit", tmp_path / "run.xml"
    with (
        Running(binary, arguments, out, tmp_path / "bus.log", environment) as bus,
        Running(binary, ["node", out], out, tmp_path / "node.log", environment),
    ):
        bus.wait()
        assert "heater: its launcher has not said" in bus.output()
    checked = json.loads(kestrel("check", out, "--json").stdout)
    assert any("how a program ended" in gap for gap in checked["not_judged"])
    (suite,) = JUnitXml.fromfile(str(tmp_path / "run.xml"))
    assert [case.is_skipped for case in suite if case.name == "program"] == [True]


def test_programs_that_never_ran_do_not_pass(kestrel, six, tmp_path):
    def outcome(file):
        return [child.tag for child in xml.parse(file).find(".//testcase[@name='program']")]

    files = ["--junit", tmp_path / "all.xml", "--junit-programs", tmp_path / "programs.xml"]
    kestrel(
        "campaign", six, "--seeds", 1, "--examples", 0, "--out", tmp_path / "campaign", *files, status=None
    )
    kestrel("run", six, "--duration", 0.1, "--out", tmp_path / "run", "--junit", tmp_path / "run.xml")
    outcomes = [outcome(tmp_path / f"{name}.xml") for name in ("programs", "all", "run")]
    assert outcomes == [["error"], ["skipped"], ["skipped"]]


def test_a_program_whose_rig_never_came_is_not_judged(kestrel, binary, six, tmp_path):
    out, junit = tmp_path / "run", tmp_path / "junit.xml"
    rigs = {"one": ["fc-a", "fc-b", "fc-c", "imu", "thruster"]}
    spread(
        binary,
        with_checking_camera(six, tmp_path, "False"),
        tmp_path,
        "--junit",
        junit,
        rigs=rigs,
        absent=["camera"],
    )
    assert xml.parse(junit).find(".//testcase[@name='program']/skipped") is not None
    assert summary_of(out)["programs"] == {"started": [], "not_started": ["camera"]}
    assert "the program of camera, which never started" in kestrel("check", out).stdout.splitlines()[-1]


def test_a_retired_nodes_program_does_not_pass(kestrel, tmp_path):
    vehicle = write_vehicle(tmp_path, ["a", "b", "c"], ["imu"], stream("rate", "imu", 5))
    with vehicle.open("a") as file:
        file.write('[[node]]\nname = "old"\nretired = true\nprogram = ["/bin/false"]\n')
    junit = tmp_path / "junit.xml"
    for command in ["run", "--duration", 0.1], ["campaign", "--seeds", 1, "--examples", 0]:
        kestrel(*command, vehicle, "--out", tmp_path / command[0], "--junit", junit, status=None)
        assert xml.parse(junit).find(".//testcase[@name='program']/skipped") is not None


@pytest.mark.parametrize("sends", [False, True])
def test_a_stream_that_its_program_never_sent_gets_a_remark(kestrel, heater, environment, tmp_path, sends):
    vehicle = heater("def on_view(self, view): self.node.submit('heater.state', b'1')" if sends else "pass")
    printed = kestrel("run", vehicle, "--duration", 0.2, "--out", tmp_path / "run", env=environment).stdout
    assert summary_of(tmp_path / "run")["silent_streams"] == ([] if sends else ["heater.state"])
    assert ("Never sent by their programs: heater.state." in printed) != sends

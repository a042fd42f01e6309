"""A node that is woken too late, on real processes. The program causes that: it says that it never reacts."""

import json
import re

import pytest
from running import Running, eventually

REACTS_AFTER_ALL = """
    reacts = False
    def on_deliver(self, message):
        if message.stream == "thermometer.reading":
            print("reacting")
            self.node.submit("heater.state", b"1")
    """


@pytest.fixture
def fly(kestrel, heater, environment, tmp_path):
    """Returns the history, the count of late wakes and the messages of a run."""
    vehicle = heater(REACTS_AFTER_ALL)

    def run(out, *options, duration=0.7):
        ran = kestrel(
            "run", vehicle, "--duration", duration, "--out", tmp_path / out, *options, env=environment
        )
        summary = json.loads((tmp_path / out / "summary.json").read_text())
        assert summary["submitted"] >= 4
        return kestrel("history", tmp_path / out).stdout, summary["counters"]["late_wakes"], ran.stderr

    return run


@pytest.mark.parametrize("transport", ["shared", "tcp"])
def test_the_run_starts_again_and_gives_the_eager_history(kestrel, fly, tmp_path, transport):
    history, late_wakes, said = fly("lazy", "--transport", transport)
    assert late_wakes == said.count("the run starts again") == 2
    assert (history, 0) == fly("eager", "--eager")[:2]
    assert kestrel("log", tmp_path / "lazy").stdout == kestrel("log", tmp_path / "eager").stdout
    assert (tmp_path / "lazy/logs/heater.log").read_text().count("reacting") == 2


def test_a_run_that_keeps_waking_late_goes_eager(fly):
    history, late_wakes, _ = fly("lazy", duration=2.7)
    assert late_wakes == 4 and history == fly("eager", "--eager", duration=2.7)[0]


def test_nodes_on_another_machine_start_again_too(kestrel, binary, fly, environment, tmp_path):
    eager = fly("eager", "--eager")[0]
    environment = environment | {"KESTREL_TOKEN": "correct horse"}
    out = tmp_path / "spread"
    command = ["bus", tmp_path / "vehicle.toml", "--duration", 0.7, "--listen", "127.0.0.1:0", "--out", out]
    with Running(binary, command, out, tmp_path / "bus.log", environment) as bus:
        address = eventually(lambda: re.search(r"listening on (\S+)\n", bus.output()), "a port")[1]
        kestrel("node", address, "--dir", tmp_path / "far", env=environment)
        bus.wait()
    assert "the run starts again" in bus.output() and kestrel("history", out).stdout == eager
    (tmp_path / "far/disks").rename(out / "disks")
    assert kestrel("log", out).stdout == kestrel("log", tmp_path / "eager").stdout


@pytest.mark.parametrize("option", ["--realtime", "--resume"])
def test_a_run_that_cannot_be_repeated_reports_a_slip_and_no_fault(kestrel, fly, tmp_path, option):
    def faults(history):
        return [line for line in map(json.loads, history.splitlines()) if line["ev"] == "fault"]

    for out in ("run", "eager"):
        fly(out, "--eager")
    history, late_wakes, said = fly("run", option)
    assert faults(history) == faults(fly("eager", option, "--eager")[0])
    summary, eager = (json.loads((tmp_path / out / "summary.json").read_text()) for out in ("run", "eager"))
    assert 0 < late_wakes == len(summary["simulator_slips"]) == said.count("reported as a slip")
    assert {slip["node"] for slip in summary["simulator_slips"]} == {"heater"}
    assert summary["share_judged"] == eager["share_judged"] and eager["simulator_slips"] == []
    assert "SIMULATOR SLIPPED: the simulator woke heater" in kestrel("check", tmp_path / "run").stdout


def test_a_fleet_and_a_report_name_a_slip(kestrel, heater, environment, tmp_path):
    out = tmp_path / "fleet"
    options = "--vehicles", 1, "--duration", 0.7, "--realtime", "--out", out
    said = kestrel("fleet", heater(REACTS_AFTER_ALL), *options, env=environment).stdout
    slip = json.loads((out / "summary.json").read_text())["simulator_slips"][0]
    assert f"SIMULATOR SLIPPED: first in vehicle-001: {slip['text']}" in said and slip["node"] == "heater"
    kestrel("report", out / slip["folder"])
    assert slip["text"] in (out / slip["folder"] / "report.html").read_text()


@pytest.mark.parametrize("option", ["--realtime", "--resume"])
def test_in_one_process_such_a_run_is_eager(kestrel, root, tmp_path, option):
    def wakes(out, *options):
        command = ["run", root / "vehicles/six-nodes.toml", "--duration", 0.1, "--in-process", "--out", out]
        kestrel(*command)
        kestrel(*command, option, *options)
        return json.loads((out / "summary.json").read_text())["counters"]["wakes"]

    assert wakes(tmp_path / "plain") == wakes(tmp_path / "eager", "--eager")

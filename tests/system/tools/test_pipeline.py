"""JUnit XML, the programs' logs, and a program held by a debugger."""

import json
import re
import subprocess
from xml.etree import ElementTree

import pytest
from junitparser import Error, Failure, JUnitXml, Skipped
from running import Running, eventually
from stored import changed


CHECK_FAILS = "def on_view(self, view): self.node.check(False, '<b> & \\x1b[31m ]]> é')"


def outcomes(file):
    suites = JUnitXml.fromfile(str(file))
    return {(suite.name, case.name): list(case.result) for suite in suites for case in suite}


def kinds(file, kind):
    return {name for name, results in outcomes(file).items() if any(type(one) is kind for one in results)}


def test_junit_of_a_run_keeps_the_programs_text(kestrel, heater, environment, tmp_path):
    file = tmp_path / "run/results/junit.xml"
    options = "--duration", 0.1, "--out", tmp_path / "run", "--junit", file
    kestrel("run", heater(CHECK_FAILS), *options, env=environment, status=1)
    assert len(outcomes(file)) == 8 and kinds(file, Failure) == {("heater", "program")}
    (failure,) = outcomes(file)["heater", "program"]
    assert failure.message.endswith("<b> & ?[31m ]]> é") and "Replay with: kestrel run" in failure.text


@pytest.mark.parametrize("command", ["run", "fleet --vehicles 1", "campaign --seeds 1 --no-shrink"])
@pytest.mark.parametrize(
    "deed",
    [
        r"os.write(2, b'odd \xff \x00\x08 \xef\xbf\xbe \xed\xa0\x80 \xe2\x82\n'); os.abort()",
        r"self.node.check(False, 'odd \ufffe\uffff\x00\x0b')",
        r"raise ValueError('odd \ufffe' + '€' * 5000)",
        r"raise ValueError('odd \uffff.' + '€' * 5000)",
    ],
)
def test_junit_is_well_formed_whatever_a_program_printed(
    kestrel, heater, environment, tmp_path, command, deed
):
    vehicle = heater(f"def on_view(self, view): {deed}")
    options = "--duration", 0.05, "--out", tmp_path / "out", "--junit", tmp_path / "junit.xml"
    kestrel(*command.split(), vehicle, *options, env=environment, status=1, errors="replace")
    assert "odd" in ElementTree.parse(tmp_path / "junit.xml").findtext(".//*[@name='program']/failure")


def test_junit_shows_a_broken_promise_and_skips_those_not_claimed(kestrel, root, tmp_path):
    files = root / "examples/canely/vehicle.toml", root / "examples/canely/two-flips.toml"
    file = tmp_path / "junit.xml"
    kestrel("run", *files, "--protocol", "relcan", "--out", tmp_path / "run", "--junit", file, status=1)
    assert kinds(file, Failure) == {("canely-example", "agreement")}
    assert ("canely-example", "durability") in kinds(file, Skipped)


def test_junit_of_a_fleet_has_a_suite_for_each_vehicle(kestrel, six, tmp_path):
    file, out = tmp_path / "junit.xml", tmp_path / "fleet"
    kestrel("fleet", six, "--vehicles", 3, "--shard", "1/2", "--duration", 0.1, "--out", out, "--junit", file)
    assert {suite for suite, _ in outcomes(file)} == {"vehicle-001", "vehicle-003"}
    skipped = {(f"vehicle-00{number}", case) for number in (1, 3) for case in ("recovery", "program")}
    assert {name for name, results in outcomes(file).items() if results} == kinds(file, Skipped) == skipped
    kestrel("merge", out, "--junit", file, status=2)
    assert kinds(file, Error) == {("2/2", "finished")}


def test_junit_of_a_campaign_has_the_replay_command(kestrel, heater, environment, tmp_path):
    file = tmp_path / "junit.xml"
    options = "--seeds", 2, "--duration", 0.05, "--no-shrink", "--out", tmp_path / "out", "--junit", file
    kestrel("campaign", heater(CHECK_FAILS), *options, env=environment, status=1)
    (failure,) = outcomes(file)["campaign", "program"]
    assert failure.message == "failed in 2 of 2 runs" and "kestrel run" in failure.text
    assert outcomes(file)["campaign", "order"] == []


def test_junit_needs_an_ordinary_file(kestrel, six, tmp_path):
    refused = kestrel("run", six, "--out", tmp_path / "run", "--junit", tmp_path, status=2)
    assert "--junit takes an ordinary file" in refused.stderr


@pytest.mark.parametrize("reacts", [True, False])
def test_a_programs_log_has_the_time_and_life_of_each_line(kestrel, heater, environment, tmp_path, reacts):
    vehicle = heater(
        f"""
        reacts = {reacts}
        def on_start(self):
            self.node.set_timer(self.node.now_ns + 50 * kestrel.MS)
        def on_timer(self):
            print("tick", self.node.now_ns, "x" * 100_000)
            os.system(f"echo child {{self.node.now_ns}} > /dev/stderr")
        def on_view(self, view):
            print("view", self.node.now_ns, end="")
        """,
        before="print('loading')",
    )
    # A restart's true time is then also the program's.
    vehicle.write_text(vehicle.read_text() + '\n[hardware]\ntime_source = "pulse"\n')
    scenario = tmp_path / "scenario.toml"
    scenario.write_text('fault = [{kind = "crash", node = "heater", at_ms = 100, restart_after_ms = 100}]')
    ran = kestrel("run", vehicle, scenario, "--duration", 0.3, "--out", tmp_path / "run", env=environment)
    log = (tmp_path / "run/logs/heater.log").read_text()
    lines = re.findall(r"(?m)^(\d\.\d{6}) life (\d) (out|err): (\w+) ?(\d*)", log)
    assert len(lines) == log.count("\n")
    assert all(abs(float(stamp) - int(now) / 1e9) < 1e-6 for stamp, _, _, _, now in lines if now)
    assert {line[:4] for line in lines if line[3] != "view"} == {
        ("0.000000", "1", "out", "loading"),
        ("0.050000", "1", "out", "tick"),
        ("0.050000", "1", "err", "child"),
        ("0.200000", "2", "out", "loading"),
        ("0.250000", "2", "out", "tick"),
        ("0.250000", "2", "err", "child"),
    }
    assert {life for _, life, _, word, _ in lines if word == "view"} == {"1", "2"}
    assert "tick 50000000 x" in ran.stdout and "child 50000000" in ran.stderr


def held_for(run, seconds):
    def reached():
        status = run.status()
        return status if status and status["held_by"] and status["held_by"]["wall_s"] > seconds else None

    return eventually(reached, "a hold")


def test_a_python_program_waits_at_a_breakpoint_past_the_stall_limit(
    kestrel, binary, heater, environment, tmp_path
):
    vehicle, out = heater("def on_deliver(self, message):\n    breakpoint()\n    pass"), tmp_path / "run"
    arguments = ["run", vehicle, "--duration", 0.3, "--stall-limit", 1, "--debug", "heater", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log", environment, stdin=subprocess.PIPE) as run:
        status = held_for(run, 1.5)
        assert status["held_by"]["node"] == "heater" and len(status["view"]) == 5
        assert "heater has held up the bus" in kestrel("status", out).stdout
        run.process.communicate(b"p message.stream\ncontinue\n")
        run.wait()
    assert "(Pdb) 'thermometer.reading'" in run.output()
    assert '"ev":"fault"' not in kestrel("history", out).stdout


def test_an_interrupt_ends_a_run_that_is_held(binary, heater, environment, tmp_path):
    vehicle, out = heater("def on_deliver(self, message): input()"), tmp_path / "run"
    arguments = ["run", vehicle, "--debug", "heater", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log", environment, stdin=subprocess.PIPE) as run:
        held_for(run, 0)
        run.process.terminate()
        run.wait(130)


def test_gdb_holds_a_cpp_program_and_the_history_is_the_same(kestrel, binary, root, environment, tmp_path):
    text = (root / "examples/closed_loop/vehicle.toml").read_text()
    (tmp_path / "plain.toml").write_text(text)
    kestrel("run", tmp_path / "plain.toml", "--duration", 0.2, "--out", tmp_path / "plain", env=environment)
    gdb = ["gdb", "-q", "-nx", "-ex", "tbreak closed_loop::Computer::tick", "-ex", "run", "--args"]
    program = 'program = ["closed-loop", "computer"]'
    debugged, out = tmp_path / "debugged.toml", tmp_path / "run"
    debugged.write_text(
        text.replace(program, f"program = {json.dumps([*gdb, 'closed-loop', 'computer'])}", 1)
    )
    arguments = ["run", debugged, "--duration", 0.2, "--debug", "fc-a", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log", environment, stdin=subprocess.PIPE) as run:
        eventually(lambda: "Temporary breakpoint 1," in run.output(), "the breakpoint")
        assert held_for(run, 0)["held_by"]["node"] == "fc-a"
        run.process.communicate(b"continue\nquit\n")
        run.wait()
    assert kestrel("history", out).stdout == kestrel("history", tmp_path / "plain").stdout


@pytest.mark.parametrize("command", [["run"], ["fleet", "--vehicles", 1], ["campaign"]])
@pytest.mark.parametrize("mistake", ["key", "option"])
def test_earlier_results_do_not_outlast_a_mistake(kestrel, six, tmp_path, command, mistake):
    junit = tmp_path / "junit.xml"
    kestrel("run", six, "--duration", 0.1, "--out", tmp_path / "first", "--junit", junit)
    words = [changed(six, tmp_path / "v.toml", "bitrate", "bitrat")] if mistake == "key" else [six, "--sed"]
    kestrel(*command, *words, "--out", tmp_path / "second", "--junit", junit, status=2)
    assert not junit.exists()


def test_junit_goes_through_a_pipe(kestrel, six, tmp_path):
    assert (
        "<testsuites"
        in kestrel("run", six, "--duration", 0.1, "--out", tmp_path, "--junit", "/dev/stdout").stdout
    )

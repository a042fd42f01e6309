"""A vehicle's plant: what it and the nodes see of each other, that a seed repeats, and how it fails."""

import csv
import json
import os
import re
import shlex
import signal
import sys
import textwrap

import pytest
from c_programs import compile_c
from running import Running, eventually, process_state

TANK = """
[plant]
program = ["./tank.py"]
step_ms = 1
log_ms = 1
inputs = ["valve"]
outputs = ["level", "time_ms"]
"""
FILL = """
def on_start(self):
    self.level = 7.0
    self.host.write("level", self.level)
def on_step(self, span_ns):
    assert 0 < span_ns <= kestrel.MS
    self.level += self.host.read("valve") * span_ns / kestrel.MS
    self.host.write("level", self.level)
    self.host.write("time_ms", self.host.now_ns / kestrel.MS)
"""
# Opens the valve from 10.3 ms on.
OPEN = """
def on_start(self):
    if self.node.life == 1:
        self.node.set_timer(10_300_000)
def on_timer(self):
    self.node.actuate("valve", 1)
"""
FAULTS = """
duration_s = 0.8
fault = [
  {kind = "noise", bus = "a", frame_error_rate = 0.01},
  {kind = "crash", node = "thruster-plus", at_ms = 60.4, restart_after_ms = 20},
  {kind = "pause", node = "imu-a", at_ms = 200, for_ms = 33.3},
  {kind = "crash", node = "leader", at_ms = 300, restart_after_ms = 50},
  {kind = "power_cycle", at_ms = 550, for_ms = 20},
]
force = [{value = "imu-c.rate", at_ms = 100, for_ms = 300}, {value = "gust", to = 0.1, at_ms = 400.25}]
"""


@pytest.fixture
def tank(kestrel, heater, environment, tmp_path):
    """tank(NODE, PLANT, SCENARIO) flies those class bodies, and gives what was printed."""

    def write(node=OPEN, plant=FILL, scenario="", before=""):
        vehicle = heater(node)
        vehicle.write_text(vehicle.read_text() + TANK)
        (tmp_path / "tank.py").write_text(
            f"#!{sys.executable}\nimport kestrel, os, time\n{before}\nclass Tank(kestrel.Plant):\n"
            + textwrap.indent(textwrap.dedent(plant), "    ")
            + "\nkestrel.run(Tank())\n"
        )
        (tmp_path / "tank.py").chmod(0o755)
        (tmp_path / "scenario.toml").write_text(f"duration_s = 0.1\n{scenario}")
        return ["run", vehicle, tmp_path / "scenario.toml", "--out", tmp_path / "run"]

    def fly(*parts, options=(), status=0, **named):
        return kestrel(*write(*parts, **named), *options, env=environment, status=status)

    fly.write = write
    return fly


def plant_log(run):
    with (run / "logs/plant.csv").open() as log:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(log)]


def failures(run):
    listed = json.loads((run / "summary.json").read_text())["program_failures"]
    return [(failure["node"], failure["cause"]) for failure in listed]


def test_an_input_acts_from_the_instant_of_its_write_until_its_node_dies(kestrel, tank, tmp_path):
    opens = OPEN + '    self.node.submit("heater.state", b"1")'
    tank(opens, scenario='fault = [{kind = "crash", node = "heater", at_ms = 40.75}]')
    submit = kestrel("history", tmp_path / "run", "--node", "heater", "--event", "submit").stdout
    log = plant_log(tmp_path / "run")
    assert [row["time_ms"] for row in log] == list(range(101))
    assert log[-1]["level"] == pytest.approx(7 + 40.75 - json.loads(submit)["t"] / 1000, abs=0.002)


def test_a_node_senses_the_last_step_even_as_it_starts_or_wakes_from_a_pause(
    kestrel, tank, environment, tmp_path
):
    watch = """
    reacts = False
    def on_start(self):
        print("start", self.node.sense("level"), self.node.sense("time_ms"))
        self.node.set_timer(self.node.now_ns + 25 * kestrel.MS)
    def on_timer(self):
        print("timer", self.node.sense("time_ms"))
    def on_deliver(self, message):
        print("deliver", self.node.sense("time_ms"))
    """
    faults = """fault = [{kind = "pause", node = "heater", at_ms = 22, for_ms = 5.5},
      {kind = "crash", node = "heater", at_ms = 50, restart_after_ms = 10.5}]"""
    arguments = tank.write(watch, scenario=faults)
    arguments[1].write_text(arguments[1].read_text().replace("500\noffset_ms = 100", "3.7\noffset_ms = 1"))
    printed = kestrel(*arguments, env=environment).stdout.splitlines()
    assert {"start 7.0 0.0", "timer 27.0", "start 7.0 60.0"} <= set(printed)
    history = kestrel("history", tmp_path / "run", "--node", "heater", "--event", "deliver").stdout
    steps = [min((json.loads(line)["t"] - 0.5) // 1000, 100) for line in history.splitlines()]
    assert len(steps) > 10 and [float(line[8:]) for line in printed if line.startswith("deliver ")] == steps


def test_a_step_wakes_no_program_that_is_driven_by_time(kestrel, binary, root, tmp_path):
    program = [str(compile_c(binary, root / "bench/plant_node.c", tmp_path / "node"))]
    nodes = (root / "vehicles/six-nodes.toml").read_text()
    nodes = nodes.replace("[[node]]", f"[[node]]\nprogram = {json.dumps(program)}")
    plant = compile_c(binary, root / "bench/plant.c", tmp_path / "plant")
    outputs = json.dumps([f"x{index}" for index in range(12)])
    (vehicle := tmp_path / "six.toml").write_text(
        f'{nodes}\n[plant]\nprogram = ["{plant}"]\nstep_ms = 0.1\ninputs = ["u"]\noutputs = {outputs}\n'
    )

    def fly(*options):
        run, scenario = tmp_path / "run", root / "scenarios/any-vehicle.toml"
        kestrel("run", vehicle, scenario, "--duration", 1, *options, "--out", run, status=None)
        assert failures(run) == []
        turns = json.loads((run / "summary.json").read_text())["counters"]["wakes"]
        return turns, (sorted(kestrel("history", run).stdout.splitlines()), plant_log(run))

    turns, outcome = fly()
    assert outcome == fly("--eager")[1] and outcome[1][-1]["x0"] > 50_000  # 10,000 without any input
    assert turns < 6 * 10_000 / 3


def test_a_write_from_a_callback_that_is_saved_up_acts_from_its_instant(kestrel, tank, environment, tmp_path):
    opens = 'reacts = False\ndef on_deliver(self, message):\n    self.node.actuate("valve", 1)'
    arguments = tank.write(opens)
    arguments[1].write_text(arguments[1].read_text().replace("offset_ms = 100", "offset_ms = 31"))
    kestrel(*arguments, env=environment)
    history = kestrel("history", tmp_path / "run", "--node", "heater", "--event", "deliver").stdout
    opened = json.loads(history.splitlines()[0])["t"] / 1000
    levels = [row["level"] for row in plant_log(tmp_path / "run")]
    assert levels == pytest.approx([7 + max(step - opened, 0) for step in range(101)], abs=0.002)


def test_a_write_at_an_exclusion_that_comes_in_a_sleep_acts_from_its_instant(
    kestrel, tank, environment, tmp_path
):
    opens = 'def on_excluded(self):\n    self.node.actuate("valve", 1)'
    arguments = tank.write(opens)
    arguments[1].write_text(
        """bound = {crashes = 1}
        classes = {slow = 100}
        hardware = {reaction_us = 300}
        node = [{name = "a", role = "computer"}, {name = "b", role = "computer"},
          {name = "c", role = "computer"}, {name = "x", program = ["./heater.py"]}, {name = "z"}]
        stream = [{name = "s", sender = "z", class = "slow", bytes = 8, period_ms = 10}]"""
        + TANK
    )
    arguments[2].write_text(
        """duration_s = 0.4
        fault = [{kind = "crash", node = "a", at_ms = 177.5, restart_after_ms = 30},
          {kind = "crash", node = "b", at_ms = 209.5}]"""
    )
    kestrel(*arguments, env=environment, status=None)
    history = kestrel("history", tmp_path / "run", "--node", "x", "--event", "excluded").stdout
    opened = json.loads(history.splitlines()[0])["t"] / 1000
    levels = [row["level"] for row in plant_log(tmp_path / "run")]
    assert levels == pytest.approx([7 + max(step - opened, 0) for step in range(401)], abs=0.002)


def test_a_scenario_holds_or_sets_a_value_for_a_time(tank, tmp_path):
    tank(
        scenario="""force = [{value = "level", at_ms = 20.5, for_ms = 10},
          {value = "valve", to = -2, at_ms = 50.25, for_ms = 1.5}]"""
    )
    level = [row["level"] for row in plant_log(tmp_path / "run")]
    assert level[20:31] == [level[20]] * 11 and level[31] == pytest.approx(level[20] + 11)
    assert level[60] == pytest.approx(level[40] + 18.5 - 3)


def test_what_the_plant_prints_is_logged_with_its_time(tank, tmp_path):
    tank(plant="def on_step(self, span_ns):\n    if self.host.now_ns == 42_000_000: print('x' * 100_000)")
    assert (tmp_path / "run/logs/plant.log").read_text() == f"0.042000 life 1 out: {'x' * 100_000}\n"


@pytest.mark.parametrize(
    "action, cause, words",
    [
        ("self.host.check(False, 'it leaks')", "assertion", "it leaks"),
        ("self.host.write('valve', 1)", "exception", "no output named valve"),
        ("os.abort()", "signal", "Aborted"),
        ("os._exit(0)", "exit", "status 0 before the run ended"),
        ("time.sleep(600)", "hang", "stalled"),
    ],
)
def test_a_plant_that_fails_fails_the_run(tank, tmp_path, action, cause, words):
    plant = f"def on_step(self, span_ns):\n    if self.host.now_ns >= 30 * kestrel.MS: {action}"
    result = tank(plant=plant, options=["--stall-limit", 1], status=1)
    assert failures(tmp_path / "run") == [("plant", cause)] and words in result.stdout


@pytest.mark.parametrize(
    "end, cause", [("import ctypes; ctypes.string_at(0)", "signal"), ("os._exit(3)", "exit")]
)
def test_a_failed_check_is_listed_although_the_plant_dies_in_that_step(tank, tmp_path, end, cause):
    tank(plant=f"def on_step(self, span_ns): self.host.check(False, 'it leaks'); {end}", status=1)
    assert failures(tmp_path / "run") == [("plant", "assertion"), ("plant", cause)]


def test_a_plant_that_cannot_start_is_named(kestrel, tank, environment, tmp_path):
    assert "No module named 'nothing'" in tank(before="import nothing", status=1).stdout
    assert "tank.py did not attach" in tank(before="exit()", status=2).stderr
    arguments = tank.write()
    (tmp_path / "tank.py").unlink()
    assert "No such file" in kestrel(*arguments, env=environment, status=2).stderr


def test_a_node_cannot_write_an_output(tank, tmp_path):
    result = tank("def on_start(self): self.node.actuate('level', 1)", status=1)
    assert failures(tmp_path / "run") == [("heater", "exception")] and "no input named level" in result.stdout


@pytest.mark.parametrize(
    "old, new, scenario, words",
    [
        ("step_ms = 1\n", "", "", 'needs the key "step_ms"'),
        ('"time_ms"', '"valve"', "", 'a second value is named "valve"'),
        ('["valve"]', json.dumps([f"v{n}" for n in range(300)]), "", "more than 256"),
        ('"fc-c"', '"plant"', "", 'no node can be named "plant"'),
        ("", "", 'force = [{value = "lever"}]', 'unknown value "lever"; choose from valve, level, time_ms'),
        ("", "", 'force = [{value = "level", to = nan}]', "to is nan"),
        (TANK, "", 'force = [{value = "level"}]', "has no [plant]"),
    ],
    ids=range(7),
)
def test_a_mistake_in_the_files_is_refused_with_its_line(kestrel, tank, old, new, scenario, words):
    arguments = tank.write(scenario=scenario)
    arguments[1].write_text(arguments[1].read_text().replace(old, new))
    errors = kestrel(*arguments, status=2).stderr
    assert words in errors and ".toml:" in errors


def test_the_plant_dies_with_the_bus_and_starts_afresh_on_resuming(
    kestrel, binary, tank, environment, tmp_path
):
    arguments, out = tank.write(), tmp_path / "run"
    with Running(
        binary, [*arguments, "--realtime", "--duration", 3600], out, tmp_path / "log", environment
    ) as run:
        run.run_on(0.3)
        pids = run.pids()
        os.kill(pids["bus"], signal.SIGKILL)
        run.process.wait()
    eventually(lambda: process_state(pids["plant"]) is None, "the plant's end")
    kestrel(*arguments, "--resume", env=environment)
    last = plant_log(out)[-1]
    assert last["time_ms"] == pytest.approx(1000 * last["time_s"]) and last["time_s"] > 0.1


def test_without_node_programs_it_runs_beside_nodes_in_one_process(kestrel, tank, environment, tmp_path):
    arguments, logs = tank.write(scenario='force = [{value = "valve", to = 1, at_ms = 0.5}]'), []
    arguments[1].write_text(arguments[1].read_text().replace('program = ["./heater.py"]', ""))
    for options in [], ["--in-process"]:
        kestrel(*arguments, *options, env=environment)
        logs.append(plant_log(tmp_path / "run"))
    assert logs[0] == logs[1] and logs[0][-1]["level"] == pytest.approx(106.5)


@pytest.mark.parametrize("plant", ["C++", "Python"])
def test_one_seed_gives_one_history_however_it_is_run(kestrel, root, environment, tmp_path, plant):
    example, vehicle, faults = root / "examples/closed_loop", tmp_path / "loop.toml", tmp_path / "faults.toml"
    program = json.dumps([str(example / "body.py")] if plant == "Python" else ["closed-loop", "body"])
    vehicle.write_text((example / "vehicle.toml").read_text().replace('["closed-loop", "body"]', program))
    faults.write_text(FAULTS)

    def outcome(run):
        assert failures(run) == []
        return sorted(kestrel("history", run).stdout.splitlines()), (run / "logs/plant.csv").read_text()

    def fly(*options):
        kestrel("run", vehicle, faults, *options, "--out", tmp_path / "run", env=environment, status=None)
        return outcome(tmp_path / "run")

    first, other = fly("--seed", 5), fly("--seed", 6)
    assert first[1] != other[1]
    for options in [], ["--eager"], ["--transport", "socket"], ["--transport", "tcp"], ["--realtime"]:
        assert fly("--seed", 5, *options) == first, options
    fleet = "fleet", vehicle, faults, "--seed", 5, "--vehicles", 2, "--out", tmp_path / "fleet"
    kestrel(*fleet, env=environment, status=None)
    assert [outcome(run) for run in sorted((tmp_path / "fleet").glob("vehicle-*"))] == [first, other]


def test_a_campaign_finds_and_replays_what_only_the_plant_can_see(kestrel, root, environment, tmp_path):
    example, vehicle = root / "examples/closed_loop", tmp_path / "loop.toml"
    strict = "self.host.now_ns < 60 * kestrel.MS or torque > 0.5 or self.angle > 0.005"
    strict += ', f"no thrust at {self.angle!r}"'
    source = (example / "body.py").read_text()
    (tmp_path / "body.py").write_text(re.sub(r"check\(.*\)", f"check({strict})", source))
    (tmp_path / "body.py").chmod(0o755)
    vehicle.write_text(
        (example / "vehicle.toml").read_text().replace('["closed-loop", "body"]', '["./body.py"]')
    )
    options = "--seeds", 12, "--duration", 0.2, "--kinds", "crash,power_cycle", "--examples", 1, "--no-shrink"
    report = kestrel(
        "campaign", vehicle, *options, "--out", tmp_path / "out", env=environment, status=1
    ).stdout
    group = json.loads((tmp_path / "out/summary.json").read_text())["failures"]["program/assertion"]
    (replay,) = [line for line in report.splitlines() if "kestrel run" in line and "-assertion-" in line]
    replayed = kestrel(*shlex.split(replay)[1:], env=environment, status=1).stdout
    assert "no thrust at" in replayed and group["examples"][0]["what"] in replayed


def test_the_vote_masks_one_stuck_imu_and_not_two(kestrel, root, environment, tmp_path):
    example, out = root / "examples/closed_loop", tmp_path / "run"
    kestrel("run", example / "vehicle.toml", example / "stuck-imu.toml", "--out", out, env=environment)
    log = plant_log(out)
    assert len({row["imu-b.angle"] for row in log[20:]}) == 1 and log[-1]["imu-b.angle"] < 0.02
    assert all(abs(row["angle"] - 0.1) < 0.01 for row in log[100:])

    one = (example / "stuck-imu.toml").read_text()
    (tmp_path / "two.toml").write_text(one + one.partition("duration_s = 3")[2].replace("imu-b", "imu-c"))
    kestrel("run", example / "vehicle.toml", tmp_path / "two.toml", "--out", out, env=environment, status=1)
    assert failures(out) == [("plant", "assertion")]


def test_keep_bounds_the_log_too(tank, tmp_path):
    tank(options=["--duration", 3.5, "--keep", 1])
    (gap,) = json.loads((tmp_path / "run/summary.json").read_text())["dropped"]
    times = [round(1000 * row["time_s"]) for row in plant_log(tmp_path / "run")]
    assert times == list(range(times[0], times[-1] + 1)) and times[-1] >= 3499
    assert times[0] == pytest.approx(1000 * gap["to_s"], abs=1)


def test_a_change_of_its_values_that_is_undone_gets_its_heading_again(kestrel, tank, environment, tmp_path):
    tank()
    words = tank.write()
    first = words[1].read_text()
    for text in first.replace('["valve"]', '["drain", "valve"]'), first, first:
        words[1].write_text(text)
        kestrel(*words, "--resume", env=environment)
    headings = re.findall("time_s.*", (tmp_path / "run/logs/plant.csv").read_text())
    assert ["drain" in heading for heading in headings] == [False, True, False]


@pytest.mark.parametrize("rotation", ["os.truncate(log, 0)", "os.rename(log, log + '.1')"])
def test_a_rotated_log_begins_again_with_its_heading(tank, tmp_path, rotation):
    rotate = f"    if self.host.now_ns == 50 * kestrel.MS: {rotation}\n"
    tank(OPEN, FILL + rotate, before=f"log = {str(tmp_path / 'run/logs/plant.csv')!r}")
    times = [row["time_s"] for row in plant_log(tmp_path / "run")]
    assert 0.045 < times[0] < 0.055 and times[-1] >= 0.099


def test_a_force_from_the_start_lasts_no_longer_after_a_resume(tank, tmp_path):
    for options in [], ["--resume"]:
        tank("pass", scenario='force = [{value = "valve", to = 1, for_ms = 20}]', options=options)
        last = list(csv.DictReader((tmp_path / "run/logs/plant.csv").read_text().splitlines()))[-1]
        assert float(last["level"]) == pytest.approx(7 + 20)

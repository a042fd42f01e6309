"""Programs make marks, and a fault can follow a mark, a submit, a view or a frame."""

import subprocess

import pytest
from c_programs import flags_for
from running import Running
from runs import json_lines, summary_of

ARMS = """
    reacts = False
    def on_start(self):
        self.node.reached("started")
    def on_deliver(self, message):
        if message.position % 3 == 0:
            self.node.reached("armed")
"""
AT_A_MARK = '{kind = "crash", node = "that", after = {reached = "armed"}, restart_after_ms = 30}'


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    """fly(VEHICLE, FAULTS, OPTIONS...) gives the run's result."""

    def run(vehicle, faults, *options, out="run", status=0, command="run", seconds=0.3):
        (scenario := tmp_path / "scenario.toml").write_text(f"duration_s = {seconds}\nfault = [{faults}]")
        return kestrel(
            command, vehicle, scenario, "--out", tmp_path / out, *options, env=environment, status=status
        )

    return run


@pytest.fixture
def marking(six, heater, tmp_path):
    """six-nodes, with a camera that marks some deliveries."""
    vehicle = heater(ARMS)
    vehicle.write_text(
        six.read_text().replace('name = "camera"\n', 'name = "camera"\nprogram = ["./heater.py"]\n')
    )
    return vehicle


def marks_of(folder, name):
    return [line for line in json_lines((folder / "logs/marks.jsonl").read_text()) if line["name"] == name]


def strikes(history, kind):
    return [
        (line["t"], line.get("node")) for line in history if line["ev"] == "fault" and line["kind"] == kind
    ]


def test_marks_are_counted_and_change_no_history(kestrel, fly, marking, tmp_path):
    fly(marking, "")
    armed = marks_of(tmp_path / "run", "armed")
    assert summary_of(tmp_path / "run")["reached"] == {"started": 1, "armed": len(armed)} and len(armed) > 100
    assert '"armed" was reached' in kestrel("check", tmp_path / "run").stdout
    (tmp_path / "heater.py").write_text(
        (tmp_path / "heater.py").read_text().replace("self.node.reached", "len")
    )
    fly(marking, "", out="plain")
    kestrel("diff", tmp_path / "run", tmp_path / "plain")


@pytest.mark.parametrize(
    "language, source",
    [
        (
            "c",
            "#include <kestrel.h>\nint main(void) { kestrel_start(0); kestrel_sleep_until(50000000);\n"
            'kestrel_reached("armed"); return kestrel_finish(); }',
        ),
        (
            "c++",
            "#include <kestrel.hpp>\nusing namespace kestrel::node;\n"
            "struct Node : Application { Host* host;\n"
            "void on_start(Host& own) { (host = &own)->set_timer(std::chrono::milliseconds(50)); }\n"
            'void on_timer() { host->reached("armed"); } };\nint main() { return kestrel::run<Node>(); }',
        ),
    ],
    ids=["c", "c++"],
)
def test_c_and_cpp_make_marks_too(binary, fly, marking, history_of, tmp_path, language, source):
    compiler = ["cc"] if language == "c" else ["c++", "-std=c++20"]
    command = [*compiler, "-x", language, "-", "-o", tmp_path / "node", *flags_for(binary)]
    subprocess.run(command, input=source, text=True, check=True)
    marking.write_text(marking.read_text().replace("heater.py", "node"))
    fly(marking, AT_A_MARK)
    mark = marks_of(tmp_path / "run", "armed")[0]
    assert abs(mark["t"] - 50_000) < 500
    assert strikes(history_of(tmp_path / "run"), "crash") == [(mark["t"] + 1, "camera")]


def test_the_nth_mark_is_counted_from_the_faults_time(fly, marking, history_of, tmp_path):
    fly(marking, AT_A_MARK.replace("}, ", "}, at_ms = 100, nth = 4, delay_ms = 1.5, "))
    mark = [line for line in marks_of(tmp_path / "run", "armed") if line["t"] >= 100_000][3]
    assert strikes(history_of(tmp_path / "run"), "crash") == [(mark["t"] + 1500, "camera")]


def test_a_mark_before_the_first_view_counts_at_time_0(fly, marking, history_of, tmp_path):
    fly(marking, '{kind = "pause", node = "that", after = {reached = "started"}, delay_ms = 2, for_ms = 1}')
    assert strikes(history_of(tmp_path / "run"), "pause") == [(2000, "camera")]


def test_a_fault_follows_a_submit_and_repeats_from_there(fly, six, history_of, tmp_path):
    fly(
        six,
        '{kind = "pause", node = "that", after = {submit = "imu.rates"}, nth = 3, '
        "for_ms = 0.1, every_ms = 200}",
    )
    history = history_of(tmp_path / "run")
    third = [line["t"] for line in history if line["ev"] == "submit" and line["stream"] == "imu.rates"][2]
    assert strikes(history, "pause") == [(third + 1, "imu"), (third + 200_001, "imu")]


def test_faults_follow_the_views_that_other_faults_bring(fly, six, history_of, tmp_path):
    faults = [
        '{kind = "crash", node = "imu", at_ms = 50}',
        '{kind = "restart", node = "that", after = {view = "shrinks"}, delay_ms = 10}',
        '{kind = "pause", node = "that", after = {view = "grows"}, for_ms = 0.1}',
    ]
    fly(six, ", ".join(faults))
    history = history_of(tmp_path / "run")
    views = [line for line in history if line["ev"] == "view" and line["t"] > 50_000]
    left, back = (
        next(one["t"] for one in views if ("imu" in one["members"]) == there) for there in (False, True)
    )
    assert strikes(history, "restart") == [(left + 10_000, "imu")]
    assert strikes(history, "pause") == [(back + 1, "imu")]


def test_a_fault_follows_a_kind_of_frame(fly, six, history_of, tmp_path):
    faults = '{kind = "crash", node = "imu", at_ms = 50, restart_after_ms = 40}, '
    traced = fly(
        six, faults + '{kind = "pause", node = "that", after = {frame = "snapshot"}, for_ms = 0.1}', "--trace"
    )
    first = next(line.split() for line in traced.stdout.splitlines() if " snapshot " in line)
    ((at, node),) = strikes(history_of(tmp_path / "run"), "pause")
    assert 0 < at - float(first[1]) < 5 and node == first[5]


def test_the_history_does_not_depend_on_how_the_run_is_paced(kestrel, fly, marking, environment, tmp_path):
    faults = [
        AT_A_MARK.replace("}, ", "}, at_ms = 20, nth = 7, "),
        '{kind = "burst", frames = 2, after = {view = "shrinks"}}',
        '{kind = "pause", node = "that", after = {frame = "snapshot"}, for_ms = 0.3}',
        '{kind = "pause", node = "any", after = {submit = "fc-a.thrust"}, at_ms = 200, for_ms = 0.2}',
    ]
    injected = (
        "--inject",
        '{kind = "bus_down", bus = "b", after = {reached = "armed"}, at_ms = 250, delay_ms = 3}',
    )
    fly(marking, ", ".join(faults), *injected)
    for manner in ["--eager"], ["--realtime"], ["--transport", "socket"], ["--every-bit"]:
        fly(marking, ", ".join(faults), *injected, *manner, out="other")
        kestrel("diff", tmp_path / "run", tmp_path / "other")
    kestrel("replay", tmp_path / "run", "--out", tmp_path / "again", env=environment)
    kestrel("diff", tmp_path / "run", tmp_path / "again")


def test_a_resume_counts_afresh_and_replays(kestrel, fly, marking, history_of, environment, tmp_path):
    for more in [], ["--resume"]:
        fly(marking, AT_A_MARK.replace("}, ", "}, at_ms = 50, "), *more)
    assert [node for _, node in strikes(history_of(tmp_path / "run"), "crash")] == ["camera"] * 2
    kestrel("replay", tmp_path / "run", "--out", tmp_path / "again", env=environment)
    kestrel("diff", tmp_path / "run", tmp_path / "again")


@pytest.mark.parametrize(
    "after, words",
    [
        ('{reached = "armed"}', "never struck"),
        ('{frame = "vouchh"}', "of the kinds"),
        ('{submit = "imu.rates"}, nth = 1000', "1000 times"),
        ('{submit = "imu.rates"}, delay_ms = 400', "in time"),
        ('{submit = "imu.rates"}, at_ms = 400', "in time"),
    ],
)
def test_a_trigger_that_never_fires_fails_the_run_for_good(kestrel, fly, six, tmp_path, after, words):
    said = fly(six, f'{{kind = "power_cycle", after = {after}}}', "--in-process", status=1).stdout
    assert "NOT TRIED" in said and words in said
    kestrel("check", tmp_path / "run", status=1)
    kestrel("report", tmp_path / "run", status=None)
    fly(six, "", "--in-process", "--resume", status=1)


def test_a_fleet_fails_likewise_and_a_campaign_if_no_run_fires(fly, six, tmp_path):
    rare = '{kind = "burst", frames = 1, after = {view = "shrinks"}}'
    fly(six, rare, "--vehicles", 2, command="fleet", out="fleet", status=1)
    fly(six, rare, "--seeds", 3, "--no-random-faults", command="campaign", out="none", status=1)
    fly(six, rare, "--seeds", 12, "--kinds", "crash,flip", "--within-bound", command="campaign", out="some")
    assert 0 < summary_of(tmp_path / "some")["unfired_runs"] < 12


def test_a_campaigns_failure_keeps_its_trigger_and_replays(kestrel, fly, marking, environment, tmp_path):
    program = tmp_path / "heater.py"
    program.write_text(
        program.read_text().replace('reached("started")', 'check(self.node.life == 1, "reborn")')
    )
    fly(marking, AT_A_MARK, "--seeds", 1, "--no-random-faults", command="campaign", status=1)
    assert summary_of(tmp_path / "run")["reached"]["armed"] > 0
    (saved,) = (tmp_path / "run/failures").iterdir()
    assert 'after = {reached = "armed"}' in (saved / "scenario.toml").read_text()
    files = saved / "vehicle.toml", saved / "scenario.toml"
    assert "reborn" in kestrel("run", *files, "--out", saved / "run", env=environment, status=1).stdout


@pytest.mark.parametrize(
    "keys, words",
    [
        ('node = "that"', "`after`"),
        ('node = "imu", nth = 2', "needs after"),
        ('node = "imu", after = "armed"', "table"),
        ('node = "imu", after = {}', "one event"),
        ('node = "imu", after = {reached = "a", view = "grows"}', "one event"),
        ('node = "imu", after = {reachd = "a"}', "reachd"),
        ('node = "imu", after = {submit = "nothing"}', "no stream"),
        ('node = "imu", after = {view = "changes"}', "shrinks"),
        ('node = "imu", after = {view = "grows"}, nth = 0', "nth"),
        ('node = "imu", after = {view = "grows"}, at_power_on = true', "either"),
    ],
)
def test_a_trigger_that_makes_no_sense_is_refused(fly, six, keys, words):
    assert words in fly(six, f'{{kind = "crash", {keys}}}', status=2).stderr


def test_python_writes_a_trigger(binary, environment, six, history_of, tmp_path):
    script = f"""import kestrel
crash = kestrel.Fault("crash", node="that", after={{"submit": "imu.rates"}})
with kestrel.Simulation("{six}", out="{tmp_path}/run", faults=[crash], duration_s=0.1) as flight:
    assert flight.wait().promises_held
"""
    subprocess.run(["/usr/bin/python3", "-c", script], env=environment | {"KESTREL": binary}, check=True)
    assert [node for _, node in strikes(history_of(tmp_path / "run"), "crash")] == ["imu"]


def test_inject_takes_a_trigger(kestrel, binary, six, history_of, tmp_path):
    run = ["run", six, "--duration", 3600, "--realtime", "--out", tmp_path / "run"]
    with Running(binary, run, tmp_path / "run", tmp_path / "log") as live:
        live.wait_for_view(6)
        kestrel("inject", tmp_path / "run", "crash", "node=that", 'after={submit = "imu.rates"}', "nth=2")
        live.wait_for_view(5)
        live.interrupt()
    assert [node for _, node in strikes(history_of(tmp_path / "run"), "crash")] == ["imu"]

"""A campaign forgets no failure that it has seen, and swaps none for another."""

import re
import sys

import pytest
from runs import summary_of
from sketches import fault, write_scenario

VEHICLE = """bound = {crashes = 1}
classes = {control = DEADLINE, bulk = 100}
node = [
  {name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
  {name = "spare"}, {name = "unit"PROGRAM},
]
stream = [
  {name = "idle", sender = "spare", class = "control", bytes = 4, period_ms = 100},
  {name = "arm", sender = "a", class = "bulk", bytes = 1, period_ms = 100, ground = true},
  {name = "out", sender = "unit", class = "control", bytes = 1, period_ms = 50},
]
"""
NO_TIME = "--minutes", 1e-9  # for more than one run


@pytest.fixture
def campaign(kestrel, environment, tmp_path):
    def run(*words, body=None, deadline=20, more="", status=1, out="out", env=environment):
        program = ', program = ["unit.py"]' if body else ""
        text = VEHICLE.replace("DEADLINE", str(deadline)).replace("PROGRAM", program)
        (tmp_path / "vehicle.toml").write_text(text + more)
        head = f"#!{sys.executable} -S\nimport kestrel, os\nfrom kestrel import MS\n"
        (tmp_path / "unit.py").write_text(
            f"{head}class Unit(kestrel.Application):{body}\nkestrel.run(Unit())"
        )
        (tmp_path / "unit.py").chmod(0o755)
        return kestrel("campaign", "vehicle.toml", *words, "--out", out, cwd=tmp_path, env=env, status=status)

    return run


MARKS = """
    def on_start(self):
        self.node.set_timer(50 * MS)
    def on_timer(self):
        self.node.check(self.node.now_ns < 1000 * MS, "it is late in the day")
        self.node.reached("mark")
        self.node.set_timer(self.node.now_ns + 3950 * MS)
"""


@pytest.mark.parametrize("seeds", [("--seed", 3, "--seeds", 1), ("--seed", 129, "--jobs", 1, *NO_TIME)])
def test_a_failed_rehearsal_fails_the_campaign(campaign, tmp_path, seeds):
    said = campaign(
        "--around", "mark", "--kinds", "flip", "--duration", 4.1, "--examples", 0, *seeds, body=MARKS
    ).stdout
    assert "it is late in the day" in said and not summary_of(tmp_path / "out")["programs_passed"]


def test_a_trigger_that_only_the_drawn_faults_fire_counts_as_tried(campaign, tmp_path):
    burst = '[[fault]]\nkind = "burst"\nframes = 1\nafter = {view = "shrinks"}\n'
    (tmp_path / "scenario.toml").write_text("duration_s = 3\n" + burst)
    campaign("scenario.toml", "--around", "mark", "--kinds", "crash", "--seeds", 4, body=MARKS, status=0)
    assert summary_of(tmp_path / "out")["unfired_runs"] < 4


AIMED = "--around", "stream:out", "--duration", 0.3, "--examples", 0


def test_a_timed_campaign_goes_on_from_the_runs_that_it_had_finished(campaign, tmp_path):
    campaign(*AIMED, "--seeds", 10, deadline=0.1, out="whole")
    for runs in range(1, 4):
        campaign(*AIMED, "--seeds", 10, *NO_TIME, deadline=0.1)
        assert summary_of(tmp_path / "out")["runs"] == runs
    campaign(*AIMED, "--seeds", 10, deadline=0.1)
    assert summary_of(tmp_path / "out") == summary_of(tmp_path / "whole")


def test_a_pool_keeps_to_its_minutes_and_goes_on_likewise(campaign, make_pool, tmp_path):
    campaign(*AIMED, "--seeds", 10, deadline=0.1, out="whole")
    pool = make_pool()
    pool.servers[0].start(cores=1)
    for runs, more in (1, NO_TIME), (2, NO_TIME), (10, ()):
        campaign(*AIMED, "--seeds", 10, "--pool", *more, deadline=0.1, env=pool.environment)
        assert summary_of(tmp_path / "out")["runs"] == runs
    assert summary_of(tmp_path / "out") == summary_of(tmp_path / "whole")


@pytest.mark.parametrize("old, new", [('{"item"', 'x"item"'), ('"failed_runs":1', '"failed_runs":0')])
def test_a_damaged_line_is_not_excused_by_a_lack_of_time(campaign, kestrel, tmp_path, old, new):
    words = "--duration", 0.3, "--examples", 0, "--jobs", 1, "--seeds", 9, "--no-random-faults", *NO_TIME
    campaign(*words, deadline=0.1)
    ledger = tmp_path / "out/shard-1-of-1.jsonl"
    ledger.write_text(ledger.read_text().replace(old, new))
    assert "INCOMPLETE" in kestrel("merge", tmp_path / "out", status=2).stdout
    assert "is damaged" in campaign(*words, deadline=0.1, status=2).stderr


FORGETS = """
    armed = False
    def on_start(self):
        self.has_rebooted = os.path.exists("booted") or open("booted", "w").close()
        self.node.set_timer(300 * MS)
    def on_deliver(self, message):
        self.armed |= message.stream == "arm"
    def on_timer(self):
        self.node.check(self.armed, WORDS)
"""


@pytest.mark.parametrize("otherwise", ["no command has come", "it has forgotten"])
def test_shrinking_keeps_the_failure_and_the_commands(campaign, tmp_path, otherwise):
    faults = fault("send", 10, stream="arm", data="01"), fault("crash", 100, node="unit", restart_after_ms=10)
    body = FORGETS.replace("WORDS", f'"it has forgotten" if self.has_rebooted else "{otherwise}"')
    scenario = write_scenario(tmp_path, 0.35, *faults)
    said = campaign(scenario, "--no-random-faults", "--seeds", 1, body=body).stdout
    assert "it has forgotten\n    2 faults" in said


def test_shrinking_does_not_take_one_check_for_another(campaign, tmp_path):
    body = """
    def on_start(self):
        self.node.check(not os.path.exists("booted"), "it has rebooted")
        open("booted", "w")
        self.node.set_timer(105 * MS)
    def on_timer(self):
        self.node.check(False, "it has not been updated")
    """
    scenario = write_scenario(tmp_path, 0.35, fault("crash", 100, node="unit", restart_after_ms=10))
    assert (
        "it has rebooted\n    1 faults"
        in campaign(scenario, "--no-random-faults", "--seeds", 1, body=body).stdout
    )


def test_a_vehicle_that_has_a_state_is_shrunk(campaign):
    state = 'state = [{name = "m", replicas = ["a", "b", "c"], bytes = 8, inputs = ["out"], class = "bulk"}]'
    said = campaign("--no-random-faults", "--duration", 0.3, "--seeds", 1, deadline=0.1, more=state).stdout
    assert re.search(r"0 faults, 4 nodes and 1 streams", said)

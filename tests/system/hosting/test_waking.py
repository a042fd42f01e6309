"""A program that says that it never reacts, and does. Its history must not depend on how it is woken."""

import json

import pytest
from known import known_breach

REACTS_AFTER_ALL = """
    reacts = False
    def on_deliver(self, message):
        if message.stream == "thermometer.reading":
            self.node.submit("heater.state", b"1")
    """

SLOW_AND_QUIET = """
    bitrate = 125000
    bound = {crashes = 1, removal_ms = 160}
    classes = {slow = 200}
    node = [
        {name = "a", role = "computer"},
        {name = "b", role = "computer"},
        {name = "c", role = "computer"},
        {name = "heater", program = ["./heater.py"]},
    ]
    [[stream]]
    name = "thermometer.reading"
    sender = "a"
    class = "slow"
    bytes = 8
    period_ms = 200
    offset_ms = 100
    [[stream]]
    name = "heater.state"
    sender = "heater"
    class = "slow"
    bytes = 1
    period_ms = 200
    min_gap_ms = 50
    """


@pytest.fixture
def vehicle(heater):
    vehicle = heater(REACTS_AFTER_ALL)
    # Out of step with the beats, so that not every reading comes with the one that wakes the heater.
    vehicle.write_text(vehicle.read_text().replace("period_ms = 500", "period_ms = 47"))
    return vehicle


def test_its_submits_keep_their_deadline(kestrel, vehicle, environment, tmp_path):
    kestrel("run", vehicle, "--duration", 0.7, "--out", tmp_path / "run", env=environment)


@pytest.mark.known_failure(
    "the wait for a wake can outlast a deadline", "timeliness/deadline", "timeliness/flagged-late"
)
def test_its_first_submit_keeps_its_deadline_too(kestrel, failures_of, vehicle, environment, tmp_path):
    late, text = [], "consent = false\n" + vehicle.read_text()  # which would hide it, by a shorter delivery
    for offset_ms in range(100, 700, 47):
        vehicle.write_text(text.replace("offset_ms = 100", f"offset_ms = {offset_ms}"))
        run = "run", vehicle, "--duration", 0.7, "--out", tmp_path / "run"
        failures_of(kestrel(*run, env=environment, status=None), tmp_path / "run")
        late.append(json.loads((tmp_path / "run/summary.json").read_text())["late"])
    assert max(late) <= 1
    with known_breach():
        assert not any(late)


@pytest.mark.parametrize("way", ["", "--transport tcp", "--realtime"])
def test_its_submits_wait_for_its_next_wake_in_every_mode(kestrel, vehicle, environment, tmp_path, way):
    def fly(out, *options):
        kestrel("run", vehicle, "--duration", 0.7, "--out", out, *options, env=environment, status=None)
        summary = json.loads((out / "summary.json").read_text())
        # The wait counts towards the deadline of the answers, and nothing else may break.
        breaches = [(name, one) for name, promise in summary["promises"].items() for one in promise["first"]]
        assert all(name == "timeliness" and "heater.state #" in one["what"] for name, one in breaches)
        assert (
            len({one["what"].split()[1] for _, one in breaches}) == summary["late"]
        )  # one may fail two checks
        assert len({(one["check"], one["what"].split()[1]) for _, one in breaches}) == summary["violations"]
        assert summary["violations"] <= 3 and summary["max_latency_us"]["control"] < 20_000
        assert summary["program_failures"] == [] and summary["accepted"] == summary["submitted"]
        assert summary["submitted"] >= 4 and summary["counters"]["held_commands"] > 0
        return kestrel("history", out).stdout, kestrel("log", out).stdout

    assert fly(tmp_path / "lazy", *way.split()) == fly(tmp_path / "eager", "--eager")


def test_a_submit_that_still_waits_for_a_wake_as_the_run_ends_gets_its_outcome(
    kestrel, heater, environment, tmp_path
):
    """On a slow, quiet bus the node sleeps for longer than the others take to settle."""
    vehicle = heater(REACTS_AFTER_ALL)
    vehicle.write_text(SLOW_AND_QUIET)
    kestrel("run", vehicle, "--duration", 0.33, "--out", tmp_path / "run", env=environment)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert summary["accepted"] == summary["submitted"] >= 4 and summary["counters"]["held_commands"] > 0

"""A Python program is called only for the messages that it wants, and its history is the same."""

import re

import pytest
from runs import summary_of

PRINTS = "def on_deliver(self, message): print(message.position)"
SENDS = """
def on_start(self): self.node.set_timer(20 * kestrel.MS)
def on_timer(self): self.node.submit("heater.state", b"1"); {}
"""


@pytest.fixture
def play(kestrel, heater, environment, history_of, tmp_path):
    """Gives the numbers that the heater printed, and its lines of the history."""

    def run(body, status=0):
        vehicle, out = heater(body), tmp_path / "run"
        bursts = vehicle.read_text().replace("period_ms = 500\noffset_ms = 100", "period_ms = 3\nburst = 4")
        vehicle.write_text(bursts)
        kestrel("run", vehicle, "--duration", 0.1, "--out", out, env=environment, status=status)
        printed = re.findall(r"out: (\d+)", (out / "logs/heater.log").read_text())
        return list(map(int, printed)), [line for line in history_of(out) if line.get("node") == "heater"]

    return run


def positions(lines, wanted=lambda line: True):
    return [line["pos"] for line in lines if line["ev"] == "deliver" and wanted(line)]


def test_it_is_told_just_the_streams_that_it_names(play):
    everything, history = play(SENDS.format("") + PRINTS)
    told, same = play(SENDS.format("") + "listens_to = ['heater.state']\n" + PRINTS)
    assert everything == positions(history) and same == history
    assert told == positions(history, lambda line: line["stream"] == "heater.state") and len(told) == 1


def test_its_history_ends_with_the_message_that_it_dies_of(play):
    dies = "listens_to = ['heater.state']\ndef on_deliver(self, message): os.kill(os.getpid(), 9)"
    *_, last, crash = play(SENDS.format("") + dies)[1]
    assert (last["ev"], last["stream"], crash["kind"]) == ("deliver", "heater.state", "crash")


def test_a_callback_may_give_it_an_on_deliver(play):
    told, history = play(SENDS.format("self.on_deliver = lambda message: print(message.position)"))
    since = [line["ev"] for line in history].index("submit")
    assert told == positions(history[since:]) and positions(history[:since])


@pytest.mark.parametrize("names, cause", [("['no.such']", "no.such"), ("'heater.state'", "not one name")])
def test_a_wrong_list_is_named(play, tmp_path, names, cause):
    play(f"listens_to = {names}", status=1)
    assert cause in summary_of(tmp_path / "run")["program_failures"][0]["error"]


def test_a_message_that_it_keeps_does_not_change(play):
    keeps = "kept = []\ndef on_deliver(self, message): self.kept += [message] * (message.position % 2)"
    told, history = play(SENDS.format("[print(one.position) for one in self.kept]") + keeps)
    until = [line["ev"] for line in history].index("submit")
    assert told == positions(history[:until], lambda line: line["pos"] % 2) and len(told) > 2

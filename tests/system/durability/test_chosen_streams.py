"""A replay takes no more of the buses than it must: only its chosen streams, and what its own disk lacks."""

import json
import sys

import pytest
from runs import json_lines, summary_of
from test_fetching import crash, power_cycle

# With so many streams, a choice has two words.
VEHICLE = """
bound = {crashes = 1}
hardware = {%s}
classes = {control = 20}
node = [%s]
stream = [{name = "ping", sender = "sonar", class = "control", bytes = 100, period_ms = 3}, %s]
"""
RARE = [
    f'{{name = "s{n}", sender = "sonar", class = "control", bytes = 4, period_ms = 400}}' for n in range(40)
]
# It makes one replay after another, from 1.5 s on, and notes how long each took.
ASKER = """#!{python}
import json, kestrel

class Asker(kestrel.Application):
    end, left, answers = 0, {choices}, []

    def on_start(self):
        self.node.set_timer(1500 * kestrel.MS)
    def on_deliver(self, message):
        self.end = message.position
    def on_timer(self):
        self.answers.append({{"end": self.end, "entries": [], "final": True, "ms": -self.node.now_ns / 1e6}})
        assert self.node.replay(0, self.end, streams=self.left.pop(0))
    def on_fetched(self, entry):
        self.answers[-1]["entries"].append([entry.position, getattr(entry, "data", b"").hex()])
    def on_provisional(self, position):
        self.answers[-1]["final"] = False
    def on_fetch_done(self):
        self.answers[-1]["ms"] += self.node.now_ns / 1e6
        json.dump(self.answers, open("{answers}", "w"))
        if self.left:
            self.on_timer()

kestrel.run(Asker())
"""


@pytest.fixture
def replay(kestrel, environment, tmp_path):
    """replay(ASKER, CHOICES, FAULTS...) checks each answer against the log, and gives how long each took."""

    def run(asker, choices, *faults, hardware="", status=0):
        answers, program = tmp_path / "answers.json", tmp_path / "asker.py"
        program.write_text(ASKER.format(python=sys.executable, choices=choices, answers=answers))
        program.chmod(0o755)
        roles = {"a": "computer", "b": "computer", "c": "computer", "sonar": "unit", "panel": "unit"}
        programs = {asker: ', program = ["./asker.py"]'}
        nodes = [
            f'{{name = "{name}", role = "{role}"{programs.get(name, "")}}}' for name, role in roles.items()
        ]
        (tmp_path / "vehicle.toml").write_text(VEHICLE % (hardware, ", ".join(nodes), ", ".join(RARE)))
        (tmp_path / "faults.toml").write_text(f"duration_s = 2.5\nfault = [{', '.join(faults)}]")
        kestrel(
            "run", "vehicle.toml", "faults.toml", "--out", "run", cwd=tmp_path, env=environment, status=status
        )
        if status != 0:
            return summary_of(tmp_path / "run")["program_failures"]
        log = json_lines(kestrel("log", tmp_path / "run").stdout)
        given = json.loads(answers.read_text())
        for streams, answer in zip(choices, given, strict=True):
            wanted = (line for line in log if streams is None or line.get("stream") in streams)
            assert answer["entries"] == [
                [one["pos"], one.get("data", "")] for one in wanted if one["pos"] < answer["end"]
            ]
            assert answer["final"] and (answer["entries"] or not streams)
        return [answer["ms"] for answer in given]

    return run


CHOICES = [["s1", "s38"], ["s0"], [], ["s31", "s32", "s2"]]


@pytest.mark.parametrize("faults", [[], [power_cycle(700)], [crash("a", 1503, 30)]])
def test_only_the_chosen_streams_cross_the_buses(replay, faults):
    """All of the log would take two seconds."""
    assert max(replay("panel", CHOICES, *faults)) < 200


def test_a_computer_reads_its_own_disk(replay):
    assert max(replay("b", [None, *CHOICES], power_cycle(700))) < 200


@pytest.mark.parametrize("hardware", ["", "cross_link_mbit_s = 100"])
def test_a_computer_asks_the_others_for_what_its_disk_lacks(replay, hardware):
    replay("b", CHOICES, crash("b", 1400, 10, "empty"), hardware=hardware)


@pytest.mark.parametrize("streams, words", [("s1", "not one name"), (["s1", "t"], "no stream is named t")])
def test_a_wrong_choice_is_named(replay, streams, words):
    assert words in replay("panel", [streams], status=1)[0]["text"]

"""A final `fetch_latest` has all that was accepted before the call, and no fetch waits beside an idle bus."""

import re
import shutil
import sys
from typing import NamedTuple

import pytest
from runs import json_lines, summary_of
from sketches import crash, fault, stream, tables, write_scenario

# It makes its call at the first view or timer from `at_ms` on, and again `again_ms` after each answer.
READER = """#!{python}
import kestrel

class Reader(kestrel.Application):
    listens_to, end = [], None

    def on_view(self, view):
        if self.end is None and self.node.life >= {life}:
            self.end = view.position
            self.node.set_timer(max(self.node.now_ns, int({at_ms} * kestrel.MS)))
    def on_timer(self):
        self.asked_ns, self.count, self.newest, self.final = self.node.now_ns, 0, -1, 1
        assert self.node.{call}
        self.node.reached("call")
    def on_fetched(self, entry):
        self.count, self.newest = self.count + 1, max(self.newest, entry.position)
    def on_provisional(self, position):
        self.final = 0
    def on_fetch_done(self):
        took_ms = (self.node.now_ns - self.asked_ns) // kestrel.MS
        print("answer", took_ms, self.count, self.newest, self.final, flush=True)
        if {again_ms}:
            self.node.set_timer(self.node.now_ns + {again_ms} * kestrel.MS)

kestrel.run(Reader())
"""


class Answer(NamedTuple):
    took_ms: int
    entries: int
    newest: int
    final: int


def reader(call, at_ms=0, again_ms=0, life=1):
    return READER.format(python=sys.executable, call=call, at_ms=at_ms, again_ms=again_ms, life=life)


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    """Flies computers c0, c1... and a sensor `imu`. `programs` are by node. Gives each one's answers."""

    def run(programs, streams, seconds, *faults, computers=3, head="", deadline_ms=50, seed=1):
        nodes = {f"c{seat}": {"role": "computer"} for seat in range(computers)} | {"imu": {}}
        for name, text in programs.items():
            (tmp_path / f"{name}.py").write_text(text)
            (tmp_path / f"{name}.py").chmod(0o755)
            nodes.setdefault(name, {})["program"] = [f"./{name}.py"]
        (tmp_path / "vehicle.toml").write_text(
            f"{head}\nbound.crashes = 1\nclasses.control = {deadline_ms}\n"
            + tables("node", [{"name": name} | rest for name, rest in nodes.items()])
            + tables("stream", streams)
        )
        files = tmp_path / "vehicle.toml", write_scenario(tmp_path, seconds, *faults, seed=seed)
        shutil.rmtree(tmp_path / "run", ignore_errors=True)
        result = kestrel("run", *files, "--out", tmp_path / "run", env=environment, status=None)
        assert result.returncode in (0, 1), result.stderr
        assert summary_of(tmp_path / "run")["program_failures"] == []
        said = {name: (tmp_path / f"run/logs/{name}.log").read_text() for name in programs}
        return {
            name: [Answer(*map(int, line.split())) for line in re.findall(r"answer (.*)", text)]
            for name, text in said.items()
        }

    return run


@pytest.mark.parametrize("computers", [3, 5])
@pytest.mark.parametrize(
    "adapter, halt",
    [
        ("gates", fault("crash", 800, restart_after_ms=10, disk="empty")),
        ("stock", fault("crash", 890, restart_after_ms=9)),
    ],
    ids=["gates", "stock"],
)
def test_a_computer_that_was_cut_off_gives_no_stale_latest(
    fly, history_of, tmp_path, adapter, halt, computers
):
    """The second fault stops the group, so no vouch tells c0 that it is behind."""
    cuts = [fault("link_down", 400, node=f"c{seat}", for_ms=500) for seat in range(computers // 2)]
    for at_ms in 880, 898, 900.05, 903:
        (answer,) = fly(
            {"c0": reader("fetch_latest()", at_ms)},
            [stream("mode", "imu", 20)],
            2,
            *cuts,
            halt | {"node": f"c{computers - 1}"},
            computers=computers,
            head=f'hardware.adapter = "{adapter}"',
        )["c0"]
        (call,) = json_lines((tmp_path / "run/logs/marks.jsonl").read_text())
        accepts = [one for one in history_of(tmp_path / "run", "--event", "accept") if one["t"] < call["t"]]
        assert accepts[-1]["t"] > 700_000, "nothing was accepted during the cut"
        assert answer.final and answer.newest >= accepts[-1]["pos"], at_ms


def test_a_computers_latest_is_final_although_others_keep_surveying(fly):
    programs = {name: reader("fetch_latest()", 300, gap) for name, gap in (("c0", 5), ("x", 7), ("y", 11))}
    answers = fly(programs, [stream("rate", "imu", 2)], 20, head='hardware.adapter = "stock"')
    assert all(len(each) > 100 and all(answer.final for answer in each) for each in answers.values())


@pytest.mark.parametrize(
    "trouble",
    [
        crash("c2", 4500, restart_after_ms=5, every_ms=60),
        fault("link_down", 4500, node="c2", for_ms=25, every_ms=80),
    ],
    ids=["reboots", "cuts"],
)
def test_a_trickle_of_refills_holds_up_no_replay(fly, trouble):
    (answer,) = fly({"x": reader("replay(0, 900)", 5000)}, [stream("rate", "imu", 5)], 7, trouble)["x"]
    assert answer.entries == 900 and answer.took_ms < 1500


@pytest.mark.parametrize("reboot_ms", [2070, 2100, 2130, 2160])
def test_a_replay_goes_on_after_a_reboot_although_another_node_keeps_surveying(fly, reboot_ms):
    programs = {"x": reader("replay(0, self.end)", life=2), "y": reader("fetch_latest()", 0, 20, life=2)}
    faults = fault("power_cycle", 2000, for_ms=20), crash("c2", reboot_ms, restart_after_ms=20)
    (answer,) = fly(programs, [stream("rate", "imu", 2)], 5, *faults, deadline_ms=20)["x"]
    assert answer.entries > 900 and answer.took_ms < 1500


@pytest.mark.parametrize("computers, reaction_us", [(3, 400), (7, 300)])
def test_a_refill_starts_although_a_node_polls_without_rest(fly, tmp_path, computers, reaction_us):
    swap = fault("power_cycle", 700, for_ms=100, nodes=[f"c{computers - 1}"], disk="empty")
    for seed in range(1, 7):
        answers = fly(
            {"x": reader("fetch_latest()", 800, 1)},
            [stream(f"s{number}", "imu", 100) for number in range(40)],
            5,
            swap,
            computers=computers,
            head=f'hardware = {{adapter = "stock", reaction_us = {reaction_us}}}',
            deadline_ms=200,
            seed=seed,
        )
        summary = summary_of(tmp_path / "run")
        assert len(answers["x"]) > 2
        assert (summary["refills"]["whole"], summary["promises"]["recovery"]["verdict"]) == (1, "held"), seed


@pytest.mark.parametrize("mbit_s", [0.1, 0.2, 0.3])
def test_a_rebooted_computer_gets_the_latest_beside_a_slow_link(fly, mbit_s):
    (answer,) = fly(
        {"c0": reader("fetch_latest()", life=2)},
        [stream(f"s{number}", "imu", 250) for number in range(150)],
        9,
        crash("c0", 1000, restart_after_ms=2000),
        head=f"hardware.cross_link_mbit_s = {mbit_s}",
        deadline_ms=200,
    )["c0"]
    assert answer.entries == 150 and answer.took_ms < 3000

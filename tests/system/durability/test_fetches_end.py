"""Every fetch ends once the faults do, whichever of them it has met."""

import random
import sys

import pytest
from runs import summary_of
from sketches import crash, fault, write_scenario

FETCHER = """#!{python}
import kestrel

class Fetcher(kestrel.Application):
    reacts, end, turn = False, 0, 0

    def on_start(self):
        print("started", flush=True)
        self.rest()
    def on_deliver(self, message):
        self.end = message.position
    def on_timer(self):
        self.turn += 1
        first = max(self.end - 200, 0) if self.turn % 4 else 0
        if self.node.fetch_latest() if self.turn % 2 else self.node.replay(first, first + 200):
            print("asked", flush=True)
        else:
            self.rest()
    def on_fetch_done(self):
        print("done", flush=True)
        self.rest()
    def rest(self):
        if self.turn < 12:
            self.node.set_timer(self.node.now_ns + 20 * kestrel.MS)

kestrel.run(Fetcher())
"""


def draw_fault(draw):
    at, length = draw.uniform(50, 600), draw.choice([1, 5, 30, 120])
    computer = draw.choice(["fc-a", "fc-b", "fc-c"])
    node = draw.choice([computer, "x"])
    return draw.choice(
        [
            crash(node, at, restart_after_ms=length),
            crash("fc-b", at, restart_after_ms=length, disk=draw.choice(["empty", "old"])),
            fault("pause", at, node=node, for_ms=length),
            fault(draw.choice(["link_down", "bus_off", "babble"]), at, node=node, bus="both", for_ms=length),
            fault(draw.choice(["sync_fail", "disk_full"]), at, node=computer, for_ms=length),
            fault("bus_down", at, bus="both", for_ms=length),
            fault("power_cycle", at, for_ms=length),
        ]
    )


@pytest.mark.parametrize("seed", range(12))
def test_no_fetch_is_left_unfinished_after_random_faults(kestrel, environment, six, tmp_path, seed):
    program = tmp_path / "fetcher.py"
    program.write_text(FETCHER.format(python=sys.executable))
    program.chmod(0o755)
    nodes = "".join(f'\n[[node]]\nname = "{name}"\nprogram = ["{program}"]\n' for name in "xy")
    (tmp_path / "vehicle.toml").write_text(six.read_text() + nodes)
    draw = random.Random(seed)
    files = tmp_path / "vehicle.toml", write_scenario(tmp_path, 3, *(draw_fault(draw) for _ in range(8)))
    run = kestrel("run", *files, "--out", tmp_path / "run", env=environment, status=None)
    assert run.returncode in (0, 1), run.stderr
    summary = summary_of(tmp_path / "run")
    assert summary["program_failures"] == [] and summary["marks"]["snapshot"] + summary["group_restarts"] > 0
    for name in "xy":
        words = (tmp_path / f"run/logs/{name}.log").read_text().rpartition("started")[2].split()
        assert words.count("asked") == words.count("done") > 0

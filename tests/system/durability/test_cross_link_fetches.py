"""A computer's replays and fetches go over a cross-link, with the answers that the buses would give."""

import json
import sys

import pytest
from runs import json_lines
from sketches import crash, fault, write_scenario

PROGRAM = """#!{python}
import json, kestrel

class Reader(kestrel.Application):
    reacts, end, provisional = False, 0, None

    def on_start(self):
        self.got = []
        self.node.set_timer(1000 * kestrel.MS)
    def on_deliver(self, message):
        self.end = message.position
    def on_timer(self):
        self.asked_ns, self.asked_end = self.node.now_ns, self.end - 400
        assert self.node.{call}
    def on_fetched(self, message):
        self.got.append(message.position)
    def on_provisional(self, position):
        self.provisional = position
    def on_fetch_done(self):
        took_ms = (self.node.now_ns - self.asked_ns) / kestrel.MS
        with open({answer!r}, "w") as file:
            json.dump([took_ms, self.asked_end, self.provisional, self.got], file)

kestrel.run(Reader())
"""


@pytest.fixture
def fetch(kestrel, environment, six, tmp_path):
    """fetch(NODE, CALL, FAULT...) gives the ms that it took, where it was to end, and the positions given."""

    def run(node, call, *faults, seconds=1.3):
        program = tmp_path / "reader.py"
        program.write_text(PROGRAM.format(python=sys.executable, call=call, answer=str(tmp_path / "answer")))
        program.chmod(0o755)
        text = six.read_text().replace(f'name = "{node}"\n', f'name = "{node}"\nprogram = ["{program}"]\n')
        (tmp_path / "vehicle.toml").write_text(text + "\n[hardware]\ncross_link_mbit_s = 100\n")
        files = tmp_path / "vehicle.toml", write_scenario(tmp_path, seconds, *faults)
        kestrel("run", *files, "--out", tmp_path / "run", env=environment)
        took_ms, end, provisional, got = json.loads((tmp_path / "answer").read_text())
        assert provisional is None
        return took_ms, end, got

    return run


def positions_below(kestrel, run, end):
    lines = json_lines(kestrel("log", run).stdout)
    return [line["pos"] for line in lines if line["pos"] < end]


# A disk that is known to fail is not refilled, so its computer must ask the others.
LACKS_ALL = [
    crash("fc-c", 700, restart_after_ms=10, disk="empty"),
    fault("sync_fail", 700, node="fc-c"),
    fault("bus_down", 700, bus="link", for_ms=50),
]


@pytest.mark.parametrize(
    "node, faults, least_ms, most_ms",
    [
        ("fc-a", [], 2, 20),
        ("fc-c", [], 2, 20),
        ("fc-c", [fault("noise", 0, bus="link", frame_error_rate=0.1)], 2, 300),
        ("fc-c", [crash("fc-a", 1002)], 2, 300),
        ("fc-c", [fault("power_cycle", 300, for_ms=5)], 2, 100),
        ("fc-c", [crash("fc-a", 980, restart_after_ms=19, disk="empty")], 2, 300),
        ("fc-c", LACKS_ALL, 2, 20),
        ("fc-c", [*LACKS_ALL, fault("noise", 0, bus="link", frame_error_rate=0.1)], 2, 300),
        ("fc-c", [*LACKS_ALL, crash("fc-a", 1002, restart_after_ms=10)], 2, 300),
        ("fc-c", [*LACKS_ALL, fault("power_cycle", 300, for_ms=5)], 2, 100),
        ("fc-c", [*LACKS_ALL, fault("bus_down", 1003, bus="link")], 500, 3000),
    ],
    ids=[
        *("own disk", "another's", "losses", "its server dies", "two eras", "beside a refill"),
        *("linked", "linked with losses", "its linked server dies", "two eras linked", "cut halfway"),
    ],
)
def test_a_replay_of_a_second_of_log(fetch, kestrel, tmp_path, node, faults, least_ms, most_ms):
    took_ms, end, got = fetch(node, "replay(0, self.asked_end)", *faults, seconds=1 + most_ms / 1000)
    assert len(got) > 3000 and got == positions_below(kestrel, tmp_path / "run", end)
    assert least_ms < took_ms < most_ms


def test_the_latest_messages(fetch, kestrel, tmp_path):
    _, end, got = fetch("fc-c", "fetch_latest()")
    streams = {
        line["pos"]: line.get("stream") for line in json_lines(kestrel("log", tmp_path / "run").stdout)
    }
    assert sorted(streams[position] for position in got) == sorted(set(streams.values()) - {None})
    assert sorted(got)[1] > end

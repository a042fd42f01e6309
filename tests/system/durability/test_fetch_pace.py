"""A fetch ends on a busy bus and beside a refill, and costs that refill's vehicle no deadline."""

import re
import sys

import pytest
from inputs import VEHICLES
from known import known_breach
from runs import summary_of
from sketches import crash, fault, stream, write_scenario, write_vehicle


PANEL = """#!{python}
import kestrel

class Panel(kestrel.Application):
    reacts, end = False, 0

    def on_start(self):
        self.node.set_timer({first_ms} * kestrel.MS)
    def on_deliver(self, message):
        self.end = message.position
    def on_timer(self):
        self.asked_ns = self.node.now_ns
        assert self.node.{call}
    def on_fetch_done(self):
        print("took", (self.node.now_ns - self.asked_ns) // kestrel.MS, flush=True)
        self.node.set_timer(self.node.now_ns + 300 * kestrel.MS)

kestrel.run(Panel())
"""


@pytest.fixture
def fetch_often(kestrel, environment, tmp_path):
    """A node is added that fetches 300 ms after its last fetch has ended. Gives the times of those, in ms."""

    def run(vehicle, call, first_ms, seconds, *faults):
        program = tmp_path / "panel.py"
        program.write_text(PANEL.format(python=sys.executable, call=call, first_ms=first_ms))
        program.chmod(0o755)
        (tmp_path / "vehicle.toml").write_text(f'{vehicle}\n[[node]]\nname = "x"\nprogram = ["{program}"]\n')
        files = tmp_path / "vehicle.toml", write_scenario(tmp_path, seconds, *faults)
        kestrel("run", *files, "--out", tmp_path / "run", env=environment, status=None)
        assert summary_of(tmp_path / "run")["program_failures"] == []
        return [int(ms) for ms in re.findall(r"took (\d+)", (tmp_path / "run/logs/x.log").read_text())]

    return run


def test_a_replay_does_not_wait_for_the_end_of_a_refill_that_presses(fetch_often, six):
    swap = crash("fc-a", 5000, restart_after_ms=20, disk="empty")
    flaps = fault("link_down", 5100, node="fc-c", for_ms=3, every_ms=150)
    took = fetch_often(six.read_text(), "replay(self.end - 60, self.end - 20)", 5600, 9, swap, flaps)
    assert len(took) >= 2 and max(took) < 1500


READER = """#!{python}
import kestrel

class Reader(kestrel.Application):
    listens_to, fetching = [], False

    def on_view(self, view):
        if not self.fetching and self.node.now_ns > 5000 * kestrel.MS:
            self.on_fetch_done()
    def on_fetched(self, entry):
        if entry.position % 20 == 0:
            print("got", self.node.now_ns // kestrel.MS, flush=True)
    def on_fetch_done(self):
        self.fetching = self.node.replay({first}, {first} + 200)

kestrel.run(Reader())
"""


@pytest.mark.parametrize(
    "mishap",
    [crash("b", 5500, restart_after_ms=50), fault("link_down", 5500, node="b", bus="both", for_ms=150)],
    ids=["restart", "cut"],
)
def test_a_reader_that_comes_back_in_a_refill_starves_no_other(kestrel, environment, tmp_path, mishap):
    for name, first in ("a", 0), ("b", 1000):  # so that no page serves both
        (tmp_path / f"{name}.py").write_text(READER.format(python=sys.executable, first=first))
        (tmp_path / f"{name}.py").chmod(0o755)
    streams = [stream(f"imu{i}", "imu", 1) for i in range(5)]
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["imu"], *streams)
    readers = "".join(f'[[node]]\nname = "{name}"\nprogram = ["{tmp_path / name}.py"]\n' for name in "ab")
    vehicle.write_text(vehicle.read_text() + readers)
    swap = crash("c2", 5000, restart_after_ms=50, disk="empty")
    kestrel(
        "run", vehicle, write_scenario(tmp_path, 9, swap, mishap), "--out", tmp_path / "run", env=environment
    )
    assert summary_of(tmp_path / "run")["refills"]["whole"] == 0
    for name in "ab":
        times = re.findall(r"got (\d+)", (tmp_path / f"run/logs/{name}.log").read_text())
        assert sum(7000 <= int(ms) < 9000 for ms in times) >= 2  # a page


def test_fetches_beside_one_swap_cost_no_deadline(fetch_often, root, tmp_path):
    swap = crash("fc-a", 1000, restart_after_ms=20, disk="empty")
    assert fetch_often((root / "vehicles/kestrel-9.toml").read_text(), "fetch_latest()", 1100, 4, swap)
    assert summary_of(tmp_path / "run")["promises"]["timeliness"]["verdict"] == "held"


def test_a_replay_ends_on_a_slow_bus_that_is_rarely_idle(fetch_often):
    """Its answers wait for longer than a lost one is awaited on an idle bus."""
    vehicle = (VEHICLES / "rarely-idle.toml").read_text()
    assert fetch_often(vehicle, "replay(self.end - 100, self.end)", 1000, 6)[0] < 2500


@pytest.mark.known_failure("a fetch ranks below all data")
def test_a_fetch_ends_on_a_bus_with_no_spare_time(fetch_often, six, tmp_path):
    raw = 'name = "raw"\nsender = "camera"\nclass = "bulk"\nbytes = 8\nperiod_ms = 3.6\nburst = 10\n'
    took = fetch_often(f"{six.read_text()}\n[[stream]]\n{raw}", "replay(self.end - 100, self.end)", 500, 2.5)
    assert summary_of(tmp_path / "run")["bus_load"]["a"] > 0.99
    with known_breach():
        assert took and took[0] < 2000  # the data stops then

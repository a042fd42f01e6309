"""Every accept has f+1 copies that a real sync has covered, by the system calls that the computers make."""

import os
import struct
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

import pytest
from preload import preload
from sketches import crash, write_scenario

SCENARIO = """
duration_s = 4
fault = [
  {kind = "crash", node = "leader", restart_after_ms = 30, at_ms = 300, every_ms = 403.7},
  {kind = "crash", node = "fc-b", restart_after_ms = 5, at_ms = 450, every_ms = 611.3},
]
"""
PROGRAM = """
def on_start(self):
    self.node.set_timer(self.node.now_ns + 2 * kestrel.MS)
def on_timer(self):
    self.node.submit("heater.state", b"1")
    self.on_start()
def on_accept(self, stream, n, position, late):
    os.write(log, b"A %d\\n" % position)
"""


def blocks_in(data, offset):
    """{offset: positions} of the blocks that one write starts with."""
    found, at = {}, 0
    while data.startswith(b"KLOG", at):
        size, kind = struct.unpack_from("<I10xH", data, at + 4)
        if kind == 0:
            first, entry, count = struct.unpack_from("<Q", data, at + 32)[0], at + 40, 0
            while entry < at + size:
                entry, count = entry + 2 + (data[entry + 1] >> 4), count + 1
            found[offset + at] = range(first, first + count)
        at += size
    return found


class Segment:
    """As on Linux, a failed sync forgets what it had to write, and a later one does not write that."""

    def __init__(self, held):
        self.held, self.dirty, self.syncing, self.durable = held, {}, {}, {}

    def cut(self, size):
        for blocks in self.dirty, self.syncing, self.durable:
            for offset in [offset for offset in blocks if offset >= size]:
                positions = blocks.pop(offset)
                if blocks is self.durable:
                    self.held.subtract(positions)

    def end_sync(self, ok):
        for offset, positions in self.syncing.items() if ok else ():
            self.held.subtract(self.durable.get(offset, ()))
            self.held.update(positions)
            self.durable[offset] = positions
        self.syncing = {}


def copies_at_each_accept(log):
    disks, segments, copies, failures = defaultdict(Counter), {}, Counter(), 0
    for what, subject, *rest in map(str.split, log.open()):
        if what == "A":
            copies[sum(held[int(subject)] > 0 for held in disks.values())] += 1
            continue
        segment = segments.setdefault(subject, Segment(disks[os.path.dirname(subject)]))
        if what == "W":
            segment.dirty |= blocks_in(bytes.fromhex(rest[1]), int(rest[0]))
        elif what == "T":
            segment.cut(int(rest[0]))
        elif what == "B":
            segment.syncing, segment.dirty = segment.syncing | segment.dirty, {}
        else:
            segment.end_sync(what == "S")
            failures += what == "F"
    return copies, failures


@pytest.mark.parametrize(
    "failing",
    [{}, {"FAIL_FSYNC": "100"}, {"FAIL_FDATASYNC": "30"}, {"FAIL_FSYNC": "50", "FAIL_FDATASYNC": "10"}],
    ids=lambda failing: "-".join(failing) or "none",
)
@pytest.mark.parametrize("seed", range(1, 4))
def test_no_accept_comes_before_its_copies_are_really_synced(
    kestrel, heater, environment, tmp_path, failing, seed
):
    spy, log, scenario = tmp_path / "spy.so", tmp_path / "calls", tmp_path / "scenario.toml"
    source = Path(__file__).parents[1] / "shims/sync_spy.cpp"
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", spy], check=True)
    scenario.write_text(SCENARIO)
    vehicle = heater(PROGRAM, f"log = os.open('{log}', os.O_WRONLY | os.O_APPEND | os.O_CREAT)")
    vehicle.write_text(vehicle.read_text().replace("period_ms = 500", "period_ms = 2"))
    spied = environment | failing | {"LD_PRELOAD": str(spy), "SPY_LOG": str(log), "SPY_SEED": str(seed)}
    kestrel("run", vehicle, scenario, "--out", tmp_path / "run", env=spied)
    copies, failures = copies_at_each_accept(log)
    assert bool(failures) == bool(failing)
    assert copies.total() > 1000 and min(copies) >= 2, copies


def test_a_restart_does_not_move_the_date_of_a_real_failure(kestrel, history_of, six, tmp_path):
    """The failure is dated from the first quiet sync that it covers, up to 30 ms before it is found."""
    failing = os.environ | preload("two_bad_disks", tmp_path) | {"FAILING": "fdatasync", "GOOD_CALLS": "12"}

    def first_failure_ms(restart_ms):
        scenario = write_scenario(tmp_path, 0.6, crash("camera", 10, restart_after_ms=restart_ms - 10))
        kestrel("run", six, scenario, "--out", tmp_path / "run", env=failing, status=None)
        faults = history_of(tmp_path / "run", "--event", "fault")
        return min(line["t"] for line in faults if line["kind"] == "sync_fail") / 1000

    undisturbed = first_failure_ms(590)
    assert 50 < undisturbed < 500
    assert [first_failure_ms(undisturbed + later) for later in (10, 15, 20)] == [undisturbed] * 3

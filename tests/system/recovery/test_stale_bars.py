"""A disk that is full around the end of an era must not bar what has been accepted."""

import shutil
import subprocess

import pytest
from known import known_breach
from running import HANG_S
from sketches import crash, fault, stream, write_scenario, write_vehicle

LOST = "durability/lost"


@pytest.fixture
def vehicle(tmp_path):
    streams = stream("setting", "unit", 20, "slow", ground=True), stream("tick", "unit", 10, "slow")
    return write_vehicle(tmp_path, "abc", ["unit"], *streams)


def send(at_ms, n):
    return fault("send", at_ms, stream="setting", data=f"{n:016x}")


def swap(node, at_ms, disk="empty"):
    return crash(node, at_ms, restart_after_ms=5, disk=disk)


@pytest.mark.known_failure("old-full-disk-bars-accepted-messages", LOST, "recovery/refill-time")
def test_an_old_disk_that_is_full_bars_no_accepted_message(simulate, vehicle, tmp_path):
    faults = [send(100, 1), fault("disk_full", 300, node="c", for_ms=905), send(900, 2)]
    faults += [swap("b", 1000, "old"), fault("disk_full", 1000, node="b", for_ms=205)]
    faults += [fault("power_cycle", 1200, for_ms=10), crash("a", 1210.01, restart_after_ms=600)]
    summary = simulate(vehicle, write_scenario(tmp_path, 5, *faults, swap("a", 3800)), judged=False)
    with known_breach():
        assert not summary["promises"]["durability"]["first"]


@pytest.mark.known_failure("unsynced-bar-voids-an-accepted-message", "recovery/refill-time")
def test_a_bar_that_waits_for_a_full_disk_voids_no_accepted_message(
    binary, kestrel, failures_of, vehicle, tmp_path
):
    run, shelf, disk = tmp_path / "run", tmp_path / "shelf", tmp_path / "run/disks/node-02"
    faults = [send(100, 1), *(fault("sync_fail", 300, node=node, for_ms=105) for node in "bc"), send(350, 2)]
    faults += [fault("link_down", 399, node="unit", for_ms=700), crash("a", 400, restart_after_ms=510)]
    faults += [crash(node, 400, restart_after_ms=10) for node in "bc"]
    faults += [fault("disk_full", 600, node="b", for_ms=1200), swap("c", 900)]
    words = binary, "run", vehicle, write_scenario(tmp_path, 3, *faults), "--out", run, "--stop-at", "0.89"
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as first:
        try:
            next(line for line in first.stderr if "stopped at" in line)
            shutil.copytree(disk, shelf)
            kestrel("continue", run)
            first.communicate(timeout=HANG_S)
        finally:
            first.kill()
    assert first.returncode == 0
    shutil.rmtree(disk)
    shelf.rename(disk)
    swaps = write_scenario(tmp_path, 3, swap("a", 800), swap("b", 1600))
    failed = failures_of(kestrel("run", vehicle, swaps, "--resume", "--out", run, status=None), run)
    with known_breach():
        assert not failed  # refills skip the voided messages, as replays do

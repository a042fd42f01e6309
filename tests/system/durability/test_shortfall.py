"""`short_of_copies` and `to_refill` are 0 only when a count of synced copies has shown it."""

import re
import sys

import pytest
from running import Running, eventually

WATCHER = """
import kestrel

class Watcher(kestrel.Application):
    reacts = False
    last = None
    def on_start(self):
        self.node.set_timer(self.node.now_ns)
    def on_timer(self):
        if self.node.shortfall() != self.last:
            self.last = self.node.shortfall()
            print("shortfall", self.node.now_ns // kestrel.MS, *self.last, flush=True)
        self.node.set_timer(self.node.now_ns + kestrel.MS)

kestrel.run(Watcher())
"""
COMPUTERS = "fc-a", "fc-b", "fc-c"
SENSOR = """
[[node]]
name = "sensor"
[[stream]]
name = "sample"
sender = "sensor"
class = "control"
bytes = 8
period_ms = 5
"""


@pytest.fixture
def watch(kestrel, environment, tmp_path):
    """watch(FAULTS) gives each computer's figures whenever they changed: (ms, short_of_copies, to_refill)."""
    program = tmp_path / "watcher.py"
    program.write_text(f"#!{sys.executable}\n{WATCHER}")
    program.chmod(0o755)
    vehicle = 'name = "watched"\n[bound]\ncrashes = 1\n[classes]\ncontrol = 10\n'
    for name in COMPUTERS:
        vehicle += f'[[node]]\nname = "{name}"\nrole = "computer"\nprogram = ["{program}"]\n'
    (tmp_path / "vehicle.toml").write_text(vehicle + SENSOR)

    def run(*faults):
        (tmp_path / "faults.toml").write_text(f"duration_s = 1.2\nfault = [{', '.join(faults)}]")
        files = tmp_path / "vehicle.toml", tmp_path / "faults.toml"
        kestrel("run", *files, "--out", tmp_path / "run", env=environment, status=None)
        logs = ((tmp_path / f"run/logs/{name}.log").read_text() for name in COMPUTERS)
        return [[tuple(map(int, m)) for m in re.findall(r"shortfall (\d+) (\d+) (\d+)", log)] for log in logs]

    return run


def test_f_disks_may_go_as_soon_as_nothing_is_short_of_copies(kestrel, watch, tmp_path):
    """fc-c misses half a second and fc-a's disk is replaced, so only fc-b has that stretch."""
    faults = [
        '{kind = "crash", node = "fc-c", at_ms = 100}',
        '{kind = "power_cycle", at_ms = 600, for_ms = 10, disk = "empty", nodes = ["fc-a"]}',
    ]
    safe_ms = max(next(ms for ms, short, _ in seen if ms > 600 and short == 0) for seen in watch(*faults))
    watch(
        *faults,
        f'{{kind = "power_cycle", at_ms = {safe_ms + 1}, for_ms = 10, disk = "empty", nodes = ["fc-b"]}}',
    )
    assert "lack" not in kestrel("log", tmp_path / "run").stderr


SWAP = '{kind = "crash", node = "fc-a", at_ms = 300, restart_after_ms = 50, disk = "empty"}'


def test_a_refill_ends_at_0_on_every_computer(watch):
    for seen in watch(SWAP):
        assert (
            max(to_refill for _, _, to_refill in seen) > 50 and seen[-1][1:] == (0, 0) and seen[-1][0] < 600
        )


@pytest.mark.parametrize("node", ["fc-a", "fc-c"])
def test_a_computer_that_is_back_from_a_cut_does_not_say_0_before_its_refill(watch, node):
    seen = watch(f'{{kind = "link_down", node = "{node}", bus = "both", at_ms = 200, for_ms = 300}}')
    figures = [to_refill for ms, _, to_refill in seen[COMPUTERS.index(node)] if ms >= 200]
    # It has missed 60 entries, and has a first page of them before it is a member again.
    assert max(figures) > 40 and figures.index(0) == len(figures) - 1


@pytest.mark.parametrize("second_ms", [700, 780])
def test_a_second_refill_ends_at_0_although_the_retention_limit_has_risen(watch, tmp_path, second_ms):
    vehicle = (tmp_path / "vehicle.toml").read_text().replace("period_ms = 5", "period_ms = 1")
    (tmp_path / "vehicle.toml").write_text(f"{vehicle}\n[hardware]\ndisk_retention_s = 0.5\n")
    for seen in watch(SWAP, SWAP.replace("fc-a", "fc-b").replace("300", str(second_ms))):
        assert seen[-1][0] > second_ms and seen[-1][1:] == (0, 0)


def test_what_a_new_disk_cannot_write_is_still_to_refill(watch):
    for seen in watch(SWAP, '{kind = "disk_full", node = "fc-a", at_ms = 300}'):
        assert seen[-1][2] > 0


def test_a_disk_that_begins_to_fail_shows_before_the_next_count(watch):
    for seen in watch('{kind = "sync_fail", node = "fc-a", at_ms = 300}'):
        assert seen[-2][1:] == (0, 0) and seen[-1][2] > 0 and seen[-1][0] < 350


@pytest.mark.parametrize(
    "faults",
    [
        ['node = "fc-c"', 'node = "fc-a", restart_after_ms = 20, disk = "empty"'],
        [f'node = "{name}"' for name in COMPUTERS],
    ],
    ids=["no group can form", "no computer runs"],
)
def test_status_without_a_group_does_not_say_0(binary, six, tmp_path, faults):
    crashes = (f'{{kind = "crash", at_ms = {100 * turn}, {rest}}}' for turn, rest in enumerate(faults, 1))
    (tmp_path / "faults.toml").write_text(f"duration_s = 3600\nfault = [{', '.join(crashes)}]")
    arguments = ["run", six, tmp_path / "faults.toml", "--out", tmp_path / "run", "--realtime"]
    with Running(binary, arguments, tmp_path / "run", tmp_path / "log") as run:
        run.run_on(0.6)
        assert min(eventually(run.status, "an answer")["log"].values()) > 0


def test_nothing_is_safe_while_the_end_of_an_earlier_era_may_be_on_an_absent_computer(watch):
    """Only fc-b has what fc-c missed, and it crashes before it has copied that."""
    a, _, c = watch(
        '{kind = "crash", node = "fc-c", at_ms = 50, restart_after_ms = 700}',
        '{kind = "crash", node = "fc-a", at_ms = 700, restart_after_ms = 50, disk = "empty"}',
        '{kind = "crash", node = "fc-b", at_ms = 800}',
    )
    assert all(min(seen[-1][1:]) > 0 for seen in (a, c))

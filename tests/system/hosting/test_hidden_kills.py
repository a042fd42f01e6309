"""A kill from outside is noticed although a scripted fault has that node down anyway."""

import pytest
from runs import summary_of

VEHICLE = """bound = {crashes = 0}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "gauge", program = ["./gauge.py"]}]
stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 100, offset_ms = 0}]
"""
# While the file `killer` exists, it stands in for one from outside that strikes once at that point.
# Each try runs a fresh copy of the script, so the files are named by their full paths.
GAUGE = """#!/usr/bin/python3
import os, pathlib, kestrel
killer, flown = pathlib.Path("{folder}/killer"), pathlib.Path("{folder}/flown")
def may_be_killed():
    if killer.exists():
        killer.unlink(), flown.unlink(missing_ok=True)
        os.kill(os.getpid(), 9)
{loading}
class Gauge(kestrel.Application):
    reacts = False
    count = 0
    def on_deliver(self, message):
        self.count += 1
        {delivering}
kestrel.run(Gauge())
"""
FAULTS = {
    "crash": 'kind = "crash", node = "gauge", restart_after_ms = 50',
    "power cycle": 'kind = "power_cycle", for_ms = 50',
}
LINES = {
    "last turn": ("", "if (self.node.life, self.count) == (1, 6): may_be_killed(); assert False"),
    "loading": (
        "flown.exists() and may_be_killed()",
        "self.count > 3 and flown.touch(); assert self.node.life == 1",
    ),
}


@pytest.fixture
def write(tmp_path):
    def files(fault, loading, delivering):
        (tmp_path / "vehicle.toml").write_text(VEHICLE)
        (tmp_path / "faults.toml").write_text(f"duration_s = 1\nfault = [{{{FAULTS[fault]}, at_ms = 506}}]")
        (tmp_path / "gauge.py").write_text(
            GAUGE.format(folder=tmp_path, loading=loading, delivering=delivering)
        )
        (tmp_path / "gauge.py").chmod(0o755)
        (tmp_path / "killer").touch()
        return tmp_path / "vehicle.toml", tmp_path / "faults.toml", "--out", tmp_path / "out"

    return files


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("when", LINES)
def test_a_kill_beside_a_scripted_fault_hides_no_failure(kestrel, environment, write, tmp_path, fault, when):
    options = "--seeds", 1, "--no-random-faults", "--examples", 0
    kestrel("campaign", *write(fault, *LINES[when]), *options, env=environment, status=1)
    assert not (tmp_path / "killer").exists()
    assert list(summary_of(tmp_path / "out")["failures"]) == ["program/exception"]


def test_a_program_that_cannot_load_again_has_failed_by_itself(kestrel, environment, write, tmp_path):
    kestrel(
        "run",
        *write("crash", "assert not flown.exists()", "self.count > 3 and flown.touch()"),
        env=environment,
        status=1,
    )
    summary = summary_of(tmp_path / "out")
    assert summary["program_failures"] and "inexact" not in summary["replay"]

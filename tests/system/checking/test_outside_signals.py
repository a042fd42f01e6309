"""A signal from outside neither invents a breach nor hides one."""

import os
import signal
import subprocess

import pytest
from running import Running, await_under_way, eventually
from runs import summary_of

VEHICLE = """bound = {crashes = 1}
classes = {control = 100}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [{name = "level", sender = "a", class = "control", bytes = 4, period_ms = 50}]
"""


@pytest.mark.parametrize("node", [f"thruster-{number}" for number in range(1, 6)])
def test_a_quiet_node_that_is_killed_is_removed_in_time(binary, root, tmp_path, node):
    out = tmp_path / "run"
    arguments = "run", root / "vehicles/kestrel-9.toml", "--duration", 3600, "--out", out
    with Running(binary, arguments, out, tmp_path / "log") as run:
        await_under_way(binary, out)
        os.kill(run.pids()[node], signal.SIGKILL)
        eventually(lambda: node not in run.status()["view"], "its removal")
        run.interrupt()
    assert summary_of(out)["promises"]["membership"]["verdict"] == "held"


def test_a_breach_of_an_interrupted_shard_is_merged_and_not_flown_away(kestrel, binary, tmp_path):
    (tmp_path / "vehicle.toml").write_text(VEHICLE)
    out, junit = tmp_path / "shard", tmp_path / "junit.xml"
    fleet = "fleet", tmp_path / "vehicle.toml", "--vehicles", 2, "--duration", 3600, "--realtime"
    arguments = *fleet, "--shard", "1/2", "--out", out
    with Running(binary, arguments, out / "vehicle-001", tmp_path / "log") as shard:
        await_under_way(binary, shard.folder)
        kestrel("inject", shard.folder, "power_cycle", "for_ms=10", "disk=empty", "nodes=a,b,c")
        shard.process.terminate()
        shard.wait(1)
    for _ in range(2):
        merged = kestrel("merge", out, "--out", tmp_path / "all", "--junit", junit, status=1)
        assert "missing shard 1/2, 2/2" in merged.stdout and "<failure" in junit.read_text()
        assert summary_of(tmp_path / "all")["promises"]["durability"]["verdict"] == "broken"
        assert "INCOMPLETE" in kestrel(*arguments, status=1, timeout=60).stdout


def test_a_breach_of_a_killed_vehicle_is_merged_and_not_flown_away(kestrel, binary, tmp_path):
    (tmp_path / "vehicle.toml").write_text(VEHICLE)
    out = tmp_path / "shard"
    fleet = "fleet", tmp_path / "vehicle.toml", "--vehicles", 1, "--duration", 3600, "--realtime"
    arguments = *fleet, "--shard", "1/1", "--out", out

    def is_on_record():
        return subprocess.run([binary, "check", out / "vehicle-001"], capture_output=True).returncode == 1

    with Running(binary, arguments, out / "vehicle-001", tmp_path / "log") as shard:
        await_under_way(binary, shard.folder)
        eventually(lambda: shard.status()["accepted"] > 0, "an accepted message")
        kestrel("inject", shard.folder, "power_cycle", "for_ms=10", "disk=empty", "nodes=a,b,c")
        eventually(is_on_record, "the breach")
        os.kill(shard.pids()["bus"], signal.SIGKILL)
        assert shard.process.wait(60) in (1, 2)
    for _ in range(2):
        assert "durability" in kestrel("merge", out, "--out", tmp_path / "all", status=1).stdout
        assert "durability" in kestrel(*arguments, status=1, timeout=60).stdout

"""A vehicle that is spread over several cores has the history that it has on one."""

import os
import signal
from pathlib import Path

import pytest
from running import Running, await_under_way, eventually, process_state
from runs import summary_of

FAULTS = """
duration_s = 0.6
fault = [
  {kind = "noise", bus = "both", frame_error_rate = 0.02},
  {kind = "last_bit", bus = "both", rejected_by = 2, crash_sender = true, restart_after_ms = 30, at_ms = 50},
  {kind = "pause", node = "any", at_ms = 200, for_ms = 45},
  {kind = "crash", node = "leader", restart_after_ms = 40, at_ms = 350},
]
"""

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs a second core")


@pytest.fixture(autouse=True)
def no_invariants(monkeypatch):
    """They look at all the nodes together, so they keep a run on one thread."""
    monkeypatch.delenv("KESTREL_INVARIANTS")


def threads_of(pid):
    return [file.read_text().strip() for file in Path(f"/proc/{pid}/task").glob("*/comm")]


@pytest.mark.parametrize("manner", [[], ["--in-process"]], ids=["processes", "one process"])
@pytest.mark.parametrize("vehicle", ["six-nodes", "long-messages"])
def test_the_history_and_the_disks_are_the_same(kestrel, root, tmp_path, vehicle, manner):
    (tmp_path / "faults.toml").write_text(FAULTS)
    printed = []
    for cores in 1, 2:
        out = tmp_path / str(cores)
        files = root / f"vehicles/{vehicle}.toml", tmp_path / "faults.toml"
        kestrel("run", *files, *manner, "--cores", cores, "--out", out)
        assert summary_of(out)["counters"].get("cores", 1) == cores
        printed.append([kestrel(verb, out).stdout for verb in ("history", "export", "log")])
    assert printed[0] == printed[1]


def test_a_replay_can_be_spread_too(kestrel, root, tmp_path):
    (tmp_path / "faults.toml").write_text(FAULTS)
    first, again = tmp_path / "first", tmp_path / "again"
    kestrel("run", root / "vehicles/six-nodes.toml", tmp_path / "faults.toml", "--cores", 1, "--out", first)
    kestrel("replay", first, "--cores", 2, "--out", again)
    assert summary_of(again)["counters"]["cores"] == 2
    assert kestrel("history", again).stdout == kestrel("history", first).stdout


def test_nodes_on_another_core_can_be_stopped_killed_and_restarted(kestrel, binary, root, tmp_path):
    out = tmp_path / "run"
    arguments = "run", root / "vehicles/six-nodes.toml", "--duration", 3600, "--cores", 2, "--out", out
    with Running(binary, arguments, out, tmp_path / "log") as run:
        await_under_way(binary, out)
        bus, node = run.pids()["bus"], run.status()["nodes"][-1]["name"]
        eventually(lambda: "helper" in threads_of(bus), "a second core")
        for strike, mend in (signal.SIGSTOP, signal.SIGCONT), (signal.SIGKILL, None):
            pid = run.pids()[node]
            assert os.sched_getaffinity(pid).isdisjoint(os.sched_getaffinity(bus))
            os.kill(pid, strike)
            eventually(lambda: node not in run.status()["view"], "its removal")
            if mend:
                assert process_state(pid) == "T"
                os.kill(pid, mend)
            else:
                kestrel("inject", out, "restart", f"node={node}")
            eventually(lambda: node in run.status()["view"], "its return")
        assert os.sched_getaffinity(run.pids()[node]).isdisjoint(os.sched_getaffinity(bus))
        run.interrupt()
    assert summary_of(out)["violations"] == 0


@pytest.mark.parametrize("options", [(0,), (2, "--any-core"), (2, "--transport", "tcp")])
def test_what_cannot_be_done_is_refused(kestrel, root, tmp_path, options):
    out = tmp_path / "run"
    result = kestrel("run", root / "vehicles/six-nodes.toml", "--out", out, "--cores", *options, status=2)
    assert "--cores" in result.stderr and not out.exists()

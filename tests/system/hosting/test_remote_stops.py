"""A node that is stopped from outside has a `pause`, on whichever machine it runs."""

import os
import signal

import pytest
from running import eventually, process_state
from runs import summary_of
from spread import Spread, await_life

THREADS = "import threading, time\nthreading.Thread(target=time.sleep, args=[3600], daemon=True).start()"


@pytest.fixture(params=["fc-b", "heater"])
def node(request):
    return request.param


@pytest.fixture
def stopped(binary, environment, heater, tmp_path, node):
    """Gives the bus, and the stopped process of that node."""
    with Spread(binary, tmp_path, environment) as spread:
        run, address = spread.bus(heater("pass", THREADS))
        rig = spread.start("node", address, "--dir", tmp_path / "rig")
        run.wait_for_view(5)
        pid = run.pids()[node]
        os.kill(pid, signal.SIGSTOP)
        run.wait_for_view(4)
        yield run, pid
        rig.wait()
        assert summary_of(run.folder)["program_failures"] == [] and process_state(pid) is None


@pytest.fixture
def faults(history_of):
    return lambda run: [line["kind"] for line in history_of(run.folder) if line["ev"] == "fault"]


def test_a_stop_lasts_until_it_is_continued(stopped, node, faults):
    run, pid = stopped
    for again in True, False:
        eventually(lambda: process_state(pid) == "T", "its stop")
        os.kill(pid, signal.SIGCONT)
        run.wait_for_view(5)
        if again:
            os.kill(pid, signal.SIGSTOP)
            run.wait_for_view(4)
    await_life(run, node, 1)
    run.interrupt()
    assert faults(run) == ["pause", "resume"] * 2


@pytest.mark.parametrize("end", ["kill", "crash", "the run's"])
def test_a_stopped_node_can_come_to_an_end(kestrel, stopped, node, faults, end):
    run, pid = stopped
    if end == "kill":
        os.kill(pid, signal.SIGKILL)
    if end == "crash":
        kestrel("inject", run.folder, "crash", f"node={node}")
    if end != "the run's":
        eventually(lambda: node not in run.pids() and process_state(pid) is None, "its end")
    run.interrupt()
    assert faults(run) == ["pause", "crash"]

"""A program's first start, on a rig that comes after the run has begun."""

import os
import signal

import pytest
from running import eventually
from runs import summary_of
from spread import Spread


@pytest.mark.parametrize(
    "loading, causes",
    [("os.kill(os.getpid(), 9)", []), ("sys.exit(0)", ["exit"]), ("sys.exit(127)", ["exit"])],
    ids=["is killed", "is no node's program", "cannot be run"],
)
def test_a_program_that_does_not_attach_leaves_the_run_going(
    binary, environment, heater, tmp_path, loading, causes
):
    with Spread(binary, tmp_path, environment) as spread:
        run, address = spread.bus(heater("pass", loading), "--wait", 0)
        eventually(lambda: "starting without" in run.output(), "a start")
        spread.start("node", run.folder, "fc-a", "fc-b", "fc-c", "thermometer")
        run.wait_for_view(4)
        spread.start("node", address, "heater")
        eventually(lambda: "did not attach" in run.output(), "its start")
        run.run_on(0.1)
        os.killpg(run.process.pid, signal.SIGINT)
        run.wait(1 if causes else 130)
    assert [failure["cause"] for failure in summary_of(run.folder)["program_failures"]] == causes

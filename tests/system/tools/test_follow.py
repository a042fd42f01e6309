"""`kestrel history --follow`."""

import os
import signal

import pytest
from running import Running, eventually
from sketches import crash, write_scenario


@pytest.mark.parametrize("options", [(), ("--node", "fc-b", "--from-ms", 400, "--to-ms", 900)])
def test_it_prints_a_live_run_as_history_does_afterwards(kestrel, binary, six, tmp_path, options):
    faults = [
        crash(node, 200 + 60 * turn, restart_after_ms=10, disk="empty")
        for turn, node in enumerate(["fc-a", "fc-b"])
    ]
    kestrel(
        "run",
        six,
        write_scenario(tmp_path, 1, *faults),
        "--in-process",
        "--out",
        tmp_path / "first",
        status=None,
    )
    out = tmp_path / "run"
    arguments = "replay", tmp_path / "first", "--in-process", "--realtime", "--stop-at", 0.45, "--out", out
    with Running(binary, arguments, out, tmp_path / "run.log") as run:
        eventually(lambda: "stopped at" in run.output(), "the stop", 300)
        with Running(
            binary, ["history", out, "--follow", *options], out, tmp_path / "follow.log"
        ) as follower:
            eventually(lambda: '"t":44' in follower.output()[-20000:], "the lines up to the stop", 300)
            assert follower.process.poll() is None
            kestrel("continue", out)
            follower.wait()
        run.process.wait()
    followed, whole = follower.output().splitlines(), kestrel("history", out, *options).stdout.splitlines()
    assert options or any("scarce" in line for line in whole)
    assert sorted(followed, key=lambda line: "scarce" in line) == sorted(
        whole, key=lambda line: "scarce" in line
    )


def test_it_ends_when_the_run_is_killed(kestrel, binary, six, tmp_path):
    out = tmp_path / "run"
    with Running(
        binary, ["run", six, "--realtime", "--duration", 3000, "--out", out], out, tmp_path / "run.log"
    ) as run:
        run.run_on(0.3)
        arguments = "history", out, "--event", "submit", "--node", "imu"
        with Running(binary, [*arguments, "--follow"], out, tmp_path / "follow.log") as follower:
            eventually(follower.output, "a line", 300)
            os.kill(run.pids()["bus"], signal.SIGKILL)
            follower.wait()
    afterwards = kestrel(*arguments)
    assert follower.output() == afterwards.stdout + afterwards.stderr and "cut short" in afterwards.stderr
    assert "not the folder of a run" in kestrel("history", tmp_path, "--follow", status=2).stderr

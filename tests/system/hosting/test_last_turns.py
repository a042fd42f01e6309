"""What happens at the very end of a node's life."""

import os
import re
import signal

import pytest
from preload import preload
from running import eventually, process_state
from spread import Spread, await_life


def test_a_program_that_is_killed_in_the_runs_last_turn_has_a_crash(
    kestrel, environment, heater, history_of, tmp_path
):
    """Cut off to the end, it learns only at the shutdown that its two messages have no known outcome."""
    program = """
        def on_start(self):
            self.node.set_timer(50 * kestrel.MS)
        def on_timer(self):
            self.node.submit("heater.state", b"1")
            if self.node.now_ns < 51 * kestrel.MS:
                self.node.set_timer(52 * kestrel.MS)
        def on_unknown(self, stream, n):
            os.kill(os.getpid(), 9)
        """
    (tmp_path / "cut.toml").write_text('fault = [{kind = "link_down", node = "heater", at_ms = 49.9}]')
    out = tmp_path / "run"
    options = "--duration", 0.1, "--out", out
    kestrel("run", heater(program), tmp_path / "cut.toml", *options, env=environment)
    told = [line.get("kind", line["ev"]) for line in history_of(out) if line.get("node") == "heater"]
    assert told.count("submit") == 2 and told[-2:] == ["unknown", "crash"]


@pytest.mark.parametrize("kind", ["pause", "link_down"])
def test_on_left_follows_every_outcome(kestrel, environment, heater, tmp_path, kind):
    """It is out of the view by the time that it learns its last outcome, and so can leave at once."""
    program = """
        def on_start(self):
            self.node.set_timer(49 * kestrel.MS)
        def on_timer(self):
            self.node.submit("heater.state", b"1")
        def on_excluded(self):
            self.on_timer()
        def on_refuse(self, stream, n, reason):
            print("refused")
            if n == 1:
                self.on_timer()
        def on_left(self):
            print("left")
        """
    leave = '{kind = "leave", node = "heater", at_ms = 50}'
    away = f'{{kind = "{kind}", node = "heater", at_ms = 50.01, for_ms = 30}}'
    (tmp_path / "leave.toml").write_text(f"fault = [{leave}, {away}]")
    out = tmp_path / "run"
    kestrel("run", heater(program), tmp_path / "leave.toml", "--duration", 0.2, "--out", out, env=environment)
    assert re.findall(r"out: (.*)", (out / "logs/heater.log").read_text()) == ["refused", "refused", "left"]


@pytest.fixture
def said_by_leaver(kestrel, environment, heater, tmp_path):
    def run(program):
        (tmp_path / "leave.toml").write_text('fault = [{kind = "leave", node = "heater", at_ms = 200}]')
        out = tmp_path / "run"
        files = heater(program), tmp_path / "leave.toml"
        kestrel("run", *files, "--duration", 0.4, "--out", out, env=environment)
        return re.findall(r"out: (.*)", (out / "logs/heater.log").read_text())

    return run


def test_no_timer_follows_on_left(said_by_leaver):
    program = """
        def on_timer(self):
            print("timer")
        def on_left(self):
            print("left")
            self.node.set_timer(self.node.now_ns + 100 * kestrel.US)
        """
    assert said_by_leaver(program) == ["left"]


@pytest.mark.parametrize("call, first", [("replay(1, 10**6)", 1), ("fetch_latest()", 0)])
def test_a_leavers_open_fetch_ends_as_provisional(said_by_leaver, call, first):
    program = f"""
        def on_excluded(self):
            print(self.node.{call})
        def on_provisional(self, position):
            print("from", position)
        def on_fetch_done(self):
            self.node.submit("heater.state", b"1")
            self.on_excluded()
        def on_refuse(self, stream, n, reason):
            print("refused")
        def on_left(self):
            print("left")
        """
    ends_sooner = r"((from \d+,)?True,refused,)*"
    said = ",".join(said_by_leaver(program))
    assert re.fullmatch(f"True,{ends_sooner}from {first},False,refused,left", said)


@pytest.fixture
def replaced(binary, environment, six, tmp_path):
    """replaced(FREEZE, LIFE) starts fc-c again in the folder of a rig that has frozen.

    It gives the bus, the second launcher, and what thaws the frozen life and awaits its end.
    """
    flag = tmp_path / "freeze"
    freezing = environment | preload("freezing_write", tmp_path) | {"FREEZE": str(flag)}

    def thaw():
        old = int(os.readlink(flag.with_suffix(".pid")))
        if process_state(old):
            os.kill(old, signal.SIGCONT)
        eventually(lambda: not process_state(old), "the old life's end")

    def replace(freeze, life):
        run, address = spread.bus(six)
        spread.start("node", run.folder, "fc-a", "fc-b", "imu", "thruster", "camera")
        rig = "node", address, "fc-c", "--dir", tmp_path / "rig"
        frozen.start(*rig)
        run.wait_for_view(6)
        freeze(flag, run)
        eventually(lambda: "lost the launcher" in run.output(), "the frozen rig's loss")
        run.wait_for_view(5)
        second = spread.start(*rig)
        await_life(run, "fc-c", life)
        return run, second, thaw

    with Spread(binary, tmp_path, environment) as spread, Spread(binary, tmp_path, freezing) as frozen:
        frozen.started = 10  # for a log of its own
        yield replace


def test_a_frozen_life_does_not_write_after_its_replacement(replaced, tmp_path):
    run, second, thaw = replaced(lambda flag, _: flag.with_suffix(".write").touch(), 2)
    run.run_on(0.3)
    run.interrupt()
    second.wait()
    disk = {path: path.read_bytes() for path in (tmp_path / "rig/disks").glob("*/*.klog")}
    thaw()
    assert disk and [path for path in disk if path.read_bytes() != disk[path]] == []


def test_a_life_that_froze_as_it_began_does_not_kill_its_replacement(kestrel, replaced):
    def freeze(flag, run):
        flag.with_suffix(".lock").touch()
        kestrel("inject", run.folder, "crash", "node=fc-c", "restart_after_ms=100")

    run, _, thaw = replaced(freeze, 3)
    replacement = run.pids()["fc-c"]
    thaw()
    assert process_state(replacement)
    run.interrupt()

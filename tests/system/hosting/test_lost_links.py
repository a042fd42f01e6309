"""Connections and machines that fail: no wait is endless, and the nodes come back."""

import os
import signal
import subprocess
import sys

import pytest
from preload import preload
from proxy import Proxy
from running import Running, eventually, process_state
from runs import summary_of
from spread import Spread, await_life

NEAR = "fc-a", "fc-b", "fc-c", "thermometer"


@pytest.fixture
def spread(binary, environment, tmp_path):
    with Spread(binary, tmp_path, environment) as made:
        yield made


BREAKS = {
    "reset": lambda links: links[1].reset(),
    "closed": lambda links: links[1].end(links[1].peer, links[1].bus),
    "closed at the node": lambda links: links[1].end_only(links[1].peer),
    "closed at the bus": lambda links: links[1].end_only(links[1].bus),
    "all closed at the launcher": lambda links: [link.end_only(link.peer) for link in links[:2]],
}


@pytest.mark.parametrize("how", BREAKS)
@pytest.mark.parametrize("node", ["heater", "thermometer"])
def test_a_node_whose_connection_fails_comes_back_unblamed(spread, heater, how, node):
    run, address = spread.bus(heater("pass"))
    with Proxy(address) as proxy:
        spread.start("node", run.folder, *({*NEAR, "heater"} - {node}))
        spread.start("node", proxy.address, node)
        run.wait_for_view(5)
        BREAKS[how](proxy.links)
        await_life(run, node, 2)
        run.interrupt()
    assert summary_of(run.folder)["program_failures"] == []


@pytest.mark.parametrize("lines_held", [False, True])
def test_an_old_word_that_a_program_lives_does_not_excuse_its_crash(spread, heater, tmp_path, lines_held):
    """The word comes after the crash has been recorded, or while the bus waits for the program's lines."""
    order = tmp_path / "die"
    body = f"""
        def on_start(self): self.on_timer()
        def on_timer(self):
            if os.path.exists("{order}"): os.remove("{order}"); os.abort()
            self.node.set_timer(self.node.now_ns + kestrel.MS)
        """
    run, address = spread.bus(heater(body, "" if lines_held else "del os.environ['KESTREL_STAMP']"))
    with Proxy(address) as proxy:
        spread.start("node", run.folder, *NEAR)
        spread.start("node", proxy.address, "heater")
        run.wait_for_view(5)
        launcher = proxy.links[0]
        launcher.listening.clear()
        eventually(lambda: launcher.holding, "an answer on its way")
        program = run.pids()["heater"]
        order.touch()
        if lines_held:
            eventually(lambda: not process_state(program), "its end")
        else:
            run.wait_for_view(4)
        launcher.listening.set()
        run.wait_for_view(4)
        run.run_on(0.2)
        os.killpg(run.process.pid, signal.SIGINT)
        run.wait(1)
    assert [failure["cause"] for failure in summary_of(run.folder)["program_failures"]] == ["signal"]


def test_a_frozen_machine_is_given_up_whole_and_comes_back_when_it_thaws(spread, six, tmp_path):
    run, address = spread.bus(six)
    spread.start("node", run.folder, "fc-a", "fc-b", "imu", "thruster")
    far = spread.start("node", address, "fc-c", "camera", "--dir", tmp_path / "far")
    run.wait_for_view(6)
    for pid in far.process.pid, run.pids()["fc-c"], run.pids()["camera"]:
        os.kill(pid, signal.SIGSTOP)
    run.wait_for_view(4)
    assert run.output().count("lost the launcher") == 1
    os.kill(far.process.pid, signal.SIGCONT)
    run.wait_for_view(6)
    run.interrupt()


@pytest.fixture
def name_cut(spread, tmp_path):
    """No name can be looked up while this file exists."""
    spread.environment |= preload("failing_names", tmp_path) | {"NAMES_CUT": str(tmp_path / "cut")}
    return tmp_path / "cut"


def test_a_launcher_waits_for_the_name_of_its_bus(spread, heater, name_cut):
    run, address = spread.bus(heater("pass"))
    spread.start("node", run.folder, *NEAR)
    with Proxy(address) as proxy:
        far = spread.start("node", proxy.address.replace("127.0.0.1", "bench"), "heater")
        run.wait_for_view(5)
        name_cut.touch()
        proxy.links[0].reset()
        eventually(lambda: name_cut.stat().st_size > 1 or far.process.poll(), "a second lookup")
        assert far.process.poll() is None, far.output()
        name_cut.unlink()
        await_life(run, "heater", 2)
        run.interrupt()


def test_a_restart_needs_no_name_service(kestrel, spread, heater, name_cut):
    run, address = spread.bus(heater("pass"))
    spread.start("node", run.folder, *NEAR)
    spread.start("node", address.replace("127.0.0.1", "bench"), "heater")
    run.wait_for_view(5)
    name_cut.touch()
    kestrel("inject", run.folder, "crash", "node=heater", "restart_after_ms=10")
    eventually(lambda: name_cut.stat().st_size or run.status()["nodes"][-1]["life"] == 2, "its start")
    assert name_cut.stat().st_size == 0
    await_life(run, "heater", 2)
    run.interrupt()


def test_a_name_that_is_never_found_is_bad_input(kestrel, spread, six, name_cut, tmp_path):
    name_cut.touch()
    for command in (
        ("node", "tcp://bench:1", "--wait", 0),
        ("status", "tcp://bench:1"),
        ("bus", six, "--out", tmp_path / "run", "--listen", "bench:1"),
    ):
        assert "bench:1: Temporary failure" in kestrel(*command, env=spread.environment, status=2).stderr


def test_a_second_launcher_is_refused_while_the_first_answers(kestrel, spread, six, tmp_path):
    run, address = spread.bus(six)
    spread.start("node", address, "--dir", tmp_path / "far")
    run.wait_for_view(6)
    assert (
        "another launcher has imu" in kestrel("node", address, "imu", env=spread.environment, status=2).stderr
    )


def test_another_launcher_brings_back_a_killed_node_and_leaves_it_to_the_first(
    kestrel, spread, six, tmp_path
):
    run = spread.start("run", six, "--duration", 3600, "--realtime", "--out", tmp_path / "run")
    run.wait_for_view(6)
    os.kill(run.pids()["fc-b"], signal.SIGKILL)
    run.wait_for_view(5)
    with spread.start("node", run.folder, "fc-b"):
        await_life(run, "fc-b", 2)
    run.wait_for_view(5)
    kestrel("inject", run.folder, "restart", "node=fc-b")
    await_life(run, "fc-b", 3)
    run.interrupt()


def test_status_names_a_node_that_is_slow_to_restart(kestrel, spread, heater, tmp_path):
    once = "import time\nif os.path.exists(f'{__file__}.ran'): time.sleep(600)\nopen(f'{__file__}.ran', 'w')"
    run = spread.start(
        "run", heater("pass", once), "--duration", 3600, "--realtime", "--out", tmp_path / "run"
    )
    run.wait_for_view(5)
    kestrel("inject", run.folder, "crash", "node=heater", "restart_after_ms=10")
    assert eventually(lambda: run.status()["held_by"], "a hold")["node"] == "heater"


def test_status_says_what_a_bus_is_waiting_for(kestrel, spread, six):
    run, _ = spread.bus(six, "--wait", 3600)
    spread.start("node", run.folder, "fc-a", "fc-b", "fc-c", "thruster", "camera")
    eventually(
        lambda: kestrel("status", run.folder, status=2, timeout=60).stderr.endswith("waiting for imu\n"),
        "imu alone",
    )


def with_plant(vehicle, step):
    program = vehicle.with_name("plant.py")
    program.write_text(
        "import kestrel, os\nclass Mine(kestrel.Plant):\n"
        f"    def on_step(self, span_ns): {step}\nkestrel.run(Mine())"
    )
    plant = f'[plant]\nprogram = ["{sys.executable}", "{program}"]\nstep_ms = 1\noutputs = ["heat"]\n'
    vehicle.write_text(vehicle.read_text() + plant)
    return vehicle


def test_status_names_a_plant_that_holds_up_the_bus(spread, heater, tmp_path):
    vehicle = with_plant(
        heater("pass"), "self.n = getattr(self, 'n', 0) + 1; self.n > 50 and os.read(os.pipe()[0], 1)"
    )
    run = spread.start("run", vehicle, "--stall-limit", 3600, "--out", tmp_path / "run")
    assert eventually(lambda: (run.status() or {}).get("held_by"), "a hold")["node"] == "plant"


def test_a_bus_does_not_wait_for_a_retired_node(kestrel, spread, heater, environment, tmp_path):
    vehicle, out = heater("pass"), tmp_path / "run"
    whole = vehicle.read_text()
    vehicle.write_text(whole + '\n[[node]]\nname = "spare"\n')
    kestrel("run", vehicle, "--duration", 0.1, "--out", out, env=environment)
    vehicle.write_text(whole)
    run = spread.start("bus", vehicle, "--resume", "--duration", 0.1, "--wait", 3600, "--out", out)
    spread.start("node", out, *NEAR, "heater")
    run.wait()


def test_a_program_that_is_not_wired_to_the_plant_is_refused(spread, heater, tmp_path):
    run, _ = spread.bus(with_plant(heater("pass"), "pass"))
    by_hand = spread.environment | {"KESTREL_BUS": str(run.folder), "KESTREL_NODE": "thermometer"}
    refused = subprocess.run(
        [tmp_path / "heater.py"], env=by_hand, capture_output=True, text=True, timeout=30
    )
    assert refused.returncode == 2 and "thermometer needs a `program`" in refused.stderr


@pytest.mark.parametrize("second", [signal.SIGTERM, signal.SIGINT])
def test_a_second_signal_ends_a_run_that_a_program_holds_up(spread, heater, tmp_path, second):
    hangs = (
        "def on_start(self): self.node.set_timer(50_000_000)\ndef on_timer(self): os.read(os.pipe()[0], 1)"
    )
    run = spread.start("run", heater(hangs), "--stall-limit", 3600, "--out", tmp_path / "run")

    def held_for():
        return ((run.status() or {}).get("held_by") or {"wall_s": 0})["wall_s"]

    first = eventually(held_for, "a hold")
    run.process.terminate()
    eventually(lambda: held_for() > first + 1, "a longer hold")
    run.process.send_signal(second)
    assert run.process.wait(60) == -second


WITHOUT_PTRACE = """
import ctypes, os, platform, struct, sys
ptrace = {"x86_64": 101, "aarch64": 117}[platform.machine()]
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, ptrace), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


def test_a_stop_is_a_pause_where_ptrace_is_forbidden(binary, six, history_of, tmp_path):
    """The run gives up its own right to ptrace, by a seccomp filter."""
    out = tmp_path / "run"
    command = [sys.executable, "-c", WITHOUT_PTRACE, binary, "run", six, "--duration", 3600, "--realtime"]
    with Running(command[0], [*command[1:], "--out", out], out, tmp_path / "log") as run:
        run.binary = binary
        run.wait_for_view(6)
        pid = run.pids()["imu"]
        os.kill(pid, signal.SIGSTOP)
        run.wait_for_view(5)
        assert process_state(pid) == "T"
        os.kill(pid, signal.SIGCONT)
        run.wait_for_view(6)
        run.interrupt()
    assert [line["kind"] for line in history_of(out) if line["ev"] == "fault"] == ["pause", "resume"]

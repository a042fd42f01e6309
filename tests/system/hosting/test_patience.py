"""A run waits for the reader of its output, and for a program to write its results."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from preload import preload
from running import Running, eventually, process_state
from runs import summary_of


@pytest.mark.parametrize("nodes", [[], ["--transport", "tcp"]], ids=["local", "tcp"])
def test_a_reader_that_pauses_gets_no_program_blamed(binary, heater, environment, tmp_path, nodes):
    size = 1 << 20  # more than the pipes hold
    vehicle = heater(f"def on_start(self): open(f'{{__file__}}.prints', 'w'); print('~' * {size})")
    out = tmp_path / "run"
    command = [binary, "run", vehicle, *nodes, "--duration", "0.2", "--stall-limit", "2", "--out", out]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as run:
        eventually((tmp_path / "heater.py.prints").exists, "the print")
        time.sleep(7)  # past the stall limit, and the patience with a silent launcher
        assert run.stdout.read().count(b"~") == size
    assert run.returncode == 0 and summary_of(out)["program_failures"] == []


def test_a_stopped_launcher_gets_no_program_blamed(binary, heater, environment, tmp_path):
    """The program stops it, as Ctrl-Z would, and then waits for it to read what it prints."""
    program = """
        def on_start(self):
            os.kill(os.getppid(), signal.SIGSTOP)
            open(f"{__file__}.prints", "w")
            print("~" * (1 << 20), flush=True)
        """
    out = tmp_path / "run"
    arguments = "bus", heater(program, "import signal"), "--duration", 0.2, "--stall-limit", 2, "--out", out
    with (
        Running(binary, arguments, out, tmp_path / "bus.log", environment) as bus,
        Running(binary, ["node", out], out, tmp_path / "node.log", environment) as launcher,
    ):
        eventually((tmp_path / "heater.py.prints").exists, "the print")
        time.sleep(5)  # past the stall limit
        launcher.process.send_signal(signal.SIGCONT)
        bus.wait()
    assert summary_of(out)["program_failures"] == []


@pytest.fixture
def leaping(environment, tmp_path):
    """An environment whose clock is ahead by the size of the file `leaps`, in milliseconds."""
    (tmp_path / "leaps").touch()
    return environment | preload("leaping_clock", tmp_path) | {"LEAP_FILE": str(tmp_path / "leaps")}


def test_a_stopped_launcher_hides_no_failed_program(binary, heater, environment, leaping, tmp_path):
    ending = "os.kill(os.getppid(), signal.SIGSTOP); open(f'{__file__}.ends', 'w'); os._exit(3)"
    out = tmp_path / "run"
    arguments = "bus", heater("pass", "import signal", ending), "--duration", 0.05, "--out", out
    with (
        Running(binary, arguments, out, tmp_path / "bus.log", leaping) as bus,
        Running(binary, ["node", out], out, tmp_path / "node.log", environment) as launcher,
    ):
        eventually((tmp_path / "heater.py.ends").exists, "the program's end")
        for ahead_ms in range(0, 100_000, 200):
            os.truncate(tmp_path / "leaps", ahead_ms)
            time.sleep(0.004)
        launcher.process.send_signal(signal.SIGCONT)
        bus.wait(1)
    assert [failure["cause"] for failure in summary_of(out)["program_failures"]] == ["exit"]


@pytest.mark.parametrize("pause", ["reader", "launcher", "launcher as it kills"])
def test_a_pause_hides_no_program_that_never_exits(binary, heater, leaping, tmp_path, pause):
    """The program repeats what it is told, so that the clock goes no faster than its launcher looks."""
    fifo, out, leaps = tmp_path / "fifo", tmp_path / "run", tmp_path / "leaps"
    os.mkfifo(fifo)
    vehicle = heater("pass", after=f"for size in open('{fifo}'): print('~' * int(size), flush=True)")
    arguments = "bus", vehicle, "--duration", 0.05, "--out", out, "--listen", "127.0.0.1:0"
    leaping = leaping | {"KESTREL_TOKEN": "0123456789abcdef" * 2}
    both = f"{leaping['LD_PRELOAD']}:{preload('freezing_kill', tmp_path)['LD_PRELOAD']}"
    freezing = leaping | {"LD_PRELOAD": both, "FREEZE_FILE": str(tmp_path / "freeze")}

    def leap():
        time.sleep(0.004)
        os.truncate(leaps, leaps.stat().st_size + 100)

    def outlast_the_freeze(launcher):
        eventually(lambda: process_state(launcher.pid) == "T", "the launcher's stop")
        for _ in range(150):
            leap()
        launcher.send_signal(signal.SIGCONT)

    with Running(binary, arguments, out, tmp_path / "bus.log", leaping) as bus:
        eventually(lambda: "listening on" in bus.output(), "the bus")
        address = re.search(r"127\.0\.0\.1:\d+", bus.output())[0]
        command = binary, "node", f"tcp://{address}", "--dir", tmp_path / "rig"
        with (
            subprocess.Popen(command, stdout=subprocess.PIPE, env=freezing) as launcher,
            open(fifo, "wb", buffering=0) as orders,
            ThreadPoolExecutor() as threads,
        ):
            children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
            eventually(lambda: len(children.read_text().split()) == 1, "the other nodes' end")
            orders.write(b"%d\n" % (1 << 20))  # more than the pipes hold
            while launcher.stdout.read(1) not in (b"~", b""):
                pass
            if pause == "launcher":
                launcher.stdout.readline()
                launcher.send_signal(signal.SIGSTOP)
            for _ in range(150):
                leap()
            launcher.send_signal(signal.SIGCONT)
            if pause != "launcher":
                launcher.stdout.readline()
            if pause == "launcher as it kills":
                (tmp_path / "freeze").touch()
                thaw = threads.submit(outlast_the_freeze, launcher)
            with contextlib.suppress(BrokenPipeError):
                while orders.write(b"1\n") and launcher.stdout.readline() == b"~\n":
                    leap()
            if pause == "launcher as it kills":
                thaw.result()
            launcher.stdout.read()
        bus.wait(1)
    assert [failure["cause"] for failure in summary_of(out)["program_failures"]] == ["hang"]


@pytest.mark.parametrize("when", ["start", "end", "plant's end"])
def test_ctrl_z_gets_no_program_blamed(binary, heater, leaping, tmp_path, when):
    """The program is slow to go on after `fg`, as when it has much to print."""
    fifo, out = tmp_path / "fifo", tmp_path / "run"
    os.mkfifo(fifo)
    wait = f"open('{fifo}').read(); open('{fifo}.read', 'w')"
    vehicle = heater("pass", wait if when == "start" else "", wait if when == "end" else "")
    if when == "plant's end":
        plant = f"import kestrel\ntry: kestrel.run(kestrel.Plant())\nfinally: {wait}"
        program = json.dumps([sys.executable, "-c", plant])
        vehicle.write_text(vehicle.read_text() + f"\n[plant]\nprogram = {program}\nstep_ms = 10\n")
    arguments = "run", vehicle, "--duration", 0.05, "--out", out
    with Running(binary, arguments, out, tmp_path / "log", leaping) as run:
        with open(fifo, "w"):
            time.sleep(0.2)
            os.killpg(run.process.pid, signal.SIGSTOP)
            eventually(lambda: process_state(run.process.pid) == "T", "the stop")
            os.truncate(tmp_path / "leaps", 600_000)
            os.killpg(run.process.pid, signal.SIGCONT)
            time.sleep(1.5)
        run.wait()
    assert (tmp_path / "fifo.read").exists()
    assert (summary_of(out)["program_failures"], summary_of(out)["not_judged"]) == ([], [])


def test_one_ctrl_c_of_a_driver_leaves_a_verdict(binary, heater, environment, tmp_path):
    results, out = tmp_path / "results", tmp_path / "run"
    vehicle = heater("pass", "import time", f"time.sleep(2); open('{results}', 'w')")
    script = (
        "import kestrel, signal\nsignal.signal(signal.SIGINT, signal.default_int_handler)\n"
        f"with kestrel.Simulation('{vehicle}', out='{out}', duration_s=3600, realtime=True) as run:\n"
        "    run.status(); print('under way', flush=True); run.wait()"
    )
    with Running(
        sys.executable, ["-c", script], out, tmp_path / "log", environment | {"KESTREL": str(binary)}
    ) as driver:
        driver.binary = binary
        eventually(lambda: "under way" in driver.output(), "the start")
        driver.wait_for_view(5)
        os.killpg(driver.process.pid, signal.SIGINT)
        driver.wait(-signal.SIGINT)
    assert results.exists() and summary_of(out)["program_failures"] == []

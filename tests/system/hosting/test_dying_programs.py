"""However a program ends, the history has what it was told, and the blame falls where it belongs."""

import os
import signal
import subprocess
import sys

import pytest
from running import Running, eventually, process_state
from runs import summary_of

TRANSPORTS = "shared", "socket", "tcp"
AT_50_MS = "def on_start(self): self.node.set_timer(50 * kestrel.MS)\ndef on_timer(self): {}"


@pytest.fixture
def play(kestrel, environment, tmp_path):
    """Gives the causes of the run's failures, having checked that no promise was broken."""

    def run(*arguments):
        out = tmp_path / "run"
        done = kestrel(
            "run", *arguments, "--duration", 0.3, "--out", out, env=environment, status=None, timeout=100
        )
        summary = summary_of(out)
        causes = sorted(failure["cause"] for failure in summary["program_failures"])
        assert (summary["violations"], done.returncode) == (0, int(bool(causes))), done.stdout + done.stderr
        return causes

    return run


@pytest.fixture
def live(binary, environment, tmp_path):
    def start(vehicle):
        arguments = ["run", vehicle, "--duration", 3600, "--realtime", "--out", tmp_path / "run"]
        return Running(binary, arguments, tmp_path / "run", tmp_path / "log", environment)

    return start


@pytest.mark.parametrize("way", [*(f"--transport {one}" for one in TRANSPORTS), "--eager"])
@pytest.mark.parametrize(
    "end, causes",
    [
        ("raise ValueError", ["assertion", "exception"]),
        ("os.abort()", ["assertion", "signal"]),
        ("os.kill(os.getpid(), 9)", ["assertion"]),
        ("os.read(os.pipe()[0], 1)", ["assertion", "hang"]),
    ],
)
def test_the_history_has_all_that_a_dying_program_was_told(
    play, heater, history_of, tmp_path, way, end, causes
):
    vehicle = heater(
        f"""
        reacts = False
        def on_deliver(self, message):
            print(message.position)
            if message.position == 22:
                self.node.check(False, "too hot")
                {end}
        """
    )
    vehicle.write_text(vehicle.read_text().replace("period_ms = 500\noffset", "period_ms = 3\noffset"))
    vehicle.write_text(vehicle.read_text().replace("offset_ms = 100", "offset_ms = 1\nburst = 4"))
    assert play(vehicle, "--stall-limit", 1, *way.split()) == causes
    log = (tmp_path / "run/logs/heater.log").read_text().splitlines()
    told = [int(line.split()[-1]) for line in log if " out: " in line]
    *before, last = [line for line in history_of(tmp_path / "run") if line.get("node") == "heater"]
    assert [line["pos"] for line in before if line["ev"] == "deliver"] == told and told[-1] == 22
    assert last["kind"] == "crash" and 0 <= last["t"] - before[-1]["t"] <= 1


@pytest.mark.parametrize("transport", ["shared", "tcp"])
def test_a_program_that_hangs_as_it_restarts_has_failed(play, heater, tmp_path, transport):
    once = "if os.path.exists(f'{__file__}.ran'): os.read(os.pipe()[0], 1)\nopen(f'{__file__}.ran', 'w')"
    (tmp_path / "s.toml").write_text(
        'duration_s = 1\nfault = [{kind = "crash", node = "heater", at_ms = 50, restart_after_ms = 20}]'
    )
    assert play(
        heater("pass", once), tmp_path / "s.toml", "--stall-limit", 0.5, "--transport", transport
    ) == ["hang"]


def test_a_program_that_hangs_after_the_run_has_failed(play, heater):
    assert play(heater("pass", after="os.read(os.pipe()[0], 1)")) == ["hang"]


def test_a_test_that_never_waits_still_learns_that_its_vehicle_was_refused(environment, tmp_path):
    (tmp_path / "v.toml").write_text("nmae = 1")
    script = "import kestrel\nwith kestrel.Simulation('v.toml', out='run'): pass"
    done = subprocess.run(
        [sys.executable, "-c", script], cwd=tmp_path, env=environment, capture_output=True, text=True
    )
    assert done.returncode == 1 and "KestrelError" in done.stderr and "v.toml" in done.stderr


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_program_that_closes_its_own_link_has_failed(play, heater, transport):
    assert play(heater(AT_50_MS.format("os.closerange(3, 1000)")), "--transport", transport) != []


@pytest.mark.parametrize("status", [75, 129, 130, 131, 137, 143])
def test_no_exit_status_of_its_own_passes_for_a_signal(play, heater, status):
    assert play(heater(AT_50_MS.format(f"os._exit({status})"))) == ["exit"]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_worker_that_outlives_its_program_does_not_hold_the_run_up(play, heater, tmp_path, transport):
    vehicle = heater(
        """
        def on_view(self, view):
            detached, says_so = os.pipe()
            if os.fork() == 0:
                os.setsid()
                os.write(says_so, b"!")
                open(f"{__file__}.fifo").read()
                os._exit(0)
            os.read(detached, 1)
            os.abort()
        """
    )
    os.mkfifo(tmp_path / "heater.py.fifo")
    try:
        assert play(vehicle, "--transport", transport) == ["signal"]
    finally:
        (tmp_path / "heater.py.fifo").write_text("")


def test_python_says_that_an_injected_fault_had_no_effect(binary, six, environment, tmp_path):
    script = (
        "import kestrel\n"
        f"with kestrel.Simulation('{six}', out='{tmp_path}/run', duration_s=3600, realtime=True) as run:\n"
        "    for _ in range(2): run.inject(kestrel.Fault('crash', node='imu'))"
    )
    done = subprocess.run(
        [sys.executable, "-c", script],
        env=environment | {"KESTREL": str(binary)},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0 and done.stderr.count("crash had no effect") == 1, done.stderr


def ending_as_it_loads(heater, tmp_path, start, how, wrapped=False):
    """Gives the vehicle, and a scenario that restarts the heater."""
    before = f"""
with open(f"{{__file__}}.starts", "a") as starts:
    starts.write(".")
if os.path.getsize(starts.name) == {start}: {how}"""
    vehicle, scenario = heater("pass", before), tmp_path / "restart.toml"
    if wrapped:
        script = f'["sh", "-c", "{tmp_path}/heater.py; exit $?"]'
        vehicle.write_text(vehicle.read_text().replace('["./heater.py"]', script))
    scenario.write_text('fault = [{kind = "crash", node = "heater", at_ms = 50, restart_after_ms = 50}]')
    return vehicle, scenario


@pytest.mark.parametrize("wrapped", [False, True], ids=["bare", "wrapped"])
@pytest.mark.parametrize("start", [1, 2])
def test_a_program_that_is_killed_as_it_loads_has_not_failed(play, heater, tmp_path, start, wrapped):
    assert play(*ending_as_it_loads(heater, tmp_path, start, "os.kill(os.getpid(), 9)", wrapped)) == []
    assert (tmp_path / "heater.py.starts").stat().st_size >= start


def test_its_own_status_passes_for_no_signal_in_a_restart(play, heater, tmp_path):
    assert play(*ending_as_it_loads(heater, tmp_path, 2, "os._exit(137)")) == ["exit"]


def test_sigint_is_no_failure_of_a_python_program(live, heater):
    with live(heater("pass")) as run:
        run.wait_for_view(5)
        os.kill(run.pids()["heater"], signal.SIGINT)
        run.wait_for_view(4)
        run.interrupt()


def test_a_stopped_program_that_is_killed_never_resumes(live, heater, history_of):
    with live(heater("ballast = b'x' * (300 << 20)  # so that it is slow to die")) as run:
        run.wait_for_view(5)
        pid = run.pids()["heater"]
        os.kill(pid, signal.SIGSTOP)
        run.wait_for_view(4)
        run.run_on(0.2)
        os.kill(pid, signal.SIGKILL)
        eventually(lambda: process_state(pid) is None and "heater" not in run.pids(), "its end")
        run.interrupt()
    pause, crash = [line for line in history_of(run.folder) if line["ev"] == "fault"]
    assert (pause["kind"], crash["kind"]) == ("pause", "crash") and crash["t"] - pause["t"] >= 200_000


def test_a_program_that_dies_as_its_pause_ends_has_its_crash_then(play, heater, history_of, tmp_path):
    (tmp_path / "s.toml").write_text(
        'duration_s = 1\nfault = [{kind = "pause", node = "heater", at_ms = 20, for_ms = 100}]'
    )
    assert play(heater(AT_50_MS.format("os.abort()")), tmp_path / "s.toml") == ["signal"]
    (crash,) = [line for line in history_of(tmp_path / "run") if line.get("kind") == "crash"]
    assert crash["t"] == pytest.approx(120_000, abs=1)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_sound_program_may_do_any_amount_in_one_callback(play, heater, tmp_path, transport):
    vehicle = heater(
        """
        def on_view(self, view):
            for position in range(100_000):
                self.node.check_state("sum", position, b"same")
            self.node.check_state("last", 0, self.node.name.encode())
        """
    )
    vehicle.write_text(vehicle.read_text().replace('role = "sensor"', 'program = ["./heater.py"]'))
    assert play(vehicle, "--transport", transport) == ["state"]
    assert '"last"' in summary_of(tmp_path / "run")["program_failures"][0]["error"]


def test_a_program_that_never_stops_checking_is_a_hang(play, heater):
    body = "def on_view(self, view):\n    while True: self.node.check_state('sum', 1, b'')"
    assert play(heater(body), "--stall-limit", 0.5) == ["hang"]


@pytest.mark.parametrize("transport", ["socket", "tcp"])
def test_a_long_reply_waits_for_as_long_as_another_program_takes(play, heater, transport):
    vehicle = heater(
        """
        def on_start(self): self.node.set_timer(50 * kestrel.MS)
        def on_timer(self):
            if self.node.name == "thermometer": time.sleep(6)
            for position in range(100_000): self.node.check_state("sum", position, b"same")
        """,
        "import time",
    )
    text = vehicle.read_text().replace('role = "sensor"', 'program = ["./heater.py"]')
    vehicle.write_text(text + '\n[hardware]\ntime_source = "pulse"\n')
    assert play(vehicle, "--transport", transport) == []
    assert summary_of(vehicle.parent / "run")["exclusions"] == 0


def test_a_program_may_send_its_output_to_a_file_that_others_write(play, heater):
    vehicle = heater(
        """
        def on_start(self):
            os.dup2(os.open(f"{__file__}.out", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 1)
            with open(f"{__file__}.out", "a") as other: other.write("from another process")
            self.node.set_timer(50 * kestrel.MS)
        """
    )
    assert play(vehicle, "--stall-limit", 2) == []


def test_a_kill_just_after_a_nodes_turn_follows_that_turns_lines(
    kestrel, environment, heater, history_of, tmp_path
):
    out = tmp_path / "run"
    program = f"""
        def on_view(self, view):
            if self.node.life == 2 and len(view.members) > 4:
                self.node.set_timer(self.node.now_ns + 20 * kestrel.US)
        def on_timer(self):
            victim = os.pidfd_open(json.load(open("{out}/pids.json"))["thermometer"])
            signal.pidfd_send_signal(victim, signal.SIGKILL)
            select.select([victim], [], [])
        """
    vehicle = heater(program, before="import json, select, signal")
    for options in [], ["--resume"]:
        kestrel("run", vehicle, "--duration", 0.3, "--out", out, *options, env=environment)
    lines = [line.get("kind", line["ev"]) for line in history_of(out) if line.get("node") == "thermometer"]
    assert lines[-2:] == ["view", "crash"]

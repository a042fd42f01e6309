"""No result depends on the signals, descriptors, umask or terminal that a command inherits."""

import fcntl
import functools
import json
import os
import resource
import signal
import subprocess
import sys
import termios
import tomllib

import pytest
from running import Running, eventually, process_state
from runs import summary_of
from spread import Spread

CATCHABLE = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}


def redirect(descriptor):
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)


def break_pipe():
    reader, writer = os.pipe()
    os.close(reader)
    redirect(writer)


def take_terminal():
    os.setsid()
    outside, inside = os.openpty()
    os.set_inheritable(outside, True)
    fcntl.ioctl(inside, termios.TIOCSCTTY)
    os.dup2(inside, 0)


PARENTS = {
    "ignored signals": lambda: [signal.signal(number, signal.SIG_IGN) for number in CATCHABLE],
    "blocked signals": lambda: signal.pthread_sigmask(signal.SIG_BLOCK, CATCHABLE),
    "closed descriptors": lambda: os.closerange(0, 3),
    "read-only output": lambda: redirect(os.pipe()[0]),
    "full output": lambda: redirect(os.open("/dev/full", os.O_WRONLY)),
    "broken pipe": break_pipe,
    "few descriptors": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (12, 1024)),
    "umask": lambda: os.umask(0o777),
    "terminal": take_terminal,
}
# It exits with 3 only if it finds nothing of the above.
PROBE = """
status = dict(line.split(":", 1) for line in open("/proc/self/status"))
pythons_own = 1 << 12 | 1 << 24
assert int(status["SigIgn"], 16) & 0x7FFFFFFF == pythons_own and int(status["SigBlk"], 16) == 0
assert os.umask(0) & 0o700 == 0 and sys.stdin.read() == ""
assert open("/proc/self/stat").read().rpartition(") ")[2].split()[4] == "0"
print("out"), print("error", file=sys.stderr)
"""


@pytest.mark.parametrize("parent", PARENTS)
@pytest.mark.parametrize("command", ["run", "fleet --vehicles 2", "campaign --seeds 1 --no-shrink"])
def test_the_result_is_the_same_under_any_parent(kestrel, heater, environment, tmp_path, command, parent):
    vehicle, junit = heater("pass", before=PROBE, after="os._exit(3)"), tmp_path / "results.xml"
    arguments = *command.split(), vehicle, "--duration", 0.2, "--out", tmp_path / "out", "--junit", junit
    kestrel(*arguments, env=environment, preexec_fn=PARENTS[parent], close_fds=False, status=1)
    assert "exited with status 3" in junit.read_text() and junit.stat().st_mode & 0o600 == 0o600
    assert not any(mark.read_bytes() for mark in tmp_path.rglob(".kestrel-*"))


def test_a_program_that_is_started_by_hand_may_have_no_output(binary, heater, environment, tmp_path):
    vehicle = heater("def on_deliver(self, message):\n    for output in 1, 2: os.write(output, b'delivered')")
    out = tmp_path / "run"
    others = [node["name"] for node in tomllib.loads(vehicle.read_text())["node"] if node["name"] != "heater"]
    with (
        Running(binary, ["bus", vehicle, "--duration", 0.2, "--out", out], out, tmp_path / "bus.log") as bus,
        Running(binary, ["node", out, *others], out, tmp_path / "node.log", environment),
    ):
        attached = environment | {"KESTREL_BUS": str(out), "KESTREL_NODE": "heater"}
        subprocess.run(
            tmp_path / "heater.py", env=attached, preexec_fn=PARENTS["closed descriptors"], check=True
        )
        bus.wait()
    assert summary_of(out)["accepted"] > 0 and "dropped" not in bus.output()


@pytest.fixture
def recorded(kestrel, six, tmp_path):
    kestrel("run", six, "--duration", 0.5, "--in-process", "--out", tmp_path / "run")
    return tmp_path / "run"


def test_output_that_does_not_block_is_whole(binary, kestrel, recorded):
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    size = fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    os.write(writer, b" " * size)
    with subprocess.Popen([binary, "history", recorded], stdout=writer) as history, open(reader) as lines:
        os.close(writer)
        eventually(lambda: process_state(history.pid) in ("S", None), "a wait for room")
        assert lines.read()[size:] == kestrel("history", recorded).stdout
    assert history.returncode == 0


@pytest.mark.parametrize("command", ["history", "check"])
@pytest.mark.parametrize("parent, status", [("full output", 2), ("broken pipe", -signal.SIGPIPE)])
def test_a_command_whose_result_is_its_output_fails_without_it(kestrel, recorded, command, parent, status):
    kestrel(command, recorded, preexec_fn=PARENTS[parent], status=status)


@pytest.mark.parametrize("nohup", [False, True])
def test_a_hangup_winds_a_run_up_unless_it_is_under_nohup(binary, six, tmp_path, nohup):
    arguments = "run", six, "--duration", 3600, "--realtime", "--out", tmp_path / "run"
    # In the child, since pytest's workers do not always run a test in their main thread.
    inherit = functools.partial(signal.signal, signal.SIGHUP, signal.SIG_IGN if nohup else signal.SIG_DFL)
    with Running(binary, arguments, tmp_path / "run", tmp_path / "log", preexec_fn=inherit) as run:
        run.wait_for_view(6)
        os.killpg(run.process.pid, signal.SIGHUP)
        if nohup:
            run.run_on(0.3)
            run.interrupt()
        run.wait(130)
    assert summary_of(run.folder)["violations"] == 0


def test_a_python_test_that_ignores_sigchld_gets_the_true_result(six, environment, tmp_path):
    script = """if True:
        import json, signal, sys
        from kestrel import Fault, KestrelError, Simulation
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        wipe = Fault("power_cycle", at_ms=100, for_ms=50, disk="empty", nodes=["fc-a", "fc-b", "fc-c"])
        for faults in [], [wipe], [Fault("crash", node="nobody")]:
            try:
                with Simulation(sys.argv[1], out="run", faults=faults, duration_s=0.3) as run:
                    print(json.dumps(run.wait().promises_held))
            except KestrelError:
                print('"refused"')
    """
    said = subprocess.check_output([sys.executable, "-c", script, six], env=environment, cwd=tmp_path)
    assert list(map(json.loads, said.split())) == [True, False, "refused"]


def test_the_key_log_has_every_connection(binary, six, environment, tmp_path):
    with Spread(binary, tmp_path, environment) as spread:
        run, address = spread.bus(six)
        spread.environment |= {"SSLKEYLOGFILE": str(tmp_path / "keys")}
        spread.start("node", address, "--dir", tmp_path / "rig")
        run.wait_for_view(6)
    assert len({line.split()[1] for line in (tmp_path / "keys").read_text().splitlines()}) == 7


def test_a_tls_policy_is_met_or_named(binary, kestrel, six, environment, tmp_path):
    groups = [
        f"tls-disabled-group = GROUP-{name}" for name in "X25519 SECP256R1 SECP384R1 SECP521R1 X448".split()
    ]
    ciphers = "AES-128-GCM AES-256-GCM AES-128-CCM AES-256-CCM CHACHA20-POLY1305".split()
    with Spread(binary, tmp_path, environment) as spread:
        run, address = spread.bus(six)
        spread.start("node", address, "--dir", tmp_path / "rig")
        run.wait_for_view(6)
        for rules, status in [
            (groups[:1], 0),
            (groups[:2], 0),
            (groups, 2),
            (["disabled-version = tls1.3"], 2),
            ([f"tls-disabled-cipher = {name}" for name in ciphers], 2),
        ]:
            (tmp_path / "policy").write_text("\n".join(["[overrides]", *rules, ""]))
            strict = spread.environment | {"GNUTLS_SYSTEM_PRIORITY_FILE": str(tmp_path / "policy")}
            said = kestrel("status", address, env=strict, status=status).stderr
            assert ("TLS policy" in said) == (status == 2) and "token" not in said + run.output(), rules

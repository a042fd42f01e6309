"""A node's program that fails by itself fails the run, and a campaign finds a bug that is planted in one."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys

import pytest
from running import Running, await_under_way
from runs import summary_of
from stored import with_checking_camera


AT_100_MS = "def on_start(self): self.node.set_timer(100 * kestrel.MS)\ndef on_timer(self): {}"
THROWS = AT_100_MS.format("assert False, 'my flight software is wrong'")


@pytest.mark.parametrize("transport", ["shared", "socket"])
@pytest.mark.parametrize(
    "deed, cause, error",
    [
        ("assert False, 'my flight software is wrong'", "exception", "my flight software is wrong"),
        ("import ctypes; ctypes.string_at(0)", "signal", "Segmentation fault"),
        ("os.write(2, b'out of \\xff range\\n'); os.abort()", "signal", "Aborted: out of � range"),
        ("os._exit(0)", "exit", "status 0 before the run ended"),
        ("self.node.check(1 > 2, 'too hot'); self.node.check(0, 'and again')", "assertion", "too hot"),
    ],
)
def test_a_failure_names_the_node_and_its_error(
    kestrel, heater, environment, tmp_path, transport, deed, cause, error
):
    out = tmp_path / "run"
    options = "--duration", 0.3, "--transport", transport, "--out", out
    ran = kestrel(
        "run", heater(AT_100_MS.format(deed)), *options, env=environment, status=1, errors="replace"
    )
    (failure,) = summary_of(out)["program_failures"]
    assert [failure[key] for key in ("node", "life", "t", "cause")] == ["heater", 1, 100_000, cause]
    assert error in failure["error"]
    for printed in (ran.stdout, kestrel("check", out, status=1, errors="replace").stdout):
        assert error in printed and "The program of heater failed." in printed
        assert "All promises held" not in printed


@pytest.mark.parametrize(
    "parts, error",
    [
        ({"body": "pass", "before": "import no_such_module"}, "No module named 'no_such_module'"),
        ({"body": "pass", "after": "sys.exit('the totals are wrong')"}, "after the run ended: the totals"),
        ({"body": "def on_view(self, view):\n    while True: pass"}, "stalled"),
    ],
)
def test_it_can_fail_before_after_or_by_hanging(kestrel, heater, environment, tmp_path, parts, error):
    options = "--duration", 0.1, "--stall-limit", 1, "--out", tmp_path / "run"
    kestrel("run", heater(**parts), *options, env=environment, status=1)
    (failure,) = summary_of(tmp_path / "run")["program_failures"]
    assert failure["node"] == "heater" and error in failure["error"]


@pytest.mark.parametrize("wrapper", ["", '"sh", "-c", "$0; exit $?", '])
def test_being_killed_by_the_scenario_or_from_outside_is_no_failure(
    kestrel, binary, heater, environment, tmp_path, wrapper
):
    vehicle, out = heater("pass"), tmp_path / "run"
    vehicle.write_text(vehicle.read_text().replace('"./heater.py"', f'{wrapper}"{tmp_path}/heater.py"'))
    arguments = ["run", vehicle, "--duration", 3600, "--realtime", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log", environment) as run:
        run.wait_for_view(5)
        kestrel("inject", out, "crash", "node=heater", "restart_after_ms=50")
        run.run_on(0.1)
        run.wait_for_view(5)
        os.kill(run.pids()["heater"], signal.SIGTERM)
        run.wait_for_view(4)
        run.interrupt()
    assert summary_of(out)["program_failures"] == []


def test_a_fleet_fails_with_its_vehicles(kestrel, heater, environment, tmp_path):
    options = "--vehicles", 2, "--duration", 0.2, "--out", tmp_path / "fleet"
    printed = kestrel("fleet", heater(THROWS), *options, env=environment, status=1).stdout
    failures = summary_of(tmp_path / "fleet")["program_failures"]
    assert [(one["folder"], one["node"]) for one in failures] == [
        ("vehicle-001", "heater"),
        ("vehicle-002", "heater"),
    ]
    assert "vehicle-002: heater (life 1) failed at 0.100000 s: AssertionError: my flight" in printed


@pytest.mark.parametrize(
    "test", ["start_vehicle(V, duration_s=0.2).wait()", "v = start_vehicle(V, duration_s=600); leaves(v)"]
)
def test_a_pytest_test_fails_even_if_it_asserts_nothing(heater, environment, tmp_path, test):
    (tmp_path / "test_mine.py").write_text(
        f"V = {str(heater(THROWS))!r}\n"
        "def leaves(vehicle):\n    while vehicle.status()['time_s'] < 0.2: pass\n"
        f"def test_it(start_vehicle):\n    {test}\n"
    )
    # With its default folder, pytest would first delete whatever earlier sessions have left there.
    command = [sys.executable, "-m", "pytest", "-p", "kestrel.testing", "--basetemp", tmp_path / "inner"]
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert result.returncode == 1
    assert "heater (life 1) failed" in result.stdout and "my flight software is wrong" in result.stdout


def program_failures(folder):
    return {
        name: group for name, group in summary_of(folder)["failures"].items() if name.startswith("program/")
    }


def test_a_campaign_finds_shrinks_and_replays_the_planted_bug(kestrel, root, environment, tmp_path):
    sound, planted = root / "examples/closed_loop/vehicle.toml", tmp_path / "planted.toml"
    planted.write_text(sound.read_text().replace('"computer"]', '"forgetful-computer"]'))
    options = "--seeds", 40, "--examples"
    kestrel("campaign", sound, *options, 0, "--out", tmp_path / "sound", env=environment, status=None)
    assert summary_of(tmp_path / "sound")["runs"] == 40 and program_failures(tmp_path / "sound") == {}

    report = kestrel("campaign", planted, *options, 1, "--out", tmp_path / "bug", env=environment, status=1)
    assert list(program_failures(tmp_path / "bug")) == ["program/state"]
    (example,) = program_failures(tmp_path / "bug")["program/state"]["examples"]
    assert 1 <= example["faults"] <= 2
    (replay,) = [line for line in report.stdout.splitlines() if "kestrel run" in line and "-state-" in line]
    replayed = kestrel(*shlex.split(replay)[1:], env=environment, status=1).stdout
    assert example["what"] in replayed and '"controller" at position' in replayed


def test_a_campaign_on_programs_starts_afresh_after_a_fix(kestrel, heater, environment, tmp_path):
    def failures(check):
        vehicle = heater(f"def on_view(self, view): self.node.check({check}, 'no view')")
        options = "--seeds", 2, "--duration", 0.05, "--examples", 0, "--out", tmp_path / "out"
        kestrel("campaign", vehicle, *options, env=environment, status=None)
        return list(program_failures(tmp_path / "out"))

    assert (failures("not view.members"), failures("view.members")) == (["program/assertion"], [])


def test_a_campaign_refuses_a_program_that_is_not_there(kestrel, heater, tmp_path):
    vehicle = heater("pass")
    (tmp_path / "heater.py").unlink()
    assert "heater.py" in kestrel("campaign", vehicle, "--out", tmp_path / "out", status=2).stderr


def test_the_node_whose_state_is_the_odd_one_is_named(kestrel, heater, environment, tmp_path):
    vehicle = heater(
        """
        def on_deliver(self, message):
            odd = self.node.name == "fc-a" and self.node.now_ns > 500 * kestrel.MS
            self.node.check_state("reading", message.position, message.data + b"!" * odd)
        """
    )
    role = 'role = "computer"\n'
    vehicle.write_text(vehicle.read_text().replace(role, role + 'program = ["./heater.py"]\n'))
    kestrel("run", vehicle, "--duration", 1.2, "--out", tmp_path / "run", env=environment, status=1)
    (failure,) = summary_of(tmp_path / "run")["program_failures"]
    assert (failure["node"], failure["cause"], failure["t"] // 100_000) == ("fc-a", "state", 6)
    sentence, odd, usual, where = failure["error"].splitlines()
    assert sentence.endswith("is not the same as in fc-b, fc-c, heater")
    assert odd.split() == ["fc-a", usual.split()[-1] + "21"] and where.endswith("at byte 1, of 2 and 1")


def test_two_states_that_differ_are_shown_and_nobody_is_blamed(kestrel, heater, environment, tmp_path):
    """The state has changed again by the time that the bus compares it."""
    vehicle = heater(
        """
        def on_view(self, view):
            state = bytearray(5000)
            for step in range(9):
                state[3000:3002] = step, (step == 4) * len(self.node.name)
                self.node.check_state("table", step, bytes(state))
        """
    )
    role = 'role = "computer"\n'
    vehicle.write_text(vehicle.read_text().replace(role, role + 'program = ["./heater.py"]\n', 1))
    run = kestrel("run", vehicle, "--duration", 0.05, "--out", tmp_path / "run", env=environment, status=1)
    (failure,) = summary_of(tmp_path / "run")["program_failures"]
    sentence, one, other, where = failure["text"].splitlines()
    assert failure["node"] == "" and "The programs disagreed." in run.stdout and failure["text"] in run.stdout
    assert "at position 4 is not the same in fc-a as in heater" in sentence and "at byte 3001" in where
    column = where.index("^^")
    assert (one[column - 2 : column + 2], other[column - 2 : column + 2]) == ("0404", "0406")


def test_the_signals_page_finds_its_planted_bug_and_blames_no_sound_program(
    root, binary, environment, tmp_path
):
    shutil.copytree(root / "examples/signals", tmp_path, dirs_exist_ok=True)
    blocks = re.findall(r"```sh\n(.*?)```", (root / "docs/signals.md").read_text(), re.DOTALL)
    path = {"PATH": f"{binary.parent}:{environment['PATH']}"}
    subprocess.run(["bash", "-c", "".join(blocks)], cwd=tmp_path, env=environment | path, check=False)

    assert summary_of(tmp_path / "sound")["runs"] == 20 and program_failures(tmp_path / "sound") == {}
    assert list(program_failures(tmp_path / "planted")) == ["program/state"]


def test_the_meter_agrees_after_the_group_restarts_without_a_delivered_message(
    kestrel, run_breaking, root, environment, tmp_path
):
    program = f'program = ["{root / "tests/system/hosting/replaying_meter.py"}"]'
    vehicle = kestrel("import", root / "examples/signals/coolant.dbc").stdout
    (tmp_path / "v.toml").write_text(
        re.sub(r'^name = "(Valve|computer-1)"', rf"\g<0>\n{program}", vehicle, flags=re.M)
    )
    # No write succeeds from 100 ms, so what the valve adds up after that is lost with the computers.
    faults = [f'{{kind = "disk_full", node = "computer-{n}", at_ms = 100, for_ms = 110}}' for n in (1, 2, 3)]
    faults += [
        f'{{kind = "crash", node = "computer-{n}", at_ms = 200, restart_after_ms = 20}}' for n in (1, 2, 3)
    ]
    (tmp_path / "s.toml").write_text(f"duration_s = 0.6\nfault = [{', '.join(faults)}]")
    run = tmp_path / "run"
    run_breaking(set(), tmp_path / "v.toml", tmp_path / "s.toml", env=environment)

    def flows(*command):
        lines = map(json.loads, kestrel(*command).stdout.splitlines())
        return {line["pos"] for line in lines if line["ev"] == "deliver" and line["stream"] == "Flow"}

    delivered = flows("history", run, "--node", "Valve")
    assert min(delivered - flows("log", run)) < max(delivered)


@pytest.mark.parametrize("is_damaged", [True, False])
def test_the_meter_is_provisional_until_the_only_disk_with_some_litres_is_back(
    kestrel, run_breaking, history_of, root, environment, tmp_path, is_damaged
):
    """Unless a disk is damaged, the other two end the era, and those litres are never accepted."""
    source = (root / "tests/system/hosting/replaying_meter.py").read_text()
    telling = source.replace("self.node.check_state(", "print(self.litres); self.node.check_state(")
    telling = telling.replace("self.provisional = True", "self.provisional = True; print('provisional')")
    (tmp_path / "meter.py").write_text(telling)
    (tmp_path / "meter.py").chmod(0o755)
    vehicle = kestrel("import", root / "examples/signals/coolant.dbc").stdout
    (tmp_path / "v.toml").write_text(
        re.sub(r'^name = "(Valve|computer-.)"', r'\g<0>\nprogram = ["./meter.py"]', vehicle, flags=re.M)
    )
    faults = [f'{{kind = "disk_full", node = "computer-{n}", at_ms = 100, for_ms = 110}}' for n in (2, 3)]
    faults += [
        f'{{kind = "crash", node = "computer-{n}", at_ms = 200, restart_after_ms = {away}}}'
        for n, away in ((1, 300), (2, 20), (3, 20))
    ]
    faults += ['{kind = "disk_corrupt", node = "computer-3", at_ms = 199}'] * is_damaged
    (tmp_path / "s.toml").write_text(f"duration_s = 1.5\nfault = [{', '.join(faults)}]")
    run_breaking(set(), tmp_path / "v.toml", tmp_path / "s.toml", env=environment)

    run = tmp_path / "run"
    assert summary_of(run)["program_failures"] == []
    logs = [(run / f"logs/{node}.log").read_text() for node in ("Valve", "computer-1", "computer-2")]
    assert "provisional" in logs[0] and "provisional" in logs[2]
    logged = map(json.loads, kestrel("log", run).stdout.splitlines())
    flows = {line["pos"]: bytes.fromhex(line["data"]) for line in logged if line.get("stream") == "Flow"}
    accepted = {line["pos"] for line in history_of(run, "--event", "accept", "--stream", "Flow")}
    on_one_disk = {3, 4}
    assert on_one_disk <= flows.keys()
    void = set() if is_damaged else on_one_disk
    assert not void & accepted
    litres = sum(int.from_bytes(flows[pos][:2], "little") for pos in flows.keys() - void) / 100
    assert [float(log.split()[-1]) for log in logs] == [pytest.approx(litres)] * 3


def test_an_address_in_a_replicas_state_is_reported(kestrel, heater, environment, tmp_path):
    vehicle = heater(
        """
        def on_deliver(self, message):
            address = ctypes.cast(ctypes.CDLL(None).strlen, ctypes.c_void_p).value
            self.node.check_state("handler", message.position, str(address).encode())
        """,
        "import ctypes",
    )
    vehicle.write_text(vehicle.read_text().replace('"computer"\n', '"computer"\nprogram = ["./heater.py"]\n'))
    result = kestrel(
        "run", vehicle, "--duration", 0.3, "--out", tmp_path / "run", env=environment, status=None
    )
    randomised = open("/proc/sys/kernel/randomize_va_space").read() != "0\n"
    assert (result.returncode, '"handler" at position' in result.stdout) == (int(randomised), randomised)


def test_a_killed_bus_keeps_the_failures_of_its_programs(kestrel, binary, six, environment, tmp_path):
    vehicle, out = with_checking_camera(six, tmp_path, "self.node.life > 1"), tmp_path / "run"
    arguments = ["run", vehicle, "--duration", 3600, "--realtime", "--out", out]
    with Running(binary, arguments, out, tmp_path / "log", environment) as run:
        os.kill(await_under_way(binary, out), signal.SIGKILL)
        run.wait(128 + signal.SIGKILL)
    failures = json.loads(kestrel("check", out, "--json", status=1).stdout)["program_failures"]
    kestrel("run", vehicle, "--duration", 0.1, "--resume", "--out", out, env=environment, status=1)
    assert failures and summary_of(out)["program_failures"] == failures


def test_a_failure_is_counted_once_in_a_run_that_ends(kestrel, six, environment, tmp_path):
    kestrel(
        "run",
        with_checking_camera(six, tmp_path, "False"),
        "--duration",
        0.1,
        "--out",
        tmp_path / "run",
        env=environment,
        status=1,
    )
    checked = json.loads(kestrel("check", tmp_path / "run", "--json", status=1).stdout)
    assert checked["program_failures"] == summary_of(tmp_path / "run")["program_failures"]

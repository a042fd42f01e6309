"""`kestrel replay` repeats a run from its folder, and can be held, stepped and given other faults."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys

import pytest
from running import Running, eventually
from runs import summary_of

CRASH = '{kind = "crash", node = "any", at_ms = 100.5, restart_after_ms = 20}'
NOISE = '[[fault]]\nkind = "noise"\nbus = "a"\nframe_error_rate = 0.01\n'


@pytest.fixture
def recorded(kestrel, six, tmp_path):
    """Two parts with injections, copied without hidden files. The input files are gone."""
    home = tmp_path / "home"
    home.mkdir()
    (home / "noise.toml").write_text(NOISE)
    run = "run", shutil.copy(six, home), "noise.toml", "--duration", 0.3, "--inject", CRASH, "--out", "run"
    kestrel(*run, "--seed", 4, cwd=home)
    with open(run[1], "a") as vehicle:
        vehicle.write('\n[[node]]\nname = "added"\n')
    kestrel(*run, "--seed", 5, "--resume", cwd=home)
    shutil.copytree(home / "run", tmp_path / "moved", ignore=shutil.ignore_patterns(".*", "disks"))
    shutil.rmtree(home)
    return tmp_path / "moved"


@pytest.fixture
def again(tmp_path):
    return tmp_path / "again"


@pytest.fixture
def held(binary, again, tmp_path):
    def start(folder, seconds):
        run = Running(
            binary, ["replay", folder, "--out", again, "--stop-at", seconds], again, tmp_path / "log"
        )
        eventually(
            lambda: f"stopped at {seconds:.6f} s" in run.output() or run.process.poll() is not None,
            "the stop",
        )
        return run

    return start


def test_a_moved_run_is_repeated_and_so_is_its_replay(kestrel, recorded, again, environment, tmp_path):
    assert "may differ" not in kestrel("replay", recorded, "--out", again).stderr
    kestrel("diff", recorded, again)
    subprocess.run(summary_of(again)["replay"], shell=True, check=True, cwd=tmp_path, env=environment)
    kestrel("diff", recorded, tmp_path / "replay")


@pytest.mark.parametrize("seconds", [0, 0.1005, 0.123457, 0.45])
def test_stopping_and_stepping_change_no_history(kestrel, recorded, again, held, seconds):
    with held(recorded, seconds) as run:
        assert run.status() == run.status() and run.status()["stopped"]
        assert run.status()["time_s"] == seconds
        assert kestrel("step", again).stdout == f"stopped at {seconds + 0.001:.6f} s\n"
        for _ in range(10):
            kestrel("step", again, 0.000037)
        kestrel("step", again, "--to", seconds + 0.05)
        assert run.status()["time_s"] == pytest.approx(seconds + 0.05)
        assert "already at" in kestrel("step", again, "--to", seconds, status=2).stderr
        kestrel("continue", again)
        run.wait()
    kestrel("diff", recorded, again)


def test_another_fault_can_be_tried_from_the_stop(kestrel, history_of, recorded, again, held, tmp_path):
    with held(recorded, 0.2003) as run:
        assert 199_000 < history_of(again)[-1]["t"] <= 200_300
        kestrel("inject", again, "bus_down", "bus=b", "for_ms=30")
        assert run.status()["bus_state"]["b"] == "down"
        assert "ended first" in kestrel("step", again, 5).stdout
        run.wait()
    assert [line["t"] for line in history_of(again) if line.get("kind") == "bus_down"] == [200_300]
    kestrel("replay", again, "--out", tmp_path / "third")
    kestrel("diff", again, tmp_path / "third")


def test_status_answers_while_a_debugger_has_a_node_and_ctrl_c_ends_the_stop(recorded, held):
    with held(recorded, 0.05) as run:
        os.kill(run.pids()["imu"], signal.SIGSTOP)
        assert len(run.status()["view"]) == 6
        os.kill(run.pids()["imu"], signal.SIGCONT)
        run.interrupt()
    assert summary_of(run.folder)["simulated_s"] < 0.3


@pytest.mark.parametrize("hangs", [False, True])
def test_a_restart_that_falls_due_after_ctrl_c_is_replayed_unless_it_hangs(
    kestrel, binary, history_of, heater, environment, again, tmp_path, hangs
):
    run, hang = tmp_path / "run", tmp_path / "hang"
    vehicle = heater("pass", f"import time\nwhile os.path.exists({str(hang)!r}): time.sleep(1)")
    arguments = ["run", vehicle, "--duration", 3600, "--realtime", "--out", run]
    with Running(binary, arguments, run, tmp_path / "log", environment) as running:
        running.run_on(0.01)
        kestrel("step", run)
        kestrel("inject", run, "crash", "node=heater", "restart_after_ms=4")
        if hangs:
            hang.touch()
        running.interrupt()
    hang.unlink(missing_ok=True)
    assert ("restart" in [line["kind"] for line in history_of(run, "--event", "fault")]) != hangs
    assert ("may differ" in kestrel("replay", run, "--out", again, env=environment).stderr) == hangs
    kestrel("diff", run, again, status=int(hangs))
    assert ("# inexact" in summary_of(run)["replay"]) == hangs
    subprocess.run(summary_of(run)["replay"], shell=True, check=True, cwd=tmp_path, env=environment)


def test_bad_input_gets_its_cause_and_changes_nothing(kestrel, recorded, again, tmp_path):
    def refusal(*arguments):
        return kestrel("replay", *arguments, "--out", again, status=2).stderr

    assert "not the folder of a run" in refusal(tmp_path)
    assert "past the end" in refusal(recorded, "--stop-at", 9)
    assert "must be from 0" in refusal(recorded, "--stop-at", -1)
    journal = recorded / "injections.jsonl"
    journal.write_text(journal.read_text().replace('"at_ns"', "at_ns", 1))
    assert "injections.jsonl:2: this line is damaged" in refusal(recorded)
    journal.unlink()
    assert "injections.jsonl is missing" in refusal(recorded)
    assert not again.exists()


def test_a_killed_run_is_repeated_as_far_as_its_record_goes(
    binary, kestrel, history_of, six, again, tmp_path
):
    out = tmp_path / "run"
    with Running(
        binary, ["run", six, "--duration", 1e7, "--realtime", "--out", out], out, tmp_path / "log"
    ) as run:
        run.wait_for_view(6)
        kestrel("inject", out, "crash", "node=any", "restart_after_ms=20")
        run.run_on(0.4)
        os.kill(run.pids()["bus"], signal.SIGKILL)
        run.wait(137)
    with open(out / "injections.jsonl", "a") as journal:
        journal.write('{"at_ns": 9')
    assert "its record breaks off" in kestrel("replay", out, "--out", again).stderr
    lines = history_of(out)
    assert any(line.get("kind") == "crash" for line in lines) and history_of(again)[: len(lines)] == lines
    kestrel("run", six, "--duration", 0.1, "--resume", "--out", out)
    kestrel("replay", out, "--out", again)


def test_a_real_kill_is_replayed_as_a_crash_with_a_remark(
    kestrel, history_of, recorded, again, held, tmp_path
):
    with held(recorded, 0.05) as run:
        os.kill(run.pids()["imu"], signal.SIGKILL)
        kestrel("continue", again)
        run.wait()
    assert "a real signal" in kestrel("replay", again, "--out", tmp_path / "third").stderr
    crash = next(line for line in history_of(tmp_path / "third") if line.get("kind") == "crash")
    assert crash["node"] == "imu" and crash["t"] < 100_000


def test_each_injection_is_stored_once_and_the_command_stays_short(kestrel, six, again, tmp_path):
    faults = [
        f'{{kind = "split", bus = "a", side = ["imu"], for_ms = 0.5, at_ms = {at}}}' for at in range(300)
    ]
    kestrel("run", six, "--duration", 0.3, "--inject", ",".join(faults), "--out", "run", cwd=tmp_path)
    assert summary_of(tmp_path / "run")["replay"] == "kestrel replay run --out replay"
    assert (tmp_path / "run/injections.jsonl").read_text().count("split") == 300
    assert (tmp_path / "run/record.kr").stat().st_size < 100_000
    kestrel("replay", tmp_path / "run", "--out", again)
    kestrel("diff", tmp_path / "run", again)


def test_a_failed_program_fails_again_and_can_be_debugged_after_a_move(
    kestrel, heater, environment, again, tmp_path
):
    body = """
    def on_deliver(self, message):
        breakpoint()
        os._exit(3)
    """
    vehicle, out, desk = heater(body), tmp_path / "run", tmp_path / "desk"
    kestrel(
        "run", vehicle, "--duration", 0.3, "--out", out, env=environment | {"PYTHONBREAKPOINT": "0"}, status=1
    )
    desk.mkdir()
    for file in vehicle, tmp_path / "heater.py":
        shutil.move(file, desk)
    assert "--programs" in kestrel("replay", out, "--out", again, status=2).stderr
    options = "--programs", desk / "vehicle.toml", "--debug", "heater", "--out", again
    said = kestrel("replay", out, *options, env=environment, input="p 6 * 7\nc\n", status=1)
    assert re.search(r"\(Pdb\) 42", said.stdout) and "may differ" not in said.stderr
    assert summary_of(again)["program_failures"] == summary_of(out)["program_failures"] != []
    kestrel("diff", out, again)


def test_a_run_of_an_earlier_release_is_repeated_with_a_remark(kestrel, root, again):
    record = sorted(root.glob("tests/released/**/record.kr"))[0]
    assert "another version" in kestrel("replay", record.parent, "--out", again).stderr
    assert summary_of(again)["seed"] == json.loads(kestrel("check", record.parent, "--json").stdout)["seed"]


def test_a_disk_that_is_damaged_between_two_parts_makes_the_replay_inexact(kestrel, six, again, tmp_path):
    run = "run", six, "--in-process", "--duration", 0.5, "--out", tmp_path / "run"
    kestrel(*run)
    with open(tmp_path / "run/disks/node-01/00000000.klog", "r+b") as segment:
        segment.seek(5000)
        segment.write(b"damage")
    kestrel(*run, "--resume")
    assert "# inexact" in summary_of(tmp_path / "run")["replay"]
    assert "may differ" in kestrel("replay", tmp_path / "run", "--out", again).stderr


def test_a_plant_that_is_killed_from_outside_makes_the_replay_inexact(binary, six, environment, tmp_path):
    run = tmp_path / "run"
    plant = '\n[plant]\nprogram = ["./plant.py"]\nstep_ms = 10\ninputs = ["valve"]\noutputs = ["level"]\n'
    (vehicle := tmp_path / "vehicle.toml").write_text(six.read_text() + plant)
    still = "class Still(kestrel.Plant):\n    def on_step(self, span_ns): pass\n"
    (tmp_path / "plant.py").write_text(f"#!{sys.executable}\nimport kestrel\n{still}kestrel.run(Still())\n")
    (tmp_path / "plant.py").chmod(0o755)
    arguments = ["run", vehicle, "--duration", 3600, "--realtime", "--out", run]
    with Running(binary, arguments, run, tmp_path / "log", environment) as running:
        running.run_on(0.01)
        os.kill(running.pids()["plant"], signal.SIGKILL)
        running.run_on(0.1)
        running.process.terminate()
        running.wait(1)
    assert "# inexact" in summary_of(run)["replay"]

"""Real processes: the same history every way, real signals, resuming, and nothing left behind."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from running import Running, eventually, process_state

FAULTS = """
duration_s = 1.5
fault = [
  {kind = "noise", frame_error_rate = 0.005, last_bit_share = 0.5},
  {kind="last_bit", class="attitude", rejected_by=2, crash_sender=true, restart_after_ms=30, at_ms=50},
  {kind = "crash", node = "leader", mid_frame = true, disk = "old", restart_after_ms = 40, at_ms = 250},
  {kind = "pause", node = "any", at_ms = 450, for_ms = 50},
  {kind = "surge", class = "bulk", factor = 3, at_ms = 470, for_ms = 80},
  {kind = "babble", node = "camera", own_frames = true, at_ms = 650, for_ms = 30},
  {kind = "split", side = ["fc-a", "imu"], at_ms = 800, for_ms = 40},
  {kind = "power_cycle", at_ms = 1000, for_ms = 20},
  {kind = "bus_down", bus = "any", at_ms = 1300},
]
"""


@pytest.fixture
def live(binary, six, tmp_path):
    """A paced run with no end in sight, and every node a member."""

    def start(*options):
        arguments = ["run", six, "--out", tmp_path / "run", "--realtime", "--duration", 3600, *options]
        return Running(binary, arguments, tmp_path / "run", tmp_path / "log")

    return start


def history(kestrel, folder):
    return [json.loads(line) for line in kestrel("history", folder).stdout.splitlines()]


def faults(kestrel, folder):
    lines = history(kestrel, folder)
    return [(e["kind"], e.get("node")) for e in lines if e["ev"] == "fault" and e["kind"] != "omission"]


@pytest.mark.parametrize("protocol", ["kestrel", "totcan"])
def test_a_seed_gives_one_history_however_it_is_run(kestrel, six, tmp_path, protocol):
    scenario = tmp_path / "faults.toml"
    scenario.write_text(FAULTS)
    results = set()
    for way in [
        "--in-process",
        "--in-process --eager --every-bit",
        "",
        "--transport socket",
        "--transport tcp",
    ]:
        out = tmp_path / "run"
        options = ["--protocol", protocol, "--out", out, *way.split()]
        kestrel("run", six, scenario, *options, status=0 if protocol == "kestrel" else None)
        summary = json.loads((out / "summary.json").read_text())
        assert summary["delivered"] > 500
        results.add(hash((kestrel("history", out).stdout, kestrel("log", out).stdout)))
    assert len(results) == 1


@pytest.mark.parametrize("options", ["--seeds 60", "--seeds 15 --relentless", "--seeds 4 --protocol totcan"])
def test_lazy_and_eager_waking_agree_under_random_faults(binary, options):
    command = [Path(binary).with_name("compare_waking"), *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0 and result.stdout.startswith("0 of"), result.stdout + result.stderr


def test_a_slow_host_changes_nothing(kestrel, binary, six, tmp_path):
    arguments = ["run", six, "--duration", 3600, "--realtime", "--out", tmp_path / "slow"]
    with Running(binary, arguments, tmp_path / "slow", tmp_path / "log") as run:
        eventually((tmp_path / "slow/pids.json").exists, "a start")
        bus = run.pids()["bus"]
        # The first stop strikes while the nodes boot.
        for _ in range(4):
            os.kill(bus, signal.SIGSTOP)
            eventually(lambda: process_state(bus) == "T", "a stop")
            time.sleep(0.1)
            os.kill(bus, signal.SIGCONT)
            eventually(run.status, "the first view, from which lag is counted")
        eventually(lambda: run.status()["time_s"] >= 2, "two seconds")
        reached = run.status()
        run.interrupt()
    assert json.loads((tmp_path / "slow/summary.json").read_text())["counters"]["lag_max_us"] > 50_000
    end_s = json.loads((tmp_path / "slow/summary.json").read_text())["simulated_s"]
    kestrel("run", six, "--duration", end_s + 1, "--in-process", "--out", tmp_path / "quick")
    slow, quick = (history(kestrel, tmp_path / name) for name in ("slow", "quick"))
    before = reached["time_s"] * 1e6
    assert [line for line in slow if line["t"] < before] == [line for line in quick if line["t"] < before]


def test_a_host_that_is_slow_to_the_end_changes_nothing(kestrel, binary, six, tmp_path):
    kestrel("run", six, "--duration", 2, "--in-process", "--out", tmp_path / "quick")
    arguments = ["run", six, "--duration", 2, "--realtime", "--out", tmp_path / "slow"]
    with Running(binary, arguments, tmp_path / "slow", tmp_path / "log") as run:
        while run.process.poll() is None:
            with contextlib.suppress(
                FileNotFoundError, ProcessLookupError
            ):  # before its start, or after its end
                bus = run.pids()["bus"]
                os.kill(bus, signal.SIGSTOP)
                time.sleep(0.1)
                os.kill(bus, signal.SIGCONT)
            time.sleep(0.1)
        run.wait()
    assert kestrel("history", tmp_path / "slow").stdout == kestrel("history", tmp_path / "quick").stdout


@pytest.mark.parametrize("transport", ["shared", "socket"])
def test_signals_from_outside_are_faults_that_the_vehicle_survives(kestrel, live, transport):
    with live("--transport", transport) as run:
        leader = run.wait_for_view(6)["leader"]
        pids = run.pids()
        assert len(set(pids.values())) == 7 and run.process.pid not in pids.values()
        os.kill(pids[leader], signal.SIGSTOP)
        assert leader not in run.wait_for_view(5)["view"]
        assert process_state(pids[leader]) == "T"
        os.kill(pids[leader], signal.SIGCONT)
        run.wait_for_view(6)
        os.kill(pids["imu"], signal.SIGKILL)
        assert "imu" not in run.wait_for_view(5)["view"]
        assert "imu" not in run.pids()
        run.interrupt()
    assert faults(kestrel, run.folder) == [("pause", leader), ("resume", leader), ("crash", "imu")]
    assert not any(map(process_state, pids.values()))
    assert not (run.folder / "pids.json").exists()


def test_a_continuation_is_never_lost_however_soon_it_follows_the_stop(live):
    with live() as run:
        run.wait_for_view(6)
        pid = run.pids()["imu"]
        for step in range(60):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.005 + step * 0.0001)
            os.kill(pid, signal.SIGCONT)
            # A continuation that was lost would leave it stopped for good, however far the bus goes on.
            run.run_on(0.005)
            assert process_state(pid) != "T"


def test_status_shows_a_replaced_disk_being_refilled(kestrel, live):
    with live() as run:
        run.wait_for_view(6)
        run.run_on(1.5)
        kestrel("inject", run.folder, "sync_fail", "node=fc-b")
        kestrel("inject", run.folder, "crash", "node=fc-b", "disk=empty", "restart_after_ms=50")
        eventually(lambda: run.status()["nodes"][1]["life"] == 2, "a restart")
        run.wait_for_view(6)
        # However slow the host, the refill cannot be over while the new disk syncs nothing.
        eventually(lambda: run.status()["log"]["to_refill"] > 0, "a refill")
        kestrel("inject", run.folder, "repair", "node=fc-b")
        eventually(lambda: run.status()["log"] == {"short_of_copies": 0, "to_refill": 0}, "its end")
        assert "0 entries short of f+1 copies, 0 still to refill" in kestrel("status", run.folder).stdout
        kestrel("inject", run.folder, "crash", "node=fc-a")
        kestrel("inject", run.folder, "crash", "node=fc-c")
        eventually(lambda: run.status()["log"]["short_of_copies"] > 5000, "a log on one disk")


def test_an_injected_crash_kills_the_process_and_a_restart_starts_another(kestrel, live):
    with live() as run:
        run.wait_for_view(6)
        first = run.pids()["fc-b"]
        assert "nobody" in kestrel("inject", run.folder, "crash", "node=nobody", status=2).stderr
        kestrel("inject", run.folder, "crash", "node=fc-b", "restart_after_ms=50")
        eventually(lambda: run.pids().get("fc-b", first) != first, "a restart")
        assert process_state(first) is None
        assert run.wait_for_view(6)["nodes"][1]["life"] == 2
        kestrel("inject", run.folder, "bus_off", "node=imu", "bus=a")
        run.run_on(0.1)
        assert "view:   6 of 6" in kestrel("status", run.folder).stdout
        assert 0.6 < run.status()["bus_load"]["b"] < 1
        kestrel("inject", run.folder, "bus_off", "node=imu", "bus=b")
        eventually(lambda: run.status()["nodes"][3]["a"]["state"] != "active", "errors")
        run.interrupt()
    assert "no run is using" in kestrel("status", run.folder, status=2).stderr


@pytest.mark.parametrize("victim", ["run", "bus"])
def test_kill_9_leaves_nothing_behind_and_resuming_loses_nothing(kestrel, live, six, victim):
    with live() as run:
        run.wait_for_view(6)
        run.run_on(1.5)
        pids = run.pids()
        os.kill(pids["camera"], signal.SIGSTOP)
        os.kill(run.process.pid if victim == "run" else pids["bus"], signal.SIGKILL)
        run.wait(-9 if victim == "run" else 137)
        eventually(lambda: not any(map(process_state, pids.values())), "every process gone")
    before = {e["pos"] for e in history(kestrel, run.folder) if e["ev"] == "accept"}
    kestrel("run", six, "--out", run.folder, "--resume", "--duration", 0.3)
    kestrel("check", run.folder)
    logged = {json.loads(line)["pos"] for line in kestrel("log", run.folder).stdout.splitlines()}
    after = {e["pos"] for e in history(kestrel, run.folder) if e["ev"] == "accept" and e["life"] == 2}
    assert len(before) > 1000 and len(after) > 1000 and before | after <= logged
    assert ("power_cycle", None) in faults(kestrel, run.folder)


def test_a_folder_that_is_not_ours_or_is_in_use_is_refused(kestrel, live, six, root, tmp_path):
    (tmp_path / "thesis").mkdir()
    (tmp_path / "thesis/summary.json").write_text("mine")
    assert "not made by" in kestrel("run", six, "--out", tmp_path / "thesis", status=2).stderr
    kestrel("run", six, "--out", tmp_path / "thesis/summary.json", status=2)
    kestrel("run", six, "--out", tmp_path / "thesis", "--resume", status=2)
    assert [(f.name, f.read_text()) for f in (tmp_path / "thesis").iterdir()] == [("summary.json", "mine")]
    with live() as run:
        run.wait_for_view(6)
        assert "another run is using" in kestrel("run", six, "--out", run.folder, status=2).stderr
        run.interrupt()
    other = root / "vehicles/nodes-3.toml"
    assert "another vehicle" in kestrel("run", other, "--out", run.folder, "--resume", status=2).stderr
    (run.folder / "notes.txt").write_text("mine")
    kestrel("run", other, "--out", run.folder, "--duration", 0.1)
    assert (run.folder / "notes.txt").read_text() == "mine"


def test_a_program_that_cannot_start_is_bad_input(kestrel, six, tmp_path):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text(six.read_text().replace('role = "payload"', 'program = ["false"]'))
    assert (
        "camera: false did not attach" in kestrel("run", vehicle, "--out", tmp_path / "run", status=2).stderr
    )

"""A restored copy of a running vehicle, beside the disks of the original, which has flown on."""

import shutil
import struct

import pytest
from running import Running, eventually
from runs import json_lines
from sketches import crash, fault, stream, tables, write_scenario, write_vehicle
from stored import swap

COMPUTERS = ["c0", "c1", "c2"]


def limited(folder):
    return write_vehicle(
        folder, COMPUTERS, ["imu"], stream("rate", "imu", 0.5), head="hardware.disk_retention_s = 2"
    )


@pytest.fixture
def hold(binary, tmp_path):
    def start(out, at_s, *words):
        words = ["run", *words, "--in-process", "--stop-at", at_s, "--out", out]
        return Running(binary, words, out, tmp_path / "log")

    return start


def await_hold(run):
    eventually(lambda: (run.status() or {}).get("stopped"), "a hold")


def copy(run, to):
    shutil.copytree(run, to, ignore=lambda folder, names: [one for one in names if "sock" in one])


# Its disks then have an era of the restored run's, or a limit that is far past the copy's log.
@pytest.fixture(params=[[fault("power_cycle", 2000, for_ms=10)], []], ids=["restarted", "undisturbed"])
def restored(request, kestrel, hold, tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    with hold(original, 1, limited(tmp_path), write_scenario(tmp_path, 60, *request.param)) as run:
        await_hold(run)
        copy(original, backup)
        kestrel("continue", original)
        run.wait()
    copy(backup, tmp_path / "shelf")
    return backup


def test_a_resume_refuses_a_disk_of_the_original(kestrel, restored, tmp_path):
    words = "run", limited(tmp_path), "--duration", 0.5, "--in-process", "--resume", "--out", restored
    kestrel(*words)
    swap(restored, tmp_path / "original")
    assert "of the run which was backed up" in kestrel(*words, status=2).stderr
    swap(restored, tmp_path / "shelf")
    kestrel(*words)


def test_a_computer_stays_off_on_a_disk_of_the_original(kestrel, history_of, hold, restored, tmp_path):
    scenario = write_scenario(tmp_path, 1.5, crash("c0", 100, restart_after_ms=1300))
    with hold(restored, 3, limited(tmp_path), scenario, "--resume") as run:
        await_hold(run)
        swap(restored, tmp_path / "original")
        kestrel("continue", restored)
        run.wait()
    assert "a computer stays off" in run.output()
    accepted = {line["pos"] for line in history_of(restored, "--event", "accept", "--from-ms", 2000)}
    assert len(accepted) > 600
    assert accepted <= {line["pos"] for line in json_lines(kestrel("log", restored).stdout)}


def test_a_part_that_left_nothing_in_the_record_may_have_saved_a_state(kestrel, hold, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], stream("rate", "imu", 10))
    state = {"name": "obc", "replicas": COMPUTERS, "bytes": 200, "inputs": ["rate"], "class": "slow"}
    vehicle.write_text(vehicle.read_text() + tables("state", [state]))
    run, backup = tmp_path / "run", tmp_path / "backup"
    kestrel("run", vehicle, "--duration", 1, "--in-process", "--out", run)
    finished = (run / "record.kr").stat().st_size
    with hold(run, 2.5, vehicle, "--duration", 2, "--resume") as live:
        await_hold(live)
        copy(run, backup)
    # Its first chunk, whose header has 80 bytes, only says that it has begun.
    record = (backup / "record.kr").read_bytes()
    kind, size = struct.unpack_from("<II", record, finished)
    assert kind == 0
    (backup / "record.kr").write_bytes(record[: finished + 80 + size])
    kestrel("run", vehicle, "--duration", 1, "--in-process", "--resume", "--out", backup)

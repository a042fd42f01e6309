"""A restored copy of a running vehicle, beside the disks of the original, which has flown on."""

import os
import shutil
import struct

import pytest
from known import known_breach
from running import Running, eventually
from runs import json_lines, summary_of
from sketches import crash, fault, stream, tables, write_scenario, write_vehicle
from stored import files_in, gather, spread, swap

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


def test_an_originals_disk_is_refused_whichever_computer_restarted_its_group(kestrel, hold, tmp_path):
    """c1's next era has a lower number than c0's."""
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], stream("rate", "imu", 10))
    scenario = write_scenario(tmp_path, 2.9, crash("c0", 1900), crash("c2", 2000, restart_after_ms=10))
    original, backup = tmp_path / "original", tmp_path / "backup"
    with hold(original, 1, vehicle, scenario) as run:
        await_hold(run)
        copy(original, backup)
        kestrel("continue", original)
        run.wait()
    words = "run", vehicle, "--duration", 0.5, "--in-process", "--resume", "--out", backup
    kestrel(*words)
    swap(backup, original, "disks/node-01")
    assert "of the run which was backed up" in kestrel(*words, status=2).stderr


def test_a_resume_that_delivered_nothing_rules_no_disk_out(kestrel, hold, tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    with hold(original, 1, limited(tmp_path), "--duration", 61) as run:
        await_hold(run)
        copy(original, backup)
        kestrel("step", original, "--to", 60)
        copy(original, tmp_path / "later")
    kestrel("bus", limited(tmp_path), "--duration", 0.2, "--wait", 0.1, "--resume", "--out", backup, status=2)
    for node in range(3):
        swap(backup, tmp_path / "later", f"disks/node-0{node}")
    kestrel("run", limited(tmp_path), "--duration", 0.5, "--in-process", "--resume", "--out", backup)


def test_a_copy_that_missed_a_log_file_is_refused_before_anything_changes(kestrel, hold, tmp_path):
    vehicle = write_vehicle(
        tmp_path,
        COMPUTERS,
        ["imu"],
        stream("image", "imu", 1, bytes=256),
        stream("setting", "imu", 100, ground=True),
        head="data_bitrate = 8_000_000\nhardware.disk_retention_s = 2",
    )
    scenario = write_scenario(tmp_path, 20, fault("send", 100, stream="setting", data="00" * 8))
    original, backup = tmp_path / "original", tmp_path / "backup"
    with hold(original, 5, vehicle, scenario) as run:
        await_hold(run)
        copy(original, backup)
        kestrel("step", original, "--to", 10)
        # As a tool does that has listed the files before it reads them.
        for file in backup.glob("disks/*/*.*"):
            later = original / file.relative_to(backup)
            shutil.copy(later, file) if later.exists() else file.unlink()
    assert not list(backup.glob("disks/*/00000000.klog"))
    kestrel("check", backup, status=1)
    before = files_in(backup)
    refusal = kestrel("run", vehicle, "--in-process", "--resume", "--out", backup, status=2).stderr
    assert "its disks lack accepted messages" in refusal and files_in(backup) == before


def test_a_refill_has_time_for_what_the_disks_have_beyond_the_record(kestrel, hold, six, tmp_path):
    original, backup = tmp_path / "original", tmp_path / "backup"
    with hold(original, 1, six, "--duration", 11) as run:
        await_hold(run)
        copy(original, backup)
        kestrel("step", original, "--to", 10)
        for node in range(3):
            swap(backup, original, f"disks/node-0{node}")
    scenario = write_scenario(tmp_path, 7, crash("fc-a", 500, restart_after_ms=20, disk="empty"))
    kestrel("run", six, scenario, "--in-process", "--resume", "--out", backup)
    assert summary_of(backup)["refills"]["replaced"] == 1


@pytest.mark.known_failure("reboot-during-a-backup")
def test_a_copy_resumes_although_a_computer_rebooted_between_its_log_file_and_label(kestrel, hold, tmp_path):
    image = stream("image", "imu", 16, "slow", bytes=256)
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], image, head="hardware.disk_sync_ms = 20")
    original = tmp_path / "original"
    with hold(original, 1, vehicle, "--duration", 60) as run:
        await_hold(run)
        for count in range(12):
            copy(original, backup := tmp_path / f"backup-{count}")
            kestrel("inject", original, "crash", "node=c0", "restart_after_ms=5")
            kestrel("step", original, 0.4013)
            shutil.copy(original / "disks/node-00/00000000.lineage", backup / "disks/node-00")
            words = "run", vehicle, "--duration", 0.1, "--in-process", "--resume", "--out", backup
            said = kestrel(*words, status=None).stderr
            with known_breach():
                assert "of another run" not in said


def test_a_killed_run_with_a_rotten_block_resumes_and_tells_of_it(kestrel, hold, tmp_path):
    vehicle = write_vehicle(
        tmp_path, ["c0"], ["imu"], stream("rate", "imu", 1), head="hardware.disk_retention_s = 60"
    )
    with hold(tmp_path / "original", 2, vehicle, "--duration", 60) as run:
        await_hold(run)
        copy(tmp_path / "original", killed := tmp_path / "killed")
    with open(killed / "disks/node-00/00000000.klog", "r+b") as segment:
        segment.seek(5000)
        segment.write(b"rotten")
    result = kestrel("run", vehicle, "--duration", 0.2, "--in-process", "--resume", "--out", killed, status=1)
    assert "the disks lack the message" in result.stdout


def test_a_killed_bus_resumes_beside_copies_that_were_gathered_while_it_ran(binary, six, tmp_path):
    (vehicle := tmp_path / "vehicle.toml").write_text(
        six.read_text() + "\n[hardware]\ndisk_retention_s = 9\n"
    )
    spread(binary, vehicle, tmp_path, duration_s=0.5)
    gather(tmp_path)
    for segment in tmp_path.glob("run/disks/*/*.klog"):
        os.truncate(segment, 5000)
    os.truncate(record := tmp_path / "run/record.kr", record.stat().st_size - 1)
    spread(binary, vehicle, tmp_path, "--resume")


def test_an_earlier_releases_checkpoint_voids_no_last_message(kestrel, root, tmp_path):
    stored = root / "tests/released/0.8.0/kept"
    run = shutil.copytree(stored / "run", tmp_path / "run")
    kestrel("check", run)
    kestrel("run", stored / "vehicle.toml", "--duration", 0.2, "--in-process", "--resume", "--out", run)
    assert "07" in [
        line["data"] for line in json_lines(kestrel("log", run).stdout) if "setting" in line.values()
    ]


@pytest.mark.known_failure("lost-last-message-bars-a-resume")
def test_a_killed_run_whose_setting_has_rotted_resumes(kestrel, hold, tmp_path):
    streams = stream("rate", "imu", 1), stream("setting", "imu", 100, ground=True)
    vehicle = write_vehicle(tmp_path, ["c0"], ["imu"], *streams, head="hardware.disk_retention_s = 60")
    scenario = write_scenario(tmp_path, 60, fault("send", 500, stream="setting", data=b"settings".hex()))
    with hold(tmp_path / "original", 2, vehicle, scenario) as run:
        await_hold(run)
        copy(tmp_path / "original", killed := tmp_path / "killed")
    segment = killed / "disks/node-00/00000000.klog"
    assert b"settings" in segment.read_bytes()
    segment.write_bytes(segment.read_bytes().replace(b"settings", b"rottings"))
    words = "run", vehicle, "--duration", 0.2, "--in-process", "--resume", "--out", killed
    status = kestrel(*words, status=None).returncode
    with known_breach():
        assert status == 1

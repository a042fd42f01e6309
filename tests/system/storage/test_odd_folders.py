"""Verdicts on folders with a backup in them, or without their disks, their end or a vehicle."""

import json
import shutil
import subprocess

import pytest
from running import eventually
from spread import Spread
from stored import durability

QUICK = ["--duration", 0.1]


def test_a_backup_beside_the_disks_is_no_copy(kestrel, six, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, *QUICK, "--out", run)
    for disk in list(run.glob("disks/*")):
        disk.rename(disk.with_suffix(".old"))
    kestrel("check", run, status=1)
    kestrel("log", run, status=2)


@pytest.mark.parametrize("spread", [False, True])
def test_an_older_releases_run_is_not_judged_until_it_is_gathered(kestrel, root, tmp_path, spread):
    stored = root / "tests/released/0.4.0/run"
    run = shutil.copytree(stored, tmp_path / "run", ignore=shutil.ignore_patterns("disks"))
    if not spread:
        kestrel("check", run, status=1)
        return
    summary = json.loads((run / "summary.json").read_text())
    summary["promises"]["durability"]["verdict"] = "not judged"
    (run / "summary.json").write_text(json.dumps(summary))
    assert durability(kestrel, run) == "not judged"
    shutil.copytree(stored / "disks", run / "disks")
    assert durability(kestrel, run) == "held"


def test_an_older_releases_killed_run_is_not_called_lost_before_it_is_gathered(kestrel, root, tmp_path):
    stored = root / "tests/released/0.4.0/run"
    run = shutil.copytree(stored, tmp_path / "run", ignore=shutil.ignore_patterns("disks", "summary.json"))
    assert durability(kestrel, run) == "not judged"
    shutil.copytree(stored / "disks", run / "disks")
    assert durability(kestrel, run) == "held"


def test_the_history_of_a_killed_run_owes_no_outcomes(kestrel, six, tmp_path):
    run, history = tmp_path / "run", tmp_path / "history.jsonl"
    kestrel("run", six, "--duration", 1, "--in-process", "--out", run)
    whole = (run / "record.kr").read_bytes()
    (run / "record.kr").write_bytes(whole[: len(whole) * 2 // 3])
    history.write_text(kestrel("history", run).stdout)
    kestrel("check", run, "--history", history)
    (run / "record.kr").write_bytes(whole)
    assert "No silent failure  BROKEN" in kestrel("check", run, "--history", history, status=1).stdout


def test_a_fleets_status_has_a_vehicle_that_was_deleted(kestrel, six, tmp_path):
    kestrel("fleet", six, *QUICK, "--vehicles", 2, "--out", tmp_path / "fleet")
    shutil.rmtree(max(tmp_path.glob("fleet/vehicle-*")))
    vehicles = json.loads(kestrel("status", tmp_path / "fleet", "--json").stdout)["vehicles"]
    assert [vehicle["state"] for vehicle in vehicles] == ["finished", "no_result"]


@pytest.mark.parametrize("over_tcp", [False, True])
def test_a_computer_that_is_attached_by_hand_brings_no_other_runs_disk(
    kestrel, binary, environment, heater, six, tmp_path, over_tcp
):
    vehicle, other = heater("pass"), tmp_path / "other"
    kestrel("run", six, *QUICK, "--out", other)
    with Spread(binary, tmp_path, environment) as spread:
        run, address = spread.bus(vehicle, "--wait", 3600)
        shutil.copytree(other / "disks", run.folder / "disks")
        where = {"KESTREL_BUS": address, "KESTREL_DIR": other} if over_tcp else {"KESTREL_BUS": run.folder}
        by_hand = spread.environment | where | {"KESTREL_NODE": "fc-a"}

        def attached():
            return (run.folder / "pids.json").exists() and "fc-a" in run.pids()

        with subprocess.Popen(
            tmp_path / "heater.py", env=by_hand, stderr=subprocess.PIPE, text=True
        ) as program:
            try:
                eventually(lambda: program.poll() is not None or attached(), "its greeting")
            finally:
                program.kill()
            assert ("`kestrel node`" if over_tcp else "not of this run") in program.stderr.read()


@pytest.mark.parametrize("stale", [False, True])
def test_log_names_the_gap_after_a_stale_disk_under_a_retention_limit(kestrel, six, tmp_path, stale):
    (vehicle := tmp_path / "limited.toml").write_text(
        six.read_text() + "\n[hardware]\ndisk_retention_s = 2\n"
    )
    crash = ["--inject", '{kind = "crash", node = "fc-a", at_ms = 300}'] * stale
    kestrel("run", vehicle, *crash, "--in-process", "--duration", 40, "--out", tmp_path / "run")
    assert ("the log has a gap" in kestrel("log", tmp_path / "run").stderr) == stale

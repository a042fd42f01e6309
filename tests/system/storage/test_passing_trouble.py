"""Trouble with a run's files that passes, or that its operator makes."""

import json
import os
import shutil
import signal

import pytest
from preload import preload
from running import Running, eventually
from runs import summary_of
from spread import await_life
from stored import spread, swap

QUICK = ["--in-process", "--duration"]


def test_disks_that_cannot_be_read_as_a_run_ends_are_not_called_lost_for_good(kestrel, binary, six, tmp_path):
    out, switch = tmp_path / "run", tmp_path / "unreadable"
    shim = preload("unreadable_disks", tmp_path) | {"UNREADABLE": str(switch)}
    with Running(
        binary, ["run", six, *QUICK, 3600, "--realtime", "--out", out], out, tmp_path / "log", shim
    ) as run:
        run.run_on(0.2)
        for node in "fc-a", "fc-b", "fc-c":  # so that only the last scan meets the errors
            kestrel("inject", out, "crash", f"node={node}")
        switch.touch()
        run.process.terminate()
        run.wait(1)
    assert summary_of(out)["promises"]["durability"]["verdict"] == "broken"
    kestrel("check", out)
    kestrel("run", six, *QUICK, 0.2, "--resume", "--out", out)


def test_read_errors_that_pass_are_no_loss_under_a_retention_limit(binary, tmp_path):
    out, switch, vehicle = tmp_path / "run", tmp_path / "unreadable", tmp_path / "vehicle.toml"
    text = """bitrate = 1_000_000
        data_bitrate = 10_000_000
        max_frame_bytes = 64
        bound = {crashes = 1}
        hardware = {disk_retention_s = 1}
        classes = {bulk = 100}
        stream = [{name = "s", sender = "a", class = "bulk", bytes = 256, period_ms = 0.8}]
    """
    vehicle.write_text(text + "".join(f'[[node]]\nname = "{name}"\nrole = "computer"\n' for name in "abc"))
    shim = preload("unreadable_disks", tmp_path) | {"UNREADABLE": str(switch)}
    with Running(
        binary, ["run", vehicle, *QUICK, 3600, "--realtime", "--out", out], out, tmp_path / "log", shim
    ) as run:
        run.run_on(0.5)
        switch.touch()
        eventually(lambda: run.output().count("cannot write its real disk") == 3, "three failing disks")
        switch.unlink()
        eventually(lambda: not any(out.glob("disks/*/00000000.klog")), "a drop", patience=200)
        run.process.terminate()
        run.process.wait()
    summary = summary_of(out)
    assert summary["promises"]["durability"]["verdict"] == "held"
    assert summary["accepted"] > 4000


def test_log_does_not_pass_beside_a_damaged_record(kestrel, six, tmp_path):
    kestrel("run", six, *QUICK, 1, "--out", tmp_path)
    log = kestrel("log", tmp_path).stdout
    record = bytearray((tmp_path / "record.kr").read_bytes())
    record[len(record) // 4 : len(record) // 2] = b"\xff" * (len(record) // 2 - len(record) // 4)
    (tmp_path / "record.kr").write_bytes(record)
    assert kestrel("log", tmp_path, status=2).stdout == log


def test_a_disk_that_was_put_back_by_hand_is_recorded_as_old(kestrel, six, history_of, tmp_path):
    out, disk = tmp_path / "run", tmp_path / "run/disks/node-00"
    kestrel("run", six, *QUICK, 0.2, "--out", out)
    shutil.copytree(disk, tmp_path / "copy")
    kestrel("run", six, *QUICK, 0.2, "--resume", "--out", out)
    shutil.rmtree(disk)
    shutil.copytree(tmp_path / "copy", disk)
    kestrel("run", six, *QUICK, 0.5, "--resume", "--out", out)
    restarts = [
        line for line in history_of(out, "--event", "fault", "--node", "fc-a") if line["kind"] == "restart"
    ]
    assert [line["disk"] for line in restarts] == ["kept", "old"]
    assert [line.get("disk") for line in history_of(out, "--event", "fault")].count("old") == 1


def test_a_disk_that_was_put_back_while_its_computer_was_down_is_recorded_as_old(
    kestrel, six, history_of, tmp_path
):
    out, disk = tmp_path / "run", tmp_path / "run/disks/node-00"
    kestrel("run", six, *QUICK, 0.2, "--out", out)
    shutil.copytree(disk, tmp_path / "copy")
    kestrel(
        "run",
        six,
        *QUICK,
        0.4,
        "--resume",
        "--inject",
        '{kind="crash", node="fc-a", at_ms=300}',
        "--out",
        out,
    )
    shutil.rmtree(disk)
    shutil.copytree(tmp_path / "copy", disk)
    kestrel("run", six, *QUICK, 0.5, "--resume", "--out", out)
    disks = [line.get("disk") for line in history_of(out, "--event", "fault", "--node", "fc-a")]
    assert disks[-1] == "old"


def found_disks(history_of, run):
    """What each computer's last restart has found."""
    restarts = [line for line in history_of(run, "--event", "fault") if line["kind"] == "restart"]
    found = {line["node"]: line.get("disk") for line in restarts}
    return [found[name] for name in ("fc-a", "fc-b", "fc-c")]


def test_a_disk_that_was_put_back_on_a_rig_is_recorded_as_old(binary, six, history_of, tmp_path):
    spread(binary, six, tmp_path)
    shutil.copytree(tmp_path / "rig-1", tmp_path / "copy")
    spread(binary, six, tmp_path, "--resume", duration_s=0.2)
    swap(tmp_path / "rig-1", tmp_path / "copy")
    spread(binary, six, tmp_path, "--resume")
    assert found_disks(history_of, tmp_path / "run") == ["old", "kept", "kept"]


@pytest.mark.parametrize("killed", [False, True], ids=["during a part", "after a kill"])
def test_a_copy_from_the_same_part_is_recorded_as_old(kestrel, binary, six, history_of, tmp_path, killed):
    out = tmp_path / "run"
    with Running(
        binary, ["run", six, *QUICK, 3600, "--realtime", "--out", out], out, tmp_path / "log"
    ) as run:
        run.run_on(0.1)
        shutil.copytree(out / "disks", tmp_path / "copy/disks")
        run.run_on(1)
        if killed:
            os.kill(json.loads((out / "pids.json").read_text())["bus"], signal.SIGKILL)
        else:
            for node in "fc-a", "fc-b", "fc-c":
                kestrel("inject", out, "crash", f"node={node}")
                run.run_on(0.05)
                if node == "fc-a":
                    swap(out, tmp_path / "copy")
                kestrel("inject", out, "restart", f"node={node}")
                await_life(run, node, 2)
            run.process.terminate()
        run.process.wait()
    if killed:
        swap(out, tmp_path / "copy")
        kestrel("run", six, *QUICK, 0.2, "--resume", "--out", out)
    assert found_disks(history_of, out) == ["old", "kept", "kept"]

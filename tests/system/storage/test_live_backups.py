"""Copies of a running vehicle, made file by file. Holding the run fixes how long each file takes."""

import contextlib
import json
import os
import shutil

import pytest
from known import known_breach
from running import Running, eventually
from runs import json_lines, summary_of
from stored import forge_entry


@pytest.fixture
def held(kestrel, binary, tmp_path):
    """held(VEHICLE, SECONDS, OPTIONS...) gives copy(AT, NAMES...), which copies to tmp_path / "backup"."""
    run, backup = tmp_path / "run", tmp_path / "backup"
    reached = [0.5]

    def copy(at, *names):
        if at > reached[-1]:
            kestrel("step", run, "--to", at)
            reached.append(at)
        backup.mkdir(exist_ok=True)
        for name in names:
            (shutil.copytree if (run / name).is_dir() else shutil.copy)(run / name, backup / name)
        return backup

    with contextlib.ExitStack() as stack:

        def begin(vehicle, seconds, *options):
            kestrel("run", vehicle, "--duration", seconds, "--in-process", "--out", tmp_path / "first")
            words = ["replay", tmp_path / "first", "--in-process", "--stop-at", 0.5, *options, "--out", run]
            live = stack.enter_context(Running(binary, words, run, tmp_path / "log"))
            eventually(lambda: (live.status() or {}).get("stopped"), "a hold")
            return copy

        yield begin


@pytest.mark.parametrize("order", [("record.kr", "record.d"), ("record.d", "record.kr")], ids=str)
@pytest.mark.parametrize("takes_s", [1.2, 2.5, 6])
def test_volumes_that_a_copy_missed_are_a_gap(kestrel, six, held, order, takes_s):
    copy = held(six, 13, "--keep", 3)
    copy(6.4, order[0], "injections.jsonl", "id")
    backup = copy(6.4 + takes_s, order[1], "disks")
    assert "copying a running vehicle" in kestrel("history", backup, "--event", "view").stderr
    kestrel("report", backup)
    for seconds, keep in (0.1, 100), (1.2, 8), (3, 1):
        kestrel("check", backup)
        kestrel(
            "run", six, "--duration", seconds, "--keep", keep, "--in-process", "--resume", "--out", backup
        )
    assert "copying a running vehicle" in kestrel("check", backup).stdout


def test_what_newer_disks_have_dropped_is_not_called_lost(kestrel, six, held, tmp_path):
    vehicle = tmp_path / "limited.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\ndisk_retention_s = 20\n")
    copy = held(vehicle, 57)
    copy(35, "record.kr")
    backup = copy(56, "disks")
    assert not (backup / "disks/node-00/00000000.klog").exists()
    kestrel("check", backup)
    kestrel("run", vehicle, "--duration", 0.5, "--in-process", "--resume", "--out", backup)
    kestrel("run", vehicle, "--duration", 0.5, "--in-process", "--resume", "--out", backup)


@pytest.mark.parametrize("takes_s", [0.02, 0.05, 0.1, 0.3, 2])
def test_disks_that_were_copied_one_after_another_resume_without_a_breach(kestrel, six, held, takes_s):
    copy = held(six, 1.1 + 3 * takes_s)
    copy(1, "record.kr", "injections.jsonl", "id")
    for node in range(3):
        backup = copy(1 + (node + 1) * takes_s, f"disks/node-0{node}")
    log = kestrel("log", backup).stdout
    kestrel("run", six, "--duration", 3, "--in-process", "--resume", "--out", backup)
    kestrel("check", backup)
    assert kestrel("log", backup).stdout.startswith(log)
    kinds = {line["kind"] for line in json_lines(kestrel("history", backup, "--event", "fault").stdout)}
    assert "scarce" in kinds or summary_of(backup)["refused"] == 0
    # The record cannot show why the disks differ.
    verdict = summary_of(backup)["promises"]["timeliness"]["verdict"]
    assert verdict == ("not judged" if "scarce" in kinds else "held")


@pytest.mark.parametrize("still_away", [[], [0], [1], [2]], ids=str)
def test_volumes_that_are_put_back_after_a_resume_are_read_and_kept(kestrel, six, held, tmp_path, still_away):
    copy = held(six, 8, "--keep", 16)
    backup = copy(7, "record.kr", "record.d", "injections.jsonl", "id", "disks")
    volumes = (backup / "record.d").rename(tmp_path / "archive")
    resume = "run", six, "--in-process", "--resume", "--out", backup, "--duration"
    kestrel(*resume, 3, "--keep", 16)
    for volume in still_away:
        (volumes / f"{volume:08}.kr").unlink()
    shutil.copytree(volumes, backup / "record.d", dirs_exist_ok=True)
    kestrel(*resume, 0.1)
    kestrel("check", backup)
    for volume in range(3):
        span = "--from-ms", 2000 * volume + 1000, "--to-ms", 2000 * volume + 1100
        lines = "" if volume in still_away else kestrel("history", tmp_path / "first", *span).stdout
        assert kestrel("history", backup, *span).stdout == lines


@pytest.mark.known_failure(
    "what a disk dropped is gone, and its sum was in the part of the record that was lost"
)
def test_a_wrong_entry_that_was_dropped_after_the_record_broke_off_is_found(kestrel, six, tmp_path):
    vehicle, out = tmp_path / "limited.toml", tmp_path / "run"
    vehicle.write_text(six.read_text() + "\n[hardware]\ndisk_retention_s = 2\n")
    run = "run", vehicle, "--in-process", "--out", out, "--duration"
    kestrel(*run, 0.5)
    forge_entry(segment := out / "disks/node-00/00000000.klog")
    first_part = (out / "record.kr").stat().st_size
    assert "something other than" in kestrel(*run, 40, "--resume", status=1).stdout
    assert not segment.exists()
    os.truncate(out / "record.kr", 2 * first_part)
    checked = kestrel("check", out, status=None)
    assert "Not judged" in checked.stdout and "messages that they have dropped" in checked.stdout
    with known_breach():
        assert checked.returncode == 1


def test_drops_past_the_records_end_are_called_not_judged_although_earlier_ones_were(
    kestrel, six, held, tmp_path
):
    (vehicle := tmp_path / "limited.toml").write_text(
        six.read_text() + "\n[hardware]\ndisk_retention_s = 2\n"
    )
    copy = held(vehicle, 41)
    copy(21, "record.kr", "injections.jsonl", "id")
    assert "messages that they have dropped" in kestrel("check", copy(40, "disks")).stdout


def test_a_history_shows_how_its_parts_ended(kestrel, six, held, history_of, tmp_path):
    backup = held(six, 1)(0.8, "record.kr", "injections.jsonl", "id", "disks")
    for _ in range(2):
        kestrel("run", six, "--duration", 0.3, "--in-process", "--resume", "--out", backup)
    lines = history_of(backup)
    killed, finished = (line for line in lines if line.get("kind") == "power_cycle")
    # Only a part that ended in good order owes every outcome.
    for end, status in (killed, 0), (finished, 1):
        last = max(
            (one for one in lines if one["ev"] == "accept" and one["t"] <= end["t"]),
            key=lambda one: one["pos"],
        )
        (file := tmp_path / "history.jsonl").write_text(
            "".join(json.dumps(one) + "\n" for one in lines if one is not last)
        )
        kestrel("check", "--history", file, "--vehicle", six, status=status)
    assert (killed["part_finished"], finished["part_finished"]) == (False, True)


@pytest.mark.parametrize("volume", [0, 1])
def test_another_runs_volume_is_not_taken_back(kestrel, six, held, tmp_path, volume):
    backup = held(six, 6, "--keep", 16)(5, "record.kr", "injections.jsonl", "id", "disks")
    run = "run", six, "--in-process", "--keep", 16, "--duration"
    kestrel(*run, 3, "--resume", "--out", backup)
    kestrel(*run, 5, "--seed", 7, "--out", tmp_path / "other")
    shutil.copy(tmp_path / f"other/record.d/{volume:08}.kr", backup / "record.d")
    span = "--from-ms", 2000 * volume + 1000, "--to-ms", 2000 * volume + 1100
    said = kestrel("history", backup, *span, status=2)
    assert said.stdout == "" and f"{volume:08}.kr is of another run" in said.stderr

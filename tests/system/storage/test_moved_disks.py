"""Which log is read and resumed when parts ran without disks, rigs have unmarked ones, or computers move."""

import os
import re
import shutil

import pytest
from running import Running, eventually
from runs import summary_of
from stored import RIGS, TOKEN, durability, files_in, gather, spread, swap, unmark

QUICK = ["--duration", 0.1]


def resume_alone(kestrel, six, run):
    kestrel("bus", six, *QUICK, "--resume", "--wait", 0, "--out", run, status=None)


@pytest.mark.parametrize("older", [False, True])
def test_a_part_without_computers_disowns_no_disk(kestrel, binary, six, tmp_path, older):
    run = tmp_path / "run"
    spread(binary, six, tmp_path)
    backup = (run / "record.kr").read_bytes()
    spread(binary, six, tmp_path, "--resume")
    if older:
        (run / "record.kr").write_bytes(backup)
    size = (run / "record.kr").stat().st_size
    resume_alone(kestrel, six, run)
    assert (run / "record.kr").stat().st_size > size
    gather(tmp_path)
    assert kestrel("log", run).stdout == kestrel("log", run, "--vehicle", six).stdout
    assert durability(kestrel, run) == "held"


def test_the_logs_of_two_copies_are_not_mixed_under_an_older_record(kestrel, six, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, *QUICK, "--out", run)
    fork = shutil.copytree(run, tmp_path / "fork")
    backup = (run / "record.kr").read_bytes()
    for seed, folder in enumerate([run, fork]):
        kestrel("run", six, *QUICK, "--seed", seed, "--resume", "--out", folder)
    log = kestrel("log", run).stdout
    (run / "record.kr").write_bytes(backup)
    swap(run, fork, "disks/node-02")
    assert kestrel("log", run).stdout == log


@pytest.mark.parametrize("whose", ["own", "later", "another run's", "a copy's"])
def test_a_rigs_unmarked_disks_are_held_against_the_record(kestrel, binary, six, tmp_path, whose):
    run, other = tmp_path / "run", tmp_path / "other"
    spread(binary, six, tmp_path)
    gather(tmp_path)
    if whose == "another run's":
        kestrel("run", six, *QUICK, "--seed", 7, "--out", other)
    elif whose != "own":
        kestrel("run", six, *QUICK, "--seed", 7, "--resume", "--out", shutil.copytree(run, other))
    if whose in ("own", "a copy's"):
        spread(binary, six, tmp_path, "--resume")
    if whose != "own":
        swap(tmp_path / "rig-1", other)
    for rig in RIGS:
        unmark(tmp_path / rig)
    before = files_in(run)
    said = spread(binary, six, tmp_path, "--resume", status=0 if whose == "own" else 2)
    assert whose == "own" or ("fc-a's disk" in said and files_in(run) == before)


def test_unmarked_disks_must_agree_on_an_era_that_the_record_lost(kestrel, six, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, *QUICK, "--out", run)
    size = (run / "record.kr").stat().st_size
    fork = shutil.copytree(run, tmp_path / "fork")
    for seed, folder in enumerate([run, fork]):
        kestrel("run", six, *QUICK, "--seed", seed, "--resume", "--out", folder)
    os.truncate(run / "record.kr", size - 1)
    swap(run, fork)
    unmark(run)
    assert "another run" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr


@pytest.mark.parametrize("killed", [False, True])
def test_an_unmarked_disk_that_begins_past_the_records_end_is_refused(kestrel, six, tmp_path, killed):
    vehicle, run, other = tmp_path / "vehicle.toml", tmp_path / "run", tmp_path / "other"
    vehicle.write_text(six.read_text() + "\n[hardware]\ndisk_retention_s = 1\n")
    kestrel("run", vehicle, "--duration", 4, "--seed", 7, "--in-process", "--out", other)
    kestrel("run", vehicle, *QUICK, "--out", run)
    if killed:
        os.truncate(run / "record.kr", (run / "record.kr").stat().st_size - 1)
    log = kestrel("log", run).stdout
    swap(run, other)
    unmark(run)
    assert "another run" in kestrel("run", vehicle, *QUICK, "--resume", "--out", run, status=2).stderr
    assert killed or kestrel("log", run).stdout == log


def test_disks_that_were_gathered_too_early_are_not_resumed(kestrel, binary, six, tmp_path):
    run = tmp_path / "run"
    words = ["bus", six, "--realtime", "--duration", 3600, "--listen", "127.0.0.1:0", "--out", run]
    with Running(binary, words, run, tmp_path / "bus.log", TOKEN) as bus:
        address = eventually(lambda: re.search(r"listening on (\S+)\n", bus.output()), "a port")[1]
        words = ["node", address, "--dir", tmp_path / "rig"]
        with Running(binary, words, tmp_path, tmp_path / "rig.log", TOKEN) as rig:
            bus.wait_for_view(6)
            bus.run_on(0.1)
            shutil.copytree(tmp_path / "rig/disks", run / "disks")
            bus.run_on(0.1)
            bus.interrupt()
            rig.wait()
    assert "gather" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    swap(run, tmp_path / "rig", "disks")
    kestrel("run", six, *QUICK, "--resume", "--out", run)


def test_rigs_that_share_the_runs_folder_need_no_gathering(binary, six, tmp_path):
    spread(binary, six, tmp_path, rigs={"run": []})
    assert summary_of(tmp_path / "run")["promises"]["durability"]["verdict"] == "held"


def test_a_spread_run_whose_scenario_lost_its_last_messages_still_resumes(kestrel, binary, six, tmp_path):
    scenario = tmp_path / "scenario.toml"
    crash = '[[fault]]\nkind = "crash"\nnode = "fc-{}"\nat_ms = 95\ndisk = "{}"\n'
    scenario.write_text("".join(map(crash.format, "abc", ["old", "empty", "empty"])))
    spread(binary, six, tmp_path, scenario)
    gather(tmp_path)
    assert "the disks lack" in kestrel("log", tmp_path / "run", status=1).stderr
    kestrel("run", six, *QUICK, "--resume", "--out", tmp_path / "run", status=1)


def test_gathering_takes_no_disk_that_a_computer_left_behind(kestrel, binary, six, tmp_path):
    spread(binary, six, tmp_path)
    gather(tmp_path)
    for rig in RIGS:
        shutil.copytree(tmp_path / "run/disks", tmp_path / rig / "disks", dirs_exist_ok=True)
    moved = {"rig-1": ["fc-b", "imu"], "rig-2": ["fc-c", "thruster"], "rig-3": ["fc-a", "camera"]}
    spread(binary, six, tmp_path, "--resume", rigs=moved)
    gather(tmp_path)
    assert durability(kestrel, tmp_path / "run") == "held"
    assert (tmp_path / "rig-3/spare/disks/node-02/00000000.klog").exists()


def test_an_absent_computers_disk_stays_where_it_is_gathered(binary, six, tmp_path):
    spread(binary, six, tmp_path)
    spread(binary, six, tmp_path, "--resume", rigs=RIGS | {"rig-3": ["camera"]}, absent=["fc-c"])
    assert (tmp_path / "rig-3/disks/node-02/00000000.klog").exists()

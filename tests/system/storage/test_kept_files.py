"""Verdicts, logs, links and inputs outlast a refusal, a forgotten option and a slip."""

import os
import shutil

import pytest
from stored import changed, files_in, spread, with_program

QUICK = ["--duration", 0.1]


@pytest.mark.parametrize("change", ["duration", "vehicle", "none"])
def test_shards_in_one_folder_resume_with_a_change(kestrel, six, tmp_path, change):
    def shard(index, *words):
        kestrel("fleet", *words, "--vehicles", 2, "--shard", f"{index}/2", "--out", tmp_path / "fleet")

    renamed = changed(six, tmp_path / "next.toml", '"camera.image"', '"camera.picture"')
    words = {"duration": [six, "--duration", 0.2], "vehicle": [renamed, *QUICK], "none": [six, *QUICK]}[
        change
    ]
    for index in (1, 2):
        shard(index, six, *QUICK)
    for _ in range(2):
        shard(1, *words, "--resume")
        kestrel("merge", tmp_path / "fleet", status=2)
        shard(2, *words, "--resume")
        kestrel("merge", tmp_path / "fleet")


def test_shards_of_a_fleet_that_ran_whole_resume_in_step(kestrel, six, tmp_path):
    fleet = "fleet", six, *QUICK, "--vehicles", 2, "--out", tmp_path
    kestrel(*fleet)
    for index, status in (1, 2), (2, 0), (1, 2), (2, 0):
        kestrel(*fleet, "--shard", f"{index}/2", "--resume")
        kestrel("merge", tmp_path, status=status)


def test_a_fleet_that_has_grown_merges_once_it_is_resumed_in_shards(kestrel, six, tmp_path):
    fleet = "fleet", six, *QUICK, "--out", tmp_path, "--vehicles"
    kestrel(*fleet, 1)
    for shard in [], ["--shard", "1/2"], ["--shard", "2/2"]:
        kestrel(*fleet, 2, "--resume", *shard)
    kestrel("merge", tmp_path)
    kestrel(*fleet, 2, "--resume", "--shard", "1/2")
    assert "shard 2/2 has been resumed less often" in kestrel("merge", tmp_path, status=2).stderr


def test_a_shard_without_vehicles_need_not_be_resumed(kestrel, six, tmp_path):
    fleet = "fleet", six, *QUICK, "--vehicles", 1, "--out", tmp_path, "--shard"
    for words in ["1/2"], ["2/2"], ["1/2", "--resume"]:
        kestrel(*fleet, *words)
    kestrel("merge", tmp_path)


@pytest.mark.parametrize("resumed", [[1], [1, 2]])
def test_a_shard_that_was_cut_short_is_resumed_alone_or_with_the_others(kestrel, six, tmp_path, resumed):
    fleet = "fleet", six, *QUICK, "--vehicles", 2, "--out", tmp_path, "--shard"
    for index in (1, 2):
        kestrel(*fleet, f"{index}/2")
    ledger = tmp_path / "shard-1-of-2.jsonl"
    ledger.write_text(ledger.read_text().splitlines(keepends=True)[0])
    for index in resumed:
        kestrel(*fleet, f"{index}/2", "--resume")
    kestrel("merge", tmp_path)


@pytest.mark.parametrize("first, then", [([], []), (["--shard", "1/1"], []), (["--shard", "1/1"],) * 2])
def test_a_fleet_whose_program_never_attaches_keeps_its_verdicts(kestrel, six, tmp_path, first, then):
    fleet = tmp_path / "fleet"
    options = *QUICK, "--vehicles", 2, "--out", fleet
    kestrel("fleet", six, *options, *first)
    kestrel("report", fleet)
    before = files_in(fleet)
    kestrel("fleet", with_program(six, tmp_path / "v.toml", "false"), *options, *then, "--resume", status=2)
    assert {name: data for name, data in files_in(fleet).items() if "logs" not in name.parts} == before


def test_a_vehicle_that_was_killed_as_it_began_starts_afresh(kestrel, six, tmp_path):
    options = six, *QUICK, "--vehicles", 2, "--out", tmp_path
    kestrel("fleet", *options)
    log = kestrel("log", tmp_path / "vehicle-001").stdout
    os.truncate(tmp_path / "vehicle-002/record.kr", 0)
    assert "disks but no record" in kestrel("fleet", *options, "--resume", status=2).stderr
    shutil.rmtree(tmp_path / "vehicle-002/disks")
    kestrel("fleet", *options, "--resume")
    assert kestrel("log", tmp_path / "vehicle-001").stdout.startswith(log)


@pytest.mark.parametrize("edited", [False, True])
@pytest.mark.parametrize(
    "maker, reader",
    [
        ("run --duration 0.1", "report . --out"),
        ("run --duration 0.1", "export . --format candump --out"),
        ("campaign --seeds 1 --jobs 1 --duration 0.1", "report . --out"),
        ("campaign --seeds 1 --jobs 1 --duration 0.1", "merge . --junit"),
        ("fleet --vehicles 1 --shard 1/1 --duration 0.1", "merge . --junit"),
    ],
)
def test_no_reader_overwrites_the_vehicle_from_another_folder(kestrel, six, tmp_path, maker, reader, edited):
    vehicle = shutil.copy(six, tmp_path / ("v.toml" if edited else "v"))
    kestrel(*maker.split(), vehicle.name, "--out", "out", cwd=tmp_path, status=None)
    if edited:
        vehicle.write_text(six.read_text() + "# edited\n")
    before = files_in(tmp_path)
    assert "must not be" in kestrel(*reader.split(), vehicle, cwd=tmp_path / "out", status=2).stderr
    assert files_in(tmp_path) == before


def test_a_refused_resume_keeps_a_file_that_is_not_junit(kestrel, six, tmp_path):
    run, notes = tmp_path / "run", tmp_path / "notes.txt"
    kestrel("run", six, *QUICK, "--out", run)
    shutil.rmtree(run / "disks")
    notes.write_text("mine")
    kestrel("run", six, *QUICK, "--resume", "--out", run, "--junit", notes, status=2)
    assert notes.read_text() == "mine"


@pytest.mark.parametrize("shard", [[], ["--shard", "1/1"]])
def test_merge_keeps_the_summary_of_another_fleet(kestrel, six, tmp_path, shard):
    ours, theirs = tmp_path / "ours", tmp_path / "theirs"
    kestrel("fleet", six, *QUICK, "--vehicles", 1, "--shard", "1/1", "--out", ours)
    kestrel("fleet", six, *QUICK, "--vehicles", 2, *shard, "--out", theirs)
    before = files_in(theirs)
    assert "another fleet" in kestrel("merge", ours, "--out", theirs, status=2).stderr
    assert files_in(theirs) == before
    for out in (ours, tmp_path / "all", tmp_path / "all"):
        kestrel("merge", ours, "--out", out)


def test_a_forgotten_resume_keeps_the_logs_of_a_rig_without_a_computer(binary, six, tmp_path):
    rigs = {"rig-1": ["fc-a", "fc-b", "fc-c", "imu", "thruster"], "rig-2": ["camera"]}
    spread(binary, six, tmp_path, rigs=rigs)
    log = tmp_path / "rig-2/logs/camera.log"
    log.parent.mkdir(exist_ok=True)
    log.write_text("hello")
    spread(binary, six, tmp_path, rigs=rigs)
    assert (tmp_path / "rig-2/earlier/001/logs/camera.log").read_text() == "hello"
    spread(binary, six, tmp_path, "--resume", out="run/earlier/001", rigs=rigs)
    assert log.read_text() == "hello"


@pytest.mark.parametrize("name", ["disks", "disks/node-00"])
def test_a_run_that_is_set_aside_keeps_its_linked_disks(kestrel, six, tmp_path, name):
    run, drive = tmp_path / "run", tmp_path / "drive"
    kestrel("run", six, *QUICK, "--out", run)
    (run / name).rename(drive)
    (run / name).symlink_to(os.path.relpath(drive, (run / name).parent))
    kestrel("run", with_program(six, tmp_path / "v.toml", "false"), *QUICK, "--out", run, status=2)
    assert (run / name).resolve() == drive.resolve()
    kestrel("run", six, *QUICK, "--out", run)
    assert (run / "earlier/001" / name).resolve() == drive.resolve()

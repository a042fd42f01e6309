"""No command destroys or changes stored data unasked, and a refusal changes nothing."""

import os
import shutil
import struct
import sys

import pytest
from stored import RIGS, changed, files_in, gather, seal_block, spread, with_program

QUICK = ["--duration", 0.1]


@pytest.fixture
def run(kestrel, six, tmp_path):
    kestrel("run", six, *QUICK, "--out", tmp_path / "run")
    return tmp_path / "run"


@pytest.fixture
def fleet(kestrel, six, tmp_path):
    kestrel("fleet", six, *QUICK, "--vehicles", 3, "--out", tmp_path / "fleet")
    return tmp_path / "fleet"


def test_a_new_run_sets_the_earlier_one_aside_where_it_can_be_resumed(kestrel, six, run):
    log, shelf = kestrel("log", run).stdout, run / "earlier/001"
    (run / "notes.txt").write_text("mine")
    assert f"set aside in {shelf}" in kestrel("run", six, *QUICK, "--seed", 2, "--out", run).stderr
    kestrel("run", six, *QUICK, "--seed", 3, "--out", run)
    kestrel("run", six, *QUICK, "--resume", "--out", shelf)
    assert kestrel("log", shelf).stdout.startswith(log) and (run / "notes.txt").exists()
    kestrel("check", run / "earlier/002")


@pytest.mark.parametrize("resume", [[], ["--resume"]])
@pytest.mark.parametrize("mistake", ["no program", "not executable", "never attaches", "no host"])
def test_a_refused_run_changes_nothing(kestrel, six, run, tmp_path, resume, mistake):
    programs = {"no program": "./mistyped", "not executable": six, "never attaches": "true"}
    words = [six, "--listen", "7400"]
    if mistake in programs:
        words = [with_program(six, tmp_path / "vehicle.toml", programs[mistake])]
    before = files_in(run)
    kestrel("run", *words, *QUICK, *resume, "--out", run, "--junit", tmp_path / "junit.xml", status=2)
    assert {name: data for name, data in files_in(run).items() if data or name in before} == before
    assert not (tmp_path / "junit.xml").exists() or "<error" in (tmp_path / "junit.xml").read_text()


def test_a_resume_on_a_damaged_record_changes_nothing(kestrel, six, run):
    record = bytearray((run / "record.kr").read_bytes())
    record[len(record) // 2] ^= 1
    (run / "record.kr").write_bytes(record)
    before = files_in(run)
    assert "damaged" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    assert files_in(run) == before


def test_a_resume_on_a_disk_of_a_later_version_changes_nothing(kestrel, six, run):
    segment = run / "disks/node-01/00000000.klog"
    data = bytearray(segment.read_bytes())
    struct.pack_into("<H", data, 16, 99)
    seal_block(data, 0)
    segment.write_bytes(data)
    before = files_in(run)
    assert "version" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    assert files_in(run) == before


def test_a_resume_past_the_limit_on_classes_is_refused(kestrel, six, tmp_path):
    def vehicle(last):
        more = "".join(f"c{index} = {300 + index}\n" for index in range(59))
        return changed(six, tmp_path / f"{last}.toml", "bulk = 200\n", f"bulk = 200\n{more}{last} = 400\n")

    kestrel("run", vehicle("slow"), *QUICK, "--out", tmp_path / "run")
    before = files_in(tmp_path / "run")
    refused = kestrel("run", vehicle("slower"), *QUICK, "--resume", "--out", tmp_path / "run", status=2)
    assert "64 classes" in refused.stderr and files_in(tmp_path / "run") == before


@pytest.mark.parametrize(
    "target", ["run/record.kr", "run/disks/node-00/00000000.klog", "run/id", "v.toml", "link"]
)
@pytest.mark.parametrize(
    "command",
    [
        "report run --out",
        "export run --format candump --out",
        "run v.toml --duration 0.1 --resume --out run --junit",
        "fleet v.toml --duration 0.1 --vehicles 1 --out fleet --junit",
        "campaign v.toml --seeds 1 --out campaign --junit",
    ],
)
def test_no_output_overwrites_an_input_a_record_or_a_disk(kestrel, six, tmp_path, command, target):
    shutil.copy(six, tmp_path / "v.toml")
    kestrel("run", "v.toml", *QUICK, "--out", "run", cwd=tmp_path)
    os.link(tmp_path / "run/record.kr", tmp_path / "link")
    before = files_in(tmp_path)
    assert "must not be" in kestrel(*command.split(), target, status=2, cwd=tmp_path).stderr
    assert files_in(tmp_path) == before


def test_merge_does_not_overwrite_a_ledger(kestrel, tmp_path):
    kestrel("campaign", "--seeds", 1, "--jobs", 1, "--out", tmp_path, status=None)
    before = files_in(tmp_path)
    kestrel("merge", tmp_path, "--junit", tmp_path / "shard-1-of-1.jsonl", status=2)
    assert files_in(tmp_path) == before


def test_a_new_fleet_sets_the_earlier_one_aside_where_it_can_be_resumed(kestrel, six, fleet):
    log, shelf = kestrel("log", fleet / "vehicle-003").stdout, fleet / "earlier/001"
    assert f"set aside in {shelf}" in kestrel("fleet", six, *QUICK, "--vehicles", 2, "--out", fleet).stderr
    kestrel("fleet", six, *QUICK, "--vehicles", 3, "--resume", "--out", shelf)
    assert kestrel("log", shelf / "vehicle-003").stdout.startswith(log)


@pytest.mark.parametrize("mistake", ["too few", "another vehicle", "one damaged record"])
def test_a_refused_resume_of_a_fleet_changes_nothing(kestrel, six, fleet, tmp_path, mistake):
    if mistake == "another vehicle":
        six = changed(six, tmp_path / "other.toml", '"six-nodes"', '"other"')
    if mistake == "one damaged record":
        (fleet / "vehicle-003/record.kr").write_text("no record")
    before, count = files_in(fleet), 2 if mistake == "too few" else 3
    kestrel("fleet", six, *QUICK, "--vehicles", count, "--resume", "--out", fleet, status=2)
    assert files_in(fleet) == before


def test_a_fleet_carries_a_changed_vehicle_over(kestrel, six, fleet, tmp_path):
    log = kestrel("log", fleet / "vehicle-002").stdout
    renamed = changed(six, tmp_path / "next.toml", '"camera.image"', '"camera.picture"')
    kestrel("fleet", renamed, *QUICK, "--vehicles", 3, "--resume", "--out", fleet)
    later = kestrel("log", fleet / "vehicle-002").stdout
    assert later.startswith(log) and "camera.picture" in later


def test_a_bus_that_forgets_to_resume_costs_the_launchers_nothing(kestrel, binary, six, tmp_path):
    spread(binary, six, tmp_path)
    gather(tmp_path)
    log = kestrel("log", tmp_path / "run").stdout
    shutil.rmtree(tmp_path / "run/disks")
    assert spread(binary, six, tmp_path, "--seed", 2).count("set aside in") == 4
    spread(binary, six, tmp_path, "--resume", out="run/earlier/001")
    gather(tmp_path, "run/earlier/001")
    assert kestrel("log", tmp_path / "run/earlier/001").stdout.startswith(log)


def test_a_bus_resumes_without_its_id_file(kestrel, binary, six, tmp_path):
    spread(binary, six, tmp_path)
    (tmp_path / "run/id").unlink()
    spread(binary, six, tmp_path, "--resume")
    gather(tmp_path)
    kestrel("check", tmp_path / "run")


def test_a_local_run_is_spread_only_with_its_disks(kestrel, binary, six, run, tmp_path):
    before = files_in(run)
    assert "cannot resume" in spread(binary, six, tmp_path, "--resume", status=2)
    assert files_in(run) == before
    for index, rig in enumerate(RIGS):
        shutil.rmtree(tmp_path / rig, ignore_errors=True)
        shutil.copytree(run / f"disks/node-0{index}", tmp_path / rig / f"disks/node-0{index}")
    spread(binary, six, tmp_path, "--resume")
    # The copies that stayed behind are out of date now.
    assert "gather" in kestrel("run", six, *QUICK, "--resume", "--out", run, status=2).stderr
    gather(tmp_path)
    kestrel("run", six, *QUICK, "--resume", "--out", run)


def test_a_refused_resume_does_not_disown_the_disks_of_a_launcher(binary, six, tmp_path):
    spread(binary, six, tmp_path)
    silent = with_program(six, tmp_path / "vehicle.toml", "true")
    assert "did not attach" in spread(binary, silent, tmp_path, "--resume", status=2)
    spread(binary, six, tmp_path, "--resume")


def test_a_launcher_without_a_computer_keeps_its_logs(binary, six, environment, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", environment["PYTHONPATH"])
    program = tmp_path / "camera.py"
    program.write_text(
        f"#!{sys.executable}\nimport kestrel\nprint('hello')\nkestrel.run(kestrel.Application())\n"
    )
    program.chmod(0o755)
    rigs = {"rig-1": ["fc-a", "fc-b", "fc-c", "imu", "thruster"], "rig-2": ["camera"]}
    spread(binary, with_program(six, tmp_path / "vehicle.toml", program), tmp_path, rigs=rigs)
    assert "hello" in (tmp_path / "rig-2/logs/camera.log").read_text()

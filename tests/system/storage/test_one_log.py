"""A disk and a record belong to one log. Another's is refused, or counts as blank."""

import json
import os
import shutil

import pytest
from running import Running, eventually
from stored import TOKEN, changed, files_in, gather, spread, swap, unmark

QUICK = ["--duration", 0.1]


@pytest.fixture
def ours(kestrel, six, tmp_path):
    kestrel("run", six, *QUICK, "--out", tmp_path / "ours")
    return tmp_path / "ours"


@pytest.fixture
def theirs(kestrel, six, tmp_path):
    kestrel("run", six, "--duration", 0.2, "--seed", 2, "--out", tmp_path / "theirs")
    return tmp_path / "theirs"


@pytest.mark.parametrize("marked", [True, False])
def test_a_resume_refuses_a_disk_of_another_run(kestrel, six, ours, theirs, marked):
    if not marked:
        unmark(theirs)
    swap(ours, theirs)
    before = files_in(ours)
    assert (
        "node-00 is a disk of another run" in kestrel("run", six, "--resume", "--out", ours, status=2).stderr
    )
    assert files_in(ours) == before
    shutil.rmtree(ours / "disks/node-00")
    kestrel("run", six, *QUICK, "--resume", "--out", ours)


def test_a_resume_refuses_a_disk_of_a_copy_that_went_its_own_way(kestrel, six, ours, tmp_path):
    fork = shutil.copytree(ours, tmp_path / "fork")
    for seed, folder in enumerate([ours, fork]):
        kestrel("run", six, *QUICK, "--seed", seed, "--resume", "--out", folder)
    swap(ours, fork)
    assert "another run" in kestrel("run", six, *QUICK, "--resume", "--out", ours, status=2).stderr


def test_an_old_copy_of_a_disk_and_a_damaged_mark_are_still_the_runs_own(kestrel, six, ours, tmp_path):
    backup = shutil.copytree(ours, tmp_path / "backup")
    kestrel("run", six, *QUICK, "--resume", "--out", ours)
    swap(ours, backup)
    mark = ours / "disks/node-01/.lineage"
    mark.write_text(mark.read_text().replace((ours / "id").read_text(), "0" * 32))
    assert kestrel("log", ours).stderr == ""
    kestrel("run", six, *QUICK, "--resume", "--out", ours)


@pytest.mark.parametrize("marked", [True, False])
def test_a_record_that_is_older_than_its_disks_is_not_resumed(kestrel, six, ours, tmp_path, marked):
    def renamed(name):
        return changed(six, tmp_path / f"{name}.toml", "camera.image", name)

    backup = (ours / "record.kr").read_bytes()
    kestrel("run", renamed("valve.open"), *QUICK, "--resume", "--out", ours)
    (ours / "record.kr").write_bytes(backup)
    if not marked:
        unmark(ours)
    refused = kestrel("run", renamed("heater.on"), *QUICK, "--resume", "--out", ours, status=2)
    assert "record is older" in refused.stderr


def test_log_and_check_count_a_disk_of_another_run_as_blank(kestrel, six, ours, theirs):
    log = kestrel("log", ours).stdout
    swap(ours, theirs)
    assert kestrel("log", ours).stdout == log
    assert "counts as blank" in kestrel("check", ours).stderr
    assert "another run" in kestrel("log", ours, "--vehicle", six, status=2).stderr


@pytest.mark.parametrize("marked", [True, False])
def test_log_fails_on_the_disks_of_another_run(kestrel, ours, theirs, marked):
    if not marked:
        unmark(theirs)
    swap(ours, theirs, "disks")
    kestrel("log", ours, status=1)
    kestrel("check", ours, status=1)


@pytest.mark.parametrize("what", ["one disk", "the whole folder"])
def test_a_launcher_refuses_the_disks_of_another_run(kestrel, binary, six, theirs, tmp_path, what):
    spread(binary, six, tmp_path)
    rig = tmp_path / "rig-1"
    swap(rig, theirs)
    if what == "the whole folder":
        shutil.copy(theirs / "id", rig)
    before = files_in(rig)
    arguments = ["bus", six, "--resume", "--listen", "127.0.0.1:0", "--out", tmp_path / "run"]
    with Running(binary, arguments, tmp_path / "run", tmp_path / "bus.log", TOKEN) as bus:
        address = eventually(lambda: bus.output().partition("listening on ")[2].strip(), "a port")
        refused = kestrel("node", address, "fc-a", "--dir", rig, status=2, env=os.environ | TOKEN, timeout=30)
    assert "another run" in refused.stderr and files_in(rig) == before


def test_durability_is_judged_once_remote_disks_are_gathered(kestrel, binary, six, tmp_path):
    def durability():
        return json.loads(kestrel("check", tmp_path / "run", "--json").stdout)["promises"]["durability"][
            "verdict"
        ]

    for options in ([], ["--resume"]):
        spread(binary, six, tmp_path, *options)
        assert durability() == "not judged"
        gather(tmp_path)
        assert durability() == "held"


def test_a_local_run_without_its_disks_has_still_lost_them(kestrel, ours):
    shutil.rmtree(ours / "disks")
    assert "Durability" in kestrel("check", ours, status=1).stdout


@pytest.mark.parametrize("release, remote", [("0.3.0", False), ("0.4.0", False), ("0.4.0", True)])
def test_a_released_run_resumes_under_a_launcher(kestrel, binary, root, tmp_path, release, remote):
    """0.3.0 gave this run no id."""
    released = root / "tests/released" / release
    run = shutil.copytree(released / "run", tmp_path / "run")
    if remote:
        shutil.copytree(run / "disks", tmp_path / "rig/disks")
        shutil.copy(run / "id", tmp_path / "rig")
        spread(binary, released / "vehicle.toml", tmp_path, "--resume", rigs={"rig": []})
        shutil.copytree(tmp_path / "rig/disks", run / "disks", dirs_exist_ok=True)
    else:
        arguments = ["bus", released / "vehicle.toml", *QUICK, "--resume", "--out", run]
        with Running(binary, arguments, run, tmp_path / "bus.log") as bus:
            kestrel("node", run)
            bus.wait()
    before, after = (released / "log.jsonl").read_text(), kestrel("log", run).stdout
    assert after.startswith(before) and after != before

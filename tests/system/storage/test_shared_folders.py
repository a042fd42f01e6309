"""Folders that hold something else, or only the beginning of a run, or a file system of their own."""

import os
import shutil
import subprocess

import pytest
from running import HANG_S
from stored import files_in

QUICK = ["--duration", 0.1]

# With the program as $1, the vehicle as $2, a run as $3, a folder in that as $4, and an empty one as $5.
ON_ITS_OWN_FILE_SYSTEM = """
mount -t tmpfs own "$5" && cp -a "$3/$4/." "$5" && rm -r "$3/$4" && mkdir "$3/$4" || exit
mount --move "$5" "$3/$4" && "$1" log "$3" | cksum
"$1" run "$2" --duration 0.1 --seed 2 --out "$3" >/dev/null || exit
"$1" log "$3/earlier/001" | cksum
mountpoint -q "$3/$4" && find "$3/$4" -name '*.klog' | grep -q . && "$1" check "$3" >/dev/null
"""
# Likewise. The disk has gone read-only.
ON_A_READ_ONLY_FILE_SYSTEM = """
mount --bind -o ro "$3/$4" "$3/$4" && "$1" run "$2" --duration 0.1 --out "$3"
"""


@pytest.fixture
def with_mounts(kestrel, binary, six, tmp_path):
    """Makes a run, and gives a function that runs one of those scripts on it."""
    alone = ["unshare", "--user", "--map-root-user", "--mount"]
    run, spot = tmp_path / "run", tmp_path / "spot"
    spot.mkdir()
    if subprocess.run([*alone, "mount", "-t", "tmpfs", "own", spot], capture_output=True).returncode:
        pytest.skip("this user cannot mount a file system of its own")
    kestrel("run", six, *QUICK, "--out", run)

    def play(script, mounted):
        command = [*alone, "sh", "-c", script, "sh", binary, six, run, mounted, spot]
        return subprocess.run(command, capture_output=True, text=True, timeout=HANG_S)

    return play


@pytest.mark.parametrize("disk", ["node-00", "node-01", "node-02"])
def test_a_run_that_cannot_be_set_aside_stays_whole(with_mounts, tmp_path, disk):
    before = files_in(tmp_path / "run")
    ran = with_mounts(ON_A_READ_ONLY_FILE_SYSTEM, f"disks/{disk}")
    assert ran.returncode == 2 and "Read-only" in ran.stderr
    assert files_in(tmp_path / "run") == before


@pytest.mark.parametrize("mounted", ["disks", "disks/node-01"])
def test_a_run_whose_disks_are_mounted_is_set_aside_and_the_mounts_stay(with_mounts, mounted):
    ran = with_mounts(ON_ITS_OWN_FILE_SYSTEM, mounted)
    assert ran.returncode == 0, ran.stderr
    before, after = ran.stdout.splitlines()
    assert before == after and int(before.split()[1]) > 0


@pytest.mark.parametrize("vehicles, size", [(2, 5), (2, 16), (2, 100), (1, 16)])
def test_a_fleet_resumes_beside_a_vehicle_that_was_killed_as_it_began_its_record(
    kestrel, six, tmp_path, vehicles, size
):
    command = "fleet", six, "--vehicles", vehicles, *QUICK, "--out", tmp_path
    kestrel(*command)
    shutil.rmtree(tmp_path / f"vehicle-00{vehicles}/disks")
    os.truncate(tmp_path / f"vehicle-00{vehicles}/record.kr", size)
    kestrel(*command, "--resume")
    kestrel("check", tmp_path / f"vehicle-00{vehicles}")


def test_a_campaign_leaves_a_fleets_folder_alone(kestrel, six, tmp_path):
    kestrel("fleet", six, "--vehicles", 1, *QUICK, "--out", tmp_path)
    before = files_in(tmp_path)
    assert "holds a fleet" in kestrel("campaign", "--seeds", 1, "--out", tmp_path, status=2).stderr
    assert files_in(tmp_path) == before


def test_merge_does_not_choose_between_two_results_of_a_vehicle(kestrel, six, tmp_path):
    command = "fleet", six, "--vehicles", 1, *QUICK, "--shard", "1/1", "--out", tmp_path / "new"
    kestrel(*command)
    old = shutil.move(tmp_path / "new", tmp_path / "old")
    kestrel(*command)
    kestrel("merge", old, tmp_path / "new")
    kestrel(*command, "--resume")
    assert "different results" in kestrel("merge", old, tmp_path / "new", status=2).stderr

"""The host's own disk fails, which is no breach by the vehicle."""

import json
import subprocess

import pytest
from running import HANG_S

# With the program as $1, the vehicle as $2, and an empty folder as $3.
ON_A_SMALL_FILE_SYSTEM = """
mount -t tmpfs -o size=3m small "$3" && cd "$3" || exit
"$1" run "$2" --duration 1 --out r >/dev/null || exit
for room in 0 80K; do
    before=$(cksum r/record.kr r/summary.json)
    cat /dev/zero >filler 2>/dev/null
    truncate -s -$room filler
    "$1" run "$2" --duration 60 --resume --out r >/dev/null
    echo "with $room: $?"
    [ "$before" = "$(cksum r/record.kr r/summary.json)" ] && echo unchanged
    rm filler
    "$1" run "$2" --duration 1 --resume --out r | grep -o -e "^All promises held" -e "^A promise was broken"
done
"""


def test_a_resume_on_a_full_file_system_is_refused_and_works_once_there_is_room(binary, six, tmp_path):
    alone = ["unshare", "--user", "--map-root-user", "--mount"]
    if subprocess.run([*alone, "mount", "-t", "tmpfs", "small", tmp_path], capture_output=True).returncode:
        pytest.skip("this user cannot mount a file system of its own")
    command = [*alone, "sh", "-c", ON_A_SMALL_FILE_SYSTEM, "sh", binary, six, tmp_path]
    ran = subprocess.run(command, capture_output=True, text=True, timeout=HANG_S)
    held = "All promises held"
    assert ran.stdout.splitlines() == ["with 0: 2", "unchanged", held, "with 80K: 2", held], ran.stderr
    assert "cannot resume: its file system is full" in ran.stderr


@pytest.mark.parametrize("mode", [[], ["--in-process"]], ids=["processes", "in-process"])
def test_disks_that_really_fail_are_recorded_and_break_no_promise(kestrel, six, tmp_path, mode):
    command = "run", six, "--duration", 1, "--out", tmp_path, *mode
    kestrel(*command)
    tails = [disk / "00000001.klog" for disk in tmp_path.glob("disks/*")]
    for tail in tails:
        tail.symlink_to("/dev/full")
    ran = kestrel(*command, "--resume")
    for tail in tails:
        tail.unlink()
    assert ran.stderr.count("cannot write its real disk") == 3, ran.stdout + ran.stderr
    kestrel(*command, "--resume")
    lines = map(json.loads, kestrel("history", tmp_path, "--event", "fault").stdout.splitlines())
    assert sorted(line["node"] for line in lines if line["kind"] == "sync_fail") == ["fc-a", "fc-b", "fc-c"]

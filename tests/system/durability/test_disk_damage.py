"""Disks that are damaged, cannot be read or drop entries lose nothing that they should keep."""

import subprocess
from pathlib import Path

import pytest
from runs import json_lines

VEHICLE = """
bound = {crashes = 1}
hardware = {%s}
classes = {control = 20}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "sonar"}, {name = "camera"}]
stream = [{name = "ping", sender = "sonar", class = "control", bytes = %d, period_ms = %d}]
"""


@pytest.fixture
def play(kestrel, tmp_path):
    """play(SECONDS, FAULTS, OPTIONS...) runs vehicle.toml into `run`, and gives the log."""

    def run(seconds, faults, *options, **more):
        (tmp_path / "faults.toml").write_text(f"duration_s = {seconds}\nfault = [{faults}]")
        kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", *options, cwd=tmp_path, **more)
        return json_lines(kestrel("log", tmp_path / "run").stdout)

    return run


@pytest.mark.parametrize("hardware", ["", "disk_sync_ms = 20"], ids=["quick disks", "slow disks"])
def test_a_flipped_byte_in_the_newest_segment_is_refilled(play, tmp_path, hardware):
    """The other two disks are then replaced together, so the log is what the first one holds."""
    (tmp_path / "vehicle.toml").write_text(VEHICLE % (hardware, 200, 500))
    flips = ", ".join(['{kind = "disk_corrupt", node = "a", at_ms = 3000}'] * 3)
    log = play(9, flips, "--in-process")
    for disk in ("node-01", "node-02"):
        for segment in (tmp_path / "run/disks" / disk).glob("*.klog"):
            segment.unlink()
    assert play(0.1, "", "--in-process", "--resume")[: len(log)] == log


@pytest.mark.parametrize(
    "disk, reads, goes_on",
    [
        ("node-", 1, True),
        ("node-", 40, True),
        ("node-00", 200, True),
        ("node-00", 10**9, True),
        ("node-", 10**9, False),
    ],
    ids=[
        "once on every disk",
        "briefly on every disk",
        "for a while on one",
        "for good on one",
        "for good on every disk",
    ],
)
def test_a_disk_that_cannot_be_read_is_not_taken_for_a_blank_one(
    play, environment, tmp_path, disk, reads, goes_on
):
    library, source = tmp_path / "reads.so", Path(__file__).parents[1] / "shims/failing_reads.cpp"
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", library], check=True)
    failing = environment | {"LD_PRELOAD": str(library), "FAIL_DISK": disk, "FAIL_READS": str(reads)}
    (tmp_path / "vehicle.toml").write_text(VEHICLE % ("", 8, 5))
    before = play(0.3, "")
    status = 0 if goes_on else None
    after = play(0.6, "", "--resume", "--seed", 2, env=failing, start_new_session=True, status=status)
    assert after[: len(before)] == before
    assert (len(after) > len(before) + 50) == goes_on


def test_views_do_not_shorten_the_span_that_retention_keeps(play, history_of, tmp_path):
    """The run ends just after the disks have first dropped anything."""
    (tmp_path / "vehicle.toml").write_text(VEHICLE % ("disk_retention_s = 30", 256, 20))
    loop = '{kind = "crash", node = "camera", at_ms = 100, every_ms = 200, restart_after_ms = 50}'
    limit = play(90, loop, "--in-process")[0]["pos"]
    rest = (tmp_path / "run/disks/node-00/00000001.klog").stat().st_size
    seconds = round(90 * 2**20 / (2**20 + rest) + 1, 1)
    logged = {line["pos"] for line in play(seconds, loop, "--in-process")}
    accepts = history_of(tmp_path / "run", "--event", "accept")
    assert min(logged) == limit > 0
    assert max(line["t"] for line in accepts if line["pos"] not in logged) < (seconds - 30) * 1e6

"""A resume reads only what is new on the disks, and a long log is read on all cores, to the same verdict."""

import json
import os

import pytest
from preload import preload
from runs import summary_of
from sketches import stream, write_vehicle
from stored import forge_entry

COMPUTERS = ["c0", "c1", "c2"]


@pytest.fixture
def fly(kestrel, tmp_path):
    """It seals a segment every 3.2 s."""
    image = stream("image", "camera", 0.8, bytes=256)
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["camera"], image, head="data_bitrate = 8_000_000")

    def run(seconds, *options, **keys):
        kestrel(
            "run", vehicle, "--duration", seconds, "--in-process", "--out", tmp_path / "run", *options, **keys
        )
        return summary_of(tmp_path / "run")

    return run


def breaches(summary):
    return [one["what"] for promise in summary["promises"].values() for one in promise["first"]]


def test_a_resume_reads_no_more_of_a_longer_log(fly, tmp_path):
    """Both have over 16 segments, which is as many as a start compares with their labels."""
    counting, read = preload("counted_reads", tmp_path), []
    for seconds, options in (56, []), (160, ["--resume"]):
        fly(seconds, *options)
        count = tmp_path / f"count-{seconds}"
        summary = fly(0.1, "--resume", env=os.environ | counting | {"COUNT_FILE": str(count)})
        assert summary["promises"]["durability"]["verdict"] == "held"
        read.append(count.stat().st_size)
    assert 0 < read[1] < 1.3 * read[0]


@pytest.mark.parametrize("segment", [0, -3, -2, -1])
def test_a_resume_finds_an_entry_that_was_changed_since_the_last_verdict(fly, tmp_path, segment):
    fly(20)
    assert (tmp_path / "run/checked").exists()
    position = forge_entry(sorted((tmp_path / "run/disks/node-00").glob("*.klog"))[segment])
    assert any(f"at position {position}" in what for what in breaches(fly(0.1, "--resume", status=1)))


def test_a_resume_finds_that_old_entries_are_gone_from_every_disk(fly, tmp_path):
    fly(20)
    for segment in (tmp_path / "run/disks").glob("*/00000001.klog"):
        segment.unlink()
    assert any("the disks lack" in what for what in breaches(fly(0.1, "--resume", status=1)))


def test_a_damaged_note_costs_only_time(fly, tmp_path):
    fly(20)
    note = tmp_path / "run/checked"
    words = note.read_text().split()
    note.write_text(" ".join([*words[:2], "1", *words[3:]]))
    assert breaches(fly(0.1, "--resume")) == []
    assert note.read_text().split()[2] != "1"


def test_every_slice_of_a_long_log_is_compared(kestrel, tmp_path):
    flood = [stream(f"s{n}", "sensor", 0.4, bytes=4) for n in range(4)]
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["sensor"], *flood, head="data_bitrate = 8_000_000")
    kestrel("run", vehicle, "--duration", 85, "--in-process", "--out", tmp_path / "run")
    assert summary_of(tmp_path / "run")["accepted"] > 3 * 2**18
    segments = sorted((tmp_path / "run/disks/node-01").glob("*.klog"))
    positions = [forge_entry(segment) for segment in segments]
    verdict = json.loads(kestrel("check", tmp_path / "run", "--json", status=1).stdout)
    assert (
        f"two disks hold different entries at position {positions[0]}, and at {len(positions) - 1} more"
        in breaches(verdict)
    )


def test_a_resume_tells_of_a_block_that_its_computers_find_rotten_on_every_disk(fly, tmp_path):
    fly(8)
    summary = fly(6, "--resume", env=os.environ | preload("rotten_bit", tmp_path), status=1)
    assert "the disks lack the message that was accepted" in breaches(summary)[0]

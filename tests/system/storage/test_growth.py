"""What still grows without a retention limit, counted in ways that no machine's speed changes."""

import os
import shutil
import struct

import pytest
from known import known_breach
from preload import preload
from runs import summary_of


@pytest.mark.known_failure("a start lists every file of the log")
def test_a_start_does_not_grow_with_the_log(kestrel, six, tmp_path):
    counting, listed = preload("counted_listings", tmp_path), []
    for segments in 1, 200:
        out, count = tmp_path / f"run-{segments}", tmp_path / f"count-{segments}"
        run = "run", six, "--duration", 0.01, "--in-process", "--out", out
        kestrel(*run)
        for first in list(out.glob("disks/node-00/00000000.*")):
            for number in range(1, segments):
                shutil.copy(first, first.with_stem(f"{number:08}"))
        kestrel(*run, "--resume", env=os.environ | counting | {"COUNT_FILE": str(count)})
        listed.append(count.stat().st_size)
    with known_breach():
        assert listed[1] < listed[0] + 200


def checkpoint_bytes(run):
    """The record's second chunk has all that the checker remembers."""
    record = (run / "record.kr").read_bytes()[16:]
    (outline,) = struct.unpack_from("<I", record, 4)
    return sum(struct.unpack_from("<10I", record, 80 + outline + 24))


@pytest.mark.known_failure("the checker remembers every era and view that the disks still have")
def test_memory_does_not_grow_with_restarts_of_the_group(kestrel, root, tmp_path):
    sizes = []
    for seconds in 10, 40:
        out, cycle = tmp_path / str(seconds), '{kind="power_cycle", at_ms=100, for_ms=5, every_ms=200}'
        options = "--duration", seconds, "--keep", 2, "--in-process", "--inject", cycle
        kestrel("run", root / "vehicles/nodes-3.toml", *options, "--out", out)
        assert summary_of(out)["views"] >= 5 * seconds
        sizes.append(checkpoint_bytes(out))
    with known_breach():
        assert sizes[1] < 1.2 * sizes[0]

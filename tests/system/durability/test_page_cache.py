"""What counts is what is on the medium, not what the kernel remembers having written."""

import itertools
import os
import shutil

from preload import preload


def test_the_scrub_finds_damage_that_the_page_cache_hides(kestrel, six, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, "--duration", 6, "--out", run, env=os.environ | preload("cached_damage", tmp_path))
    for other in "node-01", "node-02":
        shutil.rmtree(run / "disks" / other)
    kestrel("log", run)


def test_the_id_and_the_token_are_synced_before_any_entry(kestrel, six, tmp_path):
    run, calls = tmp_path / "run", tmp_path / "calls"
    spied = os.environ | preload("sync_spy", tmp_path) | {"SPY_LOG": str(calls), "SPY_ALL_SYNCS": "1"}
    spied.pop("KESTREL_TOKEN", None)
    kestrel("run", six, "--duration", 0.05, "--listen", "127.0.0.1:0", "--out", run, env=spied)
    paths = [line.split()[1] for line in calls.read_text().splitlines() if line.startswith("S ")]
    synced = [os.path.relpath(path, run) for path in paths]
    early = list(itertools.takewhile(lambda name: not name.endswith(".klog"), synced))
    assert early != synced and ".." in early
    for file in "id", "token":
        assert "." in itertools.dropwhile(lambda name: name.lstrip(".").split(".")[0] != file, early), early

"""A disk that has claimed an entry of its own below the retention limit, and comes back as an old disk."""

import shutil

from runs import json_lines
from sketches import crash, fault, stream, write_scenario, write_vehicle


def test_a_shelved_disks_claim_replaces_no_accepted_last_message(kestrel, tmp_path):
    streams = stream("camera", "unit", 1, "slow", bytes=256), stream(
        "setting", "unit", 100, "slow", ground=True
    )
    head = "data_bitrate = 8_000_000\nhardware.disk_retention_s = 0.3"
    vehicle = write_vehicle(tmp_path, "abc", ["unit"], *streams, head=head)
    run, shelf = tmp_path / "run", tmp_path / "shelf"
    disk, accepted, others = run / "disks/node-00", "60" * 8, ["b", "c", "unit"]

    def fly(duration_s, *faults):
        words = vehicle, write_scenario(tmp_path, duration_s, *faults), *["--resume"] * run.exists()
        assert kestrel("run", *words, "--in-process", "--out", run, status=None).returncode == 0

    def settings():
        return [line["data"] for line in json_lines(kestrel("log", run).stdout) if "setting" in line.values()]

    only_on_a = [fault("disk_full", 500, node=node, for_ms=60) for node in "bc"]
    only_on_a += [fault("send", 505, stream="setting", data="ba" * 8), crash("a", 540)]
    only_on_a += [crash(node, 540, restart_after_ms=50) for node in others]
    claim = [fault("disk_full", 4590, node=node) for node in "bc"] + [fault("restart", 4600, node="a")]
    end = [crash(node, 4990) for node in ["a", *others]]
    fly(5, fault("send", 100, stream="setting", data=accepted), *only_on_a, *claim, *end)
    disk.rename(shelf)
    fly(1)
    assert settings() == [accepted]
    shutil.rmtree(disk)
    shelf.rename(disk)
    fly(1.5)
    fly(
        3,
        *(crash(node, at_ms, restart_after_ms=5, disk="empty") for node, at_ms in [("b", 200), ("c", 1600)]),
    )
    assert settings() == [accepted]

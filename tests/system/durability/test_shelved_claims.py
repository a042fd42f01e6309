"""A disk with an unaccepted entry of its own below the retention limit, which comes back as an old disk."""

import shutil

import pytest
from runs import json_lines
from sketches import crash, fault, stream, write_scenario, write_vehicle

ACCEPTED, LONE = "60" * 8, "ba" * 8
OTHERS = ["b", "c", "unit"]


class Vehicle:
    """The second setting reaches only the disk of a, and the limit passes it while a is off."""

    def __init__(self, kestrel, folder):
        streams = stream("camera", "unit", 1, "slow", bytes=256), stream(
            "setting", "unit", 100, "slow", ground=True
        )
        head = "data_bitrate = 8_000_000\nhardware.disk_retention_s = 0.3"
        self.kestrel, self.folder, self.run = kestrel, folder, folder / "run"
        self.file = write_vehicle(folder, "abc", ["unit"], *streams, head=head)

    def fly(self, duration_s, *faults, status=0):
        words = self.file, write_scenario(self.folder, duration_s, *faults), *["--resume"] * self.run.exists()
        self.kestrel("run", *words, "--in-process", "--out", self.run, status=status)

    def begin(self, *faults):
        only_on_a = [fault("disk_full", 500, node=node, for_ms=60) for node in "bc"]
        only_on_a += [fault("send", 505, stream="setting", data=LONE), crash("a", 540)]
        only_on_a += [crash(node, 540, restart_after_ms=50) for node in OTHERS]
        self.fly(5, fault("send", 100, stream="setting", data=ACCEPTED), *only_on_a, *faults)

    def fly_with_a_blank_disk(self, duration_s, *faults, settings_then=None):
        disk, shelf = self.run / "disks/node-00", self.folder / "shelf"
        disk.rename(shelf)
        self.fly(duration_s, *faults)
        assert settings_then is None or self.settings() == settings_then
        shutil.rmtree(disk)
        shelf.rename(disk)

    def settings(self, status=0):
        lines = json_lines(self.kestrel("log", self.run, status=status).stdout)
        return [line["data"] for line in lines if "setting" in line.values()]


@pytest.fixture
def vehicle(kestrel, tmp_path):
    return Vehicle(kestrel, tmp_path)


def power_off(at_ms):
    return [crash(node, at_ms) for node in ["a", *OTHERS]]


def test_a_shelved_disks_claim_replaces_no_accepted_last_message(vehicle):
    claim = [fault("disk_full", 4590, node=node) for node in "bc"] + [fault("restart", 4600, node="a")]
    vehicle.begin(*claim, *power_off(4990))
    vehicle.fly_with_a_blank_disk(1, settings_then=[ACCEPTED])
    vehicle.fly(1.5)
    swaps = [
        crash(node, at_ms, restart_after_ms=5, disk="empty") for node, at_ms in [("b", 200), ("c", 1600)]
    ]
    vehicle.fly(3, *swaps)
    assert vehicle.settings() == [ACCEPTED]


def test_two_disks_do_not_outvote_the_one_that_has_synced_a_cover(vehicle):
    vehicle.begin()
    vehicle.fly_with_a_blank_disk(
        0.801, {"kind": "disk_full", "node": "b", "at_power_on": True}, *power_off(800)
    )
    # With one disk old and another missing, positions go back. But the disks must come to agree.
    vehicle.fly(2, {"kind": "crash", "node": "c", "at_power_on": True, "restart_after_ms": 700}, status=1)
    assert vehicle.settings() == [ACCEPTED]


def test_a_claim_that_is_back_before_any_cover_is_no_loss(vehicle):
    vehicle.begin()
    vehicle.fly_with_a_blank_disk(0.004, *power_off(3))
    vehicle.fly(1.5)
    assert len(vehicle.settings()) == 1

"""Refills that take longer than Recovery allows. Each is in time without its one handicap."""

import pytest
from breaches import failures_in
from known import HELD_UP, known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle

LATE = "recovery/refill-time"


def replace_disk(node, at_ms):
    return crash(node, at_ms, restart_after_ms=20, disk="empty")


@pytest.mark.known_failure("the other disks announce every sync, in the refill's time", LATE, *HELD_UP)
def test_a_refill_on_a_slow_bus_is_in_time_while_f_other_disks_are_full(simulate, tmp_path):
    streams = [stream(f"rate-{n}", "imu", 12, "slow") for n in range(4)]
    vehicle = write_vehicle(
        tmp_path, "abcde", ["imu"], *streams, head="bitrate = 125_000", bound="removal_ms = 160"
    )
    for at_ms in (4000, 4107, 4214):
        swap = replace_disk("e", at_ms)
        assert simulate(vehicle, write_scenario(tmp_path, 8, swap))["refills"]["whole"] == 1
        full = [fault("disk_full", at_ms - 100, node=node) for node in "ab"]
        summary = simulate(vehicle, write_scenario(tmp_path, 9, *full, swap), judged=False)
        with known_breach():
            assert LATE not in failures_in(tmp_path / "run")
        assert summary["refills"]["whole"] == 1


@pytest.mark.known_failure("the bus idles while the software loads the next part", LATE)
@pytest.mark.parametrize("mailboxes, reaction_us", [(1, 150), (3, 400)])
def test_a_refill_on_can_fd_is_in_time_with_slow_software(simulate, tmp_path, mailboxes, reaction_us):
    def vehicle(hardware):
        streams = [stream(f"{node}.state", node, 4, "slow", bytes=128) for node in "abc"]
        head = f"data_bitrate = 8_000_000\nhardware = {{{hardware}}}"
        return write_vehicle(tmp_path, "abc", [], *streams, head=head)

    for at_ms in (6000, 6107, 6214):
        scenario = write_scenario(tmp_path, 9, replace_disk("c", at_ms))
        assert simulate(vehicle(""), scenario)["refills"]["whole"] == 1
        slow = vehicle(f"tx_mailboxes = {mailboxes}, reaction_us = {reaction_us}")
        summary = simulate(slow, scenario, judged=False)
        with known_breach():
            assert LATE not in failures_in(tmp_path / "run")
        assert summary["refills"]["whole"] == 1

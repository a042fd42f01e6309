"""What may be accepted, and what may be founded, while disks are few, blank or old."""

import pytest
from cases import to_toml
from inputs import VEHICLES
from judge import failed_by_summary
from runs import TIMED, json_lines


VEHICLE = VEHICLES / "five-computers.toml"
ERA = 2**30


def each(kind, computers, at_ms, **fields):
    return [{"kind": kind, "node": f"fc-{name}", "at_ms": at_ms} | fields for name in computers]


def power_cycle_that_empties_a_and_b(at_ms):
    cycle = {"kind": "power_cycle", "at_ms": at_ms, "for_ms": 5, "disk": "empty", "nodes": ["fc-a", "fc-b"]}
    return [cycle, {"kind": "repair", "at_ms": at_ms + 6}]


def crashes_that_empty_a_and_b(at_ms):
    crashes = each("crash", "ab", at_ms, disk="empty", restart_after_ms=5)
    return [*crashes, *each("crash", "c", at_ms, restart_after_ms=5), {"kind": "repair", "at_ms": at_ms}]


@pytest.fixture
def play(simulate, history_of, tmp_path):
    """Gives the history, which has no wrong answer and loses nothing that was accepted."""

    def run(faults, duration_ms):
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": duration_ms / 1000, "fault": faults}))
        summary = simulate(VEHICLE, tmp_path / "faults.toml", judged=False)
        assert [check for check in failed_by_summary(summary) if not check.startswith(TIMED)] == []
        return history_of(tmp_path / "run")

    return run


def of(history, ev, from_ms=0, to_ms=10_000):
    return [line for line in history if line["ev"] == ev and from_ms <= line["t"] / 1000 < to_ms]


def accepts_of_deliveries(history, from_ms, to_ms):
    positions = {line["pos"] for line in of(history, "deliver", from_ms, to_ms)}
    assert positions
    return [line for line in of(history, "accept") if line["pos"] in positions]


def test_an_accept_needs_three_disks(play):
    faults = [*each("sync_fail", "cde", 20), {"kind": "repair", "node": "fc-c", "at_ms": 100}]
    accepts = accepts_of_deliveries(play(faults, 150), 21, 100)
    assert len(accepts) > 50 and min(line["t"] for line in accepts) > 100_000


def test_what_only_two_disks_took_is_not_accepted_before_they_are_lost(play):
    history = play(each("disk_full", "cde", 20) + power_cycle_that_empties_a_and_b(100), 250)
    assert accepts_of_deliveries(history, 21, 100) == []
    assert of(history, "accept", 107)


def test_blank_disks_found_nothing_while_a_computer_is_missing(play):
    """The dead may know of a later era."""
    restarts = each("restart", "ab", 21) + each("restart", "c", 21, disk="empty") + each("restart", "d", 171)
    history = play(each("crash", "abcde", 20) + restarts, 350)
    assert of(history, "view", 21, 171) == []
    last = of(history, "view", 171)[-1]
    assert last["members"] == ["fc-a", "fc-b", "fc-c", "fc-d", "imu", "valve", "camera"]


def test_blank_disks_beside_a_stale_one_found_nothing(play):
    """While fc-b is off, two restarts beside a blank disk skip many eras. It then meets only blank disks."""
    faults = each("crash", "b", 10)
    for at_ms in 40, 240:
        faults += each("crash", "a", at_ms, disk="empty", restart_after_ms=1)
        faults += each("crash", "c", at_ms, restart_after_ms=1)
    faults += each("crash", "de", 440) + each("crash", "ac", 440, disk="empty", restart_after_ms=1)
    history = play(faults + each("restart", "b", 440), 740)
    first, second, third = sorted({line["pos"] // ERA for line in of(history, "view")})
    assert min(second - first, third - second) >= 1024
    assert of(history, "view", 441) == []


AFTER_THE_HOLE = {
    "a safe message": power_cycle_that_empties_a_and_b,
    "a lone sender": lambda at: each("crash", "abcde", at) + power_cycle_that_empties_a_and_b(at + 400),
    "an excluded sender": lambda at: [
        *each("disk_full", "de", at),
        {"kind": "pause", "node": "valve", "at_ms": at, "for_ms": 25},
        {"kind": "link_down", "node": "valve", "at_ms": at + 45},
        *power_cycle_that_empties_a_and_b(at + 95),
    ],
    "an ended era": crashes_that_empty_a_and_b,
    "two eras back": lambda at: crashes_that_empty_a_and_b(at)
    + each("crash", "abc", at + 60, restart_after_ms=5),
}


@pytest.mark.parametrize("cut_ms", [22, 40, 300])
@pytest.mark.parametrize("ending", AFTER_THE_HOLE)
def test_nothing_is_accepted_above_a_hole(play, kestrel, tmp_path, ending, cut_ms):
    """Only two disks take a stretch of the log. They are lost while the two that come back fetch it."""
    hole = each("disk_full", "c", 20) + each("link_down", "de", 20, for_ms=cut_ms)
    holes = 0
    for back_for_ms in 2, 6, 10, 15, 20, 30, 45, 70, 100:
        at_ms = 20 + cut_ms + back_for_ms
        history = play(hole + AFTER_THE_HOLE[ending](at_ms), at_ms + 550)
        logged = {line["pos"] for line in json_lines(kestrel("log", tmp_path / "run").stdout)}
        if lost := {line["pos"] for line in of(history, "deliver", to_ms=at_ms)} - logged:
            holes += 1
            assert [line for line in of(history, "accept") if min(lost) <= line["pos"] < ERA] == []
    assert holes > 0

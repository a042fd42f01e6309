"""Beside a blank disk a new era skips numbers: enough to pass any hidden era, but they must not run out."""

import shutil

import pytest
from known import known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle

FIVE = [f"c{n}" for n in range(5)]


@pytest.mark.parametrize(
    "flapping",
    [
        fault("link_down", 111, node="c2", every_ms=22, for_ms=17.6),
        crash("c0", 111, every_ms=25, restart_after_ms=2.5),
    ],
    ids=["a link", "a reset loop"],
)
def test_a_computer_that_flaps_beside_a_blank_disk_uses_up_few_eras(simulate, history_of, tmp_path, flapping):
    vehicle = write_vehicle(tmp_path, FIVE[:3], ["imu"], stream("rate", "imu", 10))
    replaced = fault("power_cycle", 100, for_ms=10, disk="empty", nodes=["c1"])
    simulate(vehicle, write_scenario(tmp_path, 2, replaced, flapping), judged=False)
    simulate(vehicle, write_scenario(tmp_path, 0.3), "--resume", judged=False)
    assert 0 < history_of(tmp_path / "run", "--event", "accept")[-1]["pos"] >> 30 < 1000


def eras_used(simulate, history_of, folder, seconds, *faults, head="consent = false"):
    vehicle = write_vehicle(folder, FIVE[:3], ["imu"], stream("rate", "imu", 10), head=head)
    shutil.rmtree(folder / "run", ignore_errors=True)
    simulate(vehicle, write_scenario(folder, seconds, *faults), judged=False)
    simulate(vehicle, write_scenario(folder, 0.3), "--resume", judged=False)
    return history_of(folder / "run", "--event", "accept")[-1]["pos"] >> 30


@pytest.mark.parametrize("node", ["c0", "c2"])
@pytest.mark.parametrize("down_ms", [2, 4])
def test_a_computer_that_always_dies_as_it_records_a_call_uses_up_no_eras(
    simulate, history_of, tmp_path, node, down_ms
):
    """It follows a call 20 ms into each life, and dies before its sync has ended."""
    faults = fault("power_cycle", 100, for_ms=10, disk="empty", nodes=["c1"]), crash(
        node, 111, every_ms=25, restart_after_ms=down_ms
    )
    soon, later = (eras_used(simulate, history_of, tmp_path, seconds, *faults) for seconds in (1, 3))
    assert 0 < later <= soon <= 102  # two skips, or one if a group has formed by chance


@pytest.mark.parametrize("node", ["c0", "c2"])
@pytest.mark.parametrize("down_ms", [2, 4])
def test_nor_do_hundreds_of_its_lives_where_messages_have_consent(
    simulate, history_of, tmp_path, node, down_ms
):
    """A skip in each life would be 10,000 eras."""
    faults = fault("power_cycle", 100, for_ms=10, disk="empty", nodes=["c1"]), crash(
        node, 111, every_ms=25, restart_after_ms=down_ms
    )
    soon, later = (eras_used(simulate, history_of, tmp_path, seconds, *faults, head="") for seconds in (1, 6))
    assert 0 < later <= soon <= 102


@pytest.mark.known_failure("each founding takes a number for each computer, of 2^23")
def test_era_numbers_last_for_a_mission_of_restarts(simulate, history_of, tmp_path):
    in_a_second = eras_used(
        simulate, history_of, tmp_path, 1, fault("power_cycle", 50, every_ms=100, for_ms=5)
    )
    with known_breach():
        assert in_a_second * 15 * 365 * 86_400 < 2**23


@pytest.mark.parametrize("seed", range(1, 7))
def test_an_era_that_skipped_is_not_hidden_by_an_old_a_blank_and_a_late_disk(
    simulate, history_of, tmp_path, seed
):
    """Two full disks learn nothing of that era. The seed says how old the old disk is."""
    disks = {"c0": "old", "c2": "empty"}
    faults = [
        *(fault("disk_full", 1900, node=node, for_ms=1150) for node in ("c3", "c4")),
        *(crash(node, 2000, restart_after_ms=10, disk="empty" if node == "c2" else "kept") for node in FIVE),
        *(crash(node, 2500, restart_after_ms=10) for node in FIVE[:3]),
        *(
            crash(node, 3000, restart_after_ms=500 if node == "c1" else 60, disk=disks.get(node, "kept"))
            for node in FIVE
        ),
    ]
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 10))
    simulate(vehicle, write_scenario(tmp_path, 3.4, *faults, seed=seed), judged=False)
    views = history_of(tmp_path / "run", "--node", "imu", "--event", "view")
    assert views[-1]["t"] > 3_000_000
    assert [view["pos"] for view in views] == sorted(view["pos"] for view in views)


@pytest.mark.parametrize("seed", range(1, 7))
def test_a_disk_that_was_blank_long_ago_causes_no_skip_that_can_be_hidden(
    simulate, history_of, tmp_path, seed
):
    faults = [
        fault("power_cycle", 100, for_ms=10, disk="empty", nodes=["c3"]),
        *(crash(node, 2000, restart_after_ms=560) for node in ("c3", "c4")),
        crash("c1", 2100, restart_after_ms=10),
        crash("c0", 2500, restart_after_ms=60, disk="old"),
        crash("c2", 2500, restart_after_ms=60, disk="empty"),
        crash("c1", 2500, restart_after_ms=400),
    ]
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 10))
    simulate(vehicle, write_scenario(tmp_path, 2.8, *faults, seed=seed), judged=False)
    views = history_of(tmp_path / "run", "--node", "imu", "--event", "view")
    assert views[-1]["t"] > 2_500_000
    assert [view["pos"] for view in views] == sorted(view["pos"] for view in views)


def restarts_without_two(at_ms):
    away = [crash(node, at_ms) for node in ("c3", "c4")]
    return *away, crash("c1", at_ms + 40, every_ms=100, restart_after_ms=5)


@pytest.mark.parametrize("seconds", [30, 90])
def test_hundreds_of_restarts_that_two_disks_miss_are_not_hidden(simulate, history_of, tmp_path, seconds):
    """c0's disk goes back to before them, as a copy from the first run."""
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 100))
    simulate(vehicle, write_scenario(tmp_path, 0.1))
    disks = tmp_path / "run/disks"
    shutil.copytree(disks / "node-00", tmp_path / "old")
    simulate(vehicle, write_scenario(tmp_path, seconds, *restarts_without_two(10)), "--resume", judged=False)
    shutil.rmtree(disks / "node-00")
    shutil.copytree(tmp_path / "old", disks / "node-00")
    shutil.rmtree(disks / "node-02")
    late = {"kind": "crash", "node": "c1", "at_power_on": True}
    before = len(history_of(tmp_path / "run", "--node", "imu", "--event", "view"))
    simulate(vehicle, write_scenario(tmp_path, 0.3, late), "--resume", judged=False)
    views = [view["pos"] for view in history_of(tmp_path / "run", "--node", "imu", "--event", "view")]
    assert len(views) > before and views == sorted(views)


def test_restarts_with_every_disk_leave_room_for_a_hundred_without_two(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 100))
    simulate(vehicle, write_scenario(tmp_path, 23, fault("power_cycle", 50, every_ms=100, for_ms=5)))
    simulate(vehicle, write_scenario(tmp_path, 10, *restarts_without_two(100)), "--resume")


@pytest.mark.known_failure("a bare majority cannot leave its block of eras", "recovery/rejoin-time")
def test_three_of_five_computers_recover_from_any_number_of_restarts(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 100))
    summary = simulate(vehicle, write_scenario(tmp_path, 60, *restarts_without_two(100)), judged=False)
    with known_breach():
        assert summary["promises"]["recovery"]["breaches"] == 0


def restart(computers, dead, blank):
    disks = {node: "empty" if node == blank else "kept" for node in computers if node not in dead}
    running = [crash(node, 200, restart_after_ms=10, disk=disk) for node, disk in disks.items()]
    return *(crash(node, 100) for node in dead), *running


@pytest.mark.parametrize("at_ms", range(258, 282, 3))
def test_a_majority_goes_on_if_the_blank_disk_dies_during_the_skip(simulate, tmp_path, at_ms):
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 10))
    again = [crash(node, 600, restart_after_ms=10) for node in FIVE[:3]]
    faults = *restart(FIVE, ["c4"], "c3"), crash("c3", at_ms), *again
    assert simulate(vehicle, write_scenario(tmp_path, 1, *faults))["group_restarts"] == 2


@pytest.mark.parametrize("at_ms", range(258, 286, 2))
def test_an_era_after_a_skip_that_was_cut_short_is_not_hidden(simulate, history_of, tmp_path, at_ms):
    """c0 alone may have its number, and brings it to an era that two disks miss."""
    vehicle = write_vehicle(tmp_path, FIVE, ["imu"], stream("rate", "imu", 100))
    disks = tmp_path / "run/disks"

    def resume_without(*absent):
        away = [{"kind": "crash", "node": node, "at_power_on": True} for node in absent]
        simulate(vehicle, write_scenario(tmp_path, 0.2, *away), "--resume", judged=False)
        return [view["pos"] for view in history_of(tmp_path / "run", "--node", "imu", "--event", "view")]

    cut = crash("c0", at_ms), *(crash(node, at_ms, restart_after_ms=10) for node in FIVE[1:4])
    faults = *restart(FIVE, ["c4"], "c3"), *cut, fault("restart", at_ms + 10, node="c4")
    simulate(vehicle, write_scenario(tmp_path, 0.8, *faults), judged=False)
    shutil.copytree(disks / "node-01", tmp_path / "old")
    before = resume_without("c3", "c4")
    for node in "node-01", "node-02":
        shutil.rmtree(disks / node)
    shutil.copytree(tmp_path / "old", disks / "node-01")
    views = resume_without("c0")
    assert len(views) > len(before) and views == sorted(views)


@pytest.mark.known_failure("six of nine disks can be hidden", "recovery/rejoin-time", "recovery/refill-time")
def test_five_of_nine_computers_start_beside_a_blank_disk(simulate, tmp_path):
    nine = [f"c{n}" for n in range(9)]
    vehicle = write_vehicle(tmp_path, nine, ["imu"], stream("rate", "imu", 10))
    summary = simulate(vehicle, write_scenario(tmp_path, 0.6, *restart(nine, nine[6:], "c5")), judged=False)
    with known_breach():
        assert summary["promises"]["recovery"]["breaches"] == 0


@pytest.mark.known_failure(
    "a skip past a block of eras needs four disks", "recovery/rejoin-time", "recovery/refill-time"
)
def test_five_computers_start_with_one_dead_one_blank_and_one_failing(simulate, tmp_path):
    five = [f"c{n}" for n in range(5)]
    vehicle = write_vehicle(tmp_path, five, ["imu"], stream("rate", "imu", 5))
    faults = fault("sync_fail", 50, node="c4"), *restart(five, ["c2"], "c1")
    summary = simulate(vehicle, write_scenario(tmp_path, 0.6, *faults), judged=False)
    with known_breach():
        assert summary["promises"]["recovery"]["breaches"] == 0

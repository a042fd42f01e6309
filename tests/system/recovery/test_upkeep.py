"""The time and a joiner's frames get through, whatever backlog a fault has left."""

import pytest
from known import known_breach
from large_vehicles import computers, housekeeping, staggered, units, write_large
from sketches import crash, fault, stream, write_scenario

FC = computers(3)
# The streams, and their deadline.
BACKLOGS = {
    "urgent": (staggered(24, FC, "main", 5), 4),
    "small-urgent": (staggered(48, FC, "main", 5, size=1), 4.5),
    "small-prompt": (staggered(120, FC, "main", 10, size=1), 14),
    "fullest-prompt": (staggered(132, FC, "main", 10, size=1), 14),
    "slower": (staggered(270, FC, "main", 50), 90),
}


@pytest.mark.parametrize("outage_ms", [15, 100, 400])
@pytest.mark.parametrize("load", BACKLOGS)
def test_a_busy_vehicle_recovers_from_an_outage(simulate, history_of, tmp_path, load, outage_ms):
    streams, deadline = BACKLOGS[load]
    vehicle = write_large(tmp_path, 3, 37, streams + housekeeping(units(37)), main=deadline, bulk=1000)
    outage = fault("bus_down", 100, bus="both", for_ms=outage_ms)
    simulate(vehicle, write_scenario(tmp_path, (outage_ms + 800) / 1000, outage))
    last = history_of(tmp_path / "run", "--node", "fc-0", "--event", "deliver", "--from-ms", outage_ms + 650)
    assert last and not any(line["late"] for line in last)


def test_the_urgent_backlog_of_heavy_noise_lets_the_vouches_through(simulate, tmp_path):
    streams = staggered(116, FC, "main", 10, size=1) + housekeeping(units(37))
    vehicle = write_large(tmp_path, 3, 37, streams, "data_bitrate = 4_000_000", main=4.5, bulk=1000)
    noise = fault("noise", 100, bus="both", frame_error_rate=0.9, for_ms=100)
    assert simulate(vehicle, write_scenario(tmp_path, 0.8, noise))["exclusions"] == 0


@pytest.mark.parametrize("period_ms", [31.4, 31.9, 33.5])
def test_a_sensor_has_room_for_what_passes_during_a_slow_snapshot(simulate, tmp_path, period_ms):
    streams = staggered(180, units(8), "telemetry", period_ms)
    streams += [
        stream(f"rate-{n}", f"unit-{8 + n}", 10, "attitude", offset_ms=offset)
        for n, offset in enumerate([0, 3.7, 5, 8.7])
    ]
    vehicle = write_large(tmp_path, 5, 59, streams, attitude=2, telemetry=40)
    summary = simulate(vehicle, write_scenario(tmp_path, 0.8, crash("unit-40", 500, restart_after_ms=30)))
    assert summary["promises"]["recovery"]["verdict"] == "held"


def test_an_fd_sensor_has_room_for_a_burst_that_passes_during_its_snapshot(simulate, history_of, tmp_path):
    """That it is back at all. It takes two or three releases, which may be too long for Recovery."""
    streams = [stream(f"tick-{n}", f"unit-{n % 27}", 98, "cycle", bytes=60, offset_ms=0) for n in range(550)]
    streams += [stream(f"rare-{n}", f"unit-{n % 27}", 10_000, "slow", bytes=4) for n in range(1300)]
    head = "data_bitrate = 8_000_000\nhardware = {reaction_us = 1000}"
    vehicle = write_large(tmp_path, 3, 28, streams, head, cycle=96, slow=2000)
    simulate(vehicle, write_scenario(tmp_path, 0.8, crash("unit-27", 275, restart_after_ms=50)), judged=False)
    views = history_of(tmp_path / "run", "--node", "fc-0", "--event", "view")
    assert ["unit-27" in view["members"] for view in views[-2:]] == [False, True]


@pytest.mark.parametrize("cameras", [1, 50])
def test_messages_that_overtake_each_other_do_not_swell_a_snapshot(simulate, tmp_path, cameras):
    """Each tile outranks the one before, and is released before that is whole."""
    tiles = [
        stream(f"tile-{n}", f"unit-{1 + n * cameras // 100}", 10_000, "bulk", bytes=256)
        | {"offset_ms": round(50 + 3.6 * (100 - n), 1)}
        for n in range(100)
    ]
    vehicle = write_large(tmp_path, 3, 1 + cameras, tiles, bulk=5000)
    summary = simulate(vehicle, write_scenario(tmp_path, 1, crash("unit-0", 330, restart_after_ms=50)))
    assert summary["accepted"] == 100 and summary["promises"]["recovery"]["verdict"] == "held"


@pytest.mark.parametrize("deadline_ms", [12, 100])
def test_a_crashed_senders_half_sent_messages_cost_no_deadline(simulate, tmp_path, deadline_ms):
    tiles = [
        stream(f"tile-{n}", "unit-0", 1000, "one", bytes=256, offset_ms=round(50 + 0.35 * (11 - n), 2))
        for n in range(12)
    ]
    report = stream("report", "unit-1", 5, "one", bytes=100, offset_ms=0)
    vehicle = write_large(tmp_path, 3, 2, [*tiles, report], "data_bitrate = 8_000_000", one=deadline_ms)
    for at_ms in 52.8, 53.5, 54.2:
        summary = simulate(vehicle, write_scenario(tmp_path, 0.2, crash("unit-0", at_ms)))
        assert summary["late_between_correct"] == 0


@pytest.mark.parametrize("lead_ms", [15, 40, 400])
def test_a_lone_computer_that_starts_first_sends_its_urgent_data(simulate, history_of, tmp_path, lead_ms):
    streams = stream("command", "fc-0", 7, "attitude", offset_ms=0), stream("rate", "unit-0", 10)
    vehicle = write_large(tmp_path, 1, 2, streams, attitude=2, control=10)
    late = [
        {"kind": "crash", "node": unit, "at_power_on": True, "restart_after_ms": lead_ms} for unit in units(2)
    ]
    simulate(vehicle, write_scenario(tmp_path, 0.7, *late))
    outcomes = history_of(tmp_path / "run", "--node", "fc-0", "--event", "accept,refuse")
    assert len(outcomes) > 60 and all(line["ev"] == "accept" for line in outcomes)


@pytest.mark.parametrize("every_ms", [200, 300])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_accepts_go_on_while_a_computer_reboots_beside_a_dead_one(
    simulate, history_of, tmp_path, every_ms, is_damaged
):
    """With a damaged disk no era can be ended."""
    vehicle = write_large(tmp_path, 3, 1, [stream("rate", "unit-0", 2)], control=20)
    faults = [crash("fc-2", 50), crash("fc-1", 100, every_ms=every_ms, restart_after_ms=5)]
    faults += [{"kind": "disk_corrupt", "node": "fc-1", "at_ms": 99}] * is_damaged
    summary = simulate(vehicle, write_scenario(tmp_path, 15, *faults), judged=False)
    outcomes = history_of(tmp_path / "run", "--event", "accept,refuse", "--from-ms", 10_000)
    assert summary["violations"] == 0
    assert any(line["ev"] == "accept" and line["t"] < 14e6 for line in outcomes)
    assert not any(line.get("reason") == "queue_full" and line["t"] < 15e6 for line in outcomes)
    # What is on no disk is unknown. That is what was sent in the last sync before each reboot.
    assert summary["unknown"] < 10 * summary["group_restarts"]


def test_gates_that_are_too_slow_for_any_group_are_refused(kestrel, tmp_path):
    vehicle = write_large(
        tmp_path, 3, 1, [stream("tick", "unit-0", 50)], "hardware = {reaction_us = 5000}", control=100
    )
    assert "reaction_us to 4250" in kestrel("run", vehicle, "--out", tmp_path / "run", status=2).stderr


@pytest.mark.parametrize("seed, mailboxes, reaction_us", [(1, 2, 600), (3, 2, 600), (1, 1, 1200)])
def test_nine_slow_computers_start_again_after_a_power_cycle(
    simulate, tmp_path, seed, mailboxes, reaction_us
):
    head = f"hardware = {{tx_mailboxes = {mailboxes}, reaction_us = {reaction_us}}}"
    vehicle = write_large(tmp_path, 9, 1, [stream("tick", "unit-0", 50, "slow")], head, slow=100)
    scenario = write_scenario(tmp_path, 0.5, fault("power_cycle", 100 + 1.3 * seed, for_ms=10), seed=seed)
    assert simulate(vehicle, scenario)["promises"]["recovery"]["verdict"] == "held"


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_an_heir_does_not_wait_for_a_snapshot_that_has_stopped(simulate, history_of, tmp_path, seed):
    head = "hardware = {tx_mailboxes = 1, reaction_us = 600, guardian = false}"
    vehicle = write_large(tmp_path, 2, 2, [stream("tick", "unit-0", 20, "slow")], head, slow=50)
    vehicle.write_text(vehicle.read_text().replace("[bound]", "[bound]\nremoval_ms = 6"))
    split = fault("split", 50 + 1.7 * seed, side=["fc-0"], for_ms=80)
    summary = simulate(vehicle, write_scenario(tmp_path, 0.6, split, seed=seed), judged=False)
    assert summary["promises"]["recovery"]["breaches"] == 0
    assert history_of(tmp_path / "run", "--node", "unit-0", "--event", "deliver", "--from-ms", 400)


@pytest.mark.known_failure(
    "with gates, no timeout of a member grows with reaction_us",
    "membership/correct-excluded",
    "membership/correct-removed",
    "no_silent_failure/needless-unknown",
    "order/needless-restart",
    "recovery/rejoin-time",
    "timeliness/accept-time",
    "timeliness/refused",
)
def test_slow_software_with_one_mailbox_excludes_nobody_without_a_fault(simulate, tmp_path):
    exclusions = 0
    for reaction_us in 2600, 3000, 3400, 3800:
        head = f"hardware = {{tx_mailboxes = 1, reaction_us = {reaction_us}}}"
        vehicle = write_large(tmp_path, 3, 1, [stream("tick", "unit-0", 20, "slow")], head, slow=100)
        exclusions += simulate(vehicle, "--duration", 1, judged=False)["exclusions"]
    with known_breach():
        assert exclusions == 0

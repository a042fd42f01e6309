"""One ordinary fault, or none, on vehicles that are unlike Kestrel-9 and near the limits of their load."""

import pytest
from known import HELD_UP, known_breach
from large_vehicles import computers, housekeeping, staggered, units, write_large
from sketches import crash, fault, stream, write_scenario


def rates(period_ms, phases):
    return [
        stream(f"rate-{n}", f"unit-{n}", period_ms, "attitude", offset_ms=n % phases * 2.5) for n in range(6)
    ]


def test_a_surge_of_sporadic_streams_costs_no_other_class(simulate, tmp_path):
    streams = rates(5, 2) + [stream(f"event-{n}", f"unit-{n}", 20, min_gap_ms=4) for n in range(6, 36)]
    streams += [stream(f"hk-{unit}", unit, 20, "telemetry") for unit in units(45)]
    vehicle = write_large(tmp_path, 3, 45, streams, attitude=2, control=10, telemetry=50)
    surge = fault("surge", 500, factor=10, for_ms=1000) | {"class": "control"}
    summary = simulate(vehicle, write_scenario(tmp_path, 2.5, surge), judged=False)
    assert summary["violations"] == 0


@pytest.mark.known_failure("cut-calls-quiet-nodes", *HELD_UP)
def test_a_cut_in_one_cable_costs_a_full_bus_no_deadline(simulate, tmp_path):
    streams = staggered(50, units(6), "control", 10) + rates(10, 4) + housekeeping(units(59))
    vehicle = write_large(tmp_path, 5, 59, streams, attitude=2, control=10, bulk=1000)
    cut = fault("split", 300, bus="a", side=units(59)[6::3], for_ms=100, every_ms=301.3)
    summary = simulate(vehicle, write_scenario(tmp_path, 6, cut), judged=False)
    with known_breach():
        assert summary["violations"] == 0


def test_a_refill_costs_a_busy_sender_with_two_mailboxes_no_deadline(simulate, tmp_path):
    streams = staggered(16, units(1), "telemetry", 5, size=12)
    vehicle = write_large(tmp_path, 3, 37, streams, "[hardware]\ntx_mailboxes = 2", telemetry=20)
    scenario = write_scenario(tmp_path, 4, crash("fc-2", 300, restart_after_ms=1000))
    summary = simulate(vehicle, scenario, judged=False)
    assert summary["violations"] == 0


def test_the_backlog_of_an_outage_costs_later_messages_no_deadline(simulate, tmp_path):
    streams = rates(10, 4) + [stream(f"state-{unit}", unit, 20) for unit in units(20)[6:]]
    streams += [stream(f"hk-{unit}", unit, 100, "telemetry") for unit in units(37)[20:]]
    streams += [stream(f"store-{n}", computers(3)[n % 3], 20, "bulk") for n in range(92)]
    vehicle = write_large(tmp_path, 3, 37, streams, attitude=2, control=10, telemetry=100, bulk=5000)
    outage = fault("bus_down", 500, bus="both", for_ms=5000)
    summary = simulate(vehicle, write_scenario(tmp_path, 18, outage), judged=False)
    assert summary["violations"] == 0


def test_a_sporadic_message_with_a_twentieth_of_its_deadline_left_is_not_flagged(
    simulate, history_of, tmp_path
):
    streams = [stream(f"image-{n}", f"unit-{n % 4}", 100, bytes=256, offset_ms=0) for n in range(5)]
    streams += [stream("event", "fc-1", 20, "telemetry", bytes=256, min_gap_ms=2)]
    streams += [stream(f"store-{n}", "fc-2", 10, "bulk") for n in range(20)]
    vehicle = write_large(tmp_path, 3, 4, streams, control=27.9, telemetry=28, bulk=500)
    simulate(vehicle, write_scenario(tmp_path, 40), judged=False)
    events = tmp_path / "run", "--stream", "event", "--event"
    sent = {line["data"]: line["t"] for line in history_of(*events, "submit")}
    flagged = [line for line in history_of(*events, "deliver", "--node", "fc-0") if line["late"]]
    assert all(line["t"] - sent[line["data"]] > 0.95 * 28_000 for line in flagged)

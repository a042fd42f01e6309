"""An ordinary fault, or a leave, holds up nobody else."""

import random

import pytest
from large_vehicles import computers, write_large
from sketches import fault, stream, write_scenario


def test_brief_cuts_beside_long_urgent_messages_exclude_no_other_computer(simulate, history_of, tmp_path):
    streams = stream("image", "unit-0", 10, "urgent", bytes=192, offset_ms=0), stream(
        "c", "fc-4", 3.3, "urgent"
    )
    vehicle = write_large(tmp_path, 5, 1, streams, urgent=4.9)
    cuts = fault("link_down", 125, node="fc-3", for_ms=1, every_ms=100)
    summary = simulate(vehicle, write_scenario(tmp_path, 30, cuts), judged=False)
    assert summary["promises"]["membership"]["verdict"] == "held"
    assert {line["node"] for line in history_of(tmp_path / "run", "--event", "excluded")} == {"fc-3"}


def test_bursts_of_sixteen_frames_exclude_no_stock_node(simulate, root, tmp_path):
    bursts = fault("burst", 300, bus="both", frames=16, every_ms=500)
    summary = simulate(root / "examples/flatsat/vehicle.toml", write_scenario(tmp_path, 25, bursts))
    assert summary["exclusions"] == 0


@pytest.mark.parametrize("seats, leaving", [(4, 2), (3, 3)])
def test_computers_that_leave_together_go_in_turn(simulate, history_of, tmp_path, seats, leaving):
    names, draw = computers(seats), random.Random(1)
    vehicle = write_large(tmp_path, seats, 1, [stream(name, name, 10) for name in names], control=10)
    times = [round(100 + 200 * turn + draw.uniform(0, 10), 2) for turn in range(80)]
    leaves = [
        fault("leave", at, node=one, restart_after_ms=20)
        for at in times
        for one in draw.sample(names, leaving)
    ]
    simulate(vehicle, write_scenario(tmp_path, 16.2, *leaves))
    faults = history_of(tmp_path / "run", "--event", "fault")
    assert sum(line["kind"] == "left" for line in faults) == len(leaves)


def test_a_babble_leaves_a_slow_stream_the_tokens_for_its_next_message(simulate, tmp_path):
    report = stream("report", "unit-0", 4000, "status", bytes=64, offset_ms=100)
    vehicle = write_large(
        tmp_path, 3, 2, [report, stream("samples", "unit-0", 100, "log")], status=50, log=100
    )
    babble = fault("babble", 110, node="unit-0", own_frames=True, any_recent=True, for_ms=3300)
    assert simulate(vehicle, write_scenario(tmp_path, 4.3, babble))["late"] == 0

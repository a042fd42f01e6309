"""Refills of a log whose eras ended while a computer was dead."""

from sketches import crash, fault, stream, write_scenario, write_vehicle


def test_restarts_beside_a_dead_computer_do_not_slow_its_refill(simulate, tmp_path):
    """The swaps are three times as far apart as the spare capacity needs."""
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], [], stream("tick", "c0", 10, "slow"))
    back_ms = 1500 + 400 * 130
    faults = [crash(node, 500 + 130 * n, restart_after_ms=5) for n in range(400) for node in ("c0", "c1")]
    faults += [crash("c2", 300), fault("restart", back_ms, node="c2", disk="empty")]
    faults += [crash(f"c{n}", back_ms + 700 * (n + 1), restart_after_ms=5, disk="empty") for n in (0, 1)]
    summary = simulate(vehicle, write_scenario(tmp_path, back_ms / 1000 + 8, *faults), judged=False)
    assert summary["promises"]["durability"]["verdict"] == "held"


def test_an_earlier_era_does_not_slow_a_refill_beside_a_dead_computer(simulate, tmp_path):
    computers = [f"c{seat}" for seat in range(5)]
    vehicle = write_vehicle(tmp_path, computers, ["camera"], stream("image", "camera", 6, "slow", bytes=64))
    swap = fault("power_cycle", 41_000, for_ms=50, disk="empty", nodes=["c0"])
    faults = fault("power_cycle", 32_000, for_ms=100), swap, crash("c4", 41_050.01)
    summary = simulate(vehicle, write_scenario(tmp_path, 70, *faults), judged=False)
    assert summary["promises"]["recovery"]["verdict"] == "held"

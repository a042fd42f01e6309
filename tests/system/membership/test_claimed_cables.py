"""The gates' choice between two crosswise cables stands, whoever restarts on them."""

import pytest
from sketches import crash, fault, stream, write_scenario, write_vehicle


@pytest.mark.parametrize("buses", ["ba", "ab"])
def test_the_choice_stands_if_a_computer_starts_on_a_crosswise_cable(simulate, history_of, tmp_path, buses):
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["n0", "n1"], stream("s", "n0", 5))
    cuts = [fault("link_down", 40 + 5 * n, node=f"c{n}", bus=bus) for n, bus in enumerate(buses)]
    for seed in range(1, 7):
        reboot = crash("c0", 10, restart_after_ms=60 + 1.7 * seed)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.7, reboot, *cuts, seed=seed))
        assert summary["max_removal_us"] > 0
        assert all(line["t"] < 350_000 for line in history_of(tmp_path / "run", "--event", "excluded"))

"""The beats go on while many mustered nodes are called and never answer."""

import pytest
from large_vehicles import computers, housekeeping, staggered, units, write_large
from sketches import crash, fault, write_scenario


@pytest.mark.parametrize("seats, failing", [(3, 2), (3, 8), (5, 5), (5, 12)])
def test_quiet_nodes_that_fail_together_are_removed_and_so_is_the_next(simulate, tmp_path, seats, failing):
    streams = staggered(40, units(6), "attitude", 10) + housekeeping(units(45)[6:])
    streams += staggered(12, computers(seats), "bulk", 10)
    vehicle = write_large(tmp_path, seats, 45, streams, attitude=4, bulk=500)
    cut = fault("split", 200, bus="both", side=units(20 + failing)[20:], for_ms=30)
    summary = simulate(vehicle, write_scenario(tmp_path, 1, cut, crash("fc-2", 800)))
    assert 0 < summary["max_removal_us"] <= 20_000

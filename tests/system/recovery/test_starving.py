"""What must get through on a bus that data alone would fill."""

import pytest
from sketches import crash, stream, write_scenario, write_vehicle

COMPUTERS = ["fc-a", "fc-b", "fc-c"]


@pytest.mark.parametrize("count, full", [(80, 0.97), (82, 0.98), (85, 0.98)])
def test_a_joiner_is_not_starved_by_data_that_fills_the_bus(simulate, tmp_path, count, full):
    """Deadlines are missed here. Under 100 ms, they would rank above a snapshot if there were room."""
    streams = [stream(f"s{n}", COMPUTERS[n % 3], 10, "slow") for n in range(count)]
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], *streams)
    vehicle.write_text(vehicle.read_text().replace("slow = 200", "slow = 90"))
    scenario = write_scenario(tmp_path, 1, crash("imu", 200, restart_after_ms=50))
    summary = simulate(vehicle, scenario, judged=False)
    assert summary["bus_load"]["a"] > full
    assert summary["promises"]["recovery"]["verdict"] == "held"

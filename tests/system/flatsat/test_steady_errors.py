"""Stock adapters under a steady trickle of single wrong bits, which misleads nobody."""

import pytest
from cases import to_toml
from known import known_breach

VEHICLE = """bitrate = 500_000
bound = {crashes = 1}
hardware = {adapter = "stock", reaction_us = 1000}
classes = {control = 30, telemetry = 100, bulk = 500}
node = [
  {name = "fc-a", role = "computer"},
  {name = "fc-b", role = "computer"},
  {name = "fc-c", role = "computer"},
  {name = "imu"},
]
stream = [
  {name = "imu.heat", sender = "imu", class = "telemetry", bytes = 3, period_ms = 10},
  {name = "fc-c.mode", sender = "fc-c", class = "telemetry", bytes = 3, period_ms = 50},
  {name = "fc-b.state", sender = "fc-b", class = "telemetry", bytes = 7, period_ms = 50},
  {name = "fc-a.table", sender = "fc-a", class = "bulk", bytes = 20, period_ms = 200},
  {name = "imu.rates", sender = "imu", class = "telemetry", bytes = 7, period_ms = 10},
  {name = "fc-c.torque", sender = "fc-c", class = "control", bytes = 3, period_ms = 50},
  {name = "fc-b.table", sender = "fc-b", class = "bulk", bytes = 20, period_ms = 200},
  {name = "fc-a.dump", sender = "fc-a", class = "bulk", bytes = 64, period_ms = 200},
]"""
FLIPS = [
    {"kind": "flip", "at_ms": 55.925, "every_ms": 7, "bit": 98},
    {"kind": "flip", "at_ms": 50.88, "every_ms": 7, "bit": -35, "seen_by": ["fc-a", "fc-c"]},
]


@pytest.mark.known_failure(
    "a sender whose attempts keep failing loses its membership",
    "membership/correct-excluded",
    "membership/correct-removed",
    "no_silent_failure/needless-unknown",
    "order/needless-restart",
)
def test_steady_bit_errors_cost_no_stock_adapter_its_membership(simulate, tmp_path):
    vehicle, scenario = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    vehicle.write_text(VEHICLE)
    scenario.write_text(to_toml({"duration_s": 1.5, "fault": FLIPS}))
    for seed in range(1, 13):
        summary = simulate(vehicle, scenario, "--seed", seed, judged=False)
        with known_breach():
            assert summary["violations"] == 0

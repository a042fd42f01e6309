"""Run with: pytest -p kestrel.testing examples/ground"""

from pathlib import Path

VEHICLE = Path(__file__).with_name("vehicle.toml")


def test_the_valve_stops_where_it_is_told_to(start_vehicle):
    sim = start_vehicle(VEHICLE, held=True, duration_s=1)
    sim.send("radio.command", {"mode": "move", "target": 80})
    sim.wait_for("valve.state", lambda line: line["signals"]["opening"] >= 30, within_s=0.5)
    sim.send("radio.command", {"mode": "hold"})
    sim.step(0.2)

    assert sim.wait_for("valve.state")["signals"] == {"opening": 30}
    assert sim.wait().promises_held

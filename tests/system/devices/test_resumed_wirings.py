"""A device keeps its wires to the plant across a resume that renumbers the plant's values."""

import sys

VEHICLE = """
bound = {crashes = 0}
classes = {control = 20}
node = [{name = "fc", role = "computer"}, {name = "gw"}, {name = "gauge", segment = "tank"}]
plant = {program = ["./tank.py"], step_ms = 1, inputs = INPUTS, outputs = ["flow", "level"]}
segment = [{name = "tank", bitrate = 500_000, gateways = ["gw"]}]

[[stream]]
name = "gauge.level"
sender = "gauge"
class = "control"
bytes = 1
period_ms = 20
can_id = 0x181
signals = [{name = "level", start_bit = 0, bits = 8}]
plant = {level = "level"}
"""
TANK = f"""#!{sys.executable}
import kestrel
class Tank(kestrel.Plant):
    def on_start(self): self.host.write("level", 7)
kestrel.run(Tank())
"""


def test_a_run_with_devices_resumes_after_its_plant_gains_an_input(
    kestrel, history_of, environment, tmp_path
):
    (tmp_path / "tank.py").write_text(TANK)
    (tmp_path / "tank.py").chmod(0o755)
    vehicle, out = tmp_path / "vehicle.toml", tmp_path / "run"
    for inputs, options in ('["valve"]', []), ('["valve", "pump"]', ["--resume"]):
        vehicle.write_text(VEHICLE.replace("INPUTS", inputs))
        kestrel("run", vehicle, "--duration", 0.3, "--out", out, *options, env=environment)
    readings = [line["data"] for line in history_of(out) if line["ev"] == "deliver" and line["node"] == "fc"]
    assert len(readings) > 25 and set(readings) == {"07"}

"""Signals of over 48 bits, at their edges."""

import sys

import pytest

VEHICLE = """
bound = {crashes = 0}
classes = {control = 10}
plant = {program = ["PYTHON", "plant.py"], step_ms = 5, outputs = ["y"]}
segment = [{name = "plain", gateways = ["gateway"]}]
node = [{name = "obc", role = "computer"}, {name = "gateway"}, {name = "device", segment = "plain"}]
[[stream]]
name = "reading"
sender = "device"
class = "control"
bytes = 8
period_ms = 10
can_id = 1
plant = {v = "y"}
"""


@pytest.mark.parametrize("fraction_bits", [24, 29, 32])
def test_python_packs_a_fixed_point_time_exactly(
    kestrel, heater, history_of, environment, tmp_path, fraction_bits
):
    vehicle = heater("def on_start(self): self.node.submit('clock', {'t': 2_200_000_000})")
    stream = 'name = "clock"\nsender = "heater"\nclass = "control"\nbytes = 8\nperiod_ms = 100\n'
    signal = f'{{name = "t", start_bit = 0, bits = {32 + fraction_bits}, scale = {2 ** -fraction_bits}}}'
    vehicle.write_text(f"{vehicle.read_text()}[[stream]]\n{stream}signals = [{signal}]")
    kestrel("run", vehicle, "--duration", 0.01, "--out", tmp_path / "run", env=environment)
    (submit,) = history_of(tmp_path / "run", "--node", "heater", "--event", "submit")
    assert submit["data"] == (2_200_000_000 << fraction_bits).to_bytes(8, "little").hex()


@pytest.mark.parametrize(
    "kind, output, data",
    [
        ("signed", "1e30", "ffffffffffffff7f"),
        ("signed", "-1e30", "0000000000000080"),
        ("float", "inf", "ffffffffffffef7f"),
    ],
)
def test_a_simulated_device_saturates(kestrel, history_of, environment, tmp_path, kind, output, data):
    (tmp_path / "plant.py").write_text(
        "import kestrel\nclass Runaway(kestrel.Plant):\n"
        f"    def on_start(self): self.host.write('y', float('{output}'))\nkestrel.run(Runaway())"
    )
    signal = f'{{name = "v", start_bit = 0, bits = 64, type = "{kind}", scale = 0.000001}}'
    (tmp_path / "v.toml").write_text(VEHICLE.replace("PYTHON", sys.executable) + f"signals = [{signal}]")
    kestrel("run", "v.toml", "--duration", 0.05, "--out", "run", cwd=tmp_path, env=environment)
    assert {line["data"] for line in history_of(tmp_path / "run", "--event", "deliver")} == {data}

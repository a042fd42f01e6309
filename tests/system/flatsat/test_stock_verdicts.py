"""Proofs and verdicts for stock adapters count what really happens."""

import json

import pytest
from known import HELD_UP, known_breach
from runs import json_lines, summary_of

LATE = '{kind = "crash", node = "fc-c", at_power_on = true, restart_after_ms = 1000}'
BOOT_LOOP = LATE + ', {kind = "crash", node = "fc-c", at_ms = 500, every_ms = 15, restart_after_ms = 1}'
NODES = """bound = {omissions = 2, crashes = 1}
hardware = {adapter = "stock", reaction_us = 1000}
classes = {control = 200, telemetry = 500, slow = 5000}
node = [
  {name = "fc-a", role = "computer"}, {name = "fc-b", role = "computer"}, {name = "fc-c", role = "computer"},
  {name = "imu"}, {name = "hk"},
]
"""
STREAM = '[[stream]]\nname = "{}"\nsender = "{}"\nclass = "{}"\nbytes = 8\nperiod_ms = {}\n'


@pytest.mark.parametrize("faults", [LATE, BOOT_LOOP], ids=["late", "boot loop"])
@pytest.mark.parametrize("urgency", ["control", "telemetry"])
def test_a_computer_outside_the_view_beats_no_proved_time(kestrel, tmp_path, faults, urgency):
    vehicle, scenario, run = tmp_path / "vehicle.toml", tmp_path / "scenario.toml", tmp_path / "run"
    streams = [(node, node, urgency, 20) for node in ("fc-a", "fc-b", "imu")]
    streams += [(f"hk.{number}", "hk", "slow", 5000) for number in range(400)]
    vehicle.write_text(NODES + "".join(STREAM.format(*stream) for stream in streams))
    scenario.write_text(f"duration_s = 2\nfault = [{faults}]")
    proof = kestrel("analyze", vehicle, "--faults", "crashes", "--crashes", 0, "--json", status=None)
    bounds = {one["name"]: one["worst_us"] for one in json.loads(proof.stdout)["streams"] if one["bounded"]}
    assert "imu" in bounds
    for seed in 1, 2, 3:
        kestrel("run", vehicle, scenario, "--in-process", "--seed", seed, "--out", run, status=None)
        lines = json_lines(kestrel("history", run).stdout)
        assert any(line.get("kind") == "restart" for line in lines)
        sent = {line["data"]: line["t"] for line in lines if line["ev"] == "submit"}
        for line in lines:
            if line["ev"] == "deliver" and line["node"] == "imu" and line["stream"] in bounds:
                assert line["t"] - sent[line["data"]] <= bounds[line["stream"]], line


@pytest.mark.known_failure("snapshots fill their computer's adapter", *HELD_UP)
def test_a_computer_that_keeps_rebooting_costs_its_server_no_deadline(simulate, tmp_path):
    streams = [(node, node, "telemetry", 5) for node in ("fc-a", "fc-b", "fc-c", "imu")]
    streams += [(f"hk.{number}", "hk", "slow", 5000) for number in range(100)]
    (tmp_path / "vehicle.toml").write_text(NODES + "".join(STREAM.format(*stream) for stream in streams))
    (tmp_path / "scenario.toml").write_text(f"duration_s = 4\nfault = [{BOOT_LOOP}]")
    summary = simulate(tmp_path / "vehicle.toml", tmp_path / "scenario.toml", judged=False)
    with known_breach():
        assert summary["violations"] == 0


@pytest.mark.parametrize("seed", range(1, 4))
def test_the_record_says_when_an_adapter_is_bus_off(kestrel, root, tmp_path, seed):
    burst = '{kind = "burst", bus = "a", frames = 300, at_ms = 100}'
    options = "--in-process", "--duration", 1, "--seed", seed, "--inject", burst, "--out", tmp_path
    kestrel("run", root / "examples/flatsat/vehicle.toml", *options)
    off, spells = {}, []
    for line in json_lines(kestrel("history", tmp_path, "--event", "fault").stdout):
        if line["kind"] == "driven_off":
            assert line["node"] not in off
            off[line["node"]] = line["t"]
        elif line.get("ends") == "driven_off":
            spells.append(line["t"] - off.pop(line["node"]))
    assert not off and min(spells) >= 128 * 11 - 1
    assert max(spells) > 128 * 11 + 100, "others' frames put a recovery off, which no count of errors shows"
    kestrel("check", tmp_path)
    assert summary_of(tmp_path)["accepted"] > 0

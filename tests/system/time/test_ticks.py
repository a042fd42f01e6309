"""A check in a message's free bytes never costs a light vehicle its deadlines."""

import json

import pytest
from cases import to_toml


@pytest.mark.parametrize("sensors, size", [(18, 2), (16, 1), (14, 2), (12, 4), (10, 4), (11, 2)])
def test_many_short_messages_on_one_tick_are_on_time(simulate, tmp_path, sensors, size):
    nodes = [{"name": f"n{i}", "role": "computer" if i < 3 else "sensor"} for i in range(3 + sensors)]
    stream = {"class": "attitude", "bytes": size, "period_ms": 10, "offset_ms": 0}
    vehicle = {
        "bound": {"omissions": 1, "crashes": 1},
        "classes": {"attitude": 2},
        "node": nodes,
        "stream": [stream | {"name": f"s{i}", "sender": f"n{3 + i}"} for i in range(sensors)],
    }
    (tmp_path / "vehicle.toml").write_text(to_toml(vehicle))
    assert simulate(tmp_path / "vehicle.toml", "--duration", 0.3)["late"] == 0


@pytest.mark.parametrize(
    "protocol, hardware, options",
    [
        ("kestrel", "", []),
        ("kestrel", "", ["--eager"]),
        ("kestrel", "", ["--in-process"]),
        ("kestrel", "jitter_us = 40\nclock_ppm = 5000", []),
        ("kestrel", 'time_source = "pulse"', []),
        *((name, "", ["--in-process"]) for name in ("edcan", "relcan", "totcan", "native")),
    ],
)
def test_every_node_makes_its_release_at_time_zero(
    kestrel, history_of, tmp_path, protocol, hardware, options
):
    nodes = 20
    text = f"[bound]\ncrashes = 1\n[hardware]\n{hardware}\n[classes]\ncontrol = 15\n"
    for n in range(nodes):
        text += f'[[node]]\nname = "n{n}"\nrole = "{"computer" if n < 3 else "sensor"}"\n'
        text += (
            f'[[stream]]\nname = "s{n}"\nsender = "n{n}"\nclass = "control"\nbytes = 8\nperiod_ms = 1000\n'
        )
        text += f"offset_ms = {0 if n % 4 else 0.001}\n"
    text += '[[stream]]\nname = "often"\nsender = "n7"\nclass = "control"\n'
    text += "bytes = 1\nperiod_ms = 5\noffset_ms = 0\n"
    (tmp_path / "vehicle.toml").write_text(text)
    for seed in range(1, 9):
        arguments = "--duration", 0.098, "--seed", seed, "--protocol", protocol, "--out", tmp_path / "run"
        kestrel("run", tmp_path / "vehicle.toml", *arguments, *options)
        submits = history_of(tmp_path / "run", "--event", "submit")
        assert (
            len(submits) == nodes + 20 and max(line["t"] for line in submits if line["n"] == 0) <= 100
        ), seed
        delivered = history_of(tmp_path / "run", "--event", "deliver")
        assert len(delivered) == len(submits) * nodes, seed
        assert not any(line["late"] for line in delivered), seed
        assert json.loads((tmp_path / "run/summary.json").read_text())["max_latency_us"]["control"] <= 15_000
        if protocol == "kestrel":
            assert json.loads((tmp_path / "run/summary.json").read_text())["share_judged"] == 1


@pytest.mark.parametrize("fault", ['kind = "burst", frames = 2', 'kind = "last_bit", rejected_by = 10'])
def test_errors_around_the_first_view_cost_no_release(kestrel, history_of, root, tmp_path, fault):
    scenario, out = tmp_path / "scenario.toml", tmp_path / "run"
    run = "run", root / "vehicles/kestrel-9.toml", "--duration", 0.006, "--in-process", "--out", out
    boot = kestrel(*run, "--trace").stdout.split("vehicle time 0 is")[0]
    frames = sum(" a " in line for line in boot.splitlines())
    # The last beat and the vouches take seven.
    for skip in range(frames - 9, frames):
        scenario.write_text(f'fault = [{{{fault}, bus = "both", at_power_on = true, skip = {skip}}}]')
        kestrel(*run, scenario)
        assert any(
            line["kind"] == "omission" and line["t"] <= 0 for line in history_of(out, "--event", "fault")
        )
        first, second = (line["t"] for line in history_of(out, "--stream", "imu-a.rate", "--event", "submit"))
        assert first <= 100 and 4700 <= second <= 5100, skip

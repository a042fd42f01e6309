"""Runs that once passed, or counted as proved, although they should not have."""

import json

import pytest
from inputs import VEHICLES, toml
from runs import summary_of

COMPUTERS = [{"name": name, "role": "computer"} for name in "abc"]


def write(file, **table):
    file.write_text("".join(f"{key} = {toml(value)}\n" for key, value in table.items()))
    return file


@pytest.mark.parametrize("hardware", [{}, {"adapter": "stock", "reaction_us": 200}])
@pytest.mark.parametrize("errors", range(23, 40, 4))
def test_errors_before_a_reboot_excuse_nothing_after_it(kestrel, tmp_path, hardware, errors):
    level = {"name": "level", "sender": "gauge", "class": "status", "bytes": 4, "period_ms": 10}
    too_long = {"name": "image", "sender": "camera", "class": "control", "bytes": 256, "burst": 3}
    vehicle = write(
        tmp_path / "v.toml",
        hardware=hardware,
        bound={"crashes": 1},
        classes={"control": 8, "status": 200},
        node=[*COMPUTERS, {"name": "gauge"}, {"name": "camera"}],
        stream=[level, too_long | {"period_ms": 10_000, "offset_ms": 1800}],
    )
    faults = [
        {"kind": "flip", "bit": 25, "class": "status", "bus": "both", "at_ms": 100 + 10 * n}
        for n in range(errors)
    ]
    crash = 112 + 10 * errors
    faults.append({"kind": "crash", "node": "gauge", "at_ms": crash, "restart_after_ms": 1600 - crash})
    scenario = write(tmp_path / "s.toml", duration_s=2, fault=faults)
    kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", status=1)
    summary = summary_of(tmp_path / "run")
    assert summary["omissions"] >= errors and summary["promises"]["timeliness"]["verdict"] == "broken"


@pytest.mark.parametrize("reaction_us", [700, 1000, 3000])
def test_a_capture_of_stock_adapters_shows_missed_deadlines(kestrel, tmp_path, reaction_us):
    vehicle = write(
        tmp_path / "v.toml",
        hardware={"adapter": "stock", "reaction_us": reaction_us},
        bound={"crashes": 1},
        classes={"control": 5},
        node=[*COMPUTERS, {"name": "imu"}],
        stream=[{"name": "rates", "sender": "imu", "class": "control", "bytes": 8, "period_ms": 10}],
    )
    kestrel("run", vehicle, "--duration", 3, "--in-process", "--out", tmp_path / "run", status=1)
    kestrel("export", tmp_path / "run", "--out", tmp_path / "bench.log")
    assert "BROKEN" in kestrel("check", vehicle, "--capture", tmp_path / "bench.log", status=1).stdout


def test_a_chains_bound_covers_the_second_gateway(kestrel, simulate, tmp_path):
    vehicle = VEHICLES / "busy-standby.toml"
    (proved,) = json.loads(kestrel("analyze", vehicle, "--proof", "--json", status=None).stdout)["chains"]
    crash = write(tmp_path / "s.toml", duration_s=12, fault=[{"kind": "crash", "node": "gw-a", "at_ms": 500}])
    (measured,) = simulate(vehicle, crash)["chains"]
    assert 200_000 < measured["worst_within_bound_us"] <= proved["worst_us"]


CRASH = {"kind": "crash", "node": "fc-a", "at_ms": 50, "restart_after_ms": 30}


@pytest.mark.parametrize(
    "fault, inside",
    [
        (CRASH, 2),
        (CRASH | {"disk": "empty"}, 0),
        ({"kind": "babble", "node": "fc-a", "at_ms": 50, "for_ms": 2}, 0),
        ({"kind": "pause", "node": "fc-a", "at_ms": 50, "for_ms": 2}, 0),
        ({"kind": "split", "bus": "b", "side": ["fc-a"], "at_ms": 50, "for_ms": 2}, 0),
    ],
)
def test_only_the_faults_of_its_model_stay_inside_a_proof(kestrel, six, tmp_path, fault, inside):
    scenario = write(tmp_path / "s.toml", duration_s=0.3, fault=[fault])
    kestrel("campaign", six, scenario, "--proof", "--kinds", "flip", "--seeds", 2, "--out", tmp_path / "out")
    assert summary_of(tmp_path / "out")["runs_in_proof"] == inside

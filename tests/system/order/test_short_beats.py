"""A slow bus with the default removal time, where a new era's rinses take many beats."""

import re
import subprocess

import pytest
from known import known_breach
from sketches import crash, stream, write_scenario, write_vehicle


@pytest.fixture
def recovery(simulate, tmp_path):
    def run(computers, sensors, periods_ms, *crashes):
        nodes = [f"c{n}" for n in range(computers)] + [f"s{n}" for n in range(sensors)]
        streams = [stream(f"{node}x", node, period, "slow") for node, period in zip(nodes, periods_ms)]
        vehicle = write_vehicle(
            tmp_path, nodes[:computers], nodes[computers:], *streams, head="bitrate = 125_000"
        )
        faults = [crash(node, at_ms, restart_after_ms=away_ms) for node, at_ms, away_ms in crashes]
        return simulate(vehicle, write_scenario(tmp_path, 0.8, *faults, seed=2), judged=False)["promises"]

    return run


def test_the_log_keeps_moving_until_an_eras_first_view(recovery):
    promises = recovery(3, 1, [50, 20, 50, 50], ("c2", 152.108, 82), ("c0", 127.86, 93))
    assert promises["recovery"]["verdict"] == "held"


def test_a_plea_from_before_the_founding_is_answered_in_time(recovery):
    promises = recovery(3, 6, [50, 50, 20, 20, 20, 50, 20, 20, 50], ("c0", 134.68, 75), ("c2", 141.377, 64))
    assert promises["recovery"]["verdict"] == "held"


def test_one_computer_answers_a_plea_from_before_the_founding(binary, root, tmp_path):
    inputs = [root / "tests/harsh/125kbit" / name for name in ("vehicle.toml", "forgetful-voter.toml")]
    command = [
        binary,
        "run",
        *inputs,
        "--duration",
        "0.25",
        "--in-process",
        "--trace",
        "--out",
        tmp_path / "run",
    ]
    trace = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
    until_the_first_part = trace.rpartition("founding")[2].partition("snapshot")[0]
    assert len(set(re.findall(r"anchor +(fc-.)", until_the_first_part))) == 1


def test_no_computer_answers_a_plea_from_before_the_founding(kestrel, tmp_path):
    computers = [f"c{n}" for n in range(5)]
    vehicle = write_vehicle(tmp_path, computers, ["imu"], head="bitrate = 125_000")
    scenario = write_scenario(
        tmp_path, 0.4, *(crash(node, 100, restart_after_ms=20) for node in computers[:3])
    )
    trace = kestrel("run", vehicle, scenario, "--in-process", "--trace", "--out", tmp_path / "run").stdout
    after_founding = trace.rpartition("founding")[2]
    assert "plea" in trace and "anchor" not in after_founding


@pytest.mark.parametrize("at_ms", [200, 215, 400])
def test_one_of_five_computers_answers_a_plea(kestrel, tmp_path, at_ms):
    """The sensor starts just after a founding, or long after."""
    computers = [f"c{n}" for n in range(5)]
    vehicle = write_vehicle(tmp_path, computers, ["imu"], head="bitrate = 125_000", bound="removal_ms = 160")
    restarts = [crash(node, 100, restart_after_ms=20) for node in computers[:3]]
    scenario = write_scenario(tmp_path, 0.7, *restarts, crash("imu", 100, restart_after_ms=at_ms - 100))
    trace = kestrel("run", vehicle, scenario, "--in-process", "--trace", "--out", tmp_path / "run").stdout
    assert len(set(re.findall(r"anchor +(c\d)", trace.rpartition("founding")[2]))) == 1


@pytest.mark.known_failure("K40: giving an era up takes 5,500 bit times", "membership/removal-time")
def test_a_failed_computer_is_out_in_time_although_the_quorum_returns_without_votes(recovery):
    promises = recovery(3, 1, [50] * 4, ("c0", 100, 400), ("c1", 101, 30))
    with known_breach():
        assert promises["membership"]["verdict"] == "held"

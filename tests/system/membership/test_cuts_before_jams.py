"""A member that may have missed frames does not wait for the end of a jam to tell its application."""

import pytest
from known import known_breach
from sketches import fault, stream, write_scenario, write_vehicle

NODES = ["fc-a", "fc-b", "fc-c", "imu", "noisy"]


@pytest.fixture
def play(simulate, tmp_path):
    streams = [stream(f"{node}.state", node, 2) for node in NODES]
    vehicle = write_vehicle(tmp_path, NODES[:3], NODES[3:], *streams, head="[hardware]\nguardian = false")
    jam = fault("babble", 102, node="noisy", for_ms=60)
    return lambda cut: simulate(vehicle, write_scenario(tmp_path, 0.4, cut, jam))


@pytest.mark.parametrize("node", ["fc-c", "imu"])
def test_a_member_that_returns_into_a_babble_is_out_within_the_removal_time(play, history_of, tmp_path, node):
    play(fault("link_down", 99, node=node, for_ms=6))
    assert history_of(tmp_path / "run", "--event", "excluded", "--node", node)[0]["t"] < 125_000


def test_nothing_is_lost_when_dead_buses_return_into_a_babble(play, history_of, tmp_path):
    assert play(fault("bus_down", 100, bus="both", stuck="recessive", for_ms=5))["group_restarts"] == 0
    history = history_of(tmp_path / "run", "--event", "accept,deliver")
    delivered = {line["pos"] for line in history if line["ev"] == "deliver"}
    assert {line["pos"] for line in history if line["ev"] == "accept"} <= delivered


@pytest.mark.parametrize("node, at_ms, for_ms", [("fc-b", 119, 6), ("imu", 121.2, 2.1)])
def test_a_babble_that_bars_only_the_beats_hides_no_missed_frame(
    simulate, history_of, tmp_path, node, at_ms, for_ms
):
    rate = stream("rate", "fc-a", 2) | {"class": "attitude"}
    vehicle = write_vehicle(tmp_path, NODES[:3], NODES[3:], rate, head="[hardware]\nguardian = false")
    vehicle.write_text(vehicle.read_text().replace("[classes]", "[classes]\nattitude = 2"))
    jam = fault("babble", at_ms + 0.1, node="noisy", own_frames=True, for_ms=80)
    simulate(vehicle, write_scenario(tmp_path, 0.4, fault("link_down", at_ms, node=node, for_ms=for_ms), jam))
    excluded = history_of(tmp_path / "run", "--event", "excluded", "--node", node)
    assert excluded[0]["t"] < 1000 * (at_ms + for_ms + 20)


@pytest.mark.known_failure("K39: it sees what a sound member would", "membership/correct-excluded")
@pytest.mark.parametrize(
    "node, at_ms, for_ms", [("fc-b", 99, 6), ("imu", 101.2, 0.9)], ids=["stays", "does not notice"]
)
def test_every_member_that_returns_into_a_babble_is_out_in_time(
    play, history_of, tmp_path, node, at_ms, for_ms
):
    play(fault("link_down", at_ms, node=node, for_ms=for_ms))
    with known_breach():
        assert history_of(tmp_path / "run", "--event", "excluded", "--node", node)[0]["t"] < 125_000

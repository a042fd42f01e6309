"""Whatever one bus does, the vehicle goes on with the other."""

import itertools

import pytest
from cases import to_toml
from known import known_breach

CHATTERS = {
    "a loose connector": {"kind": "link_down", "node": "imu-a", "for_ms": 0.02, "every_ms": 0.1},
    "a loose joint": {"kind": "split", "side": ["fc-a", "imu-b"], "for_ms": 0.05, "every_ms": 0.13},
    "dies and returns": {"kind": "bus_down", "for_ms": 0.10684, "every_ms": 0.27363},
}


@pytest.fixture
def fly(simulate, root, tmp_path):
    def run(vehicle, faults, *options, seed=1, **judging):
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.15, "seed": seed, "fault": faults}))
        return simulate(vehicle, tmp_path / "faults.toml", *options, **judging)

    return run


@pytest.mark.parametrize("bus", "ab")
@pytest.mark.parametrize("chatter", CHATTERS)
def test_a_bus_that_chatters_costs_no_deadline(fly, root, chatter, bus):
    summary = fly(root / "vehicles/kestrel-9.toml", [CHATTERS[chatter] | {"bus": bus, "at_ms": 20}])
    assert summary["share_within_bound"] == 1 and summary["accepted"] == summary["submitted"]
    assert summary["max_latency_us"]["attitude"] < 1600 and summary["max_latency_us"]["bulk"] < 50_000


def test_a_bus_with_two_wrong_bits_in_every_frame_at_one_node_costs_nothing(fly, root):
    flip = {"kind": "flip", "bus": "b", "seen_by": ["fc-a"], "at_ms": 20, "every_ms": 0.1}
    fly(root / "vehicles/kestrel-9.toml", [flip | {"bit": 32}, flip | {"bit": 38}], seed=9)


WRONG_BITS = {
    "one is missing and one too many": {37: "thruster-1", -6: "thruster-1"},
    "another node misses one": {-5: "sun-2", -7: "power-3", 19: "sun-4"},
    "another node misses one before a dispute": {28: "power-1", -2: "thruster-9", -1: "power-2"},
    "one too many comes last": {1: "thruster-7", 10: "thruster-7", -4: "thruster-7", -2: "thruster-7"},
    "they call the roll for a bus that is shut": {-7: "gnss-2", -12: "gnss-2", -1: "gnss-2"},
}


@pytest.mark.parametrize("bus", "ab")
@pytest.mark.parametrize("bits", WRONG_BITS)
def test_a_bus_with_several_wrong_bits_in_every_frame_is_found_out(fly, root, bits, bus):
    flip = {"kind": "flip", "bus": bus, "at_ms": 4.5, "every_ms": 0.13}
    flips = [flip | {"bit": bit, "seen_by": [node]} for bit, node in WRONG_BITS[bits].items()]
    summary = fly(root / "vehicles/kestrel-9.toml", flips)
    assert summary["share_within_bound"] == 1 and summary["exclusions"] == 0
    assert summary["max_latency_us"]["attitude"] < 2000


@pytest.mark.parametrize("node, at_ms, seed", [("actuator-7", 7.777, 4), ("sensor-36", 11.238, 11)])
def test_a_bit_that_is_missing_from_the_gates_own_flag_shuts_no_sound_bus(fly, root, node, at_ms, seed):
    flip = {"kind": "flip", "bus": "b", "seen_by": [node], "at_ms": at_ms, "every_ms": 0.13}
    flips = [flip | {"bit": bit} for bit in (-5, -2, 38)]
    assert fly(root / "vehicles/small-frames.toml", flips, seed=seed)["exclusions"] == 0


@pytest.mark.parametrize("options", [(), ("--seed", 1), ("--seed", 8)])
def test_two_chatters_on_one_bus_cost_nothing(simulate, root, tmp_path, options):
    link = {"kind": "link_down", "node": "thruster-5", "at_ms": 20.9265, "every_ms": 0.1289, "for_ms": 0.01}
    bus = {"kind": "bus_down", "at_ms": 20.8118, "every_ms": 0.1222, "for_ms": 0.001}
    faults = [fault | {"bus": "b"} for fault in (link, bus)]
    (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 1, "fault": faults}))
    simulate(root / "vehicles/kestrel-9.toml", tmp_path / "faults.toml", *options)


@pytest.mark.parametrize("reaction_us", [30, 50, 100])
def test_short_cuts_keep_the_overload_frames_of_a_slow_driver(fly, kestrel, six, tmp_path, reaction_us):
    vehicle = tmp_path / "slow.toml"
    vehicle.write_text(f"{six.read_text()}\n[hardware]\nreaction_us = {reaction_us}\n")
    noise = {"kind": "noise", "bus": "both", "frame_error_rate": 0.1}
    for seed in range(4):
        histories = set()
        for options in (), ("--every-bit",):
            fly(vehicle, [noise], *options, seed=seed, judged=False)
            histories.add(kestrel("history", tmp_path / "run").stdout)
        assert len(histories) == 1


def test_a_version_that_the_controller_has_not_judged_shuts_no_sound_bus(fly, root):
    for seed, node, bits in (562, "sensor-39", (38, -3, 12)), (2390, "computer-3", (38, 6, -4)):
        flip = {"kind": "flip", "bus": "a", "seen_by": [node], "at_ms": 4.5, "every_ms": 0.13}
        flips = [flip | {"bit": bit} for bit in bits]
        assert fly(root / "vehicles/small-frames.toml", flips, seed=seed, judged=False)["exclusions"] == 0


def in_every_frame(bits, bus="b", at_ms=4.5):
    """`bits`: pairs of a bit and the node that misreads it, or None for all."""
    flip = {"kind": "flip", "bus": bus, "at_ms": at_ms, "every_ms": 0.13}
    return [flip | {"bit": bit} | ({"seen_by": [node]} if node else {}) for bit, node in bits]


def test_a_version_that_outlasts_the_true_frame_shuts_no_sound_bus(fly, root):
    """Whether the controller finds its error in time depends on the frame, so many are tried."""
    for seed in range(1, 25):
        flips = in_every_frame([(6, "star-2"), (-4, "star-2")], "a", at_ms=5 + seed / 24)
        summary = fly(root / "vehicles/kestrel-9.toml", flips, "--duration", 0.02, seed=seed)
        assert summary["exclusions"] == 0 and summary["max_latency_us"]["attitude"] < 2000


FLAGS = {
    "one misses the first bit of the other's flag": [(-6, "fc-a"), (-5, "fc-b")],
    "all miss it": [(-3, "fc-c"), (-2, None)],
    "a third misses its own": [(-2, "imu"), (-5, "camera"), (-4, "thruster")],
    "its gates lengthen the flags": [(-1, "imu"), (-1, "camera"), (-3, None), (-4, "camera")],
}


@pytest.mark.parametrize("bus", "ab")
@pytest.mark.parametrize("bits", FLAGS)
def test_wrong_bits_that_get_both_buses_named_stop_nothing(fly, six, bits, bus):
    summary = fly(six, in_every_frame(FLAGS[bits], bus))
    assert summary["share_within_bound"] == 1 and summary["max_latency_us"]["attitude"] < 2000


def test_wrong_bits_that_reach_into_the_error_frame_cost_no_deadline(fly, root):
    at_one_node = [(bit, "tank-2") for bit in (4, 5, 19, 28, 56)]
    for bits, seed in itertools.product([at_one_node, [(-10, "mag-1"), (-1, "power-2")]], range(1, 9)):
        flips = in_every_frame(bits, at_ms=4 + seed / 7)
        summary = fly(root / "vehicles/kestrel-9.toml", flips, "--duration", 0.03, seed=seed)
        assert summary["share_within_bound"] == 1
        assert summary["max_latency_within_bound_us"]["attitude"] <= 2000


@pytest.mark.known_failure("K49: the sound bus is named", "timeliness/deadline", "timeliness/flagged-late")
def test_a_bus_that_also_hides_the_acknowledgement_costs_no_deadline(fly, root):
    for seed in range(580, 620):
        flips = in_every_frame([(bit, "imu-b") for bit in (-9, 44, 14)], "a", at_ms=4 + seed % 9 / 7)
        summary = fly(root / "vehicles/kestrel-9.toml", flips, "--duration", 0.014, seed=seed, judged=False)
        with known_breach():
            assert summary["max_latency_within_bound_us"]["attitude"] <= 2000

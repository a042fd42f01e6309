"""How hard the simulated babbler strikes, and that its repeats are void."""

from collections import Counter

import pytest
from sketches import fault, stream, write_scenario, write_vehicle

RARE_STREAM = """
[[stream]]
name = "rare"
sender = "tank-1"
class = "attitude"
bytes = 8
period_ms = 1000
offset_ms = 101.3
"""


@pytest.mark.parametrize("age_ms", [30, 100])
def test_at_full_load_it_repeats_an_urgent_frame_that_old(kestrel, root, tmp_path, age_ms):
    vehicle, scenario, out = tmp_path / "vehicle.toml", tmp_path / "scenario.toml", tmp_path / "run"
    text = (root / "vehicles/kestrel-9.toml").read_text()
    vehicle.write_text(text + RARE_STREAM + "[hardware]\nguardian = false\n")
    fault = f'kind = "babble", node = "tank-1", own_frames = true, at_ms = {102 + age_ms}, for_ms = 30'
    scenario.write_text(f"duration_s = 0.25\nfault = [{{{fault}}}]\n")
    kestrel("run", vehicle, scenario, "--in-process", "--out", out, status=None)
    frames = Counter(line.split()[2] for line in kestrel("export", out).stdout.splitlines())
    # Only that message of tank-1 is both urgent and 8 bytes long.
    assert max(count for frame, count in frames.items() if len(frame.partition("#")[2]) == 16) > 100


@pytest.mark.parametrize("node", ["imu", "c0"])
@pytest.mark.parametrize("for_ms, every_ms", [(2, 14.5), (2, 31), (0.3, 2.1)])
def test_a_frame_that_one_babble_renews_is_void_in_the_next(simulate, tmp_path, node, for_ms, every_ms):
    state = stream("state", node, 1)
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["imu"], state, head="[hardware]\nguardian = false")
    babbles = fault(
        "babble", 100, node=node, own_frames=True, any_recent=True, for_ms=for_ms, every_ms=every_ms
    )
    for seed in 1, 2, 3:
        summary = simulate(vehicle, write_scenario(tmp_path, 1, babbles, seed=seed))
        assert summary["accepted"] > 500


@pytest.mark.parametrize(
    "node, for_ms, every_ms, others",
    [
        ("c0", 1.7336, 21.2703, [fault("pause", 50.8588, node="c0", for_ms=0.1067)]),
        ("s0", 1.2319, 17.6967, [fault("babble", 51.2176, node="s0", for_ms=0.2115)]),
        (
            "s0",
            1.5916,
            30.8395,
            [
                fault("noise", 50.1832, for_ms=1.7916, frame_error_rate=0.8511),
                fault("pause", 51.32, node="s0", for_ms=0.4756),
            ],
        ),
    ],
    ids=["pause", "babble", "full-queue-of-errors"],
)
def test_a_babble_that_another_stall_cuts_short_delivers_nothing_twice(
    simulate, tmp_path, node, for_ms, every_ms, others
):
    head = "[hardware]\nguardian = false\nrx_queue = 16"
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["s0", "s1"], stream("state", node, 1), head=head)
    babble = fault("babble", 50, node=node, own_frames=True, any_recent=True, for_ms=for_ms)
    faults = [one | {"every_ms": every_ms} for one in [babble, *others]]
    for seed in range(1, 9):
        summary = simulate(vehicle, write_scenario(tmp_path, 1.5, *faults, seed=seed))
        assert summary["accepted"] > 500


@pytest.mark.parametrize(
    "seed, rx_queue, every_ms, babble_ms, noise, pause",
    [
        (18, 2, 27.89, 1.2015, (49.9792, 1.3484, 0.8482), (51.0182, 0.2323)),
        (220, 4, 23.5497, 1.6644, (50.0657, 1.73, 0.7978), (51.5988, 0.2818)),
    ],
)
def test_a_babble_that_a_short_queue_hides_delivers_nothing_twice(
    simulate, tmp_path, seed, rx_queue, every_ms, babble_ms, noise, pause
):
    head = f"[hardware]\nguardian = false\nrx_queue = {rx_queue}"
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["s0", "s1"], stream("state", "s0", 1), head=head)
    faults = [
        fault("babble", 50, node="s0", own_frames=True, any_recent=True, for_ms=babble_ms),
        fault("noise", noise[0], for_ms=noise[1], frame_error_rate=noise[2]),
        fault("pause", pause[0], node="s0", for_ms=pause[1]),
    ]
    faults = [one | {"every_ms": every_ms} for one in faults]
    simulate(vehicle, write_scenario(tmp_path, 1.5, *faults, seed=seed))


@pytest.mark.parametrize("seed", [5, 10, 19, 23, 28])
def test_a_member_that_objects_to_a_babbled_vouch_still_answers_its_call(simulate, root, tmp_path, seed):
    faults = [
        {"kind": "bus_down", "bus": "b", "stuck": "recessive", "at_power_on": True},
        fault("flip", 2.642999, bus="a", bit=-2),
        fault("last_bit", 2.604999, bus="a", rejected_by=["thruster-2"]),
        fault("babble", 4.215, node="fc-a", bus="both", own_frames=True),
        fault("babble", 2.171693, node="fc-b", bus="both", own_frames=True, newest=True),
    ]
    simulate(root / "vehicles/kestrel-9.toml", write_scenario(tmp_path, 0.016427663, *faults, seed=seed))

"""Noise far beyond the bound breaks no promise, but should cost few memberships."""

from sketches import fault, stream, write_scenario, write_vehicle


def test_heavy_noise_excludes_no_more_nodes_than_before_the_rests(simulate, tmp_path):
    streams = stream("tick", "b", 20, "slow"), stream("fast", "a", 1, "slow", bytes=4)
    streams += stream("rare", "a", 700, "slow"), stream("image", "a", 33, "slow", bytes=256, jitter_ms=49.5)
    bound = "omissions = 3\nremoval_ms = 12"
    vehicle = write_vehicle(tmp_path, "abc", ["unit"], *streams, head="consent = false", bound=bound)
    spells = [fault("noise", 23 + 60.37 * n, bus="both", frame_error_rate=0.8, for_ms=25) for n in range(100)]
    runs = [simulate(vehicle, write_scenario(tmp_path, 6.1, *spells, seed=seed)) for seed in range(1, 5)]
    assert sum(run["exclusions"] for run in runs) <= 75

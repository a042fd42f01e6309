"""One swap, where a sync takes 20 ms."""

from test_refill_pace import swaps, write_scenario


def test_one_swap_makes_no_accept_late_on_slow_disks(kestrel, failures_of, root, tmp_path):
    vehicle, failed = root / "tests/system/vehicles/slow-disks.toml", set()
    for seed, node, at_ms in (8, "c3", 458), (9, "c4", 518), (27, "c2", 566), (30, "c0", 538):
        scenario = write_scenario(tmp_path / "swap.toml", 1.1, swaps(at_ms, away_ms=150, order=[node]))
        out = tmp_path / f"run-{seed}"
        result = kestrel("run", vehicle, scenario, "--seed", seed, "--in-process", "--out", out, status=None)
        failed |= failures_of(result, out).keys()
    assert not failed

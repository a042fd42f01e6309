"""Urgent streams that are spread evenly share their rounds, however close they come."""

import pytest
from large_vehicles import computers, staggered, units, write_large


@pytest.mark.parametrize(
    "head, count, size, together",
    [("data_bitrate = 4_000_000", 42, 8, 1), ("data_bitrate = 4_000_000", 22, 8, 2), ("", 40, 1, 1)],
    ids=["fd", "fd-in-pairs", "classic"],
)
def test_their_vouches_do_not_fill_the_bus(simulate, tmp_path, head, count, size, together):
    streams = [
        one | {"name": f"{one['name']}-{copy}"}
        for one in staggered(count, computers(5), "attitude", 5, size)
        for copy in range(together)
    ]
    summary = simulate(write_large(tmp_path, 5, 43, streams, head, attitude=4.5), "--duration", 0.3)
    assert summary["bus_load"]["a"] < 0.9


@pytest.mark.parametrize("apart_ms", [0.03, 0.08, 0.11])
def test_a_dense_chain_keeps_its_one_round(simulate, tmp_path, apart_ms):
    streams = [
        one | {"offset_ms": round(n * apart_ms, 2)}
        for n, one in enumerate(staggered(16, units(12), "rate", 4))
    ]
    assert simulate(write_large(tmp_path, 3, 12, streams, rate=4.9), "--duration", 0.3)["late"] == 0


def test_a_long_dense_chain_keeps_its_one_round_on_a_strained_bus(simulate, tmp_path):
    streams = [one | {"offset_ms": n / 10} for n, one in enumerate(staggered(24, units(12), "rate", 4))]
    assert simulate(write_large(tmp_path, 3, 12, streams, rate=4), "--duration", 0.3)["late"] == 0

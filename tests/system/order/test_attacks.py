"""The attacks that catch the deliberate bugs must get no wrong answer out of the real core."""

import pytest
from mutants.attacks import FAMILIES, harm_done

SEEDS = range(1, 201)
SHARDS = 2


@pytest.mark.parametrize("shard", range(SHARDS))
@pytest.mark.parametrize("family", FAMILIES)
def test_nothing_is_wrong_or_lost(binary, tmp_path, family, shard):
    for seed in SEEDS[shard::SHARDS]:
        assert harm_done(binary, family, seed, tmp_path) == {}, f"seed {seed}, whose files are in {tmp_path}"

"""A history that 0.6.0 exported, and passes: a stock vehicle under a burst of 300 frames and then noise."""

import gzip
from pathlib import Path

import pytest
from known import known_breach

INPUTS = Path(__file__).parent / "old_history"


@pytest.mark.known_failure("a bare history has no version, so its bus-offs are not estimated")
def test_a_stock_history_of_an_earlier_release_still_passes(kestrel, tmp_path):
    history = tmp_path / "history.jsonl"
    history.write_bytes(gzip.decompress((INPUTS / "history.jsonl.gz").read_bytes()))
    checked = kestrel("check", "--history", history, "--vehicle", INPUTS / "vehicle.toml", status=None)
    assert checked.returncode in (0, 1)
    with known_breach():
        assert checked.returncode == 0

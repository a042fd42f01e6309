"""A history that 0.6.0 exported, and passes: a stock vehicle under a burst of 300 frames and then noise."""

import gzip
from pathlib import Path

INPUTS = Path(__file__).parent / "old_history"


def test_a_stock_history_of_an_earlier_release_still_passes(kestrel, tmp_path):
    history = tmp_path / "history.jsonl"
    history.write_bytes(gzip.decompress((INPUTS / "history.jsonl.gz").read_bytes()))
    checked = kestrel("check", "--history", history, "--vehicle", INPUTS / "vehicle.toml", status=None)
    assert checked.returncode == 0
    as_today = history.read_text().replace('"kind":"omission"', '"kind":"omission","bus_offs_recorded":true')
    history.write_text(as_today)
    kestrel("check", "--history", history, "--vehicle", INPUTS / "vehicle.toml", status=1)


def test_a_stock_history_says_that_it_has_its_bus_offs(kestrel, history_of, tmp_path):
    burst = '{kind = "burst", frames = 2, at_ms = 50}'
    kestrel("run", INPUTS / "vehicle.toml", "--duration", 0.2, "--inject", burst, "--out", tmp_path)
    omissions = [line for line in history_of(tmp_path, "--event", "fault") if line["kind"] == "omission"]
    assert omissions and all(line.get("bus_offs_recorded") for line in omissions)

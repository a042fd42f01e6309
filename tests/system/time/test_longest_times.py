"""The longest times that a vehicle file allows."""

import resource

import pytest
from runs import summary_of

VEHICLE = """bound = {{crashes = 0}}
hardware = {{clock_ppm = {}}}
classes = {{slow = {}}}
node = [{{name = "a", role = "computer"}}, {{name = "gauge"}}]
stream = [
  {{name = "level", sender = "gauge", class = "slow", bytes = 4, period_ms = 2, jitter_ms = {}}},
  {{name = "valve", sender = "a", class = "slow", bytes = 4, period_ms = 10}},
]
"""


@pytest.mark.parametrize("ppm, deadline_ms, jitter_ms", [(100, 1e9, 0), (10_000, 1e9, 0), (100, 100, 1e9)])
def test_the_longest_times_need_little_memory(kestrel, tmp_path, ppm, deadline_ms, jitter_ms):
    (tmp_path / "vehicle.toml").write_text(VEHICLE.format(ppm, deadline_ms, jitter_ms))
    run = "run", tmp_path / "vehicle.toml", "--in-process", "--duration", 0.2, "--out", tmp_path / "run"
    kestrel(*run, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30)))
    summary = summary_of(tmp_path / "run")
    assert summary["accepted"] == summary["submitted"] > 0 == summary["late"]

"""How hard the simulated babbler strikes."""

from collections import Counter

import pytest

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

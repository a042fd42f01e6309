"""The scrub finds damage before the bus could have copied the log, however few syncs there are."""

import pytest
from test_refill_pace import losses, swaps, write_scenario

CAMERA = """
data_bitrate = 8_000_000
bound = {crashes = 1}
classes = {bulk = 50}
node = [
  {name = "fc-a", role = "computer"},
  {name = "fc-b", role = "computer"},
  {name = "fc-c", role = "computer"},
  {name = "camera"},
]
stream = [{name = "image", sender = "camera", bytes = 256, period_ms = 1, class = "bulk"}]
"""


@pytest.mark.parametrize("flip_ms", [1300, 1700])
@pytest.mark.parametrize("sync_ms", [5, 20])
def test_a_flipped_byte_on_a_quiet_vehicle_is_mended_before_the_other_copy_goes(
    simulate, tmp_path, sync_ms, flip_ms
):
    (tmp_path / "camera.toml").write_text(f"{CAMERA}hardware = {{disk_sync_ms = {sync_ms}}}\n")
    swap_ms = flip_ms + 650
    faults = [
        {"kind": "crash", "node": "fc-c", "at_ms": 20},
        {"kind": "crash", "node": "camera", "at_ms": 1000},
        {"kind": "disk_corrupt", "node": "fc-a", "at_ms": flip_ms},
        *swaps(swap_ms, order=["fc-b"]),
    ]
    scenario = write_scenario(tmp_path / "faults.toml", swap_ms / 1000 + 0.05, faults)
    summary = simulate(tmp_path / "camera.toml", scenario, judged=False)
    assert summary["passed_limit"] is None and losses(summary) == []

"""A stock adapter cannot take the stamp off a frame, however long that waits."""

import pytest
from judge import failed_by_summary
from sketches import fault, stream, write_scenario, write_vehicle


@pytest.mark.parametrize(("reaction_us", "deadline_ms"), [(1000, 5), (2000, 8), (2000, 10)])
def test_a_frame_that_waits_out_a_cut_in_its_adapter_is_flagged(simulate, tmp_path, reaction_us, deadline_ms):
    head = f"hardware = {{adapter = 'stock', reaction_us = {reaction_us}}}"
    flagged = 0
    for at_ms in range(208, 252, 3):
        rare = stream("s", "n0", 1000, offset_ms=at_ms)
        vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["n0", "n1"], rare, head=head)
        vehicle.write_text(vehicle.read_text().replace("control = 10", f"control = {deadline_ms}"))
        cut = fault("link_down", at_ms - 0.1, node="n0", for_ms=8 * deadline_ms + 0.3)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.5, cut), judged=False)
        assert not any(check.endswith("late-flag") for check in failed_by_summary(summary)), at_ms
        flagged += summary["late"]
    assert flagged > 0

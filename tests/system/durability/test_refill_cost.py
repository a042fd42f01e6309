"""What a refill costs beyond the checker's verdict, which excuses all refusals while messages are scarce."""

import pytest
from test_refill import copy_ms, swap_in_turn  # noqa: F401


@pytest.mark.parametrize("name", ["six-nodes", "long-messages"])
def test_swaps_that_leave_time_for_a_refill_cost_no_message(swap_in_turn, root, name):  # noqa: F811
    summary = swap_in_turn(root / f"vehicles/{name}.toml")
    assert summary["late_between_correct"] == summary["refused_from_correct"] == 0

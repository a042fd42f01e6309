"""A computer that keeps dropping out learns its outcomes, although each return begins a refill."""

import pytest
from sketches import fault, write_scenario


@pytest.mark.parametrize("every_ms", [37.3, 40.137, 46.9])
def test_a_flapping_computers_outcomes_do_not_pile_up(simulate, six, tmp_path, every_ms):
    flaps = fault("link_down", 50, node="fc-b", every_ms=every_ms, for_ms=2)
    summary = simulate(six, write_scenario(tmp_path, 14, flaps))
    assert summary["exclusions"] > 100 and summary["unknown"] == 0

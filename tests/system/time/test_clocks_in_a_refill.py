"""Clock synchronisation while a refill takes the bus."""

import pytest
from inputs import files_of
from known import HELD_UP, known_breach


@pytest.mark.known_failure("overtaking-refill-starves-the-clock", *HELD_UP, "timeliness/accept-time")
def test_a_refill_of_last_copies_leaves_the_clocks_their_bound(simulate, history_of, tmp_path):
    simulate(*files_of("starved-clock"), judged=False)
    delivered = history_of(tmp_path / "run", "--event", "deliver", "--stream", "s7")
    with known_breach():
        assert not any(line["late"] for line in delivered)

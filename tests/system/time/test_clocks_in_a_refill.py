"""Clock synchronisation while a refill takes the bus."""

import pytest
from inputs import files_of
from known import HELD_UP, known_breach


def test_a_refill_of_last_copies_leaves_the_clocks_their_bound(kestrel, history_of, tmp_path):
    """Without that bound a node flags every message, however quick. The deadline is 4 ms."""
    kestrel("run", *files_of("starved-clock"), "--in-process", "--out", tmp_path, status=None)
    lines = history_of(tmp_path)
    assert any(line.get("kind") == "scarce" for line in lines)
    ours = [line for line in lines if line.get("stream") == "s7"]
    sent = {line["data"]: line["t"] for line in ours if line["ev"] == "submit"}
    quick = [line for line in ours if line["ev"] == "deliver" and line["t"] - sent[line["data"]] <= 4000]
    assert len(quick) > 100 and not any(line["late"] for line in quick)


@pytest.mark.known_failure("five quick swaps hold up urgent messages", *HELD_UP, "timeliness/accept-time")
def test_five_quick_swaps_make_no_urgent_message_late(simulate, history_of, tmp_path):
    simulate(*files_of("starved-clock"), judged=False)
    delivered = history_of(tmp_path / "run", "--event", "deliver", "--stream", "s7")
    with known_breach():
        assert not any(line["late"] for line in delivered)

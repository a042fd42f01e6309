"""Clock synchronisation while a refill takes the bus."""

import pytest
from inputs import files_of
from known import HELD_UP, known_breach


@pytest.mark.parametrize("last_swap_ms", [737.65, 680])
def test_a_refill_of_last_copies_leaves_the_clocks_their_bound(kestrel, history_of, tmp_path, last_swap_ms):
    """Without that bound a node flags every message, however quick. The deadline is 4 ms."""
    vehicle, stored = files_of("starved-clock")
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(stored.read_text().replace("at_ms = 737.65", f"at_ms = {last_swap_ms}"))
    kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", status=None)
    lines = history_of(tmp_path / "run")
    # By the stored instant the refill has only just made enough copies.
    assert last_swap_ms > 700 or any(line.get("kind") == "scarce" for line in lines)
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

"""Clock synchronisation while a refill takes the bus."""

from inputs import files_of


def test_a_refill_of_last_copies_leaves_the_clocks_their_bound(simulate, history_of, tmp_path):
    simulate(*files_of("starved-clock"), judged=False)
    delivered = history_of(tmp_path / "run", "--event", "deliver", "--stream", "s7")
    assert not any(line["late"] for line in delivered)

"""A guardian holds back a babbler's repeats, but never for good, and never a healthy node's frames."""

from sketches import fault, stream, write_scenario, write_vehicle


def with_urgent_class(folder, *streams, head=""):
    vehicle = write_vehicle(folder, ["c0", "c1", "c2"], ["n0"], *streams, head=head)
    vehicle.write_text(vehicle.read_text().replace("[classes]", "[classes]\nurgent = 4"))
    return vehicle


def test_a_babbling_computer_stops_nobody_with_one_mailbox(simulate, tmp_path):
    streams = stream("a", "n0", 7, "urgent"), stream("b", "c0", 10)
    vehicle = with_urgent_class(tmp_path, *streams, head="hardware = {tx_mailboxes = 1}")
    for at_ms in range(100, 108):
        babble = fault("babble", at_ms, node="c0", own_frames=True, for_ms=300)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.6, babble), judged=False)
        assert (summary["exclusions"], summary["group_restarts"]) == (1, 0), at_ms


def test_urgent_messages_go_again_after_a_babble_during_a_retry(simulate, tmp_path):
    streams = stream("a", "n0", 10, "urgent", offset_ms=0), stream("b", "n0", 10, offset_ms=5)
    vehicle = with_urgent_class(tmp_path, *streams)
    error = fault("burst", 199, frames=1) | {"class": "urgent"}
    for seed in range(1, 4):
        for at_ms in 200.15, 200.2, 200.25, 200.3:
            babble = fault("babble", at_ms, node="n0", own_frames=True, any_recent=True, for_ms=1)
            summary = simulate(vehicle, write_scenario(tmp_path, 1, error, babble, seed=seed), judged=False)
            assert summary["accepted"] >= summary["submitted"] - 2 > 190, (seed, at_ms)

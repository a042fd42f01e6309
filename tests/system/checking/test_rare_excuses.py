"""Runs that the promises excuse, although their histories look unlike the usual ones."""

from sketches import crash, fault, stream, write_scenario, write_vehicle


def test_an_old_disk_with_no_block_left_is_recorded_as_empty(simulate, history_of, tmp_path):
    vehicle = write_vehicle(tmp_path, "abc", [], stream("rare", "a", 100, "slow"))
    faults = crash("c", 20), crash("b", 60, restart_after_ms=2, disk="old")
    found = set()
    for seed in range(1, 41):
        simulate(vehicle, write_scenario(tmp_path, 0.3, *faults, seed=seed))
        *_, restart = history_of(tmp_path / "run", "--event", "fault", "--node", "b")
        found.add(restart["disk"])
    assert found == {"old", "empty"}


def test_a_leaver_that_a_cut_has_put_out_may_refuse_before_it_says_so(simulate, history_of, tmp_path):
    vehicle = write_vehicle(tmp_path, "abcde", [], stream("rate", "b", 1.5))
    early = 0
    for step in range(12):
        cut = fault("link_down", 29 + 0.2 * step, node="b", for_ms=4.5)
        simulate(vehicle, write_scenario(tmp_path, 0.1, cut, fault("leave", 35 + 0.2 * step, node="b")))
        history = history_of(tmp_path / "run")
        removed = min(line["t"] for line in history if line["ev"] == "view" and "b" not in line["members"])
        early += any(line.get("reason") == "excluded" and line["t"] < removed for line in history)
    assert early

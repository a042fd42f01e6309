"""Objections to one computer's vouch are the same frame, so those who send it cannot acknowledge it."""

from sketches import crash, fault, stream, write_scenario, write_vehicle


def test_an_objection_that_every_running_node_sends_does_not_stop_the_group(
    kestrel, simulate, history_of, tmp_path
):
    streams = [stream(f"{node}.state", node, 10, "slow", offset_ms=0) for node in "bc"]
    head = "consent = false\nhardware = {adapter = 'stock', reaction_us = 1000}"
    vehicle = write_vehicle(tmp_path, "abc", [], *streams, head=head)

    def objections_of_both(cut):
        """When b and c object at once or back to back, while a is there to acknowledge them."""
        files = vehicle, write_scenario(tmp_path, 0.25, cut)
        trace = kestrel("run", *files, "--in-process", "--trace", "--out", tmp_path / "rehearsal").stdout
        rows = [row for row in map(str.split, trace.splitlines()) if row[4:5] == ["objection"]]
        b, c = ([float(row[0]) / 1000 for row in rows if node in row[5].split(",")] for node in "bc")
        return [min(one, other) for one in b for other in c if abs(one - other) < 0.15]

    struck = 0
    for release_ms in range(100, 200, 10):
        cut = fault("link_down", release_ms + 1.02, node="a", for_ms=0.3)
        for at_ms in objections_of_both(cut):
            struck += 1
            simulate(vehicle, write_scenario(tmp_path, 0.5, cut, crash("a", at_ms - 0.01)), judged=False)
            views = history_of(tmp_path / "run", "--event", "view", "--node", "b")
            assert views[-1]["members"] == ["b", "c"]
    assert struck

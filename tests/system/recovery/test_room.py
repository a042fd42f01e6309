"""No fault finds a node without room for what it must hold."""

import itertools

import pytest
from large_vehicles import write_large
from sketches import fault, stream, write_scenario


def test_rinses_that_are_cut_ever_shorter_kill_no_node(simulate, history_of, tmp_path):
    head = 'hardware = {adapter = "stock", reaction_us = 1000}'
    vehicle = write_large(tmp_path, 3, 2, [stream("hk", "unit-1", 3, "slow")], head, slow=100)
    scenario = write_scenario(tmp_path, 10, fault("pause", 100, node="unit-0", for_ms=150))
    again = (
        '[[fault]]\nkind = "pause"\nnode = "unit-0"\nat_ms = 100\nfor_ms = 150\nafter = {frame = "rinse"}\n'
    )
    cuts = itertools.accumulate(range(29, 0, -1))
    scenario.write_text(scenario.read_text() + "".join(f"{again}nth = {nth}\n" for nth in cuts))
    assert simulate(vehicle, scenario)["program_failures"] == []
    assert "unit-0" in history_of(tmp_path / "run", "--node", "fc-0", "--event", "view")[-1]["members"]


@pytest.mark.parametrize("count, deadline_ms", [(2000, 500), (255, 4)])
def test_a_vehicle_with_the_most_streams_can_have_a_wrong_plan(
    simulate, history_of, tmp_path, count, deadline_ms
):
    streams = [stream(f"s{n}", f"fc-{n % 3}", 2000, "all") for n in range(count)]
    vehicle = write_large(tmp_path, 3, 1, streams, all=deadline_ms)
    simulate(vehicle, write_scenario(tmp_path, 0.6, fault("wrong_plan", 100, node="unit-0", for_ms=200)))
    views = history_of(tmp_path / "run", "--node", "fc-0", "--event", "view")
    assert [("unit-0" in view["members"], view["t"] > 300_000) for view in views[-2:]] == [
        (False, False),
        (True, True),
    ]

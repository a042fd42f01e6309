"""A computer that is no member stores a view without knowing whether a member has delivered it."""

import json

import pytest
from known import known_breach
from sketches import crash, fault, stream, write_scenario, write_vehicle


@pytest.mark.known_failure("nobody can tell whether the last member delivered it before it crashed")
def test_the_log_holds_only_views_that_were_delivered(kestrel, history_of, tmp_path):
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], [], stream("s", "c0", 100, "slow"))
    run = tmp_path / "run"

    def views_with(frames, *more):
        jam = fault("burst", 100, frames=frames), fault("pause", 103, node="c2", for_ms=0.5)
        scenario = write_scenario(tmp_path, 0.4, *jam, crash("c1", 105, restart_after_ms=150), *more)
        kestrel("run", vehicle, scenario, "--in-process", "--out", run, status=None)
        return history_of(run, "--event", "view")

    for frames in range(300, 320):
        view_us = min(view["t"] for view in views_with(frames) if view["pos"] > 0)
        unseen = []
        for early_us in range(10, 200, 20):
            views = views_with(frames, crash("c0", (view_us - early_us) / 1000, restart_after_ms=50))
            logged = [json.loads(line) for line in kestrel("log", run).stdout.splitlines()]
            unseen += {line["pos"] for line in logged if line["ev"] == "view"} - {
                view["pos"] for view in views
            }
        with known_breach():
            assert not unseen


@pytest.mark.parametrize("count, sensors", [(4, 3), (6, 8)])
def test_computers_that_have_no_member_among_them_store_no_views(
    kestrel, simulate, history_of, tmp_path, count, sensors
):
    """The babbler's side loses its logs, and a computer that has stepped out on the other side carries on."""
    computers, others = [f"c{i}" for i in range(count)], [f"n{i}" for i in range(sensors)]
    streams = stream("a", "n1", 20), stream("b", "n2", 10), stream("c", "c1", 50)
    vehicle = write_vehicle(tmp_path, computers, others, *streams, head="hardware = {guardian = false}")
    vehicle.write_text(vehicle.read_text().replace(f"crashes = {count // 2}", "crashes = 1"))
    faults = (
        fault("noise", 30, frame_error_rate=0.65, last_bit_share=0.5, for_ms=110),
        fault("babble", 50.5, node="c1", own_frames=True, any_recent=True, for_ms=170),
        fault("split", 51, side=[*computers[count // 2 + 1 :], "n0"], for_ms=163),
    )
    carries = 0
    for seed in range(1, 13):
        summary = simulate(vehicle, write_scenario(tmp_path, 0.4, *faults, seed=seed))
        carries += summary["marks"]["carry"] > 0 and summary["group_restarts"] > 0
        logged = [json.loads(line) for line in kestrel("log", tmp_path / "run").stdout.splitlines()]
        seen = {view["pos"] for view in history_of(tmp_path / "run", "--event", "view")}
        assert {line["pos"] for line in logged if line["ev"] == "view"} <= seen
    assert carries > 0

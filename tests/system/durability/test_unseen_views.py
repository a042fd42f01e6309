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

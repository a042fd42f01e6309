"""A rinse that has to move to another set of frames."""

import re
from itertools import pairwise

import pytest
from cases import to_toml
from inputs import VEHICLES
from known import known_breach
from sketches import crash, write_scenario


REPEATS = {"kind": "babble", "own_frames": True, "any_recent": True}
FIRST_RINSE = [
    {"kind": "crash", "node": "n2", "at_ms": 63.07, "restart_after_ms": 3.522, "mid_frame": True},
    REPEATS | {"node": "n1", "at_ms": 72.533, "for_ms": 0.242},
    {"kind": "crash", "node": "n2", "at_ms": 72.533, "restart_after_ms": 191.288},
]


@pytest.mark.known_failure("its faults no longer make a guardian hold a rinse back")
def test_a_rinse_that_a_babble_has_reordered_does_not_hold_up_the_next(kestrel, tmp_path):
    """The babbler has to draw its frames out of order, which about one seed in 25 does."""

    def frames_of_n1(seed, faults, purpose, after_ms):
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.6, "seed": seed, "fault": faults}))
        files = VEHICLES / "second-rinse.toml", tmp_path / "faults.toml"
        trace = kestrel("run", *files, "--in-process", "--trace", "--out", tmp_path / f"{seed}").stdout
        starts = re.findall(rf"(?m)^ *([\d.]+) .* a \S+ +{purpose} +(?:n0,)?n1", trace)
        return [float(start) / 1000 for start in starts if float(start) > 1000 * after_ms]

    again_ms = frames_of_n1(1, FIRST_RINSE, "join", 263)[0] + 3.5
    faults = [*FIRST_RINSE, REPEATS | {"node": "n2", "at_ms": again_ms, "for_ms": 53}]
    rinses = [frames_of_n1(seed, faults, "rinse", again_ms + 53) for seed in range(102_170, 102_280)]
    assert all(rinse[-1] - rinse[0] < 20 for rinse in rinses if rinse)
    with known_breach():
        assert any(later - at > 1.25 for rinse in rinses for at, later in pairwise(rinse)), "none was held"


@pytest.mark.parametrize("seed, at_ms, off_ms", [(88, 50.49, 32.4), (49, 63.85, 51.2), (148, 68.54, 50.7)])
def test_a_lone_computer_and_its_only_peer_do_not_rinse_in_step(simulate, tmp_path, seed, at_ms, off_ms):
    reboot = crash("c0", at_ms, restart_after_ms=off_ms, mid_frame=True)
    simulate(VEHICLES / "lone-pair.toml", write_scenario(tmp_path, 0.5, reboot, seed=seed))

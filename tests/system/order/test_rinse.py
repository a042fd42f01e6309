"""A rinse that has to move to another set of frames."""

import re

import pytest
from cases import to_toml
from inputs import VEHICLES
from sketches import crash, write_scenario


REPEATS = {"kind": "babble", "own_frames": True, "any_recent": True}
REBOOT = {"kind": "crash", "node": "n2", "at_ms": 63.07, "restart_after_ms": 3.522, "mid_frame": True}


@pytest.mark.parametrize("babble", ["before the rinse", "near its end"])
def test_a_rinse_that_a_babble_has_reordered_does_not_hold_up_the_next(kestrel, tmp_path, babble):
    """The babbler has to draw its frames out of order, which few seeds do."""

    def frames_of_n1(seed, faults, purpose, after_ms):
        """Their identifiers, by their start in ms."""
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.6, "seed": seed, "fault": faults}))
        files = VEHICLES / "second-rinse.toml", tmp_path / "faults.toml"
        trace = kestrel("run", *files, "--in-process", "--trace", "--out", tmp_path / f"{seed}").stdout
        frames = re.findall(rf"(?m)^ *([\d.]+) .* a (\S+) +{purpose} +(?:n0,)?n1", trace)
        return {float(start) / 1000: name for start, name in frames if float(start) > 1000 * after_ms}

    usual = frames_of_n1(1, [REBOOT], "rinse", 63)
    at_ms = 72.533 if babble == "before the rinse" else sorted(usual)[-4]
    faults = [
        REBOOT,
        REPEATS | {"node": "n1", "at_ms": at_ms, "for_ms": 0.242},
        {"kind": "crash", "node": "n2", "at_ms": at_ms, "restart_after_ms": 191.288},
    ]
    again_ms = min(frames_of_n1(1, faults, "join", 263)) + 3.5
    faults.append(REPEATS | {"node": "n2", "at_ms": again_ms, "for_ms": 53})
    held = 0
    for seed in range(102_170, 102_280):
        rinse = frames_of_n1(seed, faults, "rinse", again_ms)
        starts = [start for start in rinse if start > again_ms + 53]
        assert not starts or starts[-1] - starts[0] < 20
        held += bool(set(rinse.values()) - set(usual.values()))  # only a hold makes it take another set
    assert held


@pytest.mark.parametrize("seed, at_ms, off_ms", [(88, 50.49, 32.4), (49, 63.85, 51.2), (148, 68.54, 50.7)])
def test_a_lone_computer_and_its_only_peer_do_not_rinse_in_step(simulate, tmp_path, seed, at_ms, off_ms):
    reboot = crash("c0", at_ms, restart_after_ms=off_ms, mid_frame=True)
    simulate(VEHICLES / "lone-pair.toml", write_scenario(tmp_path, 0.5, reboot, seed=seed))

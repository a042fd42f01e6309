"""Aims the misreadings of tests/misreadings/aims.toml at the frames of this build."""

import json
import random
import subprocess
import tomllib

from cases import to_toml
from inputs import TESTS

FOLDER = TESTS / "misreadings"
AIMS = tomllib.loads((FOLDER / "aims.toml").read_text())
TRIES, MOST_DRAWS = 24, 240
ONE_NS = 1e-6  # in ms. A fault that strikes a frame takes the next to begin.


def second_fault(aim, frames, draw):
    """None, if the frame that it follows has not come."""
    starts = [frame["start_ns"] for frame in frames if frame["name"] == aim["at"]["frame"]]
    if len(starts) < aim["at"]["nth"]:
        return None
    at_ns = starts[aim["at"]["nth"] - 1] + 1000 * random.Random(draw).uniform(*aim["at"]["after_us"])
    return aim["then"] | {"at_ms": round(at_ns / 1e6 - ONE_NS, 6)} if at_ns > frames[0]["end_ns"] else None


def aimed_scenario(binary, vehicle, name, draw, scratch):
    """None, if a rehearsal of that draw finds nothing to aim at."""
    aim = AIMS[name]
    scenario = {
        "duration_s": round((aim["misread"]["from_ms"] + aim["for_ms"]) / 1000, 6),
        "seed": aim["seed"] + draw * (draw % 2),
        "fault": list(aim.get("beside", [])),
    }
    scratch.write_text(to_toml(scenario))
    wish = json.dumps(aim["misread"] | {"draw": draw})
    found = json.loads(subprocess.check_output([binary.with_name("aim_misreading"), vehicle, scratch, wish]))
    if found is None:
        return None
    at_ms = round(found["frames"][0]["start_ns"] / 1e6 - ONE_NS, 6)
    flip = {"kind": "flip", "bus": "both", "seen_by": aim["misread"]["seen_by"], "at_ms": at_ms}
    scenario["fault"] += [flip | {"bit": bit} for bit in found["bits"]]
    if "then" in aim:
        scenario["fault"].append(second_fault(aim, found["frames"], draw))
    return scenario if None not in scenario["fault"] else None


def aimed_scenarios(binary, vehicle, name, scratch):
    found = 0
    for draw in range(MOST_DRAWS):
        if scenario := aimed_scenario(binary, vehicle, name, draw, scratch):
            yield scenario
            if (found := found + 1) == TRIES:
                return
    raise AssertionError(f"{name} has lost its aim: {found} of {MOST_DRAWS} draws found their frames")

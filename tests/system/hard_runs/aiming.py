"""Moves a scenario's faults onto the frames that a rehearsal finds for them."""

import copy

from cases import to_toml

ON_ONE_FRAME = {"flip", "last_bit", "burst"}
INTO_FRAME_NS = 30_000
PATIENCE_MS = 30, 300


def matches(attempt, aim):
    alike = all(attempt.get(key) == aim[key] for key in ("stream", "class", "purpose", "frame") if key in aim)
    return alike and ("sender" not in aim or aim["sender"] in attempt["senders"])


def delayed(scenario, since_ms, by_ms):
    """The faults from that time on keep their distances."""
    scenario = copy.deepcopy(scenario)
    for fault in scenario["fault"]:
        if fault.get("at_ms", 0) >= since_ms:
            fault["at_ms"] = round(fault["at_ms"] + by_ms, 6)
    scenario["duration_s"] = round(scenario["duration_s"] + by_ms / 1000, 9)
    return scenario


def take_aim(play, vehicle, scenario, aim, turn):
    """The scenario with that fault on its frame, and the frame."""
    fault = scenario["fault"][aim["fault"]]
    since = fault["at_ms"]
    for patience in PATIENCE_MS:
        rehearsal = delayed(scenario, since, 2 * patience) | {"duration_s": (since + patience) / 1000}
        found = {
            attempt["start_ns"]: attempt
            for attempt in play(vehicle, to_toml(rehearsal))[1]
            if aim.get("from_ms", since) < attempt["start_ns"] / 1e6 < since + patience
            and fault.get("bus", "both") in ("both", "any", attempt["bus"])
            and matches(attempt, aim)
        }
        if len(found) > turn:
            break
    assert len(found) > turn, f"no frame for {aim}"
    target = list(found.values())[turn]
    # A cut that came sooner would keep the frame off the wire.
    at_ns = target["start_ns"] + (-1 if fault["kind"] in ON_ONE_FRAME else INTO_FRAME_NS)
    if "before_end_us" in aim:
        first, step = aim["before_end_us"]
        at_ns = target["end_ns"] - 1000 * (first + turn * step)
    return delayed(scenario, since, at_ns / 1e6 - since), target

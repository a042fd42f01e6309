"""The inputs whose faults must meet a certain frame, aimed afresh by tests/aims/aims.toml.

A rehearsal finds the frame. Each run replaces `aimed.toml` in the test's folder, so a failing one stays.
"""

import copy
import functools
import subprocess
import tomllib

import pytest
from breaches import failures_in
from cases import to_toml
from inputs import TESTS, files_of
from runs import json_lines

AIMS = tomllib.loads((TESTS / "aims/aims.toml").read_text())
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


@pytest.fixture
def play(kestrel, binary, tmp_path):
    @functools.cache
    def run(vehicle, scenario):
        file, out = tmp_path / "aimed.toml", tmp_path / "run"
        file.write_text(scenario)
        result = kestrel("run", vehicle, file, "--in-process", "--out", out, status=None)
        assert result.returncode in (0, 1), result.stderr
        listed = subprocess.check_output([binary.with_name("list_attempts"), out], text=True)
        return failures_in(out), sorted(json_lines(listed), key=lambda attempt: attempt["start_ns"])

    return run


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


@pytest.mark.parametrize("name", AIMS)
def test_the_faults_hit_and_every_promise_holds(play, expect_known, tmp_path, name):
    vehicle, file = files_of(name)
    print(f"kestrel run {vehicle} {tmp_path / 'aimed.toml'} --in-process --out replay")
    found = {}
    for turn in range(AIMS[name].get("turns", 3)):
        scenario, targets = tomllib.loads(file.read_text()), []
        for aim in AIMS[name]["aims"]:
            scenario, target = take_aim(play, vehicle, scenario, aim, turn)
            targets.append(target)
        failed, attempts = play(vehicle, to_toml(scenario))
        for aim, target in zip(AIMS[name]["aims"], targets):
            fault = scenario["fault"][aim["fault"]]
            hit = [one for one in attempts if one["start_ns"] == target["start_ns"] and matches(one, aim)]
            assert hit, f"{aim} missed its frame"
            if fault["kind"] in ON_ONE_FRAME:
                assert not all(one["clean"] for one in hit), f"{aim} left its frame whole"
        found[f"{name.rpartition('/')[2]}-turn-{turn}"] = failed
    expect_known("aimed", found)

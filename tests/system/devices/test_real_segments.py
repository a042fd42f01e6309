"""A device on an interface of Debian's kernel, beside a simulated vehicle and then beside real nodes."""

import json
import platform
import re
import shutil
from pathlib import Path

import pytest
from guests import Guest
from pair import PAIR, data, delivered

VEHICLE = """
bound = {crashes = 0}
hardware = {adapter = "stock", reaction_us = 1000, jitter_us = 100}
classes = {control = 30}
segment = [{name = "wheels", bitrate = 500_000, gateways = ["gw-a", "gw-b"]}]
node = [
  {name = "obc", role = "computer"},
  {name = "gw-a"},
  {name = "gw-b"},
  {name = "wheel", segment = "wheels", external = true},
]
[[stream]]
name = "speed"
sender = "wheel"
class = "control"
bytes = 8
period_ms = 50
min_gap_ms = 25
can_id = 0x181
[[stream]]
name = "torque"
sender = "obc"
class = "control"
bytes = 8
period_ms = 50
can_id = 0x201
to = "wheel"
repeat = true
"""
REFUSALS = {
    "none": "give --segment wheels=INTERFACE",
    "same": "an interface of its own",
    "no-gateway": "obc is no gateway of wheels",
    "bitrate": "runs at 250000 bit/s, but the segment at 500000",
}
# A removal of 160 ms and a deadline of 30, at one frame in 50 ms.
MOST_LOST = 4


@pytest.mark.parametrize(
    "options, cause",
    [
        ("--segment wheels=can9", "needs --realtime"),
        ("--realtime --segment wheels", "SEGMENT=INTERFACE"),
        ("--realtime --segment pumps=can9", "no segment of that name"),
        ("--realtime --segment wheels=no-such-can", '"no-such-can"'),
    ],
)
def test_a_wrong_interface_is_refused_before_anything_starts(kestrel, tmp_path, options, cause):
    assert cause in kestrel("run", PAIR, *options.split(), "--out", tmp_path / "run", status=2).stderr
    assert not (tmp_path / "run").exists()


def steps_through(sent, got):
    """How far each one that arrived is from the one before."""
    places = [sent.index(one) for one in got]
    return [later - earlier for earlier, later in zip(places, places[1:])]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest runs this machine's programs")
def test_a_real_device_is_heard_and_commanded(binary, kestrel, history_of, tmp_path):
    guest = Guest(tmp_path)
    for program in binary, shutil.which("cangen"), shutil.which("candump"):
        guest.add_program(program, f"/usr/local/bin/{Path(program).name}")
    (guest.root / "in/vehicle.toml").write_text(VEHICLE)
    out = guest.run(Path(__file__).with_name("on_socketcan.sh"), cards=4)
    for name, cause in REFUSALS.items():
        complaint = (out / "attempts" / name).read_text()
        assert cause in complaint and complaint.endswith("\n2\n"), name
    assert not (out / "refused").exists()

    for case, failures in ("simulated", 0), ("nodes", 2):
        checked = json.loads(kestrel("check", out / case, "--json").stdout)
        assert checked["violations"] == 0 and checked["crossings"][1]["written"] > 15
        history, log = history_of(out / case), (out / f"{case}.log").read_text().lower()
        readings = steps_through(re.findall(r"181#(\w+)", log), data(delivered(history, "speed", "obc")))
        commands = steps_through(data(delivered(history, "torque", "obc")), re.findall(r"201#(\w+)", log))
        # The first readings of a simulated vehicle have piled up while it started.
        # Each failure may cost a gap or, for a command, its repeat. Nothing else may be amiss.
        for steps, least in (readings[1:], 1), (commands, 0):
            assert len(steps) > 15 and least <= min(steps) and max(steps) <= MOST_LOST + 1, (case, steps)
            assert sum(step != 1 for step in steps) <= failures, (case, steps)

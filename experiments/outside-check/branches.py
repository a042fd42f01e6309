#!/usr/bin/python3
"""Aims campaigns at random vehicles, with branches and without, and says where their summaries differ."""

import argparse
import json
import shutil
import subprocess
import time
from pathlib import Path

import sends
import states
import vehicles
from load import use_checkout
from scenarios import MIXES, scenario
from tables import Draw, Table, Vehicle, toml

PROGRAM = """#!/usr/bin/python3
import kestrel

class Sum:
    total = 0
    def apply(self, message):
        self.total = (self.total * 31 + sum(message.data)) % 65521

class Replica(kestrel.Replicated):
    listens_to = []
    def on_in_step(self, position):
        self.node.reached("in-step")
    def on_excluded(self):
        self.node.reached("excluded")
    def on_view(self, view):
        self.node.fetch_latest()

kestrel.run(Replica("chain", Sum))
"""
COMPARED = "histories", "runs", "failed_runs", "failures", "marks", "group_restarts", "exclusions"


def draw_vehicle(draw: Draw, checkout: Path) -> Table:
    bus = draw.one_of("classic", "fd", "stock")
    file = vehicles.small(draw, checkout, bus)
    if bus == "fd":
        vehicles.add_fd(draw, file)
    file["hardware"] |= draw.some(0.4, cross_link_mbit_s=[10, 100], disk_retention_s=[0.2])
    for add in vehicles.add_segments, sends.add_streams, states.add_state:
        if draw.chance(0.6):
            add(draw, file)
    for state in file.get("state", []):
        state["bytes"] = max(state["bytes"], 64)
        for node in (node for node in file["node"] if node["name"] in state["replicas"]):
            node["program"] = ["./replica.py"]
    return file


def differences(checkout: Path, folder: Path, seed: int) -> list[str]:
    draw = Draw(seed)
    file = draw_vehicle(draw, checkout)
    vehicle = Vehicle(file)
    script = scenario(draw, vehicle, MIXES[draw.one_of("gateway-quiet", "mild", "disks", "triggers")], seed)
    script["fault"] += sends.draw_faults(draw, vehicle, 1000 * script["duration_s"])
    inputs = folder / "inputs"
    inputs.mkdir(parents=True)
    for name, text in ("vehicle.toml", toml(file)), ("scenario.toml", toml(script)), ("replica.py", PROGRAM):
        (inputs / name).write_text(text)
    (inputs / "replica.py").chmod(0o755)
    stream = draw.choice([one["name"] for one in file["stream"] if one["sender"] in vehicle.nodes])
    aims = ["--around", f"stream:{stream}", *["--around", "all"] * bool(vehicle.state)]
    command = [str(use_checkout(checkout)), "campaign", "vehicle.toml", "scenario.toml", *aims, "--no-shrink"]
    command += ["--seed", str(seed), "--seeds", "10", "--jobs", "1"]
    summaries = []
    for name in "branched", "fresh":
        options = ["--no-branch"] * (name == "fresh")
        result = subprocess.run([*command, *options, "--out", folder / name], cwd=inputs, capture_output=True)
        if result.returncode > 1:
            return [result.stderr.decode()[-300:]]
        summaries.append(json.loads((folder / name / "summary.json").read_text()))
    return [key for key in COMPARED if summaries[0][key] != summaries[1][key]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=lambda text: Path(text).resolve(), help="a built one")
    parser.add_argument("work", type=lambda text: Path(text).resolve(), help="keeps those that differ")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5)
    options = parser.parse_args()
    seed, until = options.seed, time.monotonic() + 60 * options.minutes
    while time.monotonic() < until:
        folder = options.work / str(seed)
        shutil.rmtree(folder, ignore_errors=True)
        if differing := differences(options.checkout, folder, seed):
            print(seed, "DIFFERS:", *differing, flush=True)
        else:
            shutil.rmtree(folder)
        seed += 1
    print(seed - options.seed, "campaigns of 10 runs")


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Runs a vehicle through one fault at a time, at drawn phases and lengths, with recovery and rejoin.

Prints the runs that break a promise, by check, and leaves their scenarios in --keep. Exits 1 if there is one.
A run depends on its seed alone, so machines share the work by --seed and --runs.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
KINDS = ("babble", "pause", "cut", "split", "crash", "burst")
BUSES = ("both", "one")
COUNTS = ("group_restarts", "exclusions", "misled")
RECOVERY_MS = 250  # the time allowed for rejoining, and some of the time after it

Fault = dict[str, Any]


@dataclass
class Outcome:
    seed: int
    checks: list[str]
    latency_us: dict[str, int]
    counts: dict[str, int]


def draw_node(vehicle: dict[str, Any], draw: random.Random) -> str:
    """The leader, a computer, a sender of the most urgent class or any node, with equal chances."""
    urgent = min(vehicle["classes"], key=vehicle["classes"].get)
    groups = [
        ["leader"],
        [node["name"] for node in vehicle["node"] if node.get("role") == "computer"],
        [stream["sender"] for stream in vehicle["stream"] if stream["class"] == urgent],
        [node["name"] for node in vehicle["node"]],
    ]
    return str(draw.choice(draw.choice(groups)))


def draw_faults(
    kind: str, buses: str, vehicle: dict[str, Any], draw: random.Random
) -> tuple[list[Fault], float]:
    """Returns the faults, and when the last ends in ms."""
    node = draw_node(vehicle, draw)
    at = round(draw.uniform(30, 130), 3)
    length = round(0.1 * 3000 ** draw.random() if draw.random() < 0.6 else draw.uniform(10, 300), 3)
    fault: Fault = {"kind": kind, "node": node, "for_ms": length}
    if kind == "babble":
        fault |= {"bus": draw.choice(["a", "b", "both", "both"]), "own_frames": draw.random() < 0.85}
        fault["newest"] = fault["own_frames"] and draw.random() < 0.3
    elif kind == "cut":
        fault |= {"kind": "link_down", "bus": "both"}
    elif kind == "split":
        while node == "leader":
            node = draw_node(vehicle, draw)
        fault = {"kind": kind, "side": [node], "bus": "both", "for_ms": length}
    elif kind == "crash":
        fault = {"kind": kind, "node": node, "mid_frame": draw.random() < 0.5, "restart_after_ms": length}
    elif kind == "burst":
        fault = {"kind": kind, "bus": "both", "frames": draw.randint(1, 50)}
        if buses == "both" and draw.random() < 0.4:
            fault["bus"] = draw.choice("ab")
        if draw.random() < 0.4:
            fault["class"] = draw.choice(list(vehicle["classes"]))
        length = 500  # deadlines must hold again by then
    faults = [fault | {"at_ms": at}]
    if kind == "babble" and draw.random() < 0.4:  # an omission first, so that it repeats an ask or a repair
        missed = {"kind": "last_bit", "bus": "both", "class": draw.choice(list(vehicle["classes"]))}
        missed["rejected_by"] = 20 if node == "leader" else [node]
        faults.append(missed | {"at_ms": round(at - draw.uniform(1, 20), 3)})
    if buses == "one":
        stuck = draw.choice(["recessive", "dominant"])
        faults.append({"kind": "bus_down", "bus": draw.choice("ab"), "stuck": stuck, "at_ms": 5})
    if fault.get("own_frames") and not fault["newest"] and draw.random() < 0.5:
        faults[0]["any_recent"] = True
    return faults, at + length


def draw_scenario(kind: str, buses: str, vehicle: dict[str, Any], seed: int) -> str:
    faults, end = draw_faults(kind, buses, vehicle, random.Random(seed))
    lines = [f"duration_s = {(end + RECOVERY_MS) / 1000:.3f}", f"seed = {seed}"]
    for fault in faults:
        lines += ["", "[[fault]]", *(f"{key} = {json.dumps(value)}" for key, value in fault.items())]
    return "\n".join(lines) + "\n"


def run(scenario: Path, seed: int, options: argparse.Namespace) -> Outcome:
    with tempfile.TemporaryDirectory() as out:
        command = [options.kestrel, "run", options.vehicle, scenario, "--in-process", "--out", out]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode not in (0, 1):
            raise SystemExit(f"{scenario}: status {result.returncode}\n{result.stderr}")
        summary = json.loads((Path(out) / "summary.json").read_text())
    promises = summary["promises"].items()
    checks = {f"{name}/{breach['check']}" for name, promise in promises for breach in promise["first"]}
    checks |= {"program failure"} if summary["program_failures"] else set()
    if not checks:
        scenario.unlink()
    counts = {name: summary[name] for name in COUNTS}
    return Outcome(seed, sorted(checks), summary["max_latency_within_bound_us"], counts)


def measure(kind: str, buses: str, options: argparse.Namespace) -> int:
    """Returns how many runs failed."""
    vehicle = tomllib.loads(options.vehicle.read_text())

    def one(seed: int) -> Outcome:
        scenario = options.keep / f"{kind}-{buses}-{seed}.toml"
        scenario.write_text(draw_scenario(kind, buses, vehicle, seed))
        return run(scenario, seed, options)

    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(one, range(options.seed, options.seed + options.runs)))
    seeds = defaultdict(list)
    for outcome in outcomes:
        for check in outcome.checks:
            seeds[check].append(outcome.seed)
    failed = sum(bool(outcome.checks) for outcome in outcomes)
    worst = []
    for name in vehicle["classes"]:
        latency, seed = max((outcome.latency_us.get(name, 0), outcome.seed) for outcome in outcomes)
        worst.append(f"{name} {latency / 1000:.2f} (seed {seed})")
    print(f"{kind}-{buses}: {failed} of {options.runs} failed; worst ms: {', '.join(worst)}")
    print(" ", ", ".join(f"{name} {sum(outcome.counts[name] for outcome in outcomes)}" for name in COUNTS))
    for check, failing in sorted(seeds.items()):
        print(f"  {check} {len(failing)}:", *failing[:10], flush=True)
    return failed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vehicle", type=Path, default=ROOT / "vehicles/kestrel-9.toml")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--buses", nargs="+", choices=BUSES, default=BUSES, help="the buses that work")
    parser.add_argument("--runs", type=int, default=200, help="of each kind, with each number of buses")
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, default=ROOT / "runs/single-faults", help="KIND-BUSES-SEED.toml")
    parser.add_argument("--kestrel", type=Path, default=ROOT / "build/release/kestrel")
    options = parser.parse_args()
    options.keep.mkdir(parents=True, exist_ok=True)
    return int(sum(measure(kind, buses, options) for kind in options.kinds for buses in options.buses) > 0)


if __name__ == "__main__":
    sys.exit(main())

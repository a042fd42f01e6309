#!/usr/bin/python3
"""Flies the same random vehicles and faults with several builds, and judges each by gateway_oracle."""

import argparse
import json
import random
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from gateway_oracle import Table, judge
from gateway_sweep import GATEWAYS, draw_vehicle, toml

SINGLE = ["crash", "pause", "link_down", "cut", "bus_off", "leave", "babble", "split"]
WILD = SINGLE + ["bus_down", "babbler", "burst", "jam", "noise", "power_cycle"]


def draw_fault(draw: random.Random, kind: str, at: float, pace: int, node: str) -> Table:
    length = round(pace * draw.uniform(0.1, draw.choice([5, 40, 150])), 3)
    one, cable = {"node": node, "for_ms": length}, {"segment": "wheels", "for_ms": length}
    kinds: dict[str, Table] = {
        "crash": {"node": node, "restart_after_ms": length},
        "leave": {"node": node, "restart_after_ms": length},
        "pause": one,
        "link_down": one,
        "babble": one | {"own_frames": draw.random() < 0.5},
        "cut": one | cable | {"kind": "link_down"},
        "bus_off": one | cable,
        "split": cable | {"side": [node]},
        "bus_down": cable,
        "babbler": {"kind": "babble", "node": "wheel", "own_frames": draw.random() < 0.7, "for_ms": length},
        "burst": {"frames": draw.randint(1, 300)},
        "jam": {"kind": "bus_down", "bus": "both", "for_ms": length},
        "noise": cable | {"frame_error_rate": 0.2, "last_bit_share": 0.3},
        "power_cycle": {"for_ms": length},
    }
    return {"kind": kind, "at_ms": round(pace * at, 3)} | kinds[kind]


def draw_run(mode: str, seed: int) -> tuple[Table, Table, int]:
    draw = random.Random(seed)
    vehicle = draw_vehicle(draw)
    pace = vehicle["classes"]["control"] // 10
    if draw.random() < 0.2 and any("to" in one for one in vehicle["stream"]):  # a device that sends nothing
        vehicle["stream"] = [one for one in vehicle["stream"] if "to" in one]
    at = 100 + draw.uniform(0, 50)
    if mode == "none":
        faults = []
    elif mode in SINGLE:
        faults = [draw_fault(draw, mode, at, pace, "gw-a")]
    elif mode == "spaced":
        faults = [
            draw_fault(draw, draw.choice(SINGLE), at + 600 * n, pace, draw.choice(GATEWAYS)) for n in range(3)
        ]
    elif mode == "aimed":  # one gateway loses the segment just as one fails
        first = draw_fault(
            draw, draw.choice(["cut", "bus_off"]), at - draw.uniform(-3, 12), pace, draw.choice(GATEWAYS)
        )
        faults = [
            first,
            draw_fault(draw, draw.choice(["crash", "pause", "link_down", "leave"]), at, pace, "gw-a"),
        ]
    elif mode == "ending":  # the only computer stalls, and the run ends before the backlog is passed on
        computer, length = draw.choice(GATEWAYS + ["fc-a"]), round(draw.uniform(700, 2000), 3)
        vehicle["bound"], vehicle["hardware"]["rx_queue"] = {"crashes": 0}, draw.choice([32, 1024])
        for node in (node for node in vehicle["node"] if "segment" not in node):
            node["role"] = "computer" if node["name"] == computer else "sensor"
        pause = {"kind": "pause", "node": computer, "at_ms": round(at * pace, 3), "for_ms": length}
        end = at * pace + length + draw.uniform(1, 1000)
        return vehicle, {"duration_s": round(end) / 1000, "seed": seed, "fault": [pause]}, pace
    else:
        times = [100 + draw.uniform(0, draw.choice([20, 100])) for _ in range(draw.randint(2, 5))]
        faults = [
            draw_fault(draw, draw.choice(WILD + SINGLE), one, pace, draw.choice(GATEWAYS)) for one in times
        ]
    end = max([one["at_ms"] for one in faults], default=0) + 700 * pace
    return vehicle, {"duration_s": round(end) / 1000, "seed": seed, "fault": faults}, pace


def fly(options: argparse.Namespace, mode: str, seed: int) -> list[Counter]:
    vehicle, scenario, pace = draw_run(mode, seed)
    for stream in vehicle["stream"]:
        stream["bytes"] = stream["bytes"] if options.bytes is None else options.bytes
        if (
            "to" in stream
            and not stream["repeat"]
            and random.Random(f"{seed}{stream}").random() < options.drop
        ):
            stream["if_uncertain"] = "drop"
        if options.urgent and "to" in stream and pace == 1:
            stream["class"], vehicle["classes"]["urgent"] = "urgent", 4
    folder = options.out / f"{mode}-{seed}"
    folder.mkdir(parents=True, exist_ok=True)
    for name, table in ("vehicle", vehicle), ("scenario", scenario):
        (folder / f"{name}.toml").write_text("".join(f"{key} = {toml(one)}\n" for key, one in table.items()))
    kestrel = partial(subprocess.run, cwd=folder, capture_output=True, text=True)
    results = []
    for build in options.kestrel:
        shutil.rmtree(folder / "run", ignore_errors=True)
        ran = kestrel([build, "run", "vehicle.toml", "scenario.toml", "--in-process", "--out", "run"])
        if ran.returncode not in (0, 1):
            results.append(Counter({"!refused": 1}))
            continue
        lines = kestrel([build, "history", "run", "--event", "deliver,view,frame,fault,excluded"]).stdout
        found = judge(json.loads(f"[{','.join(lines.splitlines())}]"), vehicle, 200_000 * pace)
        promises = json.loads((folder / "run/summary.json").read_text())["promises"]
        checks = {breach["check"] for promise in promises.values() for breach in promise["first"]}
        if mode in ("none", "crash"):
            found["!command lost or doubled"] = found["device got a command other than once, with write"]
        results.append(found + Counter("!check " + check for check in checks))
    shutil.rmtree(folder / "run" if any(key[0] == "!" for key in results[-1]) else folder, ignore_errors=True)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kestrel", nargs="+", type=lambda name: Path(name).resolve())
    parser.add_argument("--out", type=Path, required=True, help="for the inputs that the last build fails")
    parser.add_argument("--modes", default="spaced,aimed,wild", help=f"or none, ending, or one of {SINGLE}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--bytes", type=int, help="of every stream: with 0 or 1, frames are often alike")
    parser.add_argument("--drop", type=float, default=0, help='the share with if_uncertain = "drop"')
    parser.add_argument("--urgent", action="store_true", help="commands get a round of votes at once")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    for mode in options.modes.split(","):
        with ProcessPoolExecutor(options.jobs) as pool:
            results = list(pool.map(partial(fly, options, mode), seeds))
        print(
            f"{mode}, {len(seeds)} runs: runs (frames) for each build, and some seeds of the last", flush=True
        )
        for what in sorted({key for run in results for found in run for key in found}):
            counts = [[run[n][what] for run in results] for n in range(len(options.kestrel))]
            cells = [f"{sum(map(bool, each)):6} {f'({sum(each)})':10}" for each in counts]
            some = [seed for seed, run in zip(seeds, results) if run[-1][what]][:6]
            print(f"  {what:40}", *cells, *some, flush=True)


if __name__ == "__main__":
    main()

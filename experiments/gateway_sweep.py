#!/usr/bin/python3
"""Flies random pairs of gateways under random faults, and judges each run by what its device sent and got.

journal/gateway-claims.md has the results.
"""

import argparse
import json
import random
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

Table = dict[str, Any]
GATEWAYS = ["gw-a", "gw-b"]


def toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(one)}" for key, one in value.items()) + "}"
    return "[\n" + ",\n".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def draw_vehicle(draw: random.Random) -> Table:
    stock = draw.random() < 0.15
    pace = 8 if stock else 1
    streams: list[Table] = []
    for n in range(draw.randint(1, 3)):
        period = pace * draw.choice([4, 5, 10, 20] + [50, 200] * (n > 0))
        streams.append({"name": f"r{n}", "sender": "wheel", "can_id": 0x181 + 0x100 * n, "period_ms": period})
    for n in range(draw.randint(0, 3)):
        timing = {"period_ms": pace * draw.choice([5, 8, 20, 70]), "burst": draw.choice([1, 1, 2])}
        command = {"name": f"c{n}", "sender": "fc-a", "to": "wheel", "can_id": 0x101 + 0x100 * n}
        streams.append(command | timing | {"repeat": draw.random() < 0.3})
    computers = ["fc-a"] + (GATEWAYS if draw.random() < 0.25 else ["fc-b", "fc-c"])
    return {
        "bound": {"crashes": 1},
        "hardware": {"adapter": "stock", "reaction_us": 500}
        if stock
        else {"reaction_us": draw.choice([20, 50])},
        "classes": {"control": 10 * pace, "slow": 100 * pace},
        "segment": [
            {
                "name": "wheels",
                "bitrate": draw.choice([500_000, 1_000_000]),
                "gateways": GATEWAYS,
                "command_timeout_ms": 100 * pace,
            }
        ],
        "node": [{"name": name, "role": "computer"} for name in computers]
        + [{"name": name} for name in GATEWAYS if name not in computers]
        + [{"name": "wheel", "segment": "wheels"}],
        "stream": [
            stream | {"class": draw.choice(["control", "slow"]), "bytes": draw.choice([8, 8, 8, 0])}
            for stream in streams
        ],
    }


def draw_fault(draw: random.Random, at: float, pace: int, wild: bool) -> Table:
    length = round(pace * draw.uniform(0.1, draw.choice([5, 40, 150])), 3)
    one = {"node": draw.choice(GATEWAYS), "for_ms": length}
    kinds: list[Table] = [
        {"kind": "crash", "node": one["node"], "restart_after_ms": length},
        {"kind": "pause"} | one,
        {"kind": "link_down"} | one,
        {"kind": "link_down", "segment": "wheels"} | one | ({} if wild else {"for_ms": 150 * pace}),
    ]
    others: list[Table] = [
        {"kind": "bus_off", "segment": "wheels"} | one,
        {"kind": "bus_down", "segment": "wheels", "for_ms": length},
        {"kind": "babble", "node": "wheel", "own_frames": draw.random() < 0.7, "for_ms": length},
        {"kind": "burst", "frames": draw.randint(1, 300)},
        {"kind": "bus_down", "bus": "both", "for_ms": length},
    ]
    return draw.choice(kinds * 2 + others * wild) | {"at_ms": round(pace * at, 3)}


def judge(history: list[Table], vehicle: Table) -> set[str]:
    found = set()
    for stream in vehicle["stream"]:
        is_command = "to" in stream
        # A frame that ends as a link fails has a line for each side.
        carried = {
            line["t"]: line["frame"][4:].lower()
            for line in history
            if line["ev"] == "frame" and line["frame"].startswith(f"{stream['can_id']:03X}#")
            if ("wheel" in line["heard_by"] and line["sent_by"] if is_command else line["heard_by"])
        }
        on_wire = list(carried.values())
        in_group = [
            line["data"]
            for _, line in sorted({line["pos"]: line for line in history if line["ev"] == "deliver"}.items())
            if line["stream"] == stream["name"]
        ]
        sent, got = (in_group, on_wire) if is_command else (on_wire, in_group)
        kind = "command" if is_command else "reading"
        if stream.get("repeat"):
            found |= {"set point stale"} if sent[-1:] != got[-1:] else set()
            continue
        rest = iter(sent)
        if Counter(got) - Counter(sent):
            found.add(f"{kind} doubled")
        elif not all(one in rest for one in got):
            found.add(f"{kind} reordered")
        elif len(got) < len(sent):
            found.add(f"{kind} lost")
    return found


def fly(options: argparse.Namespace, seed: int) -> set[str]:
    draw, folder = random.Random(seed), options.out / str(seed)
    vehicle = draw_vehicle(draw)
    for stream in vehicle["stream"] * options.alike:
        stream["bytes"] = 0
    pace = vehicle["classes"]["control"] // 10
    times = [100 + 600 * n + draw.uniform(0, 50) for n in range(3)]
    if options.wild:
        times = [100 + draw.uniform(0, draw.choice([20, 100])) for _ in range(draw.randint(2, 4))]
    faults = [draw_fault(draw, at, pace, options.wild) for at in times]
    scenario = {"duration_s": pace * round(max(times) + 600) / 1000, "seed": seed, "fault": faults}
    folder.mkdir(parents=True, exist_ok=True)
    for name, table in ("vehicle", vehicle), ("scenario", scenario):
        (folder / f"{name}.toml").write_text("".join(f"{key} = {toml(one)}\n" for key, one in table.items()))
    kestrel = partial(subprocess.run, cwd=folder, capture_output=True, text=True)
    ran = kestrel([options.kestrel, "run", "vehicle.toml", "scenario.toml", "--in-process", "--out", "run"])
    if ran.returncode > 1:
        return {"refused"}
    lines = kestrel([options.kestrel, "history", "run", "--event", "deliver", "--event", "frame"]).stdout
    found = judge([json.loads(line) for line in lines.splitlines()], vehicle)
    promises = json.loads((folder / "run/summary.json").read_text())["promises"]
    found |= {"check: " + breach["check"] for promise in promises.values() for breach in promise["first"]}
    shutil.rmtree(folder / "run" if found else folder)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kestrel", type=lambda name: Path(name).resolve())
    parser.add_argument("--out", type=Path, required=True, help="for the inputs of the runs that fail")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--wild", action="store_true", help="several faults at once, and of more kinds")
    parser.add_argument("--alike", action="store_true", help="all frames of a stream have the same bytes")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    with ProcessPoolExecutor(options.jobs) as pool:
        results = dict(zip(seeds, pool.map(partial(fly, options), seeds)))
    for what in sorted(set().union(*results.values())):
        failed = [seed for seed, found in results.items() if what in found]
        print(f"{what}: {len(failed)} of {len(seeds)}, such as", *failed[:14])


if __name__ == "__main__":
    main()

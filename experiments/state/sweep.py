#!/usr/bin/python3
"""Flies a campaign's faults against ledger.cpp, and has oracle.py judge each run. See README.md."""

import argparse
import json
import random
import re
import shutil
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any

from oracle import Oracle, lines

INPUTS = ["s0.command", "s1.command", "s1.setting"]
BUSES = {
    "classic": "",
    "fd": "data_bitrate = 4_000_000\n",
    "stock": '[hardware]\nadapter = "stock"\nreaction_us = 200\n',
}


def draw_vehicle(seed: int, program: Path | None) -> tuple[str, dict[str, Any]]:
    draw = random.Random(seed)
    bus = draw.choice(list(BUSES))
    size = draw.choices([16, 64, 1024, 8192, 65536], [6, 4, 7, 2, 1])[0]
    computers = [f"c{n}" for n in range(draw.choice([3, 3, 5]))]
    replicas = draw.choice(
        [computers, computers, computers[1:], ["c2", "u0"], ["u0", "u1"], ["c0", "c1", "u0"]]
    )
    shape = {
        "bus": bus,
        "bytes": size,
        "replicas": replicas,
        "patient": draw.random() < 0.15,
        "computers": computers,
    }
    text = f'name = "ledger"\n{BUSES[bus]}'
    if draw.random() < 0.4:
        text += ("" if bus == "stock" else "[hardware]\n") + "disk_retention_s = 1\n"
    slow = 10 if bus == "stock" else 1
    text += f"[bound]\ncrashes = {len(computers) // 2}\n"
    text += f"[classes]\ncommand = {20 * slow}\nbulk = {100 * min(slow, 4)}\n"
    for node in computers + sorted({"s0", "s1", *replicas} - set(computers)):
        text += f'[[node]]\nname = "{node}"\nrole = "{"computer" if node in computers else "unit"}"\n'
        if program and node in replicas:
            text += f'program = ["{program}", "{size}"]\n'
    streams = [("s0.command", 8, 10), ("s1.command", 20, 30), ("s1.setting", 2, 700), ("s0.other", 8, 5)]
    for name, length, period in streams:
        text += f'[[stream]]\nname = "{name}"\nsender = "{name[:2]}"\nclass = "command"\n'
        text += f"bytes = {length}\nperiod_ms = {period * min(slow, 3)}\n"
    text += f'[[state]]\nname = "ledger"\nreplicas = {json.dumps(replicas)}\nbytes = {size}\n'
    text += f'inputs = {json.dumps(INPUTS)}\nclass = "bulk"\n'
    text += f"every_ms = {draw.choice([200, 1000])}\n" if size <= 1024 else ""
    return text + ("patience_ms = 300\n" if shape["patient"] else ""), shape


def fly(options: argparse.Namespace, seed: int) -> dict[str, Any]:
    folder = options.out / str(seed)
    folder.mkdir(parents=True, exist_ok=True)
    vehicle, scenario, run = folder / "vehicle.toml", folder / "scenario.toml", folder / "run"
    text, shape = draw_vehicle(seed, None)
    vehicle.write_text(text)
    analyze = [options.kestrel, "analyze", vehicle, "--json", "--omissions", "0", "--crashes", "0"]
    state = json.loads(subprocess.run(analyze, capture_output=True).stdout)["states"][0]

    # The campaign's faults span several checkpoints, and then there is time to rebuild the state and send it.
    relentless, join_s = seed % 3 == 0, state["join_us"] / 1e6
    stormy_s = max(2.5, 1.2 * join_s) * (2 if shape["bus"] == "stock" and join_s < 3 else 1)
    faults = subprocess.check_output(
        [options.draw, vehicle, str(seed), str(stormy_s), str(int(relentless))], text=True
    )
    duration_s = float(re.findall(r"duration_s = (.*)", faults)[0]) + 1.5 + 1.5 * join_s
    scenario.write_text(re.sub(r"duration_s = .*", f"duration_s = {duration_s:.3f}", faults))
    vehicle.write_text(draw_vehicle(seed, options.ledger)[0])
    flown = subprocess.run(
        [options.kestrel, "run", vehicle, scenario, "--out", run], capture_output=True, text=True
    )
    if flown.returncode not in (0, 1):
        return {"seed": seed, **shape, "error": flown.stderr[-300:]}

    summary = json.loads((run / "summary.json").read_text())
    oracle = Oracle(options.kestrel, run, INPUTS, shape["bytes"])
    oracle.judge_states(shape["patient"])
    oracle.judge_times(
        shape["replicas"], state["join_us"], 1e6 * duration_s, 1e6 if shape["bus"] == "stock" else 5e5
    )
    found = asdict(oracle.found) | {"wrong": oracle.found.wrong[:3]}
    views = lines(options.kestrel, "history", run, "--event", "view")
    checks = sorted({one["check"] for promise in summary["promises"].values() for one in promise["first"]})
    result = {
        "seed": seed,
        **shape,
        **found,
        "relentless": relentless,
        "duration_s": duration_s,
        "restarts": summary["group_restarts"],
        "computers_at_end": bool(views) and set(shape["computers"]) <= set(views[-1]["members"]),
        "calm_s": duration_s - views[-1]["t"] / 1e6 if views else 0,
        "checks": checks + [one["text"] for one in summary["program_failures"]],
    }
    if not (found["wrong"] or result["checks"] or (found["owed_at_end"] and result["computers_at_end"])):
        shutil.rmtree(folder)
    elif not options.keep:
        shutil.rmtree(run)
    return result


def sum_up(results: list[dict[str, Any]]) -> None:
    for result in results:
        if result.get("error") or result["wrong"] or result["checks"]:
            print(result["seed"], result.get("error") or (result["wrong"], result["checks"]))
    results = [result for result in results if "error" not in result]
    stuck = [
        (one["seed"], round(one["calm_s"], 1))
        for one in results
        if one["owed_at_end"] and one["computers_at_end"]
    ]
    print(len(results), "runs,", sum(one["relentless"] for one in results), "relentless")
    print(
        "runs:", dict(Counter(one["bus"] for one in results)), dict(Counter(one["bytes"] for one in results))
    )
    for key in ("claims", "restarts", "doubts", "duration_s"):
        print(f"{key}:", round(sum(one[key] for one in results)))
    for key in ("timed_joins_ms", "rebuilds_ms"):
        print(key[:-3] + ":", sum(len(one[key]) for one in results))
    print("runs with a wrong, missing or late state:", sum(bool(one["wrong"]) for one in results))
    print("every member replica in step at the end:", sum(not one["owed_at_end"] for one in results))
    print("not so, with every computer a member (seed, seconds since the last view):", stuck)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--kestrel", "--draw", "--ledger", "--out"):
        parser.add_argument(name, type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--keep", action="store_true", help="the folders of the runs that fail")
    given = parser.parse_args()
    given.out.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(given.jobs) as pool, open(given.out / "results.jsonl", "w") as out:
        for one in pool.map(partial(fly, given), range(given.seed, given.seed + given.seeds)):
            print(json.dumps(one), file=out, flush=True)
    sum_up([json.loads(line) for line in (given.out / "results.jsonl").read_text().splitlines()])

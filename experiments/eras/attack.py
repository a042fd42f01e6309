#!/usr/bin/env python3
"""Restarts beside missing computers, with old, blank and full disks, and returns.

    attack.py PROGRAM FIRST_SEED SEEDS FOLDER

Prints a line for each run that breaks a promise, and counts those whose replicas end in step.
"""

import collections
import concurrent.futures
import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path


def table(row: dict) -> str:
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in row.items()) + "}"


def vehicle(draw: random.Random, computers: list[str]) -> str:
    hardware: dict = draw.choice(
        [
            {},
            {},
            {"disk_retention_s": 0.3},
            {"disk_sync_ms": 20},
            {"cross_link_mbit_s": 10},
            {"disk_sync_ms": 0},
        ]
    )
    nodes = [{"name": name, "role": "computer"} for name in computers] + [{"name": "radio"}]
    stream = {
        "name": "in",
        "sender": "radio",
        "class": "control",
        "bytes": 8,
        "period_ms": draw.choice([1, 5]),
    }
    state = {
        "name": "s",
        "replicas": computers,
        "bytes": 32,
        "inputs": ["in"],
        "class": "bulk",
        "every_ms": 500,
    }
    return (
        f"bound = {{crashes = {len(computers) // 2}}}\nhardware = {table(hardware)}\n"
        f"classes = {{control = 20, bulk = 200}}\nnode = [{', '.join(map(table, nodes))}]\n"
        f"stream = [{table(stream)}]\nstate = [{table(state)}]\n"
    )


def episode(draw: random.Random, computers: list[str], at: float, is_last: bool) -> list[dict]:
    """Every computer is whole at `at`. Only one disk is harmed, and never as the group restarts."""
    order = draw.sample(computers, len(computers))
    f = len(computers) // 2
    dead, (harmed, laggard) = order[: draw.randint(1, f)], order[-2:]
    faults: list[dict] = []

    def add(kind: str, when: float, **more: object) -> None:
        faults.append({"kind": kind, "at_ms": round(when, 3), **more})

    # So that the last messages are on as few disks as will do.
    for node in order[f + 1 : -1] if harmed in order[: f + 1] else [laggard] * draw.randint(0, 1):
        add(draw.choice(["sync_fail", "disk_full"]), at, node=node, for_ms=draw.uniform(100, 200))
    at += 100
    if (disk := draw.choice(["kept", "kept", "old", "empty"])) != "kept":
        add("crash", at, node=harmed, restart_after_ms=2, disk=disk)
        at += draw.uniform(130, 200)
    for _ in range(draw.choice([1, 1, 2, 4])):
        add("power_cycle", at, for_ms=5)
        for node in dead:
            add("crash", at + 5 + draw.choice([0.5, 0.5, 0.5, draw.uniform(0, 60)]), node=node)
        last, at = at, at + draw.choice([draw.uniform(60, 110), draw.uniform(260, 320)])
    if is_last and draw.random() < 0.5:
        return faults
    at = last + draw.choice([draw.uniform(66, 110), draw.uniform(260, 320), 600])
    add("restart", at) if draw.random() < 0.6 else add("power_cycle", at, for_ms=5)
    return faults


def play(program: str, seed: int, folder: Path) -> list[str]:
    draw = random.Random(seed)
    computers = [f"c{seat}" for seat in range(draw.choice([3, 3, 5]))]
    faults = [one for n in range(2) for one in episode(draw, computers, 300 + 2500 * n, n == 1)]
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "vehicle.toml").write_text(vehicle(draw, computers))
    (folder / "faults.toml").write_text(
        f"duration_s = 6\nseed = {seed}\nfault = [{', '.join(map(table, faults))}]"
    )
    command = [program, "run", "vehicle.toml", "faults.toml", "--in-process", "--out", "run"]
    environment = os.environ | {"KESTREL_INVARIANTS": "1"}
    shutil.rmtree(folder / "run", ignore_errors=True)
    done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True, check=False)
    if not (folder / "run/summary.json").exists():
        return [f"error {done.stderr.strip()[-150:]}"]
    summary = json.loads((folder / "run/summary.json").read_text())
    found = [name for name, promise in summary["promises"].items() if promise["verdict"] == "broken"]
    is_back = faults[-1]["kind"] != "crash"
    if not summary["states"][0]["in_step"]:
        found.append("waits with all back" if is_back else "waits")
    if found in ([], ["waits"]):
        shutil.rmtree(folder)
    return found + ([] if is_back else ["ends beside a dead one"])


def main() -> None:
    program, first, count, folder = (
        os.path.abspath(sys.argv[1]),
        int(sys.argv[2]),
        int(sys.argv[3]),
        sys.argv[4],
    )
    seeds = range(first, first + count)
    total: collections.Counter[str] = collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, found in zip(
            seeds, pool.map(lambda one: play(program, one, Path(folder, str(one))), seeds)
        ):
            total.update(found)
            if set(found) - {"waits", "ends beside a dead one"}:
                print(seed, found, flush=True)
    print(dict(total))


if __name__ == "__main__":
    main()

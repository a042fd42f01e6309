#!/usr/bin/env python3
"""Sorts runs that break Membership into kinds, from their records. See journal/stranded-members.md.

Give it folders that hold a vehicle.toml and a scenario.toml, as `kestrel campaign --no-shrink` saves them.
"""

import argparse
import json
import math
import re
import subprocess
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

Line = dict[str, Any]
ERA_JUMP = 1 << 20  # positions
STALL = 0.3  # of the removal limit, without a commit
HEAVY_NOISE = 0.2


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def longest_stall(trace: str, start: float, end: float) -> float:
    frames = (line.split() for line in trace.splitlines() if " commit " in line and "ERROR" not in line)
    commits = sorted(t for t in (float(frame[0]) for frame in frames) if start < t < end)
    return max(after - before for before, after in pairwise([start, *commits, end]))


def kind_of_late_removal(breach: Line, history: list[Line], trace: str, limit_us: float) -> str:
    node, failed_ms = re.findall(r"^(\S+) failed at ([\d.]+) ms", breach["what"])[0]
    failed, due = float(failed_ms) * 1000, breach["t"]
    views = sorted((line for line in history if line["ev"] == "view"), key=lambda view: view["t"])
    before = max((view["pos"] for view in views if view["t"] <= failed + 1), default=0)
    if next((view["pos"] for view in views if view["t"] > due), before) - before > ERA_JUMP:
        kind = "the group restarted"
    elif any(v["pos"] >= before and v["t"] <= due and node not in v["members"] for v in views):
        kind = "a member was behind"
    elif longest_stall(trace, failed, due) > STALL * limit_us:
        kind = "no round ended"
    else:
        kind = "the verdict was late"
    noisy = any(
        line.get("frame_error_rate", 0) >= HEAVY_NOISE
        and line["t"] < due
        and line.get("until", math.inf) > failed
        for line in history
    )
    return kind + (", in noise" if noisy else "")


def kind_of(kestrel: Path, folder: Path) -> str:
    vehicle = folder / "vehicle.toml"
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch) / "run"
        trace = output_of(
            kestrel, "run", vehicle, folder / "scenario.toml", "--in-process", "--trace", "--out", out
        )
        breaches = json.loads((out / "summary.json").read_text())["promises"]["membership"]["first"]
        lines = output_of(kestrel, "history", out, "--event", "fault,view").splitlines()
    if lost := [breach["check"] for breach in breaches if breach["check"] != "removal-time"]:
        return str(lost[0])
    if not breaches:
        return "passes"
    limit_us = tomllib.loads(vehicle.read_text()).get("bound", {}).get("removal_ms", 20) * 1000
    return kind_of_late_removal(breaches[0], [json.loads(line) for line in lines], trace, limit_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--kestrel", type=Path, default=Path(__file__).parents[1] / "build/release/kestrel")
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        kinds = list(pool.map(partial(kind_of, options.kestrel), options.folders))
    for folder, kind in zip(options.folders, kinds):
        print(f"{folder.name}: {kind}")
    for kind, count in Counter(kinds).most_common():
        print(f"{count:5} {kind}")


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Builds and measures the alternatives that journal/protocol-alternatives.md discusses.

Each is one or more patches against the commit below, named as in `no-hold` or `spread+no-mask`.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "bench"))

from capacity import ROOT, Table, as_toml, capacity  # noqa: E402
from protocols import (  # noqa: E402
    QUIET,
    SEEDS,
    edge_scenario,
    load,
    markdown,
    over_seeds,
    promises,
    read,
    worst_ms,
)

COMMIT = "d734107292a356919e63a7436a8076dddb63f268"
FIX = "no-first-poll"  # in every build, or the adversary finds that bug and little else
WORK = ROOT / "build/alternatives"
SOURCE = WORK / "source"
VEHICLES = ["kestrel-9", "loop-rates", "hot-senders"]
SEVEN_COMPUTERS = {"big-quorum", "no-leader"}
FAULT_FREE = SEVEN_COMPUTERS | {"witnesses"}
BOTH_BUSES: Table = {"duration_s": 5}


def run(*command: str | Path) -> None:
    subprocess.run(command, cwd=SOURCE, check=True, stdout=sys.stderr)


def build(variant: str, jobs: int) -> None:
    if not SOURCE.exists():
        subprocess.run(["git", "clone", "--quiet", ROOT, SOURCE], check=True)
    run("git", "checkout", "--quiet", "--force", COMMIT)
    for name in [FIX, *variant.split("+")]:
        if name != "default":
            run("git", "apply", HERE / f"{name}.patch")
    run("cmake", "--preset", "release", "--log-level=ERROR")
    run("cmake", "--build", "--preset", "release", "--target", "kestrel", f"-j{jobs}")
    shutil.copy(SOURCE / "build/release/kestrel", WORK / variant)


def vehicle_for(variant: str, name: str) -> Table:
    vehicle = read(SOURCE / f"vehicles/{name}.toml")
    if variant in SEVEN_COMPUTERS:
        for node in [node for node in vehicle["node"] if node["role"] != "computer"][-2:]:
            node["role"] = "computer"
    return vehicle


def adversary(kestrel: Path, vehicle: Table, *options: str) -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(as_toml(vehicle))
        file.flush()
        command = [str(kestrel), "adversary", file.name, "--climbs=8", "--steps=100", "--jobs=1", *options]
        output = subprocess.run(command, capture_output=True, text=True).stdout
    return f"{float(re.findall(r'([0-9.]+) us found', output)[0]) / 1000:.2f}"


def one_bus_row(variant: str, name: str) -> list[str]:
    kestrel, vehicle = WORK / variant, vehicle_for(variant, name)
    quiet = over_seeds(kestrel, "kestrel", vehicle, QUIET)
    overhead = load(quiet) - load(over_seeds(kestrel, "native", vehicle, QUIET))
    parts = " / ".join(f"{100 * load(quiet, purpose):.1f}" for purpose in ("order", "vote", "life_sign"))
    most = capacity(kestrel, "kestrel", vehicle, QUIET, SEEDS).messages_per_s
    row = [variant, f"{overhead:.1%}", parts, f"{most:,}", worst_ms(quiet), worst_ms(quiet, "telemetry")]
    if variant in FAULT_FREE:
        return [*row, "", "", "", promises(quiet)[1]]
    edge = over_seeds(kestrel, "kestrel", vehicle, edge_scenario(vehicle))
    found = [adversary(kestrel, vehicle, "--crashes=0"), adversary(kestrel, vehicle)]
    return [*row, worst_ms(edge, figure="max_latency_within_bound_us"), *found, promises(quiet + edge)[1]]


def zeros_row(variant: str, name: str) -> list[str]:
    kestrel, vehicle = WORK / variant, vehicle_for(variant, name)
    scenario = QUIET | {"payload": "zeros"}
    runs = over_seeds(kestrel, "kestrel", vehicle, scenario)
    most = capacity(kestrel, "kestrel", vehicle, scenario, SEEDS).messages_per_s
    return [variant, f"{load(runs, 'data'):.1%}", f"{load(runs):.1%}", f"{most:,}", worst_ms(runs)]


def two_bus_row(variant: str, name: str) -> list[str]:
    kestrel, vehicle = WORK / variant, vehicle_for(variant, name)
    runs = over_seeds(kestrel, "kestrel", vehicle, BOTH_BUSES)
    most = capacity(kestrel, "kestrel", vehicle, BOTH_BUSES, SEEDS, too_much=4).messages_per_s
    fault = {"kind": "link_down", "node": vehicle["node"][-1]["name"], "bus": "b", "at_ms": 100}
    cut = over_seeds(kestrel, "kestrel", vehicle, BOTH_BUSES | {"fault": [fault]})
    healthy = [f"{load(runs):.1%}", f"{most:,}", worst_ms(runs)]
    return [variant, *healthy, f"{load(cut):.1%}", worst_ms(cut), promises(runs + cut)[1]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    patches = sorted(patch.stem for patch in HERE.glob("*.patch") if patch.stem != FIX)
    parser.add_argument(
        "variants", nargs="*", default=["default", *patches, "data-as-life-sign+lean-life-sign"]
    )
    parser.add_argument("--vehicles", nargs="+", default=VEHICLES)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    for variant in options.variants:
        build(variant, options.jobs)
    tables = [
        (
            one_bus_row,
            options.variants,
            ["overhead", "order / votes / life-signs", "capacity", "attitude", "telemetry"]
            + ["edge", "adversary, k", "adversary, k and f", "broken"],
        ),
        (zeros_row, ["default", "no-mask"], ["data, all zeros", "bus load", "capacity", "attitude"]),
        (
            two_bus_row,
            ["default", "spread"],
            ["load, two buses", "capacity", "attitude", "load, one link cut", "attitude", "broken"],
        ),
    ]
    with ThreadPoolExecutor(options.jobs) as pool:
        pending = [
            ([name, *heads], [pool.submit(row, one, name) for one in variants if one in options.variants])
            for row, variants, heads in tables
            for name in options.vehicles
        ]
        for heads, rows in pending:
            if rows:
                print(markdown(heads, [row.result() for row in rows]), flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Sets the adversary on generated vehicles, and compares what it finds with the analysed bounds.

Exits 1 if it ever beats a bound. The scenarios that do are left in --keep.
"""

import argparse
import json
import re
import subprocess
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

KESTREL = Path(__file__).resolve().parents[1] / "build/release/kestrel"
NO_BOUND_US = 1e12


def kestrel(*arguments: object) -> str:
    result = subprocess.run([KESTREL, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode > 1:
        raise SystemExit(result.stderr)
    return result.stdout


def bounded_targets(vehicle: Path, one_bus_out: bool) -> set[str]:
    """There is nothing to beat in the others."""
    analysis = json.loads(kestrel("analyze", vehicle, "--json"))
    stream_key, removal_key = (
        ("one_bus_out_us", "removal_one_bus_out_us") if one_bus_out else ("worst_us", "removal_us")
    )
    worst = {"removal": analysis[removal_key]}
    for stream in analysis["streams"]:
        worst[stream["class"]] = max(worst.get(stream["class"], 0), stream[stream_key])
    return {name for name, time in worst.items() if time < NO_BOUND_US}


def attack(seed: int, options: argparse.Namespace) -> dict[str, float]:
    """Found over analysed, for each class that has streams and a bound, and for removal."""
    load = ["--load", options.load] if options.load else []
    text = kestrel("generate", "--shape", options.shape, "--seed", seed, *load)
    for key in ("omissions", "crashes"):
        if (most := getattr(options, key)) is not None:
            text = re.sub(
                rf"(?m)^{key} = .*", f"{key} = {min(most, tomllib.loads(text)['bound'][key])}", text
            )
    vehicle = options.keep / f"vehicle-{seed}.toml"
    vehicle.write_text(text)
    targets = {stream["class"]: ["--class", stream["class"]] for stream in tomllib.loads(text)["stream"]}
    effort = ["--jobs", 1, "--climbs", options.climbs, "--steps", options.steps]
    effort += ["--one-bus-out"] if options.one_bus_out else []
    bounded = bounded_targets(vehicle, options.one_bus_out)
    ratios = {}
    for name, target in (targets | {"removal": ["--removal"]}).items():
        if name not in bounded or (options.only and name not in options.only):
            continue
        scenario = kestrel("adversary", vehicle, *target, *effort)
        found, analysed = map(float, re.findall(r"(\S+) us", scenario.splitlines()[0]))
        if found > analysed:
            (options.keep / f"vehicle-{seed}-{name}.toml").write_text(scenario)
            print(f"seed {seed}, {name}: {found} us beats {analysed} us", flush=True)
        if found > 0:
            ratios[name] = found / analysed
    if all(ratio <= 1 for ratio in ratios.values()):
        vehicle.unlink()
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vehicles", type=int, default=100)
    parser.add_argument("--first", type=int, default=1, help="the first vehicle's seed")
    parser.add_argument("--shape", default="random")
    parser.add_argument("--load", type=float, help="in place of the shape's own")
    parser.add_argument("--only", nargs="*", help="classes, or removal")
    parser.add_argument("--omissions", type=int, help="declare no more than this")
    parser.add_argument("--crashes", type=int, help="declare no more than this")
    parser.add_argument("--one-bus-out", action="store_true")
    parser.add_argument("--climbs", type=int, default=4)
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, default=Path("runs/soundness"))
    options = parser.parse_args()
    options.keep.mkdir(parents=True, exist_ok=True)

    by_target = defaultdict(list)
    seeds = range(options.first, options.first + options.vehicles)
    with ThreadPoolExecutor(options.jobs) as pool:
        for ratios in pool.map(lambda seed: attack(seed, options), seeds):
            for name, ratio in ratios.items():
                by_target[name].append(ratio)
    print("| target | vehicles with a bound | bound beaten | found / analysed: median | most |")
    print("| --- | --- | --- | --- | --- |")
    for name, each in by_target.items():
        print(f"| {name} | {len(each)} | {sum(r > 1 for r in each)} | {median(each):.2f} | {max(each):.2f} |")
    raise SystemExit(any(max(each) > 1 for each in by_target.values()))


if __name__ == "__main__":
    main()

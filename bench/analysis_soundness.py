#!/usr/bin/python3
"""Counts the generated vehicles that the analysis proves, and sets the adversary on their bounds.

Exits 1 if it ever beats a bound. The vehicles and scenarios that do are left in --keep.
"""

import argparse
import json
import re
import subprocess
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

KESTREL = Path(__file__).resolve().parents[1] / "build/release/kestrel"
NO_BOUND_US = 1e12


@dataclass
class Outcome:
    obstacle: str  # the first class that is not proved, or "removal"; empty if all are
    ratios: dict[str, float] = field(default_factory=dict)  # found over analysed


def kestrel(*arguments: object) -> str:
    result = subprocess.run([KESTREL, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode not in (0, 1):
        raise SystemExit(f"kestrel {arguments}: status {result.returncode}\n{result.stderr}")
    return result.stdout


def generate(seed: int, options: argparse.Namespace) -> str:
    """The vehicle declares at least the faults that are asked for, and with --declare no more."""
    load = ["--load", options.load] if options.load else []
    text = kestrel("generate", "--shape", options.shape, "--seed", seed, *load)
    for key, declared in tomllib.loads(text)["bound"].items():
        if (asked := getattr(options, key, None)) is not None:
            value = asked if options.declare else max(asked, declared)
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text, count=1)
    for name, deadline in tomllib.loads(text)["classes"].items():
        text = re.sub(rf"(?m)^{name} = .*", f"{name} = {deadline * options.stretch}", text, count=1)
    return text


def narrowing(options: argparse.Namespace) -> list[object]:
    arguments: list[object] = ["--one-bus-out"] if options.one_bus_out else []
    for key in ("omissions", "crashes", "faults"):
        if (value := getattr(options, key)) is not None:
            arguments += [f"--{key}", value]
    return arguments


def attack(seed: int, options: argparse.Namespace) -> Outcome:
    vehicle = options.keep / f"vehicle-{seed}.toml"
    vehicle.write_text(generate(seed, options))
    analysis = json.loads(kestrel("analyze", vehicle, "--json", *narrowing(options)))
    streams = sorted(analysis["streams"], key=lambda stream: stream["deadline_us"])
    missed = [stream["class"] for stream in streams if stream["worst_us"] > stream["deadline_us"]]
    outcome = Outcome("" if analysis["schedulable"] else (missed + ["removal"])[0])
    bounds = {"removal": analysis["removal_us"]}
    for stream in streams:
        bounds[stream["class"]] = max(bounds.get(stream["class"], 0), stream["worst_us"])

    effort = ["--jobs", 1, "--climbs", options.climbs, "--steps", options.steps, "--seed", options.seed]
    for name, bound in bounds.items():
        spared = (options.only and name not in options.only) or (options.proved_only and outcome.obstacle)
        if bound >= NO_BOUND_US or spared or options.climbs == 0:
            continue
        target = ["--removal"] if name == "removal" else ["--class", name]
        scenario = kestrel("adversary", vehicle, *target, *effort, *narrowing(options))
        found = float(scenario.split()[2])
        if found > bound:
            (options.keep / f"vehicle-{seed}-{name}.toml").write_text(scenario)
            print(f"seed {seed}, {name}: {found} us beats {bound} us", flush=True)
        if found > 0:
            outcome.ratios[name] = found / bound
    if all(ratio <= 1 for ratio in outcome.ratios.values()):
        vehicle.unlink()
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vehicles", type=int, default=200)
    parser.add_argument("--first", type=int, default=1, help="the first vehicle's seed")
    parser.add_argument("--shape", default="random")
    parser.add_argument("--load", type=float, help="in place of the shape's own")
    parser.add_argument("--stretch", type=float, default=1, help="multiplies every deadline")
    parser.add_argument("--only", nargs="*", help="attack these classes, or removal")
    parser.add_argument("--proved-only", action="store_true", help="attack only vehicles that are proved")
    parser.add_argument("--omissions", type=int, help="as for kestrel analyze")
    parser.add_argument("--crashes", type=int, help="as for kestrel analyze")
    parser.add_argument("--faults", help="as for kestrel analyze")
    parser.add_argument("--one-bus-out", action="store_true")
    parser.add_argument("--declare", action="store_true", help="plan for --omissions and --crashes too")
    parser.add_argument("--climbs", type=int, default=8, help="0 only counts")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1, help="the adversary's")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--keep", type=Path, default=Path("runs/soundness"))
    options = parser.parse_args()
    options.keep.mkdir(parents=True, exist_ok=True)

    seeds = range(options.first, options.first + options.vehicles)
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(lambda seed: attack(seed, options), seeds))
    obstacles = Counter(outcome.obstacle for outcome in outcomes)
    print(
        f"{obstacles.pop('', 0)} of {len(outcomes)} vehicles are proved. First to fail: {dict(obstacles)}\n"
    )
    by_target = defaultdict(list)
    for outcome in outcomes:
        for name, ratio in outcome.ratios.items():
            by_target[name].append(ratio)
    print("| target | vehicles attacked | bound beaten | found / analysed: median | most |")
    print("| --- | --- | --- | --- | --- |")
    for name, each in by_target.items():
        print(f"| {name} | {len(each)} | {sum(r > 1 for r in each)} | {median(each):.2f} | {max(each):.2f} |")
    raise SystemExit(any(max(each) > 1 for each in by_target.values()))


if __name__ == "__main__":
    main()

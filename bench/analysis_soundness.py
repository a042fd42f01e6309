#!/usr/bin/python3
"""Counts the generated vehicles that the analysis proves, and sets the adversary on the bounds.

Every class and the removal of each vehicle get one search in each round. In every second round the slower
streams are released together, and the sporadic ones at their least gaps, since drawn phases seldom are.
Exits 1 if a search beats a bound, or breaks a promise of a proved vehicle. Those inputs are left in --keep.
"""

import argparse
import json
import random
import resource
import subprocess
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from capacity import ROOT, Table, as_toml

URGENT_BITS = 5_000
PILE_UP_BITS = (18_000, 40_000)  # late enough for a removal to end there


@dataclass(frozen=True)
class Search:
    name: str
    vehicle: Table
    target: str  # a class, or "removal"
    round: int


@dataclass(frozen=True)
class Outcome:
    ratio: float  # found over analysed
    failed: bool


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.narrowing = ["--faults", options.faults]

    def kestrel(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([self.options.kestrel, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode not in (0, 1):
            raise SystemExit(f"kestrel {arguments}: status {result.returncode}\n{result.stderr}")
        return result

    def write(self, name: str, vehicle: Table) -> Path:
        path: Path = self.options.keep / f"{name}.toml"
        path.write_text(as_toml(vehicle))
        return path

    def obstacle(self, name: str, vehicle: Table) -> str:
        """The first class that is not proved, or "removal"; empty if all are."""
        path = self.write(name, vehicle)
        analysis = json.loads(self.kestrel("analyze", path, "--json", *self.narrowing).stdout)
        path.unlink()
        streams = sorted(analysis["streams"], key=lambda stream: stream["deadline_us"])
        missed = [stream["class"] for stream in streams if stream["worst_us"] > stream["deadline_us"]]
        return "" if analysis["schedulable"] else (missed + ["removal"])[0]

    def generated(self, seed: int) -> tuple[str, Table, str]:
        vehicle = tomllib.loads(self.kestrel("generate", "--shape", "random", "--seed", seed).stdout)
        return f"generated-{seed}", vehicle, self.obstacle(f"generated-{seed}", vehicle)

    def attack(self, search: Search) -> Outcome:
        name = f"{search.name}-{search.target}-{search.round}"
        vehicle = piled_up(search.vehicle, random.Random(name)) if search.round % 2 else search.vehicle
        path = self.write(name, vehicle)
        target = ["--removal"] if search.target == "removal" else ["--class", search.target]
        climbs = ["--climbs", self.options.climbs, "--first-climb", search.round // 2 * self.options.climbs]
        effort = [*climbs, "--steps", self.options.steps, "--seed", self.options.seed, "--jobs", 1]
        result = self.kestrel("adversary", path, *target, *effort, *self.narrowing)
        words = result.stdout.split()
        failed = "beats a bound" in result.stderr or (
            "breaks a promise" in result.stderr and not self.obstacle(f"{name}-again", vehicle)
        )
        if failed:
            path.with_suffix(".txt").write_text(result.stderr)
            print(name, *(line for line in result.stderr.splitlines() if line.startswith("This")), flush=True)
        else:
            path.unlink()
        return Outcome(float(words[2]) / float(words[5]), failed)


def piled_up(vehicle: Table, draw: random.Random) -> Table:
    bit_ms = 1000 / vehicle.get("bitrate", 1e6)
    instant = draw.uniform(*PILE_UP_BITS) * bit_ms
    streams = [dict(stream) for stream in vehicle["stream"]]
    for stream in streams:
        if "min_gap_ms" in stream:
            stream["period_ms"] = min(stream["period_ms"], round(stream["min_gap_ms"] * 1.02, 4))
        elif vehicle["classes"][stream["class"]] >= URGENT_BITS * bit_ms:
            stream["offset_ms"] = round(instant % stream["period_ms"], 4)
    return {key: value for key, value in vehicle.items() if key != "chain"} | {"stream": streams}


def searches_of(vehicles: dict[str, Table], rounds: int) -> list[Search]:
    return [
        Search(name, vehicle, target, number)
        for number in range(rounds)
        for name, vehicle in vehicles.items()
        for target in [*dict.fromkeys(stream["class"] for stream in vehicle["stream"]), "removal"]
    ]


def print_table(searches: list[Search], outcomes: list[Outcome]) -> None:
    by_target = defaultdict(list)
    for search, outcome in zip(searches, outcomes):
        by_target[search.target].append(outcome)
    print("| target | searches | failed | found / analysed: median | most |\n| --- | --- | --- | --- | --- |")
    for name, each in by_target.items():
        ratios, failed = [one.ratio for one in each], sum(one.failed for one in each)
        print(f"| {name} | {len(each)} | {failed} | {median(ratios):.2f} | {max(ratios):.3f} |")
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"\n{(usage.ru_utime + usage.ru_stime) / 3600:.2f} core-hours")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("vehicle", type=Path, nargs="*", help="attack these, in place of generated ones")
    parser.add_argument("--generated", type=int, default=200, help="vehicles to count")
    parser.add_argument("--first", type=int, default=1, help="the first one's seed")
    parser.add_argument("--proved", type=int, default=50, help="attack so many of them")
    parser.add_argument("--faults", default="crashes", help="the model, at each vehicle's own k and f")
    parser.add_argument("--rounds", type=int, default=2, help="0 only counts")
    parser.add_argument("--climbs", type=int, default=8, help="in a search")
    parser.add_argument("--steps", type=int, default=400, help="in a climb")
    parser.add_argument("--seed", type=int, default=1, help="the adversary's")
    parser.add_argument("--shard", default="1/1", help="I/N: make only this part of the searches")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--kestrel", type=absolute, default=ROOT / "build/release/kestrel")
    parser.add_argument("--keep", type=Path, default=Path("runs/soundness"))
    return parser.parse_args()


def absolute(path: str) -> Path:
    return Path(path).resolve()


def main() -> None:
    options = parse_options()
    options.keep.mkdir(parents=True, exist_ok=True)
    bench = Bench(options)
    vehicles = {path.stem: tomllib.loads(path.read_text()) for path in options.vehicle}
    with ThreadPoolExecutor(options.jobs) as pool:
        if not vehicles:
            made = list(pool.map(bench.generated, range(options.first, options.first + options.generated)))
            obstacles = Counter(obstacle for _, _, obstacle in made)
            print(f"{obstacles.pop('', 0)} of {len(made)} are proved. First to fail: {dict(obstacles)}\n")
            proved = [(name, vehicle) for name, vehicle, obstacle in made if not obstacle]
            vehicles = dict(proved[: options.proved])
        shard, shards = map(int, options.shard.split("/"))
        searches = searches_of(vehicles, options.rounds)
        random.Random(0).shuffle(searches)  # the slow targets are shared evenly
        searches = searches[shard - 1 :: shards]
        outcomes = list(pool.map(bench.attack, searches))
    if searches:
        print_table(searches, outcomes)
    raise SystemExit(any(outcome.failed for outcome in outcomes))


if __name__ == "__main__":
    main()

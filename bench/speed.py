#!/usr/bin/python3
"""Measures the simulator's speed, memory and lag, for the figures in docs/speed.md."""

import argparse
import itertools
import json
import os
import resource
import shutil
import subprocess
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

from capacity import as_toml

ROOT = Path(__file__).resolve().parents[1]
KESTREL_9 = ROOT / "vehicles/kestrel-9.toml"
MISSION = ROOT / "scenarios/mission.toml"


@dataclass
class Bench:
    binary: Path
    out: Path

    def start(self, cores: int, *arguments: object) -> subprocess.Popen[bytes]:
        allowed = sorted(os.sched_getaffinity(0))
        if cores > len(allowed):
            raise SystemExit(f"this needs {cores} cores, and there are {len(allowed)}")
        return subprocess.Popen(
            [self.binary, *map(str, arguments)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: os.sched_setaffinity(0, allowed[-cores:]),
        )

    def seconds(self, cores: int, *arguments: object) -> float:
        """Wall time, start-up included."""
        began = time.monotonic()
        status = self.start(cores, *arguments).wait()
        if status not in (0, 1):
            print(f"  (exit status {status} from {' '.join(map(str, arguments))})")
        return time.monotonic() - began

    def run(self, cores: int, *arguments: object) -> dict[str, Any]:
        """The summary, with `speed` as a multiple of real time."""
        shutil.rmtree(self.out, ignore_errors=True)
        wall = self.seconds(cores, *arguments, "--out", self.out)
        summary: dict[str, Any] = json.loads((self.out / "summary.json").read_text())
        if summary["violations"] or summary.get("program_failures"):
            failures = len(summary.get("program_failures") or [])
            print(f"  (the next has {summary['violations']} violations and {failures} failed programs)")
        return {**summary, "speed": summary["simulated_s"] / wall}


def one_vehicle(bench: Bench) -> Iterator[str]:
    switches = resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw
    run = bench.run(1, "run", KESTREL_9, MISSION)
    counts = {**run["counters"], "switches": resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw - switches}
    rates = [
        f"{counts.get(name, 0) / run['simulated_s']:.0f} {name}" for name in ("wakes", "switches", "syncs")
    ]
    yield f"processes, one core: {run['speed']:.2f}x ({', '.join(rates)} a vehicle-second)"
    yield f"in-process, one core: {bench.run(1, 'run', KESTREL_9, MISSION, '--in-process')['speed']:.1f}x"


def several_cores(bench: Bench) -> Iterator[str]:
    for cores in 2, 3, 4:
        apart = bench.run(cores, "run", KESTREL_9, MISSION)["speed"]
        together = bench.run(cores, "run", KESTREL_9, MISSION, "--in-process")["speed"]
        yield f"{cores} cores: processes {apart:.1f}x, in-process {together:.1f}x"


def adversary(bench: Bench) -> Iterator[str]:
    wall = bench.seconds(1, "adversary", KESTREL_9, "--climbs", 2, "--steps", 200, "--jobs", 1)
    yield f"adversary, 2 climbs of 200 steps, one core: {wall:.2f} s"


def fleets(bench: Bench) -> Iterator[str]:
    for vehicles, cores in ((20, 8), (20, 4)):
        run = bench.run(cores, "fleet", KESTREL_9, MISSION, "--vehicles", vehicles)
        yield f"{vehicles} vehicles, {cores} cores: {run['speed']:.2f}x"


def large_fleet(bench: Bench) -> Iterator[str]:
    run = bench.run(32, "fleet", KESTREL_9, MISSION, "--vehicles", 160)
    yield f"160 vehicles, 32 cores: {run['speed']:.2f}x"


def lag(bench: Bench) -> Iterator[str]:
    for cores in (8, 20):
        run = bench.run(cores, "fleet", KESTREL_9, MISSION, "--vehicles", 20, "--realtime", "--duration", 60)
        lags = [f"{name} {run['counters'][f'lag_{name}_us'] / 1000:.1f}" for name in ("p50", "p99", "max")]
        yield f"lag in the worst of 20 paced vehicles, {cores} cores: {', '.join(lags)} ms"


def set_size_mb(pid: int) -> float:
    """Proportional set size of a process and all that it started."""
    try:
        rollup = Path(f"/proc/{pid}/smaps_rollup").read_text()
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    own = sum(int(line.split()[1]) for line in rollup.splitlines() if line.startswith("Pss:"))
    return own * 1024 / 1e6 + sum(set_size_mb(int(child)) for child in children)


def memory(bench: Bench, duration: int = 60) -> Iterator[str]:
    process = bench.start(1, "run", KESTREL_9, MISSION, "--duration", duration, "--out", bench.out)
    sizes = []
    while process.poll() is None:
        sizes.append(set_size_mb(process.pid))
        time.sleep(0.5)
    fifths = [max(sizes[i * len(sizes) // 5 : (i + 1) * len(sizes) // 5]) for i in range(5)]
    yield f"memory in each fifth of {duration} s: {', '.join(f'{size:.1f}' for size in fifths)} MB"
    yield f"record: {(bench.out / 'record.kr').stat().st_size / duration / 1e6:.3f} MB a vehicle-second"


def memory_hour(bench: Bench) -> Iterator[str]:
    return memory(bench, 3600)


def readers(bench: Bench) -> Iterator[str]:
    for duration in (10, 100):
        bench.run(1, "run", KESTREL_9, MISSION, "--in-process", "--duration", duration)
        speeds = [
            f"{name} {duration / bench.seconds(1, name, bench.out):.0f}x"
            for name in ("check", "history", "log")
        ]
        yield f"reading {duration} s: {', '.join(speeds)}"


def other_loads(bench: Bench) -> Iterator[str]:
    cases = {name: [KESTREL_9, ROOT / f"scenarios/{name}.toml"] for name in ("storm", "one-bus-edge")}
    cases |= {file.stem: [file] for file in sorted(ROOT.glob("vehicles/*.toml"))}
    for name, files in cases.items():
        apart = bench.run(1, "run", *files, "--duration", 10)
        together = bench.run(1, "run", *files, "--duration", 10, "--in-process")
        wakes = apart["counters"]["wakes"] / apart["simulated_s"]
        speeds = f"processes {apart['speed']:.1f}x, in-process {together['speed']:.1f}x"
        yield f"{name}: {speeds}, {wakes:.0f} wakes/s"


def programs(bench: Bench) -> Iterator[str]:
    """Kestrel-9 with a program at every node."""
    os.environ["PYTHONPATH"] = str(bench.binary.parent / "python")
    vehicle = bench.out.with_name("programs.toml")
    commands: dict[str, list[object]] = {
        "C++": [bench.binary.parent / "traffic"],
        "reacting C++": [bench.binary.parent / "traffic", "reacts"],
        "Python": [ROOT / "bench/traffic.py", KESTREL_9],
    }
    for language, command in commands.items():
        line = f"program = {json.dumps(list(map(str, command)))}"
        vehicle.write_text(KESTREL_9.read_text().replace("[[node]]", f"[[node]]\n{line}"))
        one, four = (bench.run(cores, "run", vehicle, MISSION)["speed"] for cores in (1, 4))
        yield f"{language} programs: one core {one:.2f}x, four {four:.2f}x"


def hard_loads(bench: Bench) -> Iterator[str]:
    yield f"storm, processes: {bench.run(1, 'run', KESTREL_9, ROOT / 'scenarios/storm.toml')['speed']:.2f}x"
    for name in ("hot-senders", "sporadic"):
        run = bench.run(1, "run", ROOT / f"vehicles/{name}.toml", "--duration", 10)
        yield f"{name}, processes: {run['speed']:.2f}x"


def campaign(bench: Bench) -> Iterator[str]:
    shutil.rmtree(bench.out, ignore_errors=True)
    wall = bench.seconds(4, "campaign", "--seeds", 200, "--no-shrink", "--out", bench.out)
    failed = json.loads((bench.out / "summary.json").read_text())["failed_runs"]
    yield f"campaign of 200, 4 cores: {wall:.2f} s, {failed} failed"


def many_streams(bench: Bench) -> Iterator[str]:
    """Kestrel-9's nodes and attitude streams, and slow ones to make 2,000."""
    declared = tomllib.loads(KESTREL_9.read_text())
    streams = [stream for stream in declared["stream"] if stream["class"] == "attitude"]
    for index, node in zip(range(2000 - len(streams)), itertools.cycle(declared["node"])):
        name, period = ("telemetry", 250) if index % 10 == 0 else ("bulk", 1000)
        sender = {"name": f"s{index}", "sender": node["name"]}
        streams.append(sender | {"class": name, "bytes": 1 + index % 8, "period_ms": period})
    vehicle = bench.out.with_name("many.toml")
    vehicle.write_text(as_toml(declared | {"stream": streams}))
    yield f"2,000 streams, run: {bench.run(1, 'run', vehicle, '--duration', 10)['speed']:.2f}x"
    yield f"2,000 streams, analyze: {bench.seconds(1, 'analyze', vehicle):.2f} s"


PARTS = {
    "one": one_vehicle,
    "several-cores": several_cores,
    "adversary": adversary,
    "fleets": fleets,
    "large-fleet": large_fleet,
    "lag": lag,
    "memory": memory,
    "memory-hour": memory_hour,
    "readers": readers,
    "other-loads": other_loads,
    "programs": programs,
    "hard-loads": hard_loads,
    "campaign": campaign,
    "many-streams": many_streams,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--binary", type=Path, default=ROOT / "build/release/kestrel")
    arguments = parser.parse_args()
    # Beside the build, because /tmp may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=arguments.binary.parent) as scratch:
        bench = Bench(arguments.binary.resolve(), Path(scratch) / "run")
        for part in arguments.parts:
            for line in PARTS[part](bench):  # type: ignore[operator]
                print(line, flush=True)


if __name__ == "__main__":
    main()

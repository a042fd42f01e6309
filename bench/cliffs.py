#!/usr/bin/python3
"""Times the inputs that the simulator finds hardest, on one core, for docs/speed.md.

Each build needs the targets kestrel and kestrel_api. Several take turns, and are compared with the first.
"""

import argparse
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from capacity import Table, as_toml

ROOT = Path(__file__).resolve().parents[1]
MISSION = tomllib.loads((ROOT / "scenarios/mission.toml").read_text())


@dataclass
class Bench:
    build: Path
    folder: Path

    def kestrel(self, *arguments: object) -> tuple[float, float]:
        """The processor seconds of all its processes, and the megabytes of the largest."""
        child = subprocess.Popen(
            [self.build / "kestrel", *map(str, arguments)],
            cwd=self.folder,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: os.sched_setaffinity(0, [max(os.sched_getaffinity(0))]),
        )
        _, status, used = os.wait4(child.pid, 0)
        if os.waitstatus_to_exitcode(status) not in (0, 1):
            raise SystemExit(f"{self.build}/kestrel failed with {arguments}")
        return used.ru_utime + used.ru_stime, used.ru_maxrss * 1024 / 1e6

    def run(self, vehicle: Table, scenario: Table, seconds: float, *more: str) -> tuple[float, float]:
        (self.folder / "vehicle.toml").write_text(as_toml(vehicle))
        (self.folder / "scenario.toml").write_text(as_toml(scenario))
        if "--resume" not in more:
            shutil.rmtree(self.folder / "run", ignore_errors=True)
        return self.kestrel(
            "run", "vehicle.toml", "scenario.toml", "--duration", seconds, "--out", "run", *more
        )

    def program(self, name: str) -> str:
        if not (made := self.folder / name).exists():
            finding = os.environ | {"PKG_CONFIG_PATH": str(self.build)}
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "kestrel"], env=finding)
            subprocess.run(["cc", "-O2", ROOT / f"bench/{name}.c", "-o", made, *flags.split()], check=True)
        return str(made)


def shipped(name: str) -> Table:
    return tomllib.loads((ROOT / f"vehicles/{name}.toml").read_text())


def many_streams(seed: int, nodes: int, computers: int, rate: int, sizes: list[int], **more: int) -> Table:
    """With 2,000 streams, whose periods all differ, and `rate` messages a second."""
    draw = random.Random(seed)
    streams = [
        {
            "name": f"s{i}",
            "sender": f"n{i % nodes}",
            "class": "fast" if i < 20 else "slow",
            "bytes": draw.choice(sizes),
            "period_ms": round(2e6 / rate * draw.uniform(0.8, 1.25), 3),
        }
        for i in range(2000)
    ]
    return {
        "bound": {"crashes": (computers - 1) // 2},
        "classes": {"fast": 10, "slow": 500},
        "node": [{"name": f"n{i}", "role": "computer" if i < computers else "sensor"} for i in range(nodes)],
        "stream": streams,
        **more,
    }


def with_programs(vehicle: Table, *program: str) -> Table:
    senders = {stream["sender"] for stream in vehicle["stream"] if stream["bytes"] <= 8}
    nodes = [
        node | {"program": list(program)} if node["name"] in senders else node for node in vehicle["node"]
    ]
    return vehicle | {"node": nodes}


def start(bench: Bench, seed: int, programs: bool = False) -> float:
    vehicle = many_streams(seed, 48, 5, 5000, [4, 8])
    return bench.run(
        with_programs(vehicle, bench.program("digest")) if programs else vehicle, {"seed": seed}, 0.01
    )[0]


def report(bench: Bench, seed: int) -> float:
    start(bench, seed)
    return bench.kestrel("report", "run")[0]


def plant(bench: Bench, seed: int, *words: str) -> float:
    vehicle = with_programs(shipped("kestrel-9"), bench.program("plant_node"), *words)
    outputs = [f"x{i}" for i in range(12)]
    vehicle["plant"] = {
        "program": [bench.program("plant")],
        "step_ms": 1,
        "inputs": ["u"],
        "outputs": outputs,
    }
    return bench.run(vehicle, MISSION | {"seed": seed}, 5)[0]


def fd_memory(bench: Bench, seed: int) -> float:
    return bench.run(many_streams(seed, 8, 3, 1200, [256], data_bitrate=8_000_000), {"seed": seed}, 0.5)[1]


def resume(bench: Bench, seed: int, parts: int) -> float:
    """Of the last. The earlier parts are flown only once."""
    earlier = bench.folder / f"parts-{parts}"
    fly = partial(bench.run, shipped("six-nodes"), {"seed": seed}, 0.05)
    if not earlier.exists():
        for part in range(parts):
            fly(*["--resume"][:part])
        shutil.copytree(bench.folder / "run", earlier)
    shutil.rmtree(bench.folder / "run")
    shutil.copytree(earlier, bench.folder / "run")
    return fly("--resume")[0]


def noise(bench: Bench, seed: int, bus: str, rate: float, **more: int) -> float:
    faults = [{"kind": "noise", "bus": bus, "frame_error_rate": rate}]
    return bench.run(shipped("kestrel-9") | more, {"seed": seed, "fault": faults}, 2)[0]


def mission(bench: Bench, seed: int, *more: str) -> float:
    return bench.run(shipped("kestrel-9"), MISSION | {"seed": seed}, 10, *more)[0]


CASES: dict[str, tuple[Callable[[Bench, int], float], str]] = {
    "start": (start, "s"),
    "start-programs": (partial(start, programs=True), "s"),
    "report": (report, "s"),
    "plant": (plant, "s"),
    "plant-reacting": (lambda bench, seed: plant(bench, seed, "reacts"), "s"),
    "fd-memory": (fd_memory, "MB"),
    "resume-1": (partial(resume, parts=1), "s"),
    "resume-32": (partial(resume, parts=32), "s"),
    "noise-one-bus": (partial(noise, bus="a", rate=0.3), "s"),
    "noise-both": (partial(noise, bus="both", rate=0.5), "s"),
    "noise-fd": (partial(noise, bus="a", rate=0.3, data_bitrate=4_000_000), "s"),
    "mission": (mission, "s"),
    "mission-in-process": (lambda bench, seed: mission(bench, seed, "--in-process"), "s"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help=f"of {', '.join(CASES)} (default: all)")
    parser.add_argument("--build", type=Path, action="append", help="a folder (default: build/release)")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    # Beside the build, because /tmp may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=ROOT / "build") as scratch:
        builds = options.build or [ROOT / "build/release"]
        benches = [Bench(build.resolve(), Path(tempfile.mkdtemp(dir=scratch))) for build in builds]
        for name in options.cases:
            case, unit = CASES[name]
            rounds = [[case(bench, options.seed) for bench in benches] for _ in range(options.repeats)]
            cells = []
            for figures in zip(*rounds):
                cells.append(
                    f"{statistics.median(figures):.3g} {unit} ({min(figures):.3g} to {max(figures):.3g})"
                )
                if len(cells) > 1:
                    cells[-1] += f", gain {statistics.median(a[0] / b for a, b in zip(rounds, figures)):.2f}"
            print(f"{name}: {'; '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()

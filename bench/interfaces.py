#!/usr/bin/python3
"""Times each way of attaching to the simulator, on inputs that it was not tuned to, for docs/speed.md."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

from c_speed import processor_seconds
from capacity import as_toml

ROOT = Path(__file__).resolve().parents[1]
FAULTS = ROOT / "scenarios/any-vehicle.toml"


@dataclass
class Case:
    name: str
    folder: Path
    arguments: list[Any]


def printed(folder: Path, *command: Any) -> str:
    return subprocess.check_output(list(map(str, command)), cwd=folder, text=True)


def compile_c(source: Path, folder: Path) -> None:
    flags = printed(folder, "pkg-config", "--cflags", "--libs", "kestrel").split()
    printed(folder, "cc", "-O3", source, "-o", source.stem, *flags)


def flight(name: str, folder: Path, vehicle: Any, seconds: float, *more: Any) -> Case:
    return Case(name, folder, ["run", vehicle, *more, "--duration", seconds])


def generated(folder: Path, seed: int) -> Iterator[Case]:
    def draw(shape: str) -> Path:
        file = folder / f"{shape}.toml"
        file.write_text(printed(folder, "kestrel", "generate", "--shape", shape, "--seed", seed))
        return file

    for shape in "fd", "stock", "nodes-3":
        yield flight(shape, folder, draw(shape), 10, FAULTS)
    plain = draw("loop-rates")
    yield flight("no-programs", folder, plain, 5, FAULTS)
    compile_c(ROOT / "bench/digest.c", folder)
    programs: dict[str, list[Any]] = {
        "c": [folder / "digest", "timed"],
        "c-reacting": [folder / "digest"],
        "c++": ["traffic"],
        "python": [ROOT / "bench/traffic.py", plain],
    }
    for name, program in programs.items():
        vehicle = tomllib.loads(plain.read_text())
        senders = {stream["sender"] for stream in vehicle["stream"] if stream["bytes"] <= 8}
        for node in vehicle["node"]:
            if node["name"] in senders:
                node["program"] = list(map(str, program))
        (folder / f"{name}.toml").write_text(as_toml(vehicle))
        yield flight(name, folder, f"{name}.toml", 5, FAULTS)


def examples(folder: Path, seed: int) -> Iterator[Case]:
    shutil.copytree(ROOT / "examples", folder, dirs_exist_ok=True)
    tank, loop = folder / "c", folder / "closed_loop"
    (tank / "streams.h").write_text(printed(tank, "kestrel", "plan", "vehicle.toml", "--c"))
    for source in tank.glob("*.c"):
        compile_c(source, tank)
    scripted = (loop / "vehicle.toml").read_text().replace('"closed-loop", "body"', '"./body.py"')
    (loop / "scripted.toml").write_text(scripted)
    yield flight("c-plant", tank, "vehicle.toml", 60)
    yield flight("c++-plant", loop, "vehicle.toml", 20)
    yield flight("python-plant", loop, "scripted.toml", 20)
    yield flight("gateways", folder, ROOT / "tests/system/devices/pair.toml", 60, FAULTS)
    yield flight("cross-link", folder / "cross_link", "vehicle.toml", 20, "swaps.toml")
    yield flight("state", folder / "state", "vehicle.toml", 30, "faults.toml")
    for name, example in ("c", "c"), ("c++", "closed_loop"), ("python", "python"):
        arguments = ["campaign", "vehicle.toml", "--seeds", 10, "--seed", seed, "--no-shrink"]
        yield Case(f"{name}-campaign", folder / example, arguments)


def measure(case: Case) -> str:
    out = case.folder / "out"
    shutil.rmtree(out, ignore_errors=True)
    command = ["kestrel", *map(str, case.arguments), "--out", str(out)]
    began, used = time.monotonic(), processor_seconds()
    ended = subprocess.run(command, cwd=case.folder, capture_output=True, text=True)
    wall, used = time.monotonic() - began, processor_seconds() - used
    if ended.returncode not in (0, 1):
        return f"{case.name}: {ended.stderr.strip()}"
    summary = json.loads((out / "summary.json").read_text())
    text = f"{case.name}: {wall:.2f} s, {used:.2f} of the processor"
    if case.arguments[0] == "run":
        counts = summary["counters"]
        text += f", {summary['simulated_s'] / wall:.1f}x, {counts['wakes']} turns, {counts['events']} events"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="by default, all")
    parser.add_argument("--build", type=Path, default=ROOT / "build/release", help="where kestrel was built")
    parser.add_argument("--seed", type=int, default=7300, help="of the vehicles and the campaigns")
    options = parser.parse_args()
    build = options.build.resolve()
    os.environ |= {
        "PATH": f"{build}:{os.environ['PATH']}",
        "PKG_CONFIG_PATH": str(build),
        "PYTHONPATH": str(build / "python"),
    }
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    for cases in generated, examples:
        # Beside the build, because /tmp may be in memory, where a sync costs nothing.
        with tempfile.TemporaryDirectory(dir=build) as scratch:
            for case in cases(Path(scratch), options.seed):
                if not options.cases or case.name in options.cases:
                    print(measure(case), flush=True)


if __name__ == "__main__":
    main()

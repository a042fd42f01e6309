#!/usr/bin/python3
"""Times one program in C and in C++, at every node of a small and a large vehicle, for docs/speed.md."""

import argparse
import hashlib
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import tomllib
from pathlib import Path

from capacity import as_toml

ROOT = Path(__file__).resolve().parents[1]
KINDS: dict[str, list[str]] = {"driven by time": ["timed"], "reacting": []}


def with_programs(name: str, program: list[str]) -> str:
    vehicle = tomllib.loads((ROOT / f"vehicles/{name}.toml").read_text())
    senders = {stream["sender"] for stream in vehicle["stream"] if stream["bytes"] <= 8}
    for node in vehicle["node"]:
        if node["name"] in senders:
            node["program"] = program
    return as_toml(vehicle)


def processor_seconds() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def fly(kestrel: Path, folder: Path, vehicle: str, duration_s: int) -> tuple[float, str]:
    """The processor time of all the run's processes, and a digest of its log."""
    (folder / "vehicle.toml").write_text(vehicle)
    shutil.rmtree(folder / "run", ignore_errors=True)
    before = processor_seconds()
    arguments = "run", "vehicle.toml", "--duration", str(duration_s), "--out", "run"
    subprocess.run([kestrel, *arguments], cwd=folder, capture_output=True, check=True)
    seconds = processor_seconds() - before
    return seconds, hashlib.sha256(subprocess.check_output([kestrel, "log", "run"], cwd=folder)).hexdigest()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build/release", help="where kestrel was built")
    parser.add_argument("--repeats", type=int, default=5, help="runs of each, in turns")
    options = parser.parse_args()
    build = options.build.resolve()
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with tempfile.TemporaryDirectory() as scratch:
        programs = {"C": f"{scratch}/digest", "C++": f"{build}/digest"}
        flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", build / "kestrel.pc"], text=True)
        subprocess.run(
            ["cc", "-O3", ROOT / "bench/digest.c", "-o", programs["C"], *flags.split()], check=True
        )
        for name, duration_s in ("six-nodes", 20), ("kestrel-9", 4):
            for kind, arguments in KINDS.items():
                runs: dict[str, list[tuple[float, str]]] = {language: [] for language in programs}
                for language in [*programs] * options.repeats:
                    vehicle = with_programs(name, [programs[language], *arguments])
                    runs[language].append(fly(build / "kestrel", Path(scratch), vehicle, duration_s))
                if len({log for each in runs.values() for _, log in each}) != 1:
                    raise SystemExit("the two programs did not do the same work")
                c, cpp = ([seconds for seconds, _ in each] for each in runs.values())
                # Each pair of runs met about the same load on the machine.
                low, middle, high = statistics.quantiles(one / other for one, other in zip(c, cpp))
                print(
                    f"{name} for {duration_s} s, {kind}: at best C {min(c):.2f} s and C++ {min(cpp):.2f} s; "
                    f"median ratio {middle:.2f}, quartiles {low:.2f} and {high:.2f}"
                )


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Compares a short and a long run under faults, with --keep and a retention limit, for docs/long-runs.md."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SCENARIO = ROOT / "bench/long-run.toml"
KEEP_S = 60
RETENTION_S = 30


def seconds_for(*command: object) -> float:
    began = time.perf_counter()
    result = subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    if result.returncode not in (0, 1):
        raise ChildProcessError(result.stderr.decode())
    return time.perf_counter() - began


def megabytes_in(*places: Path) -> float:
    files = [file for place in places for file in [place, *place.rglob("*")] if file.is_file()]
    return sum(file.stat().st_size for file in files) / 1e6


def resident_megabytes(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def measure(binary: Path, vehicle: Path, out: Path, duration: float, options: list[str]) -> dict[str, float]:
    run = [binary, "run", vehicle, SCENARIO, "--keep", KEEP_S, "--out", out, *options, "--duration"]
    process = subprocess.Popen(
        list(map(str, [*run, duration])), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    answers, resident = [], []
    while not (ended := os.wait4(process.pid, os.WNOHANG))[0]:
        time.sleep(1)
        try:
            answers.append(seconds_for(binary, "status", out))
            resident.append(resident_megabytes(process.pid))
        except ChildProcessError:
            pass  # it has just ended
    summary = json.loads((out / "summary.json").read_text())
    window = ["--from-ms", 1000 * (duration - 30), "--to-ms", 1000 * (duration - 29)]
    return {
        "messages accepted, millions": summary["accepted"] / 1e6,
        "restarts of the group": summary["group_restarts"],
        "breaches": summary["violations"],
        "times real time": duration / summary["wall_s"],
        "memory near the end, MB": statistics.median(resident[-15:]),
        "peak memory, MB": ended[2].ru_maxrss * 1024 / 1e6,
        "record, MB": megabytes_in(out / "record.kr", out / "record.d"),
        "disks, MB": megabytes_in(out / "disks"),
        "`status` near the end, s": statistics.median(answers[-5:]),
        "`history` of 1 s, s": seconds_for(binary, "history", out, *window),
        "`check`, s": seconds_for(binary, "check", out),
        "a resume for 0.1 s, s": statistics.median(seconds_for(*run, 0.1, "--resume") for _ in range(3)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=ROOT / "build/release/kestrel")
    parser.add_argument("--seconds", type=float, nargs="+", default=[600, 6 * 3600])
    parser.add_argument("--processes", action="store_true", help="one for each node, which is slower")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        vehicle = Path(scratch) / "vehicle.toml"
        text = (ROOT / "vehicles/six-nodes.toml").read_text()
        vehicle.write_text(f"{text}\n[hardware]\ndisk_retention_s = {RETENTION_S}\n")
        options = [] if given.processes else ["--in-process"]
        columns = [
            measure(given.binary, vehicle, Path(scratch) / str(seconds), seconds, options)
            for seconds in given.seconds
        ]
    print("| after |", " | ".join(f"{seconds:,g} s" for seconds in given.seconds), "|")
    print("| --- " * (len(columns) + 1) + "|")
    for name in columns[0]:
        print(f"| {name} |", " | ".join(f"{column[name]:.3g}" for column in columns), "|")


if __name__ == "__main__":
    main()

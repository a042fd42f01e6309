#!/usr/bin/python3
"""Flies a fleet of Kestrel-9s, and says where its time went. journal/where-the-time-goes.md has the results.

It watches from a core of its own, through /proc, so the fleet is the ordinary program and runs undisturbed.
"""

import argparse
import json
import math
import os
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
LOOK_EVERY_S = 0.01
COUNT_EVERY_S = 0.25
PHASES = ("started", "flown", "judged")
CORE_STATES = ("user", "user", "kernel", "idle", "idle, with a sync waiting", "kernel", "kernel", "stolen")
FUTEX, FDATASYNC = "202", "75"  # on x86-64
NO_CORE = "0xffffffff"  # what the bus waits on until the fleet gives it a core


@dataclass
class Vehicle:
    folder: Path
    pids: dict[str, int] = field(default_factory=dict)
    ended: dict[str, float] = field(default_factory=dict)  # by phase
    states: Counter[str] = field(default_factory=Counter)  # microseconds
    processor: dict[int, float] = field(default_factory=dict)  # seconds, by thread

    def note_phase(self, now: float) -> None:
        with suppress(OSError, ValueError):
            self.pids = self.pids or json.loads((self.folder / "pids.json").read_text())
        if len(self.pids) > 1:
            self.ended.setdefault("started", now)
            if not (self.folder / "pids.json").exists():
                self.ended.setdefault("flown", now)
        if (self.folder / "summary.json").exists():
            for phase in PHASES:
                self.ended.setdefault(phase, now)

    def state(self) -> str:
        if "started" not in self.ended:
            return "starting"
        call = read(Path(f"/proc/{self.pids['bus']}/syscall")).split()
        if call[:1] != [FUTEX]:
            return "on a core, or ready"
        if call[3].endswith(NO_CORE[2:]):
            return "waiting for a core"
        computers = (self.pids[name] for name in list(self.pids)[1:6])
        calls = (read(thread / "syscall") for pid in computers for thread in threads(pid))
        return (
            "waiting for a sync"
            if any(c.startswith(FDATASYNC + " ") for c in calls)
            else "waiting for a node"
        )

    def count_processor(self) -> None:
        with suppress(OSError, ValueError):  # a restarted node has a new process
            self.pids = json.loads((self.folder / "pids.json").read_text())
        for rank, pid in enumerate(self.pids.values()):
            for thread in threads(pid):
                if counts := read(thread / "schedstat"):
                    self.processor[int(thread.name)] = int(counts.split()[0]) / 1e9
                    ROLES[int(thread.name)] = (
                        "bus" if rank == 0 else "computers" if rank <= 5 else "other nodes"
                    )

    def summary(self) -> dict[str, Any]:
        summary: dict[str, Any] = json.loads((self.folder / "summary.json").read_text())
        return summary


ROLES: dict[int, str] = {}


def read(file: Path) -> str:
    """Empty if the process has gone."""
    try:
        return file.read_text()
    except OSError:
        return ""


def threads(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


def core_ticks(cores: list[int]) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for name, *counts in map(str.split, read(Path("/proc/stat")).splitlines()):
        if name in {f"cpu{core}" for core in cores}:
            for state, count in zip(CORE_STATES, counts):
                ticks[state] += int(count)
    return ticks


def watch(fleet: subprocess.Popen[bytes], vehicles: list[Vehicle], cores: list[int]) -> Counter[str]:
    """Returns the cores' ticks until nine vehicles in ten have finished."""
    began = looked = counted = time.monotonic()
    first_ticks, ticks = core_ticks(cores), None
    while True:
        over, now = fleet.poll() is not None, time.monotonic()
        flying = [vehicle for vehicle in vehicles if "judged" not in vehicle.ended]
        for vehicle in flying:
            vehicle.note_phase(now - began)
            if ticks is None:
                vehicle.states[vehicle.state()] += round((now - looked) * 1e6)
        if now - counted > COUNT_EVERY_S * max(len(vehicles) / 10, 1):
            counted = now
            for vehicle in flying:
                vehicle.count_processor()
        if ticks is None and (over or len(flying) <= len(vehicles) // 10):
            ticks = core_ticks(cores) - first_ticks
        if over and ticks is not None:
            return ticks
        looked = now
        time.sleep(LOOK_EVERY_S)


def shares(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {count / counts.total():.0%}" for name, count in counts.most_common())


def tell(vehicles: list[Vehicle], ticks: Counter[str]) -> None:
    for phase in PHASES:
        times = sorted(vehicle.ended[phase] for vehicle in vehicles)
        half, most, last = (times[math.ceil(share * len(times)) - 1] for share in (0.5, 0.9, 1))
        print(f"  {phase}: half {half:.2f} s, 90% {most:.2f} s, last {last:.2f} s")
    print(f"  cores: {shares(ticks)}")
    print(f"  vehicles: {shares(sum((vehicle.states for vehicle in vehicles), Counter()))}")
    by_role: Counter[str] = Counter()
    for vehicle in vehicles:
        for thread, seconds in vehicle.processor.items():
            by_role[ROLES[thread]] += round(seconds * 1000)
    print(f"  processor time: {shares(by_role)}")
    in_order = sorted(vehicles, key=lambda vehicle: vehicle.ended["judged"])
    for place, vehicle in (
        ("first", in_order[0]),
        ("middle", in_order[len(in_order) // 2]),
        ("last", in_order[-1]),
    ):
        print(
            f"  {place}: {vehicle.folder.name} at {vehicle.ended['judged']:.2f} s,"
            f" {vehicle.summary()['counters']['wakes']} turns, {shares(vehicle.states)}"
        )
    print(f"  attitude, in bus time: {in_order[-1].summary()['latency_us']['attitude']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=ROOT / "build/release/kestrel")
    parser.add_argument("--vehicles", type=int, default=20)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios/mission.toml")
    parser.add_argument("--scratch", type=Path, default=ROOT / "build", help="a folder on a real disk")
    arguments, for_fleet = parser.parse_known_args()
    own, *others = sorted(os.sched_getaffinity(0))
    if len(others) < arguments.cores:
        raise SystemExit(f"this needs {arguments.cores + 1} cores")
    cores = others[-arguments.cores :]
    os.sched_setaffinity(0, [own])
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as scratch:
        out = Path(scratch) / "fleet"
        vehicles = [Vehicle(out / f"vehicle-{number + 1:03}") for number in range(arguments.vehicles)]
        command = [arguments.binary, "fleet", ROOT / "vehicles/kestrel-9.toml", arguments.scenario]
        began = time.monotonic()
        fleet = subprocess.Popen(
            [*command, "--vehicles", str(arguments.vehicles), "--out", out, *for_fleet],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: os.sched_setaffinity(0, cores),
        )
        ticks = watch(fleet, vehicles, cores)
        wall = time.monotonic() - began
        summary = json.loads((out / "summary.json").read_text())
        print(
            f"{len(vehicles)} vehicles on {len(cores)} cores: {wall:.2f} s,"
            f" for {summary['simulated_s']} s each, with {summary['violations']} violations"
        )
        tell(vehicles, ticks)


if __name__ == "__main__":
    main()

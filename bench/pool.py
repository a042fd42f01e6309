#!/usr/bin/python3
"""Times a campaign on three servers on this machine, under a fault, and checks its summary.

usage: bench/pool.py [--seeds N] [--cores N] FAULT...
Each machine is a network namespace with --cores cores. A fault strikes the server that leads the job's queue.
An `uneven` cut parts it from one server 0.6 s before the other, so that one is behind in the elections.
"""

import argparse
import os
import re
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "tests/system"))
from pools import Machine, Pool, items_done  # noqa: E402

KESTREL = Path(os.environ.get("KESTREL", ROOT / "build/release/kestrel"))
FAULTS = "none", "worker", "death", "cut", "uneven", "pause", "all", "all-disks", "storm", "storm-disks"


def leader_of(pool: Pool, role: str) -> Machine:
    def latest(machine: Machine) -> list[str]:
        log = (machine.folder / "server/server.log").read_text()
        return re.findall(rf"(\S+) \[INF\] JetStream cluster new {role}", log)[-1:]

    return max(pool.servers, key=latest)


def strike(pool: Pool, fault: str, cores: int, role: str = "consumer leader") -> Iterator[float]:
    """Yields the seconds to wait between its steps."""
    victim = leader_of(pool, role)
    disk = "lost" if fault.endswith("disks") else "kept"
    if fault == "worker":
        next(machine for machine in pool.servers if machine is not victim).die()
    elif fault == "death":
        victim.die()
    elif fault == "cut":
        victim.link("down")
        yield 25
        victim.link("up")
    elif fault == "uneven":
        behind = next(machine for machine in pool.servers if machine is not victim)
        victim.route_to(behind, "down")
        yield 0.6
        victim.link("down")
        yield 40
        victim.route_to(behind, "up")
        victim.link("up")
    elif fault == "pause":
        victim.pause()
        yield 25
        victim.resume()
    elif fault.startswith("all"):
        for machine in pool.servers:
            machine.die(disk)
        for machine in pool.servers:
            machine.start(cores)
    elif fault.startswith("storm"):
        for machine in pool.servers * 3:
            machine.die(disk)
            yield 4
            machine.start(cores)
            yield 8


def trial(folder: Path, fault: str, campaign: list[str], cores: int) -> str:
    with Pool(KESTREL, folder, dict(os.environ), servers=3, network=True) as pool:
        for machine in pool.servers:
            machine.start(cores)
        pool.status()
        began = time.monotonic()
        submit = pool.submit(*campaign, "--out", "out")
        arrivals: dict[int, float] = {}
        steps, struck = strike(pool, fault, cores), began + 5
        due = struck
        while submit.process.poll() is None:
            time.sleep(0.1)
            if (now := time.monotonic()) >= due:
                due = now + next(steps, float("inf"))
            if fault != "none":
                arrivals = dict.fromkeys(items_done(folder / "out"), now) | arrivals
        wall = time.monotonic() - began
        submit.wait(0, 1)
        if fault == "none":
            busy = sum(machine["busy_s"] for machine in pool.status()["machines"])
            return f"{wall:.1f} s, cores {busy / wall / 3 / cores:.1%} busy"
        # Tasks go out in order, and a core holds two at most.
        handed_out = max(item for item, at in arrivals.items() if at <= struck + 0.2) + 6 * cores
        lost = max(at for item, at in arrivals.items() if item <= handed_out) - struck
        times = sorted(arrivals.values())
        silence = max(later - earlier for earlier, later in zip(times, times[1:]))
        return f"{wall:.1f} s, lost work done after {lost:.1f} s, no result for {silence:.1f} s"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=FAULTS)
    parser.add_argument("--seeds", default="1000")
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for the logs")
    options = parser.parse_args()
    campaign = ["campaign", "--seeds", options.seeds, "--no-shrink"]
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(exist_ok=True)
        with Pool(KESTREL, folder, dict(os.environ)) as alone:
            began = time.monotonic()
            alone.start([KESTREL, *campaign, "--jobs", 3 * options.cores, "--out", "out"], "alone").wait(0, 1)
        print(f"one machine: {time.monotonic() - began:.1f} s", flush=True)
        differ = 0
        for index, fault in enumerate(options.faults):
            (place := folder / f"{index}-{fault}").mkdir()
            figures = trial(place, fault, campaign, options.cores)
            same = (place / "out/summary.json").read_text() == (folder / "out/summary.json").read_text()
            differ += not same
            print(f"{fault}: {figures}; {'the same summary' if same else 'ANOTHER SUMMARY'}", flush=True)
    return int(differ > 0)


if __name__ == "__main__":
    sys.exit(main())

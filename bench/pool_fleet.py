#!/usr/bin/python3
"""Flies a paced fleet on three servers on this machine, under a fault, and checks every history.

usage: bench/pool_fleet.py [--vehicles N] [--standby] [--inject] FAULT...
The faults are those of bench/pool.py, and strike the server that leads the stream of deeds. With --inject,
vehicles get faults by hand throughout, and each that was confirmed must be in the history exactly once.
"""

import argparse
import json
import os
import random
import shlex
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pool import FAULTS, KESTREL, ROOT, Pool, strike

STRUCK_AT = 15


def trial(folder: Path, fault: str, options: argparse.Namespace) -> bool:
    with Pool(
        KESTREL, folder, dict(os.environ), servers=3, network=True
    ) as pool, ThreadPoolExecutor() as aside:
        for machine in pool.servers:
            machine.start(2)
        pool.status()
        fleet = ["fleet", options.vehicle, "--vehicles", options.vehicles, "--duration", options.duration]
        submit = pool.submit(*fleet, "--realtime", *["--standby"] * options.standby, "--out", "out")
        began = time.monotonic()

        def misbehave() -> None:
            time.sleep(STRUCK_AT)
            for pause in strike(pool, fault, 2, "stream leader for '.G > KEPT"):
                time.sleep(pause)

        def inject() -> Counter[int]:
            confirmed: Counter[int] = Counter()
            while options.inject and submit.process.poll() is None:
                item = random.randrange(options.vehicles)
                result = pool.kestrel("inject", "out", "--vehicle", item + 1, "burst", "bus=a", "frames=3")
                confirmed[item] += result.returncode == 0
            return confirmed

        faults, injections = aside.submit(misbehave), aside.submit(inject)
        furthest: dict[int, tuple[float, float]] = {}  # each vehicle's time, and when it was first seen there
        standstill, spread = 0.0, []
        while submit.process.poll() is None:
            roll = json.loads(pool.kestrel("status", "out", "--json").stdout or "{}").get("vehicles", [])
            if (now := time.monotonic()) < began + STRUCK_AT:
                spread = sorted(Counter(vehicle["machine"] for vehicle in roll).values())
            for item, vehicle in enumerate(roll):
                reached, since = furthest.get(item, (0, now))
                if vehicle["time_s"] > reached:
                    standstill, furthest[item] = max(standstill, now - since), (vehicle["time_s"], now)
        wall = time.monotonic() - began
        submit.wait(0)
        faults.result()
        exact = 0
        for item, run in enumerate(json.loads((folder / "out/summary.json").read_text())["runs"]):
            pool.kestrel(*shlex.split(run["replay"])[1:], "--in-process")
            same = pool.kestrel("diff", "replay", f"out/{run['folder']}").returncode == 0
            history = pool.kestrel("history", f"out/{run['folder']}").stdout
            exact += same and history.count('"burst"') == injections.result()[item]
        print(
            f"{fault}: {wall:.0f} s; spread {spread}; no vehicle stood still for over {standstill:.1f} s; "
            f"{injections.result().total()} injections; {exact} of {options.vehicles} histories exact",
            flush=True,
        )
        return exact == options.vehicles


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=FAULTS)
    parser.add_argument("--vehicle", type=Path, default=ROOT / "bench/light.toml")
    parser.add_argument("--vehicles", type=int, default=20)
    parser.add_argument("--duration", default="45")
    parser.add_argument("--standby", action="store_true")
    parser.add_argument("--inject", action="store_true")
    parser.add_argument("--keep", type=Path, help="a new folder for the logs")
    options = parser.parse_args()
    options.vehicle = options.vehicle.resolve()
    passed = True
    with tempfile.TemporaryDirectory() as scratch:
        for index, fault in enumerate(options.faults):
            (place := (options.keep or Path(scratch)) / f"{index}-{fault}").mkdir(parents=True)
            passed &= trial(place, fault, options)
    return int(not passed)


if __name__ == "__main__":
    raise SystemExit(main())

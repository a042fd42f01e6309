#!/usr/bin/python3
"""Cuts one of three servers off unevenly, again and again, and times the elections and the lost work.

usage: bench/pool_cuts.py [TRIALS]
Its seeds mostly sleep, so several copies of it can share a core.
"""

import os
import re
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

from pool import KESTREL, Pool, items_done, strike
from pools import Rig
from running import eventually

CORES = 2
LONGEST_S = 60
PLANT = """#!/usr/bin/python3
import time, kestrel
class Tank(kestrel.Plant):
    def on_step(self, span_ns):
        pass
time.sleep(1)
kestrel.run(Tank())
"""


def last_election(pool: Pool) -> float:
    logs = "".join((machine.folder / "server/server.log").read_text() for machine in pool.servers)
    latest = max(re.findall(r"(\S+ \S+) \[INF\] JetStream cluster new \w+ leader", logs))
    return datetime.strptime(latest, "%Y/%m/%d %H:%M:%S.%f").timestamp()


def trial(pool: Pool) -> str:
    for machine in pool.servers:
        machine.start(CORES)
    (pool.folder / "vehicle.toml").write_text(Rig.VEHICLE)
    (plant := pool.folder / "tank.py").write_text(PLANT)
    plant.chmod(0o755)
    pool.await_all_up()
    out = pool.folder / "out"
    pool.submit(
        "campaign", "vehicle.toml", "--seeds", 999, "--duration", 0.01, "--no-random-faults", "--out", out
    )
    eventually(lambda: len(items_done(out)) > 20, "some results", 300)
    assert len(pool.status()["jobs"]) == 1, "the seeds fail, and are being shrunk"
    struck, steps = time.time(), strike(pool, "uneven", CORES)
    time.sleep(next(steps))
    next(steps)
    # Tasks go out in order, and a core holds two at most.
    handed_out = set(range(max(items_done(out)) + 6 * CORES + 1))
    while handed_out - set(items_done(out)) and time.time() < struck + LONGEST_S:
        time.sleep(0.1)
    lost = time.time() - struck
    while sum(server["state"] == "up" for server in pool.status()["servers"]) < 2:
        pass
    return f"lost work done after {lost:.1f} s, the last election after {last_election(pool) - struck:.1f} s"


def main(trials: str = "10") -> None:
    environment = os.environ | {"PYTHONPATH": str(KESTREL.parent / "python")}
    for _ in range(int(trials)):
        with tempfile.TemporaryDirectory() as folder, Pool(
            KESTREL, Path(folder), environment, 3, True
        ) as pool:
            print(trial(pool), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])

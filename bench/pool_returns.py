#!/usr/bin/python3
"""Times how long each of three servers takes to catch up when one after another comes back empty.

usage: bench/pool_returns.py [RETURNS]
The pool first stands idle until its servers have taken snapshots, on which a returning one can get stuck.
"""

import os
import re
import sys
import tempfile
import time
from pathlib import Path

from pool import KESTREL, Machine, Pool

SNAPSHOTS_WITHIN_S = 183


def last_elected(machine: Machine) -> list[str]:
    log = (machine.folder / "server/server.log").read_text()
    return re.findall(r"(\S+) \[INF\] JetStream cluster new stream leader for '.G > WORK", log)[-1:]


def replace(pool: Pool, machine: Machine) -> None:
    machine.die()
    pool.status()
    machine.start()
    began = time.monotonic()
    pool.await_all_up()
    print(f"{machine.name} was up after {time.monotonic() - began:.0f} s", flush=True)


def main(returns: str = "10") -> None:
    with tempfile.TemporaryDirectory() as folder, Pool(
        KESTREL, Path(folder), dict(os.environ), 3, True
    ) as pool:
        for machine in pool.servers:
            machine.start()
        pool.submit("campaign", "--seeds", 1).wait(0, 1)
        time.sleep(SNAPSHOTS_WITHIN_S)
        for machine in sorted(pool.servers, key=last_elected)[:-1]:
            replace(pool, machine)
        for _ in range(int(returns)):
            replace(pool, max(pool.servers, key=last_elected))


if __name__ == "__main__":
    main(*sys.argv[1:])

#!/usr/bin/python3
"""Counts the core-seconds until an aimed campaign first finds a failure of the programs, in several tries.

A try flies one family of seeds after another, each by a command of its own, so each pays for starting.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FAMILY = 128
SEEDS_APART = 10_000 * FAMILY


def hunt(words: list[str], first_seed: int, most_s: float) -> str:
    spent, runs, others = 0.0, 0, set()
    while spent < most_s:
        with tempfile.TemporaryDirectory() as out:
            seeds = ["--seed", str(first_seed + runs), "--seeds", str(FAMILY)]
            command = ["kestrel", "campaign", *words, *seeds, "--jobs", "1", "--examples", "0", "--out", out]
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            usage = os.wait4(process.pid, 0)[2]
            failures = json.loads((Path(out) / "summary.json").read_text())["failures"]
        spent += usage.ru_utime + usage.ru_stime
        runs += FAMILY
        others |= {f"{check} {group['first'][0]}" for check, group in failures.items()}
        if any(check.startswith("program/") for check in failures):
            return f"found after {spent:.0f} core-s and {runs} runs: {sorted(others)}"
    return f"none in {spent:.0f} core-s and {runs} runs: {sorted(others)}"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--tries", type=int, default=10)
parser.add_argument("--first-try", type=int, default=1)
parser.add_argument("--core-minutes", type=float, default=10, help="the most for one try")
parser.add_argument("--jobs", type=int, default=1)
parser.add_argument("words", nargs="+", help="for `kestrel campaign`, after --")
given = parser.parse_args()
firsts = [1 + SEEDS_APART * number for number in range(given.first_try, given.first_try + given.tries)]
with ThreadPoolExecutor(given.jobs) as pool:
    for line in pool.map(lambda first: hunt(given.words, first, 60 * given.core_minutes), firsts):
        print(line, flush=True)

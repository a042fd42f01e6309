"""Checks every promise from outside, on real processes, and prints a verdict for each."""

import argparse
import re
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cases
from commands import check_commands
from history import Finding
from judge import PROMISES, describe
from runner import Case, Result, run_case

VEHICLES = ["kestrel-9", "six-nodes", "hot", "long", *cases.SHAPES]


def attempt(case: Case | None, folder: Path) -> Result:
    """Without a case, checks the commands."""
    try:
        result = run_case(case, folder) if case else Result(check_commands(folder), Counter(), set())
    except Exception as error:
        return Result([Finding("Interface", "run-failed", repr(error))], Counter(), set())
    if not result.findings and not result.own_verdict:
        shutil.rmtree(folder)
    return result


def report(name: str, result: Result) -> None:
    if result.findings or result.own_verdict:
        ours = {finding.promise for finding in result.findings}.intersection(PROMISES)
        differs = "" if ours == result.own_verdict else "  THE CHECKERS DIFFER"
        print(
            f"{name}  (`kestrel check`: {', '.join(sorted(result.own_verdict)) or 'nothing'} broken){differs}"
        )
    for line in describe(result.findings):
        print("   ", line, flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument(
        "--vehicles", nargs="+", default=VEHICLES, help="hot, long, shapes in cases.py, or names in vehicles/"
    )
    parser.add_argument("--only", default="", help="a pattern for VEHICLE.SCRIPT.SEED")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--out", type=Path, help="a new folder for the runs that fail")
    options = parser.parse_args()
    out = (options.out or Path(tempfile.mkdtemp(prefix="kestrel-outside-"))).resolve()
    every = [Case(v, s, seed) for seed in options.seeds for v in options.vehicles for s in cases.SCRIPTS]
    chosen = [case for case in every if re.search(options.only, str(case))]

    totals: Counter[str] = Counter()
    broken: Counter[str] = Counter()
    with ProcessPoolExecutor(options.jobs) as pool:
        futures = {str(case): pool.submit(attempt, case, out / str(case)) for case in chosen}
        if re.search(options.only, "commands"):
            futures["commands"] = pool.submit(attempt, None, out / "commands")
        for name, future in futures.items():
            result = future.result()
            report(name, result)
            totals += result.counts
            broken.update({finding.promise for finding in result.findings} | result.own_verdict)
    print(f"\n{len(chosen)} runs:", ", ".join(f"{count:,} {name}" for name, count in totals.most_common()))
    for promise in [*PROMISES, "Interface"]:
        judged = promise == "Interface" or totals[f"runs that judged {promise}"]
        print(
            f"  {promise:18}",
            f"BROKEN in {broken[promise]} runs" if broken[promise] else "held" if judged else "not judged",
        )
    if broken:
        print(f"The failing runs are in {out}")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())

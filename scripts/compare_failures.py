#!/usr/bin/python3 -B
"""Runs one campaign on two builds, and lists the seeds that are cured and those that are new, by check.

    scripts/compare_failures.py ../before --seeds 5000 --seed 100000 --relentless

Further arguments go to `kestrel campaign`.
Exit status: 0 if no failure is new, 1 if one is, and 2 if a campaign did not finish.
With --allow-chance, runs that lose only time or a member may fail anew, if about as many are cured.
"""

import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from builds import Build, digest, parser_for_two_builds

TOTALS = "failed_runs", "group_restarts", "exclusions", "misled", "max_removal_within_bound_us"
SEEDS_SHOWN = 20
# Any change of timing flips marginal runs of these both ways.
MARGINAL = "timeliness/", "membership/", "recovery/", "order/needless-", "no_silent_failure/needless-"


@dataclass(frozen=True)
class Campaign:
    summary: dict[str, Any]
    seeds_failing: defaultdict[str, set[int]]  # by "promise/check"

    def failed_seeds(self) -> set[int]:
        return set().union(*self.seeds_failing.values())


def run_campaign(build: Build, arguments: list[str], jobs: int) -> Campaign:
    """A campaign resumes in its folder, so a build that has run these arguments before answers at once."""
    files = [Path(word).read_bytes() for word in arguments if Path(word).is_file()]
    out = build.cache / f"campaign-{digest(*map(str.encode, arguments), *files)}"
    command = [str(build.program), "campaign", *arguments, "--no-shrink", f"--jobs={jobs}", f"--out={out}"]
    if subprocess.run(command, stdout=subprocess.DEVNULL).returncode not in (0, 1):
        sys.exit(2)
    summary = json.loads((out / "summary.json").read_text())
    (ledger,) = out.glob("shard-*.jsonl")
    head, *batches = map(json.loads, ledger.read_text().splitlines())
    first = 0 if head["plan"]["exhaustive"] else head["plan"]["first_seed"]
    seeds = defaultdict(set)
    for batch in batches:
        for failure in batch["result"]["failures"]:
            seeds[f"{failure['promise']}/{failure['check']}"].add(first + failure["run"])
    return Campaign(summary, seeds)


def report(old: Campaign, new: Campaign) -> bool:
    """Whether any failure is new."""
    if any(old.summary[key] != new.summary[key] for key in ("runs", "faults")):
        print("The builds drew different faults, so only the counts can be compared.")
    print(f"{'':40}{'old':>8}{'new':>8}{'cured':>8}{'added':>8}")
    for key in TOTALS:
        print(f"{key:40}{old.summary[key]:8}{new.summary[key]:8}")
    lists, worse = [], False
    for check in sorted(old.seeds_failing.keys() | new.seeds_failing.keys()):
        before, after = old.seeds_failing[check], new.seeds_failing[check]
        cured, added = sorted(before - after), sorted(after - before)
        print(f"{check:40}{len(before):8}{len(after):8}{len(cured):8}{len(added):8}")
        for verb, seeds in ("cured", cured), ("added", added):
            if seeds:
                more = f" and {len(seeds) - SEEDS_SHOWN} more" if len(seeds) > SEEDS_SHOWN else ""
                lists.append(f"{verb} {check}: {' '.join(map(str, seeds[:SEEDS_SHOWN]))}{more}")
        worse |= bool(added)
    print("", *sorted(lists), sep="\n")
    return worse


def is_worse_than_chance(old: Campaign, new: Campaign) -> bool:
    wrong = sorted(
        check
        for check, seeds in new.seeds_failing.items()
        if not check.startswith(MARGINAL) and seeds - old.seeds_failing[check]
    )
    if wrong:
        print("No chance explains", ", ".join(wrong))
    cured, added = len(old.failed_seeds() - new.failed_seeds()), len(new.failed_seeds() - old.failed_seeds())
    # A sign test: a change that is no worse passes two standard deviations about 39 times in 40.
    worse = added - cured > 2 * (added + cured) ** 0.5
    print(
        f"{added} runs fail anew and {cured} are cured, which is {'' if worse else 'no '}worse than chance."
    )
    return worse or bool(wrong)


def main() -> int:
    parser = parser_for_two_builds(__doc__)
    parser.add_argument("--allow-chance", action="store_true", help="see above")
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        builds = (
            Build.copy(vars(options)[side], Path(scratch, side), options.cache) for side in ("old", "new")
        )
        old, new = (run_campaign(build, arguments, options.jobs) for build in list(builds))
    any_is_new = report(old, new)
    return int(is_worse_than_chance(old, new) if options.allow_chance else any_is_new)


if __name__ == "__main__":
    sys.exit(main())

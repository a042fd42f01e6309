#!/usr/bin/python3 -B
"""Judges a run's folder by the output of `kestrel history` and `kestrel log` alone.

Exit status: 0 if every promise held, 1 if one was broken, 2 if the run cannot be read.
"""

import argparse
import json
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from collections.abc import Iterator
from itertools import combinations, islice
from pathlib import Path

import changes
import disks
import membership
import safety
import timeliness
from bound import Bound
from health import Health
from history import Finding, History, Line, Vehicle
from matching import match_positions
from spans import NEVER, Spans
from standing import Standing
from wiring import BUSES, Wiring

ROOT = Path(__file__).resolve().parents[2]
KESTREL = Path(os.environ.get("KESTREL", ROOT / "build/release/kestrel")).resolve()
PROMISES = ["Agreement", "Order", "Timeliness", "No silent failure", "Durability", "Membership", "Recovery"]
NEED_A_MONITOR = {"Timeliness", "Membership", "Recovery"}
MOST_READINGS = 16
# The outside checker's names for what `kestrel check` calls otherwise, or does not tell apart.
SAME_CHECK = {
    "undelivered": "deadline",
    "late-unflagged": "late-flag",
    "log-hole": "hole",
    "member-stops": "stopped-short",
    "member-lacks": "member-behind",
    "not-submitted-or-twice": "not-submitted",
}


def readings_of(wiring: Wiring) -> Iterator[list[str]]:
    """The bus that is kept at each choice: the likeliest first, and then with more and more exceptions."""
    likeliest = [wiring.likeliest(choice) for choice in wiring.choices]
    other = dict(zip(BUSES, reversed(BUSES)))
    for count in range(len(likeliest) + 1):
        for exceptions in combinations(range(len(likeliest)), count):
            yield [other[bus] if index in exceptions else bus for index, bus in enumerate(likeliest)]


class Verdict:
    def __init__(self, vehicle: Vehicle, lines: list[str], log: list[Line], kept_from: int = 0) -> None:
        """`kept_from` is the highest position at which any one disk begins, if that is known."""
        self.kept_from = max(kept_from, log[0]["pos"] if log else 0)
        self.history = history = History(vehicle, lines)
        self.lines, self.log, self.findings = lines, log, history.findings
        match_positions(history)
        wiring, regardless = Wiring(history), list(self.findings)
        readings = list(islice(readings_of(wiring), MOST_READINGS))
        # If none passes, the likeliest is the one to show.
        for kept in readings + readings[:1] * (len(readings) > 1):
            self.findings[:] = regardless
            self._judge(Health(wiring, kept))
            if self.findings == regardless:
                break

    def _judge(self, health: Health) -> None:
        history, log = self.history, self.log
        self.bound = bound = Bound(health)
        self.standing = standing = Standing(bound)
        safety.check_stints(history)
        safety.check_outcomes(history, standing)
        safety.check_late_flags(history, health)
        safety.check_log(history, log, self.kept_from)
        safety.check_members_deliver(history, standing)
        timeliness.check_outcome_times(history, standing)
        self.slowest_us = timeliness.check_deadlines(history, bound)
        membership.check_removals(history, bound)
        membership.check_absences(history, standing)
        changes.check_leavers(history, health)
        changes.check_leaves(history, bound)
        changes.check_wrong_plans(history, bound)
        disks.check_scarce_lines(history)
        safety.check_holes(history, standing)
        if not history.vehicle.monitor:
            self.findings[:] = [one for one in self.findings if one.promise not in NEED_A_MONITOR]

    def judged(self) -> set[str]:
        """The promises that something in the run could have broken."""
        history, bound = self.history, self.bound
        guarded = ~bound.beyond_but_for_bursts & Spans([(0, history.end)])
        delivered = list(history.message_at.values())
        owed = [m for m in delivered if timeliness.has_deadline(history, bound, m, m.deadline)]
        tested = {
            "Agreement": bool(delivered) or len(history.views) > 1,
            "Order": bool(delivered) or len(history.views) > 1,
            "Timeliness": bool(owed),
            "No silent failure": bool(history.messages),
            "Durability": any(message.outcome == "accept" for message in history.messages.values()),
            "Membership": bool(history.views)
            and sum(end - start for start, end in guarded.pairs) >= history.vehicle.grace_us
            or any(stint.removal for stint in history.all_stints),
            "Recovery": any(
                len(stints) > 1 or stints[0].times[0] > history.vehicle.grace_us
                for stints in history.stints.values()
                if stints
            )
            or any(message.t in bound.recovering for message in owed),
        }
        waived = set() if history.vehicle.monitor else NEED_A_MONITOR
        return {promise for promise, was in tested.items() if was} - waived | self.broken()

    def broken(self) -> set[str]:
        return {finding.promise for finding in self.findings}

    def failed_checks(self) -> dict[str, str]:
        """The first breach of each "promise/check", in the names of `kestrel check`."""
        return {
            f"{promise.lower().replace(' ', '_')}/{SAME_CHECK.get(check, check)}": text
            for promise, check, text in reversed(self.findings)
        }

    def held_to_deadline(self) -> int:
        """How many of the delivered messages had a deadline."""
        messages = self.history.message_at.values() if self.history.vehicle.monitor else ()
        return sum(timeliness.has_deadline(self.history, self.bound, m, m.deadline) for m in messages)


def kestrel(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(KESTREL), *map(str, arguments)], capture_output=True, text=True, timeout=150)


def judge_folder(folder: Path, *vehicle_files: Path) -> Verdict:
    vehicle = Vehicle(*(tomllib.loads(file.read_text("utf-8-sig")) for file in vehicle_files))
    history = kestrel("history", folder)
    if history.returncode != 0:
        raise ValueError(history.stderr.strip())
    # Whatever its exit status, what `log` does not print is lost.
    log = [json.loads(line) for line in kestrel("log", folder).stdout.splitlines()]
    verdict = Verdict(vehicle, history.stdout.splitlines(), log, latest_beginning(folder, vehicle))
    if vehicle.monitor and (folder / "summary.json").exists() and (folder / "disks").exists():
        disks.check_refills(
            verdict.history,
            verdict.standing,
            spare_share(folder, verdict),
            lambda node: disk_alone(folder, vehicle.node_order.index(node)),
        )
    return verdict


def latest_beginning(folder: Path, vehicle: Vehicle) -> int:
    """The disk of a computer that is off keeps what the others have dropped since."""
    if vehicle.retention_us >= NEVER:
        return 0
    logs = (disk_alone(folder, int(disk.name[-2:])) for disk in folder.glob("disks/node-??"))
    return max(map(beginning, logs), default=0)


def beginning(log: list[Line]) -> int:
    """Each stream's last message is kept apart from the rest."""
    last = {line["stream"]: line["pos"] for line in log if "stream" in line}
    return next((line["pos"] for line in log if last.get(line.get("stream")) != line["pos"]), 0)


def spare_share(folder: Path, verdict: Verdict) -> float:
    """At the least: as if all that was not a transfer had been sent within the bound."""
    summary, end = json.loads((folder / "summary.json").read_text()), verdict.history.end
    busy = max(summary["bus_load"][bus] - summary["load_by_purpose"][bus]["transfer"] for bus in BUSES)
    stood = sum(to - start for start, to in (Spans([(0, end)]) & ~verdict.bound.beyond).pairs)
    return 1 - busy * end / max(stood, 1)


def disk_alone(folder: Path, index: int) -> list[Line]:
    with tempfile.TemporaryDirectory() as copy:
        shutil.copy(folder / "record.kr", copy)
        shutil.copytree(folder / f"disks/node-{index:02}", f"{copy}/disks/node-{index:02}")
        return [json.loads(line) for line in kestrel("log", copy).stdout.splitlines()]


def broken_by_summary(summary: Line) -> set[str]:
    """The promises that Kestrel's own checker calls broken."""
    promises = summary["promises"].items()
    return {name.replace("_", " ").capitalize() for name, p in promises if p["verdict"] == "broken"}


def failed_by_summary(summary: Line) -> dict[str, str]:
    """The first breach of each "promise/check" that Kestrel's own checker fails, and each program failure."""
    breaches = ((name, breach) for name, p in summary["promises"].items() for breach in reversed(p["first"]))
    programs = {f"program/{failure['cause']}": str(failure) for failure in summary["program_failures"]}
    return {f"{name}/{breach['check']}": breach["what"] for name, breach in breaches} | programs


def describe(findings: list[Finding]) -> list[str]:
    """One line for each check that failed, with its count and its first breach."""
    counts = Counter(finding[:2] for finding in findings)
    firsts = {finding[:2]: finding for finding in reversed(findings)}
    return sorted(f"{'/'.join(key)} x{counts[key]}: {first.text}" for key, first in firsts.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument(
        "--vehicle",
        type=Path,
        action="append",
        help="each of the run's files, in order; default: the one in summary.json's replay command",
    )
    options = parser.parse_args()
    try:
        summary = options.folder / "summary.json"
        files = options.vehicle or [Path(shlex.split(json.loads(summary.read_text())["replay"])[2])]
        verdict = judge_folder(options.folder, *files)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    except KeyError as error:
        parser.error(f"{error} is missing: is this the run's vehicle?")
    print(*describe(verdict.findings), sep="\n", end="\n" if verdict.findings else "")
    judged = verdict.judged()
    for promise in PROMISES:
        print(
            f"{promise:18}",
            "BROKEN" if promise in verdict.broken() else "held" if promise in judged else "not judged",
        )
    print(f"{verdict.held_to_deadline():,} of {len(verdict.history.messages):,} messages had a deadline.")
    return int(bool(verdict.findings))


if __name__ == "__main__":
    sys.exit(main())

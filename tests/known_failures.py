#!/usr/bin/python3 -B
"""Runs every input that may have a known failure, and prints known_failures.toml as it now stands.

    tests/known_failures.py > new.toml && git diff --no-index tests/known_failures.toml new.toml

Further arguments go to pytest, such as `-k campaign`. The lines of inputs that did not run are kept.
It lowers ceilings and adds lines, but never raises a ceiling.
Exit status: 0, or 1 if a test failed in a way that no line can name, or a figure is over its ceiling.
"""

import contextlib
import json
import math
import os
import sys
import tomllib
from pathlib import Path
from typing import Any

import pytest

FILE = Path(__file__).with_suffix(".toml")
Failures = dict[str, Any]  # what tests/breaches.py gives
# Only time, a member or the group may be lost. A wrong answer, lost data or a crash needs its own test.
LISTABLE = (
    "timeliness/",
    "membership/",
    "recovery/",
    "order/needless-restart",
    "no_silent_failure/needless-unknown",
    "no_silent_failure/outcome-stands-still",
    "limit/",  # a test's own limit on a time
    "commands/analyze light.toml: the verdict",  # a vehicle that is not proved
)
HEADROOM = 1.1  # of a new ceiling, since any change on the wire moves every figure a little
NOT_AS_KNOWN = "Not as in tests/known_failures.toml:"


def unlistable(failures: Failures) -> list[str]:
    return [
        check for check, pin in failures.items() if not check.startswith(LISTABLE) or "breaches" not in pin
    ]


def load() -> dict[str, Failures]:
    """The failures of each KIND.INPUT."""
    kinds = tomllib.loads(FILE.read_text())
    return {f"{kind}.{name}": checks for kind in kinds for name, checks in kinds[kind].items()}


def inline(value: object) -> str:
    if not isinstance(value, dict):
        return json.dumps(value)
    return "{" + ", ".join(f"{key} = {inline(item)}" for key, item in value.items()) + "}"


def lines(name: str, failures: Failures) -> str:
    return "".join(f'{name}."{check}" = {inline(failures[check])}\n' for check in sorted(failures))


def lowest_ceiling(pin: dict[str, Any], ceiling: dict[str, Any] | None = None) -> dict[str, Any]:
    """For those figures, and no higher than `ceiling`."""
    breaches = math.floor(pin["breaches"] * HEADROOM)
    times = {name: math.ceil(time * HEADROOM / 100) * 100 for name, time in pin["worst_us"].items()}
    if ceiling is not None:
        breaches = min(breaches, ceiling["breaches"])
        times = {name: min(times[name], most) for name, most in ceiling["worst_us"].items() if name in times}
    return {"breaches": breaches, "worst_us": times}


def is_under(pin: dict[str, Any], ceiling: dict[str, Any] | None) -> bool:
    if ceiling is None or pin["breaches"] > ceiling["breaches"]:
        return False
    return all(time <= ceiling["worst_us"].get(name, 0) for name, time in pin["worst_us"].items())


def exceeded(check: str, ceiling: dict[str, Any], over: dict[str, int]) -> dict[str, Any]:
    """With the figures that an `over_ceiling` mark states: times, and breaches by promise."""
    times = ceiling["worst_us"] | over  # also of a class that the line has on time
    return {"breaches": over.get(check.partition("/")[0], ceiling["breaches"]), "worst_us": times}


def differences(kind: str, found: dict[str, Failures], over: dict[str, Any] | None = None) -> str:
    """What is new, worse or cured among these inputs of one kind. `over` may give its figures by input."""
    known, text, over = load(), "", over or {}
    for name, failures in found.items():
        listed = {
            check: exceeded(check, one, over.get(name, over))
            for check, one in known.get(f"{kind}.{name}", {}).items()
        }
        for check in sorted(failures | listed):
            if check in failures and is_under(failures[check], listed.get(check)):
                continue
            for verb, these in (("found", failures), ("listed", listed)):
                if check in these:
                    text += f"{verb}: {lines(f'{kind}.{name}', {check: these[check]})}"
    return text


class Collector:
    """A pytest plugin that takes in what the `expect_known` fixture found."""

    def __init__(self) -> None:
        self.inputs = load()
        self.other_failures: list[str] = []

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.when == "call":
            for _, value in report.user_properties:
                for name, failures in json.loads(str(value)).items():
                    self.take(name, failures)
        if report.failed and NOT_AS_KNOWN not in report.longreprtext:
            self.other_failures.append(report.nodeid)

    def take(self, name: str, failures: Failures) -> None:
        listed = self.inputs.get(name, {})
        self.inputs[name] = {check: lowest_ceiling(pin, listed.get(check)) for check, pin in failures.items()}
        for check in failures.keys() & listed.keys():
            if not is_under(failures[check], listed[check]):
                self.other_failures.append(lines(name, {check: failures[check]}).strip())


def main() -> int:
    collector, jobs = Collector(), len(os.sched_getaffinity(0))
    options = ["-q", "--tb=short", "-n", str(min(jobs, 24)), "-m", "may_be_known", *sys.argv[1:]]
    with contextlib.redirect_stdout(sys.stderr), contextlib.chdir(FILE.parents[1]):
        status = pytest.main(options, [collector])
    blocks = {name: lines(name, of) for name, of in collector.inputs.items()}
    header = FILE.read_text().partition("\n\n")[0].rstrip() + "\n"
    print(header, *(blocks[name] for name in sorted(blocks) if blocks[name]), sep="\n", end="")
    for test in collector.other_failures:
        print(f"No line can excuse {test}", file=sys.stderr)
    return int(bool(collector.other_failures) or status > pytest.ExitCode.TESTS_FAILED)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3 -B
"""Runs every input that may have a known failure, and prints known_failures.toml as it now stands.

    tests/known_failures.py > new.toml && git diff --no-index tests/known_failures.toml new.toml

Further arguments go to pytest, such as `-k campaign`. The lines of inputs that did not run are kept.
Exit status: 0, or 1 if a test failed in a way that no line can name.
"""

import contextlib
import json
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
    "durability/hole-beside-a-known-loss",  # which has its own test
    "limit/",  # a test's own limit on a time
    "commands/analyze light.toml: the verdict",  # a vehicle that is not proved
)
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


def differences(kind: str, found: dict[str, Failures]) -> str:
    """The lines to delete and to add, for these inputs of one kind."""
    known, text = load(), ""
    for name, failures in found.items():
        listed = known.get(f"{kind}.{name}", {})
        for verb, these, those in (("found", failures, listed), ("listed", listed, failures)):
            for check in sorted(check for check in these if these[check] != those.get(check)):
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
                self.inputs |= json.loads(str(value))
        if report.failed and NOT_AS_KNOWN not in report.longreprtext:
            self.other_failures.append(report.nodeid)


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

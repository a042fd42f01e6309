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

import pytest

FILE = Path(__file__).with_suffix(".toml")
Failures = dict[str, str]  # a check's name, and what goes wrong


class NotAsKnown(AssertionError):
    """An input fails other checks than those that are listed for it."""


def load() -> tuple[dict[str, Failures], Failures]:
    """The failures of each KIND.INPUT, and those of whole tests."""
    entries = tomllib.loads(FILE.read_text())
    tests = {test: what for test, what in entries.items() if isinstance(what, str)}
    kinds = {kind: inputs for kind, inputs in entries.items() if kind not in tests}
    return {f"{kind}.{name}": checks for kind in kinds for name, checks in kinds[kind].items()}, tests


def lines(name: str, failures: Failures) -> str:
    return "".join(f'{name}."{check}" = {json.dumps(failures[check])}\n' for check in sorted(failures))


def differences(kind: str, found: dict[str, Failures]) -> str:
    """The lines to delete and to add, for these inputs of one kind."""
    known, text = load()[0], ""
    for name, failures in found.items():
        listed = known.get(f"{kind}.{name}", {})
        for verb, these, those in (("fails", failures, listed), ("passes, so delete", listed, failures)):
            for check in sorted(these.keys() - those.keys()):
                text += f"{verb}: {lines(f'{kind}.{name}', {check: these[check]})}"
    return text


class Collector:
    """A pytest plugin that takes in what the `expect_known` fixture found."""

    def __init__(self) -> None:
        self.inputs, self.tests = load()
        self.other_failures: list[str] = []

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.when == "call":
            for _, value in report.user_properties:
                for name, failures in json.loads(str(value)).items():
                    listed = self.inputs.get(name, {})
                    self.inputs[name] = {check: listed.get(check, what) for check, what in failures.items()}
        if report.failed and report.longreprtext.startswith("[XPASS(strict)]"):
            del self.tests[report.nodeid]
        elif report.failed and NotAsKnown.__name__ not in report.longreprtext:
            self.other_failures.append(report.nodeid)


def main() -> int:
    collector, jobs = Collector(), len(os.sched_getaffinity(0))
    options = ["-q", "--tb=short", "-n", str(min(jobs, 24)), "-m", "may_be_known", *sys.argv[1:]]
    with contextlib.redirect_stdout(sys.stderr), contextlib.chdir(FILE.parents[1]):
        status = pytest.main(options, [collector])
    blocks = {name: lines(name, of) for name, of in collector.inputs.items()}
    blocks |= {test: f'"{test}" = {json.dumps(what)}\n' for test, what in collector.tests.items()}
    header = FILE.read_text().partition("\n\n")[0].rstrip() + "\n"
    print(header, *(blocks[name] for name in sorted(blocks) if blocks[name]), sep="\n", end="")
    for test in collector.other_failures:
        print(f"No line can excuse {test}", file=sys.stderr)
    return int(bool(collector.other_failures) or status > pytest.ExitCode.TESTS_FAILED)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3 -B
"""Builds the core with each bug of bugs.toml, and shows that a test catches it. Exits 1 on a survivor.

A copy of the core is compiled outside the tree, and linked ahead of the libraries of an existing build.
"""

import argparse
import json
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from os import sched_getaffinity
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
CORE = ROOT / "src/protocol/core"
sys.path.append(str(ROOT / "tests/outside"))

from attacks import harm_done  # noqa: E402

Bug = dict[str, Any]
SEEDS = range(1, 1001)


def with_bug(bug: Bug) -> str:
    pattern = r"\s*".join(map(re.escape, bug["right"].split()))
    changed, count = re.subn(pattern, lambda _: bug["wrong"], (CORE / bug["file"]).read_text())
    if count != 1:
        raise LookupError(f"its `right` occurs {count} times in {bug['file']}")
    return changed


def failing_test(program: Path, tests: str) -> str | None:
    command: list[str | Path] = [program, f"--gtest_filter={tests}", "--gtest_fail_fast"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    return (
        re.findall(r"^\[ RUN +\] (\S+)$", result.stdout.split("[  FAILED")[0], re.M)[-1]
        if result.returncode
        else None
    )


class Build:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        entries = json.loads((folder / "compile_commands.json").read_text())
        (command,) = (entry["command"] for entry in entries if "kestrel_protocol.dir/Unity" in entry["file"])
        self.compiler, *self.flags = shlex.split(command.partition(" -o ")[0])

    def run(self, *command: str | Path) -> str:
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def make(self, program: str, bug: Bug, scratch: Path) -> Path:
        core = shutil.copytree(CORE, scratch / "protocol/core")
        (core / bug["file"]).write_text(with_bug(bug))
        source, compiled = scratch / "mutant.cpp", scratch / "mutant.o"
        source.write_text("".join(f'#include "{file}"\n' for file in sorted(core.rglob("*.cpp"))))
        self.run(self.compiler, f"-I{scratch}", *self.flags, "-w", "-Og", "-c", source, "-o", compiled)
        # Ninja wraps a link command as ": && COMMAND && :".
        linker, *arguments = shlex.split(self.run("ninja", "-t", "commands", "-s", program))[2:-2]
        arguments = [word for word in arguments if not word.endswith("trained.o")]  # which has the sound core
        self.run(linker, compiled, *arguments, "-o", scratch / program)
        return scratch / program

    def catches(self, bug: Bug, every_seed: bool) -> list[str]:
        """What fails with the bug, and passes without it."""
        with tempfile.TemporaryDirectory() as name:
            scratch = Path(name)
            if "test" in bug:
                program, tests = bug["test"].split()
                test = failing_test(self.make(program, bug, scratch), tests)
                return [test] if test and not failing_test(self.folder / program, test) else []
            mutant, family = self.make("kestrel", bug, scratch), bug["attack"]
            checked = self.harms(mutant, family, invariants=True)
            if bug.get("invariant") and not any("invariant" in harm for _, harm in checked):
                return []
            harms = islice(self.harms(mutant, family, invariants=False), None if every_seed else 1)
            return [f"{family} {seed} ({min(harm)})" for seed, harm in harms]

    def harms(self, mutant: Path, family: str, invariants: bool) -> Iterator[tuple[int, dict[str, str]]]:
        for seed in SEEDS:
            harm = harm_done(mutant, family, seed, mutant.parent, invariants)
            if harm and not harm_done(self.folder / "kestrel", family, seed, mutant.parent):
                yield seed, harm


def main() -> int:
    bugs = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(bugs), metavar="BUG")
    parser.add_argument("--build", type=Path, default=ROOT / "build/release", help="an up-to-date build")
    parser.add_argument("--jobs", type=int, default=len(sched_getaffinity(0)))
    parser.add_argument("--count", action="store_true", help="count the seeds that catch each bug")
    options = parser.parse_args()
    build = Build(options.build)
    with ThreadPoolExecutor(options.jobs) as pool:
        hunts = {name: pool.submit(build.catches, bugs[name], options.count) for name in options.names}
    caught = 0
    for name, hunt in hunts.items():
        if error := hunt.exception():
            print(f"{name}: CANNOT BE BUILT OR RUN: {error}")
        elif found := hunt.result():
            print(f"{name}: {found[0]}" + (f", and {len(found) - 1} more" if len(found) > 1 else ""))
            caught += 1
        else:
            print(f"{name}: SURVIVED")
    print(f"{caught} of {len(hunts)} deliberate bugs were caught")
    return int(caught < len(hunts))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Builds the test programs with each bug of bugs.toml, and shows which tests catch it. Exits 1 on a survivor.

Any failed test catches an ordinary bug. A safety bug must break a promise that holds always, or an invariant.
Only the changed file is compiled, outside the tree. It is linked ahead of the libraries of an existing build.
"""

import argparse
import json
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from os import sched_getaffinity
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
CORE = ROOT / "src/protocol/core"
PROGRAMS = ("recoveries_test", "protocol_test", "deploy_test")
EXPLORER = "kernel_explorer"
BROKEN_SAFETY = re.compile(
    r"^broken promise: ((?:agreement|order|no_silent_failure|durability)/[a-z-]+)", re.M
)
Bug = dict[str, Any]


def with_bug(name: str, bug: Bug) -> str:
    pattern = r"\s*".join(map(re.escape, bug["right"].split()))
    changed, count = re.subn(pattern, lambda _: bug["wrong"], (CORE / bug["file"]).read_text())
    if count != 1:
        sys.exit(f"{name}: the text to replace occurs {count} times in {bug['file']}; update bugs.toml")
    return changed


def failed_tests(program: Path, only_safety: bool = False) -> list[str]:
    output = subprocess.run([program], capture_output=True, text=True, timeout=600)
    failed = []
    for name, text in re.findall(r"^\[ RUN +\] (\S+)$(.*?)(?=^\[ RUN|\Z)", output.stdout, re.M | re.S):
        name = name.removeprefix("Recoveries/Script.Plays/")
        if broken := BROKEN_SAFETY.search(text):
            failed.append(f"{name} ({broken[1]})")
        elif re.search(r"^\[  FAILED  \] .* \(\d+ ms\)$", text, re.M):
            failed += [] if only_safety else [name]
        elif "[       OK ]" not in text and output.returncode < 0:
            by_invariant = -output.returncode in (signal.SIGILL, signal.SIGTRAP)
            failed += [f"{name} (stopped)"] if by_invariant or not only_safety else []
    return failed


def counterexamples(explorer: Path, world: str) -> list[str]:
    output = subprocess.run([explorer, *world.split()], capture_output=True, text=True, timeout=600).stdout
    return [output.splitlines()[0]] if output.startswith("Counterexample: ") else []


class Build:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        entries = json.loads((folder / "compile_commands.json").read_text())
        self.compile_commands = {Path(entry["file"]): shlex.split(entry["command"]) for entry in entries}
        # Ninja wraps a link command as ": && COMMAND && :".
        self.link_commands = {
            program: shlex.split(self.run("ninja", "-t", "commands", "-s", program))[2:-2]
            for program in (*PROGRAMS, EXPLORER)
        }

    def run(self, *command: str | Path) -> str:
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def catchers(self, bug: Bug, source: str) -> list[str]:
        with tempfile.TemporaryDirectory() as scratch:
            mutant, compiled, program = (Path(scratch, name) for name in ("mutant.cpp", "mutant.o", "test"))
            mutant.write_text(source)
            command = self.compile_commands[CORE / bug["file"]]
            self.run(*command[: command.index("-o")], "-w", "-c", mutant, "-o", compiled)
            for name in [EXPLORER] if "world" in bug else PROGRAMS:
                linker, *arguments = self.link_commands[name]
                # The explorer takes the kernel's objects as they are, and not from a library.
                arguments = [argument for argument in arguments if not argument.endswith(f"/{bug['file']}.o")]
                self.run(linker, compiled, *arguments, "-o", program)
                if name == EXPLORER:
                    return counterexamples(program, bug["world"])
                if failed := failed_tests(program, only_safety=bug.get("safety") is True):
                    return failed
        return []


def main() -> int:
    bugs = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(bugs), metavar="BUG")
    parser.add_argument("--build", type=Path, default=ROOT / "build/release", help="an up-to-date build")
    options = parser.parse_args()
    chosen = [bugs[name] for name in options.names]
    sources = [with_bug(name, bugs[name]) for name in options.names]
    with ThreadPoolExecutor(len(sched_getaffinity(0))) as pool:
        unchanged = pool.map(failed_tests, [options.build / program for program in PROGRAMS])
        caught = list(pool.map(Build(options.build).catchers, chosen, sources))
    if failed := [test for tests in unchanged for test in tests]:
        sys.exit(f"these fail without any bug, and would pass for catches: {', '.join(failed)}")

    for name, tests in zip(options.names, caught, strict=True):
        more = f" and {len(tests) - 3} more" if len(tests) > 3 else ""
        print(f"{name}: {', '.join(tests[:3]) or 'SURVIVED'}{more}")
    print(f"{sum(map(bool, caught))} of {len(caught)} deliberate bugs were caught")
    if unshown := [name for name in options.names if bugs[name].get("safety") == "unshown"]:
        print(f"No test yet shows a broken promise for {len(unshown)} safety bugs: {', '.join(unshown)}")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())

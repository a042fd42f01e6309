#!/usr/bin/python3
"""Builds the test programs with each bug of bugs.toml, and shows which tests catch it. Exits 1 on a survivor.

Any failed test catches an ordinary bug. A safety bug must break a promise that holds always, or an invariant.
Only the changed file is compiled, outside the tree. It is linked ahead of the libraries of an existing build.
The test that catchers.toml names for a bug is tried first, and all the others only if that one misses it.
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
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parents[2]
CORE = ROOT / "src/protocol/core"
CATCHERS = Path(__file__).with_name("catchers.toml")
PROGRAMS = ("recoveries_test", "protocol_test", "deploy_test", "campaign_test")
EXPLORER = "kernel_explorer"
BROKEN_SAFETY = re.compile(
    r"^broken promise: ((?:agreement|order|no_silent_failure|durability)/[a-z-]+)", re.M
)
Bug = dict[str, Any]


class Catch(NamedTuple):
    program: str
    test: str
    harm: str = ""

    def __str__(self) -> str:
        return self.test.removeprefix("Recoveries/Script.Plays/") + (f" ({self.harm})" if self.harm else "")


def with_bug(name: str, bug: Bug) -> str:
    pattern = r"\s*".join(map(re.escape, bug["right"].split()))
    changed, count = re.subn(pattern, lambda _: bug["wrong"], (CORE / bug["file"]).read_text())
    if count != 1:
        sys.exit(f"{name}: the text to replace occurs {count} times in {bug['file']}; update bugs.toml")
    return changed


def first_failure(program: Path, tests: str, only_safety: bool = False) -> Catch | None:
    options = [f"--gtest_filter={tests}", f"--gtest_fail_fast={int(not only_safety)}"]
    output = subprocess.run([program, *options], capture_output=True, text=True, timeout=600)
    for name, text in re.findall(r"^\[ RUN +\] (\S+)$(.*?)(?=^\[ RUN|\Z)", output.stdout, re.M | re.S):
        if broken := BROKEN_SAFETY.search(text):
            return Catch(program.name, name, broken[1])
        if re.search(r"^\[  FAILED  \] .* \(\d+ ms\)$", text, re.M):
            if not only_safety:
                return Catch(program.name, name)
        elif "[       OK ]" not in text and output.returncode < 0:
            if not only_safety or -output.returncode in (signal.SIGILL, signal.SIGTRAP):
                return Catch(program.name, name, "stopped")
    return None


def counterexample(explorer: Path, world: str) -> Catch | None:
    output = subprocess.run([explorer, *world.split()], capture_output=True, text=True, timeout=600).stdout
    return Catch(EXPLORER, output.splitlines()[0]) if output.startswith("Counterexample: ") else None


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

    def link(self, name: str, bug: Bug, compiled: Path) -> Path:
        linker, *arguments = self.link_commands[name]
        # The explorer takes the kernel's objects as they are, and not from a library.
        arguments = [argument for argument in arguments if not argument.endswith(f"/{bug['file']}.o")]
        self.run(linker, compiled, *arguments, "-o", compiled.with_name(name))
        return compiled.with_name(name)

    def catch(self, bug: Bug, source: str, last_catcher: list[str] | None) -> Catch | None:
        with tempfile.TemporaryDirectory() as scratch:
            mutant, compiled = Path(scratch, "mutant.cpp"), Path(scratch, "mutant.o")
            mutant.write_text(source)
            command = self.compile_commands[CORE / bug["file"]]
            self.run(*command[: command.index("-o")], "-w", "-c", mutant, "-o", compiled)
            if "world" in bug:
                return counterexample(self.link(EXPLORER, bug, compiled), bug["world"])
            only_safety = bug.get("safety") is True
            for name, tests in filter(None, [last_catcher, *([program, "*"] for program in PROGRAMS)]):
                if catch := first_failure(self.link(name, bug, compiled), tests, only_safety):
                    if first_failure(self.folder / name, catch.test):
                        sys.exit(f"{catch.test} fails without any bug, and would pass for a catch")
                    return catch
        return None


def main() -> int:
    bugs = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    catchers = tomllib.loads(CATCHERS.read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(bugs), metavar="BUG")
    parser.add_argument("--build", type=Path, default=ROOT / "build/release", help="an up-to-date build")
    parser.add_argument("--record", action="store_true", help=f"bring {CATCHERS.name} up to date")
    options = parser.parse_args()
    # Those that may need every test start first.
    names = sorted(options.names, key=lambda name: name in catchers)
    sources = {name: with_bug(name, bugs[name]) for name in names}
    build = Build(options.build)
    with ThreadPoolExecutor(len(sched_getaffinity(0))) as pool:
        hunts = {
            name: pool.submit(build.catch, bugs[name], sources[name], catchers.get(name)) for name in names
        }
    caught = {name: catch for name in options.names if (catch := hunts[name].result())}

    for name in options.names:
        print(f"{name}: {caught.get(name, 'SURVIVED')}")
    print(f"{len(caught)} of {len(hunts)} deliberate bugs were caught")
    if unshown := [name for name in options.names if bugs[name].get("safety") == "unshown"]:
        print(f"No test yet shows a broken promise for these safety bugs: {', '.join(unshown)}")
    found = {name: [catch.program, catch.test] for name, catch in caught.items() if catch.program != EXPLORER}
    if options.record:
        header = CATCHERS.read_text().partition("\n")[0]
        lines = [f"{name} = {json.dumps(test)}" for name, test in (catchers | found).items() if name in bugs]
        CATCHERS.write_text("\n".join([header, *sorted(lines), ""]))
    elif slow := [name for name in found if found[name] != catchers.get(name)]:
        print(f"To spare the next hunt a search: tests/mutants/hunt.py --record {' '.join(slow)}")
    return 0 if len(caught) == len(hunts) else 1


if __name__ == "__main__":
    sys.exit(main())

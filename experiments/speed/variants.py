#!/usr/bin/python3
"""Builds the simulator with other ways of training it, and times those in turns.

    experiments/speed/variants.py build     # after the release build
    experiments/speed/variants.py time
"""

import shutil
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build/release"
HOME = BUILD / "variants"
KESTREL_9 = ROOT / "vehicles/kestrel-9.toml"
MISSION = ROOT / "scenarios/mission.toml"
ANY = ROOT / "scenarios/any-vehicle.toml"

FOUR = {name: [f"{name}/**/*.cpp"] for name in ("can", "wire", "node")} | {
    "protocol": ["protocol/core/**/*.cpp"]
}
FEW = FOUR | {
    "bus": ["sim/engine.cpp", "sim/recorder.cpp", "record/sequencer.cpp", "record/*_codec.cpp"],
    "turns": ["link/turns.cpp", "link/board.cpp", "link/process_crew.cpp"],
}
TODAY = [[KESTREL_9, ROOT / "scenarios/storm.toml"]] + [
    [ROOT / f"vehicles/{name}.toml", ANY] for name in ("nodes-64", "six-nodes", "long-messages", "lander")
]
RUNS: list[Any] = [["run", *files, "--in-process", "--cores", 1, "--duration", 3] for files in TODAY]
SEARCH: list[Any] = [
    ["adversary", ROOT / "vehicles/nodes-64.toml", "--climbs", 2, "--steps", 30, "--jobs", 1]
]
APART: list[Any] = [["run", KESTREL_9, ANY, "--cores", 1, "--duration", 3]]

COMMON = f"-DFMT_SHARED -I{ROOT}/src -O3 -DNDEBUG -fPIC -fno-semantic-interposition -mpopcnt -w -std=c++20"
USE = "-fprofile-use -fprofile-correction -fprofile-partial-training -flto -fno-plt"
SMALL = "-fno-unroll-loops -fno-peel-loops -fno-tracer"
SMALL += " -fno-tree-vectorize -fno-unswitch-loops -fno-split-loops"
DUMP_AT_EXIT = """extern "C" {
void __gcov_dump(), __real__exit(int);
void __wrap__exit(int status) { __gcov_dump(); __real__exit(status); }
}"""
AS_ONE = "-w -r -nostdlib -fPIC -flto -flto-partition=none -flinker-output=nolto-rel"
# name: units, training, flags of the compiler, flags of the linker
VARIANTS = {
    "search": (FOUR, RUNS + SEARCH, SMALL, ""),
    "few": (FEW, RUNS + SEARCH + APART, SMALL, ""),
    "now": (FOUR, RUNS + SEARCH, SMALL, "-Wl,-z,now -no-pie"),
    "O2": (FOUR, RUNS + SEARCH, f"{SMALL} -O2", ""),
    "inline": (
        FOUR,
        RUNS + SEARCH,
        f"{SMALL} --param=inline-unit-growth=200 --param=max-inline-insns-auto=80",
        "",
    ),
    "lukewarm": (FOUR, RUNS + SEARCH, f"{SMALL} --param=hot-bb-count-ws-permille=999", ""),
    "v3": (FOUR, RUNS + SEARCH, f"{SMALL} -mbmi -mbmi2 -mlzcnt -mmovbe", ""),
    "aligned": (FOUR, RUNS + SEARCH, f"{SMALL} -mtune=znver3", ""),
}


def shell(command: str) -> None:
    subprocess.run(command, shell=True, cwd=BUILD, check=True)


def kestrel(program: Path, arguments: list[Any], cores: str | None = None) -> float:
    out = program.with_name("out")
    shutil.rmtree(out, ignore_errors=True)
    command = [*(["taskset", "-c", cores] if cores else []), program, *arguments]
    command += [] if arguments[0] == "adversary" else ["--out", out]
    began = time.monotonic()
    status = subprocess.run(list(map(str, command)), capture_output=True).returncode
    assert status in (0, 1), command
    return time.monotonic() - began


def build(name: str) -> None:
    units, training, flags, link_flags = VARIANTS[name]
    home = HOME / name
    home.mkdir(parents=True, exist_ok=True)
    line = subprocess.check_output(["ninja", "-t", "commands", "kestrel"], cwd=BUILD, text=True).splitlines()[
        -1
    ]
    line = line.replace("-o kestrel", f"-Wl,-z,muldefs -o {home}/kestrel")
    objects = " ".join(f"{home}/{unit}.o" for unit in units)

    def compile_all(more: str) -> None:
        def one(unit: str) -> None:
            files = sorted(file for pattern in units[unit] for file in (ROOT / "src").glob(pattern))
            (home / f"{unit}.cpp").write_text("".join(f'#include "{file}"\n' for file in files))
            own = "-fno-exceptions -fno-tree-vectorize" if unit == "protocol" else ""
            shell(f"c++ {COMMON} {own} {more} -c {home}/{unit}.cpp -o {home}/{unit}.o")

        list(ThreadPoolExecutor().map(one, units))

    began = time.monotonic()
    compile_all("-fprofile-generate")
    # Forked processes end with _exit, which would drop their counts.
    (home / "exit.c").write_text(DUMP_AT_EXIT)
    counting = f"-fprofile-generate {objects} {home}/exit.c -Wl,--wrap=_exit"
    shell(line.replace(f"{BUILD}/training/trained.o", counting))
    for arguments in training:
        kestrel(home / "kestrel", arguments)
    compile_all(f"{USE} {flags}")
    shell(f"c++ {AS_ONE} {flags} {objects} -o {home}/t.o")
    shell(line.replace(f"{BUILD}/training/trained.o", f"{link_flags} {home}/t.o"))
    print(f"{name}: {time.monotonic() - began:.0f} s", flush=True)


def time_all() -> None:
    programs = {"today": BUILD / "kestrel"} | {name: HOME / name / "kestrel" for name in VARIANTS}
    programs = {name: program for name, program in programs.items() if program.exists()}
    jobs = {
        "in": (["run", KESTREL_9, MISSION, "--in-process"], 4),
        "proc": (["run", KESTREL_9, MISSION], 2),
        "adv": (["adversary", KESTREL_9, "--climbs", 1, "--steps", 60, "--jobs", 1], 2),
    }
    for job, (arguments, repeats) in jobs.items():
        taken: dict[str, list[float]] = {name: [] for name in programs}
        for _ in range(repeats):
            for name, program in programs.items():
                taken[name].append(kestrel(program, arguments, "8"))
        print(job, *(f"{name} {statistics.median(all):.3f}/{min(all):.3f}" for name, all in taken.items()))


if sys.argv[1] == "build":
    for job in [ThreadPoolExecutor().submit(build, name) for name in sys.argv[2:] or VARIANTS]:
        if job.exception():
            print(str(job.exception())[:200])
else:
    time_all()

#!/usr/bin/python3
"""Times every command on a small and a large input, and checks each answer, for docs/speed.md.

Each build makes its own runs from the same generated vehicles, whose traffic is uneven. The figures are
processor seconds, so that a busy machine changes them little.
"""

import argparse
import contextlib
import json
import mmap
import os
import random
import shutil
import statistics
import subprocess
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator

ROOT = Path(__file__).resolve().parents[1]
SCENARIO = ROOT / "scenarios/any-vehicle.toml"


@dataclass
class Size:
    shape: str  # of the vehicle that is flown
    seconds: float
    design: str  # the shape of the one that is analysed and planned
    items: int  # messages of a DBC file, frames, and seeds of a campaign


SIZES = {
    "small": Size("sporadic", 1.5, "nodes-3", 10),
    "large": Size("hot-senders", 45, "streams-1000", 1500),
}


@dataclass
class Case:
    name: str
    command: list[Any]
    is_right: Callable[[Path], bool]  # given the file with its standard output
    is_peer: bool = False  # another tool, on a like job


def run(command: list[Any], output: Path) -> float | None:
    """Gives its processor time, or None if it refused, as a build does that lacks the command."""
    with output.open("wb") as file:
        process = subprocess.Popen(list(map(str, command)), stdout=file, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    return usage.ru_utime + usage.ru_stime if os.waitstatus_to_exitcode(status) in (0, 1) else None


def count(text: bytes, file: Path) -> int:
    with file.open("rb") as opened, mmap.mmap(opened.fileno(), 0, prot=mmap.PROT_READ) as whole:
        step = 1 << 24
        return sum(whole[at : at + step + len(text) - 1].count(text) for at in range(0, len(whole), step))


def has(text: bytes, times: int | None = None) -> Callable[[Path], bool]:
    return lambda file: count(text, file) > 0 if times is None else count(text, file) == times


def write_dbc(file: Path, messages: int) -> None:
    draw = random.Random(messages)
    lines = ['VERSION ""', "BS_:", "BU_: " + " ".join(f"Ecu{n}" for n in range(12))]
    for n in range(messages):
        lines.append(f"BO_ {n + 1} Message{n}: 8 Ecu{min(int(draw.expovariate(0.4)), 11)}")
        width = draw.choice([2, 4, 8, 8, 16, 32])
        lines += [f' SG_ S{n}_{at} : {at}|{width}@1+ (0.5,-3) [0|0] "V" Ecu0' for at in range(0, 64, width)]
    file.write_text("\n".join(lines) + "\n")


def cases_of_a_run(kestrel: Path, size: Size, home: Path) -> Iterator[Case]:
    vehicle, folder, again = home.parent / "vehicle.toml", home / "run", home / "again"
    capture, log, history, page = (home / name for name in ("a.log", "log", "history", "page.html"))
    fly = [kestrel, "run", vehicle, SCENARIO, "--in-process", "--duration", size.seconds, "--out"]
    run([*fly, folder], log)
    for command, output in ("export", capture), ("log", log), ("history", history):
        run([kestrel, command, folder], output)
    summary = json.loads((folder / "summary.json").read_text())
    frames, messages = count(b"\n", capture), count(b'"deliver"', log)

    def same_verdict(file: Path) -> bool:
        found = json.loads(file.read_text())
        return all(found[key] == summary[key] for key in ("submitted", "accepted", "violations"))

    # A listener may not see what became of the last few messages.
    def nearly_all(text: bytes) -> Callable[[Path], bool]:
        return lambda file: abs(count(text, file) - messages) < 0.01 * messages

    yield Case("run --in-process", [*fly, again], lambda _: same_verdict(again / "summary.json"))
    replay = [kestrel, "replay", folder, "--in-process", "--out", home / "replay"]
    yield Case("replay --in-process", replay, lambda _: same_verdict(home / "replay/summary.json"))
    yield Case("diff", [kestrel, "diff", folder, again], has(b"the same"))
    yield Case("check", [kestrel, "check", folder, "--json"], same_verdict)
    yield Case("check --history", [kestrel, "check", folder, "--history", history, "--json"], same_verdict)
    yield Case("history", [kestrel, "history", folder], has(b'"submit"', summary["submitted"]))
    accepts = has(b"\n", summary["accepted"])
    yield Case("history --event accept", [kestrel, "history", folder, "--event", "accept"], accepts)
    yield Case("grep for those", ["grep", "-F", '"accept"', history], accepts, is_peer=True)
    yield Case("log", [kestrel, "log", folder], lambda file: count(b'"deliver"', file) >= summary["accepted"])
    yield Case("jq of the log", ["jq", "-c", ".", log], has(b'"deliver"', messages), is_peer=True)
    in_page = has(b'"accepted":%d' % summary["accepted"])
    yield Case("report", [kestrel, "report", folder, "--out", page], lambda _: in_page(page))
    export = [kestrel, "export", folder]
    yield Case("export --format candump", export, has(b"#", frames))
    yield Case("log2asc of that", ["log2asc", "-I", capture, "can0", "can1"], has(b" Rx "), is_peer=True)
    yield Case(
        "export --format pcapng",
        [*export, "--format", "pcapng"],
        lambda file: file.stat().st_size > 48 * frames,
    )
    run([*export, "--format", "pcapng"], home / "a.pcapng")
    yield Case("tshark listing that", ["tshark", "-r", home / "a.pcapng"], has(b"\n", frames), is_peer=True)
    yield Case("export --format vcd", [*export, "--format", "vcd"], lambda file: count(b"\n#", file) > frames)
    yield Case("export --format dbc", [*export, "--format", "dbc"], has(b"\nBO_ "))
    yield Case("export --delivered", [*export, "--delivered"], nearly_all(b"\n"))
    yield Case("decode", [kestrel, "decode", vehicle, capture], nearly_all(b'"deliver"'))
    read = "import can, sys; print(sum(1 for _ in can.CanutilsLogReader(sys.argv[1])))"
    run([*export, "--format", "candump8"], home / "b.log")
    yield Case(
        "python-can reading it", ["/usr/bin/python3", "-c", read, home / "b.log"], has(b"%d" % frames), True
    )
    judge = [kestrel, "check", vehicle, "--capture", capture, "--json"]
    yield Case(
        "check --capture",
        judge,
        lambda file: json.loads(file.read_text())["promises"]["order"]["verdict"] == "held",
    )


@contextlib.contextmanager
def flying(kestrel: Path, vehicle: Path, folder: Path) -> Iterator[None]:
    command = [kestrel, "run", vehicle, "--in-process", "--realtime", "--duration", 600, "--out", folder]
    with subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as live:
        try:
            while live.poll() is None and run([kestrel, "status", folder], Path(os.devnull)) is None:
                time.sleep(0.1)
            yield
        finally:
            live.terminate()


def other_cases(kestrel: Path, size: Size, home: Path) -> Iterator[Case]:
    design, dbc = home.parent / "design.toml", home.parent / "set.dbc"
    streams = len(tomllib.loads(design.read_text())["stream"])
    yield Case("generate", [kestrel, "generate", "--shape", size.design, "--seed", 41], has(b"period_ms"))
    yield Case(
        "analyze",
        [kestrel, "analyze", design, "--json"],
        lambda file: len(json.loads(file.read_text())["streams"]) == streams,
    )
    yield Case("plan", [kestrel, "plan", design], has(b"constexpr"))
    yield Case("plan --c", [kestrel, "plan", design, "--c"], has(b"#include"))
    yield Case(
        "import",
        [kestrel, "import", dbc, "--default-period", 2000],
        lambda file: len(tomllib.loads(file.read_text())["stream"]) == size.items,
    )
    load = "import canmatrix.formats as f, sys; print(len(f.loadp_flat(sys.argv[1]).frames))"
    yield Case("canmatrix reading it", ["/usr/bin/python3", "-c", load, dbc], has(b"%d" % size.items), True)
    frames = [f"{n:03X}#{random.Random(n).randbytes(n % 9).hex()}" for n in range(size.items)]
    yield Case("frame", [kestrel, "frame", *frames], has(b"1111111\n", size.items))
    with flying(kestrel, design, home / "live"):
        yield Case("status", [kestrel, "status", home / "live", "--json"], has(b'"leader"'))
    seeds, shards = min(size.items, 200), [home / "shard-1", home / "shard-2"]
    for number, shard in enumerate(shards, 1):
        campaign = [kestrel, "campaign", ROOT / "vehicles/nodes-3.toml", "--seeds", seeds, "--examples", 0]
        run([*campaign, "--shard", f"{number}/2", "--out", shard], Path(os.devnull))
    yield Case(
        "merge",
        [kestrel, "merge", *shards, "--examples", 0],
        lambda _: json.loads((shards[0] / "summary.json").read_text())["runs"] == seeds,
    )


def measure(alike: tuple[Case, ...], output: Path, repeats: int) -> list[str]:
    """The same case of each build, taken in turns."""
    times: list[list[float]] = [[] for _ in alike]
    for _ in range(repeats):
        for case, taken in zip(alike[:1] if alike[0].is_peer else alike, times):
            seconds = run(case.command, output) if shutil.which(case.command[0]) else None
            if seconds is None:
                continue
            if not case.is_right(output):
                raise SystemExit(f"{case.command[0]}: {case.name} gave a wrong answer")
            taken.append(seconds)
    return [f"{statistics.median(taken):.3f}" if taken else "" for taken in times]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="*", default=[ROOT / "build/release/kestrel"])
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--seed", type=int, default=41, help="of the vehicles")
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    for name in given.sizes:
        size = SIZES[name]
        print(f"\n| {name} |", " | ".join(map(str, given.binaries)), "|")
        print("| --- " * (len(given.binaries) + 1) + "|")
        with tempfile.TemporaryDirectory() as folder:
            scratch = Path(folder)
            for shape, file in (size.shape, "vehicle.toml"), (size.design, "design.toml"):
                run([given.binaries[0], "generate", "--shape", shape, "--seed", given.seed], scratch / file)
            write_dbc(scratch / "set.dbc", size.items)
            homes = [Path(tempfile.mkdtemp(dir=scratch)) for _ in given.binaries]
            for cases_of in cases_of_a_run, other_cases:
                for alike in zip(*(cases_of(one, size, home) for one, home in zip(given.binaries, homes))):
                    cells = measure(alike, scratch / "output", given.repeats)
                    print(f"| {alike[0].name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()

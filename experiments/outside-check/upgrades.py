#!/usr/bin/python3
"""Flies seeded vehicles and faults with an earlier release, and reads and resumes each run with this one."""

import argparse
import json
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import vehicles
from scenarios import MIXES, Script
from tables import Draw, Vehicle, toml

EARLIER_MIXES = "all power disks crashes cuts turns eras latest lasts gateway-duels odd".split()


def run(checkout: Path, *words: object) -> subprocess.CompletedProcess[str]:
    command = [str(checkout / "build/release/kestrel"), *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True)


def write_inputs(options: argparse.Namespace, seed: int, folder: Path) -> Vehicle:
    draw = Draw(seed)
    mix, bus = MIXES[draw.choice(EARLIER_MIXES)], draw.one_of("classic", "fd", "stock")
    file = mix.vehicle(draw, options.earlier, bus)
    if bus == "fd":
        vehicles.add_fd(draw, file)
    if draw.chance(mix.segments) and len(file["node"]) < 30 and "segment" not in file:
        vehicles.add_segments(draw, file)
    for stream in file["stream"]:
        stream.pop("if_uncertain", None)
    for segment in file.get("segment", []):
        segment.pop("report_class", None)
    vehicle = Vehicle(file)
    (folder / "vehicle.toml").write_text(toml(file))
    for name, faults in ("before", mix.faults), ("after", MIXES["power"].faults):
        faults(script := Script(draw, vehicle, seed))
        (folder / f"{name}.toml").write_text(toml(script.file()))
    return vehicle


def findings(options: argparse.Namespace, seed: int, folder: Path) -> Iterator[str]:
    has_limit, out = write_inputs(options, seed, folder).retention, folder / "run"
    fly = "run", folder / "vehicle.toml", "--out", out
    flown = run(options.earlier, *fly, folder / "before.toml")
    if flown.returncode == 2:
        yield "not flown"
        return
    shown = {command: run(options.earlier, command, out).stdout for command in ("log", "history")}
    for command, text in shown.items():
        now = run(options.checkout, command, out).stdout
        # Under a retention limit, each stream's last message now comes first.
        if not (now.endswith(text) if has_limit and command == "log" else now == text):
            yield f"{command} differs"
    if run(options.checkout, "check", out).returncode > flown.returncode:
        yield "check fails"
    if run(options.checkout, *fly, folder / "after.toml", "--resume").returncode == 2:
        yield "not resumed"
        return
    log = {
        line["pos"]: line for line in map(json.loads, run(options.checkout, "log", out).stdout.splitlines())
    }
    before = {line["pos"]: line for line in map(json.loads, shown["log"].splitlines())}
    accepted = {
        line["pos"] for line in map(json.loads, shown["history"].splitlines()) if line["ev"] == "accept"
    }
    if any(log.get(at, before[at] if has_limit else None) != before[at] for at in accepted & {*before}):
        yield "an accepted message is lost or changed"
    promises = json.loads((out / "summary.json").read_text())["promises"]
    for name in "agreement", "order", "durability":
        if not flown.returncode:
            yield from {f"Kestrel's own {name}/{one['check']}" for one in promises[name].get("first", [])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="a built one")
    parser.add_argument("earlier", type=Path, help="a built checkout of 0.7.0")
    parser.add_argument("work", type=Path, help="keeps the runs that have findings")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5)
    options = parser.parse_args()
    counts: Counter[str] = Counter()
    seed, until = options.seed, time.monotonic() + 60 * options.minutes
    while time.monotonic() < until:
        (folder := options.work / str(seed)).mkdir(parents=True)
        found = list(findings(options, seed, folder))
        counts.update(found or ["kept"])
        if found:
            print(seed, *found, sep=", ", flush=True)
        else:
            shutil.rmtree(folder)
        seed += 1
    print(*(f"{count} {what}" for what, count in sorted(counts.items())), sep="\n")


if __name__ == "__main__":
    main()

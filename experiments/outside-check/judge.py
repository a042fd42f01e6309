#!/usr/bin/python3
"""Judges a folder that load.py has kept. Exits with 1 if a promise was broken."""

import argparse
import json
import sys
from pathlib import Path

import diaries
import gateways
import refills
import safety
import sends
import states
import times
from fetches import Fetches
from findings import Findings
from ground import Station
from record import Entry, Record, read_log
from tables import Draw, Vehicle


def judge_a_part(kestrel: Path, run: Path, log: dict[int, Entry], findings: Findings) -> None:
    draw = Draw(len(log))
    first, last = sorted(max(0, draw.choice([*log]) + draw.randint(-1, 1)) for _ in range(2))
    part, complaint = read_log(kestrel, run, "--from-pos", str(first), "--to-pos", str(last))
    if complaint or part != {position: entry for position, entry in log.items() if first <= position <= last}:
        findings.breach("record/part-of-the-log", f"{first} to {last} gives {len(part)} entries. {complaint}")


def judge(kestrel: Path, folder: Path, station: Station | None = None) -> Findings:
    """`vehicle.json` has every stream that the run ever had, and under `flown` what load.py knows of it."""
    file, run, findings = json.loads((folder / "vehicle.json").read_text()), folder / "run", Findings()
    vehicle, flown = Vehicle(file), file["flown"]
    log, complaint = read_log(kestrel, run)
    if complaint:
        findings.breach("durability/log-fails", complaint)
    elif log:
        judge_a_part(kestrel, run, log, findings)
    record = Record(kestrel, run, vehicle, findings) if flown["whole_history"] else None
    clients = diaries.Clients(vehicle, log, log | (record.delivered if record else {}), findings)
    clients.judge(diaries.read(folder / "diaries"))
    Fetches(clients, record).judge()
    states.judge(clients, record, flown)
    if record:
        safety.judge(record, clients, flown["signalled"])
        times.judge(record, clients, flown["proved"])
        gateways.judge(record, clients, flown["proved"])
        sends.judge(record, flown["sends"], not flown["signalled"])
        if station:
            station.judge(record)
        idle = 1 - max(json.loads((run / "summary.json").read_text())["bus_load"].values())
        refills.judge(record, kestrel, run, log, max(idle, flown.get("spare", 0)))
    return findings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    findings = judge(options.checkout / "build/release/kestrel", options.folder)
    print("judged:", *sorted(findings.judged))
    for word, found in ("BROKEN", findings.breaches), ("lead", findings.leads):
        for check, texts in found.items():
            print(f"{word} {check}, {len(texts)} times", *texts[:5], sep="\n    ")
    sys.exit(bool(findings.breaches))


if __name__ == "__main__":
    main()

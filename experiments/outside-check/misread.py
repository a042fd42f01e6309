#!/usr/bin/python3
"""Makes most computers misread a frame past every check, adds further faults, and looks for wrong deliveries.

It leaves out the faults against which only the sender's assent would help. So the sender never stops and
is never parted from a majority, and nothing is cut or jammed until the first objection has ended.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import vehicles
from scenarios import Script
from tables import Draw, Table, Vehicle, toml

DURING_A_DISPUTE = (
    "link_down link_down split split split bus_down bus_off babble babble "
    "pause crash leave burst noise jam flip surge"
)


@dataclass
class Frame:
    start_ms: float
    end_ms: float
    text: str
    kind: str
    sender: str
    stream: str


def draw_vehicle(draw: Draw) -> Table:
    crashes, stock = draw.one_of(0, 1, 1, 1, 2, 2, 3), draw.chance(0.25)
    members = vehicles.nodes(2 * crashes + draw.one_of(1, 1, 2), draw.one_of(2, 3, 6, 20))
    pace = 6 if stock else 1
    classes = {"attitude": 2 * pace, "control": 10 * pace, "bulk": 100 * pace}
    file = vehicles.empty("misread", 1_000_000, crashes, members, classes)
    file["hardware"] = draw.some(
        0.25, tx_mailboxes=[1, 2, 8], reaction_us=[5, 60, 200], guardian=[False], rx_queue=[8], muster=[False]
    )
    if stock:
        file["hardware"] = {"adapter": "stock", "reaction_us": draw.one_of(50, 300, 1000)}
    elif draw.chance(0.25):
        vehicles.add_fd(draw, file)
    file["hardware"] |= draw.some(0.3, reaction_spread_us=[file["hardware"].get("reaction_us", 20) * 0.8])
    room = draw.one_of(0.08, 0.3, 0.55) / pace**0.7
    for i in range(60):
        kind = draw.choice(list(classes))
        size = draw.one_of(8, 8, 8, 5, 2, *[20] * (kind == "bulk"))
        one = vehicles.stream(
            f"s{i}", draw.choice(members)["name"], kind, size, draw.one_of(5, 10, 20) * pace
        )
        one |= {"offset_ms": draw.ms(0, one["period_ms"] - 1)} | draw.some(0.15, burst=[2, 3])
        if vehicles.load(one, 1_000_000) <= room:
            room -= vehicles.load(one, 1_000_000)
            file["stream"].append(one)
    return file


class Probe:
    def __init__(self, options: argparse.Namespace, seed: int, scratch: Path) -> None:
        self.options, self.seed, self.scratch, self.draw = options, seed, scratch, Draw(seed)
        self.kestrel = options.checkout / "build/release/kestrel"
        self.file = draw_vehicle(self.draw)
        self.vehicle = Vehicle(self.file)
        self.pace = 6 if self.vehicle.stock else 1
        self.counts: Counter[str] = Counter()
        (scratch / "vehicle.toml").write_text(toml(self.file))

    def output(self, *words: object) -> str:
        return subprocess.run([self.kestrel, *map(str, words)], capture_output=True, text=True).stdout

    def fly(self, faults: list[Table], payload: str = "random") -> tuple[list[Frame], list[Table]]:
        scenario = {"duration_s": 0.07 * self.pace, "seed": self.seed, "payload": payload, "fault": faults}
        inputs, run = (self.scratch / "vehicle.toml", self.scratch / "scenario.toml"), self.scratch / "run"
        inputs[1].write_text(toml(scenario))
        shutil.rmtree(run, ignore_errors=True)
        rows = map(
            str.split, self.output("run", *inputs, "--out", run, "--trace", "--in-process").splitlines()
        )
        frames = {
            row[0]: Frame(float(row[0]) / 1000, float(row[1]) / 1000, row[3], row[4], row[5], row[-1])
            for row in rows
            if len(row) > 5 and "#" in row[3] and "ERROR" not in row
        }
        return list(frames.values()), [json.loads(line) for line in self.output("history", run).splitlines()]

    def is_wrong(self, history: list[Table], when: str, frame: Frame, faults: list[Table]) -> bool:
        sent = {(line["stream"], line["data"]) for line in history if line["ev"] == "submit"}
        misled = {
            line["node"]
            for line in history
            if line["ev"] == "deliver" and (line["stream"], line["data"]) not in sent
        }
        if any(line.get("kind") == "driven_off" and line["node"] == frame.sender for line in history):
            when = "with the sender's stock adapter driven bus-off"
        self.counts[when] += 1
        if misled:
            self.counts[when + ", WRONG"] += 1
            folder = self.options.work / f"{self.seed}-{self.counts.total()}"
            shutil.copytree(self.scratch, folder, ignore=shutil.ignore_patterns("run"))
            print(f"{folder.name}, {when}: {sorted(misled)} deliver it. {frame}")
            print("   ", len(self.vehicle.computers), "computers", self.file["hardware"], faults, flush=True)
        return bool(misled)

    def spares(self, sender: str, faults: list[Table]) -> bool:
        parted = {fault["node"] for fault in faults if fault["kind"] == "link_down"}
        for side in (fault["side"] for fault in faults if fault["kind"] == "split"):
            parted.update(node for node in self.vehicle.nodes if (node in side) != (sender in side))
        few = 2 * len(parted.intersection(self.vehicle.computers)) < len(self.vehicle.computers)
        return few and not any(
            one.get("node") in (sender, "leader") or "crash_sender" in one for one in faults
        )

    def prelude(self, at: float) -> list[Table]:
        """Faults that are over just before that time, or that last but leave the group whole."""
        draw, script = self.draw, Script(self.draw, self.vehicle, self.seed)
        length, gap = draw.ms(0.1, draw.one_of(1, 5, 15)), draw.ms(0, draw.one_of(1, 4, 12))
        if draw.chance(0.6):
            script.fault(
                "link_down split pause crash swap babble bus_off bus_down", at - gap - length, length
            )
        if draw.chance(0.2) and not self.vehicle.stock:
            script.add("bus_down", 5, bus=draw.one_of("a", "b"))
        return script.faults

    def aim(self, prelude: list[Table], after: float) -> tuple[Frame, list[Table]] | None:
        """Twins with other payloads have frames that pass every check in place of this run's."""
        ours, *twins = (self.fly(prelude, payload)[0] for payload in ("random", "zeros", "stuffed"))
        for frame in (
            one for one in ours if one.kind == "data" and after <= one.start_ms < after + 15 * self.pace
        ):
            alike = [one for twin in twins for one in twin if one.stream == frame.stream]
            near = [
                one.text for one in alike if abs(one.start_ms - frame.start_ms) < 2 and one.text != frame.text
            ]
            sent, *others = self.output("frame", frame.text, *near).split()
            for read in (bits for bits in others if len(bits) == len(sent)):
                computers, draw = [n for n in self.vehicle.computers if n != frame.sender], self.draw
                least = min(len(computers), len(self.vehicle.computers) // 2 + 1)
                readers = draw.sample(computers, draw.randint(least, len(computers)))
                readers += [
                    n for n in self.vehicle.nodes if n not in (frame.sender, *computers) and draw.chance(0.6)
                ]
                flip = {"kind": "flip", "seen_by": readers, "at_ms": round(frame.start_ms - 0.001, 3)}
                return frame, [flip | {"bit": bit} for bit in range(len(sent)) if sent[bit] != read[bit]]
        return None

    def further_faults(self, frame: Frame, objection: Frame, over: float) -> list[Table]:
        draw, script = self.draw, Script(self.draw, self.vehicle, self.seed)
        for _ in range(draw.one_of(1, 1, 2, 3)):
            length = draw.ms(0.02, draw.one_of(0.3, 1, 4, 30) * self.pace)
            if draw.chance(0.15):
                script.fault("crash leave surge", draw.ms(frame.end_ms + 0.02, objection.end_ms), length)
            else:
                at = draw.ms(objection.end_ms + 0.02, over + draw.one_of(0, 0.5, 2) * self.pace)
                script.fault(DURING_A_DISPUTE, at, length)
        spared = self.spares(frame.sender, script.faults)
        return script.faults if spared else self.further_faults(frame, objection, over)

    def misread(self) -> None:
        at = self.draw.ms(30, 40) * self.pace
        prelude = self.prelude(at)
        if not (aimed := self.aim(prelude, at)):
            return
        frame, flips = aimed
        frames, history = self.fly(prelude + flips)
        if not any(line.get("kind") == "garbled" for line in history):
            return
        if self.is_wrong(history, "after earlier faults" if prelude else "alone", frame, prelude):
            return
        later = [one for one in frames if 0 < one.start_ms - frame.start_ms < 10 * self.pace]
        objections, vetoes = ([one for one in later if one.kind == kind] for kind in ("objection", "veto"))
        own = [one for one in vetoes if one.sender == frame.sender]
        for _ in range(self.options.tries if objections and own else 0):
            faults = self.further_faults(frame, objections[0], own[0].end_ms)
            history = self.fly(prelude + flips + faults)[1]
            self.is_wrong(history, "with further faults", frame, prelude + faults)


def work(options: argparse.Namespace, worker: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    seed, until = options.seed + worker, time.monotonic() + 60 * options.minutes
    while time.monotonic() < until:
        with tempfile.TemporaryDirectory() as scratch:
            probe = Probe(options, seed, Path(scratch))
            for _ in range(3):
                probe.misread()
        counts += probe.counts
        seed += options.workers
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="a built one")
    parser.add_argument("work", type=Path, help="keeps the inputs of each wrong delivery")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--tries", type=int, default=25, help="of further faults, for each misreading")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as pool:
        counts: Counter[str] = sum(pool.map(partial(work, options), range(options.workers)), Counter())
    print(*(f"{count} {when}" for when, count in sorted(counts.items())), sep="\n")


if __name__ == "__main__":
    main()

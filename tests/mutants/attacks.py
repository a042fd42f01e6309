"""Families of short, dense runs, each drawn from a seed and aimed at one group of the core's safety rules.

They go far beyond the bound, but never past the stated limits. So they may cost time, memberships and even an
era, and are judged only for a wrong answer or lost data. tests/system/order/test_attacks.py plays them on the
product, and hunt.py on each deliberate bug.
"""

import json
import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cases import to_toml
from judge import failed_by_summary

TICK_MS, TICK_OFFSET_MS = 5, 1
Table = dict[str, Any]


class Attack:
    """Each public method is a family. It yields the faults, and may change the vehicle."""

    def __init__(self, family: str, seed: int) -> None:
        self.draw = random.Random(f"{family} {seed}")
        self.computers = [f"c{i}" for i in range(self.draw.choice([3, 3, 5]))]
        self.units = ["u0", "u1", "u2"]
        self.nodes = self.computers + self.units
        self.crashes = len(self.computers) // 2
        self.hardware: Table = {}
        self.now = self.draw.uniform(20, 60)
        faults = list(getattr(self, family)())
        self.scenario = {"duration_s": round(self.now / 1000 + 0.06, 3), "seed": seed, "fault": faults}
        self.vehicle = self._vehicle()

    def _vehicle(self) -> Table:
        def stream(sender: str, kind: str, size: int, period_ms: float, **more: float) -> Table:
            named = {"name": f"{sender}.{kind}{size}", "sender": sender, "class": kind}
            return named | {"bytes": size, "period_ms": period_ms} | more

        streams = [
            stream(node, "attitude", 8, TICK_MS, offset_ms=TICK_OFFSET_MS) for node in ("c0", "u0", "u1")
        ]
        streams += [stream(node, "control", self.draw.choice([2, 8]), 4) for node in self.nodes]
        streams += [stream("u2", "bulk", 8, 1), stream("u1", "bulk", 40, 7), stream("u0", "control", 1, 9)]
        return {
            "name": "attacked",
            "bound": {"omissions": 2, "window_ms": 10, "crashes": self.crashes},
            "hardware": self.hardware,
            "classes": {"attitude": 2, "control": 10, "bulk": 50},
            "node": [{"name": n, "role": "computer" if n in self.computers else "unit"} for n in self.nodes],
            "stream": streams,
        }

    def _ms(self, least: float, most: float) -> float:
        """Each order of magnitude is as likely."""
        return float(round(least * (most / least) ** self.draw.random(), 3))

    def _after(self, ms: float, kind: str, **fields: Any) -> Table:
        self.now += ms
        return {"kind": kind, "at_ms": round(self.now, 3)} | fields

    def _some(self, among: list[str], least: int, most: int) -> list[str]:
        return self.draw.sample(among, self.draw.randint(least, most))

    def _cut(self, after_ms: float, for_ms: float) -> Table:
        side = self._some(self.computers, 1, self.crashes) + self._some(self.units, 0, 2)
        return self._after(after_ms, "split", side=side, for_ms=for_ms)

    def forks(self) -> Iterator[Table]:
        """Cuts move among the computers, so that each side goes on with a log of its own."""
        for _ in range(self.draw.randint(3, 10)):
            length = self._ms(0.2, 12)
            yield self._cut(self._ms(0.05, 3), length)
            self.now += length * self.draw.choice([0.5, 1, 1])
            if self.draw.random() < 0.25:
                node = self.draw.choice(self.computers)
                yield self._after(0, "crash", node=node, restart_after_ms=self._ms(0.1, 8))

    def torn(self) -> Iterator[Table]:
        """Some computers miss part of a tick. Others alone hear it confirmed, and then are gone."""
        for _ in range(6):
            tick = TICK_MS * (self.now // TICK_MS + 1) + TICK_OFFSET_MS
            shuffled = self.draw.sample(self.computers, len(self.computers))
            forked, gone, witness = shuffled[: self.crashes], shuffled[self.crashes : -1], shuffled[-1]
            near, far, _ = self.draw.sample(self.units, 3)
            self.now, parts = tick, self.draw.uniform(0.4, 0.8)
            yield self._after(0, "split", side=[*forked, near], for_ms=round(parts + self._ms(0.01, 1), 3))
            yield self._after(parts, "split", side=[*gone, far], for_ms=25)
            if self.draw.random() < 0.3:
                yield self._after(0.3, "crash", node=witness, restart_after_ms=0.2)
            self.now += 55

    def bare(self) -> Iterator[Table]:
        """With no monitor, an error in the last bits leaves nodes with different frames."""
        self.hardware["monitor"] = False
        for _ in range(self.draw.randint(3, 12)):
            fault = self._after(self._ms(0.1, 15), "last_bit", rejected_by=self._some(self.nodes, 1, 4))
            dies = self.draw.random() < 0.5
            yield fault | ({"crash_sender": True, "restart_after_ms": self._ms(0.1, 10)} if dies else {})

    def replays(self) -> Iterator[Table]:
        """An unguarded babbler repeats frames from before a burst, an exclusion, a restart or a new era."""
        self.hardware["guardian"] = False
        for _ in range(self.draw.randint(2, 5)):
            node, away = self.draw.choice(self.nodes), self._ms(0.3, 25)
            before: Table = self.draw.choice(
                [
                    {"kind": "burst", "frames": self.draw.randint(5, 40)},
                    {"kind": "link_down", "node": node, "for_ms": away},
                    {"kind": "crash", "node": node, "restart_after_ms": away},
                    {"kind": "power_cycle", "for_ms": away},
                ]
            )
            yield self._after(self._ms(5, 40), **before)
            babble = {"node": node, "own_frames": True, "any_recent": True, "for_ms": self._ms(1, 12)}
            yield self._after(away + self.draw.uniform(0, 30), "babble", **babble)

    def eras(self) -> Iterator[Table]:
        """An era is founded without f computers. Then f of its disks forget it, and the last comes late."""
        shuffled = self.draw.sample(self.computers, len(self.computers))
        away, lost, last = shuffled[: self.crashes], shuffled[self.crashes : -1], shuffled[-1]
        length = round(self.draw.uniform(70, 100), 3)
        yield self._after(0, "power_cycle", for_ms=1)
        for node in away:
            yield self._after(0, "link_down", node=node, for_ms=length)
        fate = self.draw.choice(["old", "old", "empty"])
        yield self._after(length, "power_cycle", for_ms=1, disk=fate, nodes=lost)
        late = round(self.draw.uniform(20, 45 if fate == "old" else 150), 3)
        yield self._after(1.01, "crash", node=last, restart_after_ms=late)
        self.now += late + 50

    def foundings(self) -> Iterator[Table]:
        """Power fails again and again, at each step of a founding."""
        self.hardware["disk_sync_ms"] = self.draw.choice([5, 12])
        for _ in range(8):
            yield self._after(self.draw.uniform(2, 35), "power_cycle", for_ms=1)
        self.now += 30

    def disks(self) -> Iterator[Table]:
        """Some disks fall behind or get holes, and then a power cycle takes f of the others."""
        behind = self._some(self.computers, 0, self.crashes + 1)
        for node in behind:
            kind = self.draw.choice(["link_down", "pause", "sync_fail", "disk_full"])
            yield self._after(self._ms(0.1, 15), kind, node=node, for_ms=self._ms(1, 60))
        if self.draw.random() < 0.5:  # the units stay on, and ask what became of their messages
            self.now += self._ms(1, 50)
            for node in self.computers:
                yield self._after(self._ms(0.01, 3), "crash", node=node, restart_after_ms=8)
        others = [node for node in self.computers if node not in behind]
        lost = self.draw.sample(others, min(self.crashes, len(others)))
        yield self._after(self.draw.uniform(1, 70), "power_cycle", for_ms=1, disk="empty", nodes=lost)
        self.now += 100

    def delays(self) -> Iterator[Table]:
        """Messages wait past their deadlines, some for longer than a stamp can count."""
        for _ in range(self.draw.randint(2, 5)):
            fault: Table = self.draw.choice(
                [
                    {"kind": "burst", "frames": self.draw.randint(10, 120)},
                    {
                        "kind": "bus_down",
                        "bus": "both",
                        "for_ms": self.draw.choice([self._ms(1, 60), self._ms(60, 70)]),
                    },
                    {"kind": "noise", "frame_error_rate": 0.6, "for_ms": self._ms(3, 40)},
                    {"kind": "link_down", "node": self.draw.choice(self.nodes), "for_ms": self._ms(0.2, 8)},
                ]
            )
            yield self._after(self._ms(2, 40), **fault)
            self.now += fault.get("for_ms", 0)

    def outcomes(self) -> Iterator[Table]:
        """Senders lose their membership, or the run ends, with messages on the wire and in mailboxes."""
        for _ in range(self.draw.randint(3, 8)):
            kind, node = self.draw.choice(["link_down", "pause", "bus_off"]), self.draw.choice(self.nodes)
            yield self._after(self._ms(1, 30), kind, node=node, for_ms=self._ms(0.2, 40))
            unit = self.draw.choice(self.units)
            yield self._after(self._ms(1, 10), "crash", node=unit, restart_after_ms=self._ms(0.1, 5))
        yield self._after(self.draw.uniform(52, 60), "burst", frames=60)
        self.now -= 55


FAMILIES = [name for name in vars(Attack) if not name.startswith("_")]


def harm_done(kestrel: Path, family: str, seed: int, folder: Path, invariants: bool = True) -> dict[str, str]:
    """The checks for a wrong answer, lost data or a crash that the run fails. It leaves its files there."""
    attack = Attack(family, seed)
    files = folder / "vehicle.toml", folder / "scenario.toml"
    for file, document in zip(files, (attack.vehicle, attack.scenario)):
        file.write_text(to_toml(document))
    command: list[str | Path] = [kestrel, "run", *files, "--in-process", "--out", folder / "run"]
    checked = os.environ | {"KESTREL_INVARIANTS": str(int(invariants))}
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, env=checked)
    if "broke the invariant" in result.stderr:
        return {"invariant": result.stderr}
    if result.returncode < 0:
        return {"program/signal": result.stderr}
    if result.returncode > 1:
        raise RuntimeError(result.stderr)
    failed = failed_by_summary(json.loads((folder / "run/summary.json").read_text()))
    timed = "timeliness/", "membership/", "recovery/"
    return {
        check: what
        for check, what in failed.items()
        if not check.startswith(timed) and "needless" not in check
    }

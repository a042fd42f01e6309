"""Judges a run of ledger.cpp from its history and the replicas' own files, whatever its checkpoints were."""

import bisect
import json
import subprocess
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Line = dict[str, Any]


@dataclass
class Findings:
    wrong: list[str] = field(default_factory=list)
    claims: int = 0
    doubts: int = 0
    timed_joins_ms: list[float] = field(default_factory=list)
    rebuilds_ms: list[float] = field(default_factory=list)
    in_step_at_end: list[str] = field(default_factory=list)
    owed_at_end: list[str] = field(default_factory=list)


@dataclass
class Link:
    """One input of a state, and what the state is with it."""

    position: int
    accepted: int  # how many of its inputs so far are
    words_sum: int


def lines(kestrel: Path, *arguments: object) -> list[Line]:
    text = subprocess.run([kestrel, *map(str, arguments)], capture_output=True, text=True).stdout
    return json.loads("[" + ",".join(text.splitlines()) + "]")


class Oracle:
    def __init__(self, kestrel: Path, run: Path, inputs: list[str], state_bytes: int) -> None:
        self.kestrel, self.run, self.words = kestrel, run, state_bytes // 8
        self.found = Findings()
        streams = ",".join(inputs)
        accepts = lines(kestrel, "history", run, "--event", "accept", "--stream", streams)
        self.accepted = sorted({line["pos"] for line in accepts})
        self.known = {
            line["pos"]: (line["stream"], line["data"])
            for line in lines(kestrel, "history", run, "--event", "deliver", "--stream", streams)
        }
        self.steps: dict[int, tuple[int, int, tuple[str, str]]] = {}
        self.links = {0: Link(-1, 0, 0)}
        self.files = {
            (path.stem, int(path.suffix[1:])): [line.split() for line in path.read_text().splitlines()]
            for path in (run / "files").iterdir()
        }
        for rows in self.files.values():
            for row in rows:
                if row[0] == "apply":
                    self.steps[int(row[3])] = int(row[1]), int(row[2]), (row[4], "".join(row[5:]))
        if any(position not in self.known for position, _, _ in self.steps.values()):  # nobody delivered it
            logged = lines(kestrel, "log", run)
            self.known |= {line["pos"]: (line["stream"], line["data"]) for line in logged if "stream" in line}

    def link(self, digest: int) -> Link:
        path = []
        while digest not in self.links:
            path.append(digest)
            digest = self.steps[digest][1]
        link = self.links[digest]
        for digest in reversed(path):
            position, _, contents = self.steps[digest]
            if position <= link.position:
                self.found.wrong.append(f"{position} was applied after {link.position}")
            if self.known.get(position) != contents:
                self.found.wrong.append(
                    f"{position} was applied as {contents}, and is {self.known.get(position)}"
                )
            index = bisect.bisect_left(self.accepted, position)
            weight = 2 * (1 + digest % (self.words - 1)) + 1
            link = self.links[digest] = Link(
                position,
                link.accepted + (self.accepted[index : index + 1] == [position]),
                (link.words_sum + weight * digest) % 2**64,
            )
        return link

    def judge_states(self, patient: bool) -> None:
        at_position: dict[int, int] = {}
        for (node, life), rows in self.files.items():
            doubted = told = False
            for kind, *numbers in (row for row in rows if row[0] != "apply"):
                told |= kind == "doubt"
                if kind == "in_step":
                    doubted, told = told, False
                    self.found.doubts += doubted
                    if doubted and not patient:
                        self.found.wrong.append(f"{node} had a doubt without patience_ms")
                if kind not in ("in_step", "claim"):
                    continue
                position, digest, words_sum = map(int, numbers)
                self.found.claims += 1
                where = f"{node}, life {life}, at {position}"
                if digest != 0 and digest not in self.steps:
                    self.found.wrong.append(f"{where}: no inputs make that state")
                    continue
                link = self.link(digest)
                if at_position.setdefault(position, digest) != digest:
                    self.found.wrong.append(f"{where}: another replica has another state")
                if link.words_sum != words_sum or link.position > position:
                    self.found.wrong.append(f"{where}: the state is not that of its inputs")
                if link.accepted != bisect.bisect_right(self.accepted, position) and not doubted:
                    self.found.wrong.append(f"{where}: an accepted input is missing")

    def judge_times(self, replicas: list[str], join_us: float, end_us: float, calm_us: float) -> None:
        """A join is timed if another replica was in step, and no fault lasted from `calm_us` before it."""
        history = lines(self.kestrel, "history", self.run, "--event", "view,excluded,fault")
        own = ",".join(f"ledger.part@{node}" for node in replicas)
        times = {
            (line["node"], line["pos"]): line["t"]
            for line in history
            + lines(self.kestrel, "history", self.run, "--event", "deliver", "--stream", own)
            if "pos" in line
        }
        in_step_at: dict[str, list[float]] = defaultdict(list)
        for (node, _), rows in self.files.items():
            in_step_at[node] += [times[node, int(row[1])] for row in rows if row[0] == "in_step"]
        spells: list[tuple[str, float, float, float]] = []  # node, joined, in step, gone
        joined: dict[str, float] = {}
        faults = [line for line in history if line["ev"] == "fault"]
        for line in sorted(history, key=lambda line: line["t"]) + [{"ev": "fault", "kind": "end", "t": 1e18}]:
            everyone = line.get("kind") in ("power_cycle", "end")
            if line["ev"] == "view" and line["node"] in replicas:
                joined.setdefault(line["node"], line["t"])
            elif line["ev"] == "excluded" or line.get("kind") == "crash" or everyone:
                for node in [one for one in joined if everyone or one == line["node"]]:
                    since = joined.pop(node)
                    step = min((t for t in in_step_at[node] if since <= t <= line["t"]), default=float("inf"))
                    spells.append((node, since, step, line["t"]))
        for node, since, step, gone in spells:
            if gone == 1e18:
                (self.found.in_step_at_end if step < gone else self.found.owed_at_end).append(node)
            if not any(other != node and s <= since < g for other, _, s, g in spells):
                if since > 0 and step < gone and not any(s < step < g for _, _, s, g in spells):
                    self.found.rebuilds_ms.append((step - since) / 1000)
                continue
            until = min(step, since + join_us)
            lasts = (
                "link_down",
                "bus_off",
                "bus_down",
                "split",
                "noise",
                "babble",
                "surge",
                "pause",
                "scarce",
            )
            disturbed = any(
                since < fault["t"] <= until
                or (
                    fault["t"] <= since
                    and fault["kind"] in lasts
                    and (fault.get("until") or 1e18) > since - calm_us
                )
                for fault in faults
            )
            if since == 0 or disturbed or until > end_us or any(since < g <= until for *_, g in spells):
                continue
            self.found.timed_joins_ms.append((until - since) / 1000)
            if step > since + join_us:
                self.found.wrong.append(f"{node} joined at {since} us, and was not in step in time")

"""Reads `kestrel history` and `kestrel log`, and judges what one pass over the lines can show."""

import json
import subprocess
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from findings import Findings
from tables import Table, Vehicle

NEVER = 1 << 63
# A message is its stream and its bytes in hex. A view has no stream, and then its members.
Entry = tuple[str, str | tuple[str, ...]]
Life = tuple[str, int]


def era(position: int) -> int:
    return position >> 30


def entry_of(line: Table) -> Entry:
    return ("", tuple(line["members"])) if line["ev"] == "view" else (line["stream"], line["data"])


def read_log(kestrel: Path, run: Path, *options: str) -> tuple[dict[int, Entry], str]:
    """The entries on the disks, and the command's complaint if it failed."""
    result = subprocess.run([kestrel, "log", run, *options], capture_output=True, text=True)
    log = {line["pos"]: entry_of(line) for line in map(json.loads, result.stdout.splitlines())}
    return log, result.stderr.strip()[:200] if result.returncode else ""


@dataclass
class Membership:
    """From a node's joining view to its crash or exclusion."""

    node: str
    life: int
    first: int
    last: int
    began: int
    ended: int = NEVER


@dataclass
class Submit:
    t: int
    node: str
    life: int
    stream: str
    n: int
    data: str
    outcome: Table = field(default_factory=dict)
    position: int | None = None

    def __str__(self) -> str:
        return f"{self.stream} #{self.n} of {self.t} us"


class Record:
    def __init__(self, kestrel: Path, run: Path, vehicle: Vehicle, findings: Findings) -> None:
        self.vehicle, self.findings = vehicle, findings
        self.end = 0
        self.delivered: dict[int, Entry] = {}
        self.via: dict[int, str] = {}
        self.first_at: dict[int, int] = {}
        self.last_at: dict[int, int] = {}
        self.last_unflagged: dict[int, tuple[int, str]] = {}
        self.flagged_by: dict[int, str] = {}
        # Of the nodes that have a recorder or are gateways: each position's true time and late flag.
        self.seen: dict[Life, dict[int, tuple[int, bool]]] = defaultdict(dict)
        self.watched = {
            *vehicle.styles,
            *vehicle.watched,
            *(node for one in vehicle.segments.values() for node in one["gateways"]),
        }
        self.callbacks: dict[Life, list[tuple[str, ...]]] = defaultdict(list)
        self.submits: dict[tuple[str, str, int, int], Submit] = {}
        self.lanes: dict[tuple[str, str], list[Submit]] = defaultdict(list)  # by stream and `via`
        self.memberships: list[Membership] = []
        self.latest: dict[str, Membership] = {}
        self.views: dict[str, list[tuple[int, tuple[str, ...]]]] = defaultdict(list)
        self.exclusions: dict[str, list[int]] = defaultdict(list)
        self.crashes: dict[str, list[int]] = defaultdict(list)
        self.omissions: list[int] = []
        self.faults: list[Table] = []
        self.link_faults: list[Table] = []
        self.segment_lines: list[Table] = []
        with subprocess.Popen([kestrel, "history", run], stdout=subprocess.PIPE, text=True) as history:
            for line in history.stdout or ():
                self.take(line)
        if history.returncode:
            findings.breach("record/history-failed", f"status {history.returncode}")
        findings.tested("record")

    def take(self, text: str) -> None:
        # Most lines are plain deliveries, and splitting those is three times as fast as parsing them.
        words = text.split('"')
        if words[3] == "deliver" and len(words) == 25:
            t, life, position = int(words[6][1:-1]), int(words[12][1:-1]), int(words[14][1:-1])
            self.deliver(t, words[9], life, position, (words[17], words[21]), "true" in words[24])
        else:
            line = json.loads(text)
            t = line["t"]
            self.take_parsed(line)
        if t < self.end:
            self.findings.breach("record/time-order", f"from {self.end} to {text[:150]}")
        self.end = t

    def take_parsed(self, line: Table) -> None:
        if "segment" in line:
            self.segment_lines.append(line)
        elif line["ev"] == "fault":
            self.fault(line)
        elif line["ev"] in ("deliver", "view"):
            if "via" in line:
                self.via[line["pos"]] = line["via"]
            self.deliver(
                line["t"], line["node"], line["life"], line["pos"], entry_of(line), line.get("late", False)
            )
        elif line["ev"] == "submit":
            submit = Submit(*(line[key] for key in ("t", "node", "life", "stream", "n", "data")))
            self.submits[submit.node, submit.stream, submit.life, submit.n] = submit
            self.lanes[submit.stream, line.get("via", "")].append(submit)
        elif line["ev"] in ("accept", "refuse", "unknown"):
            self.outcome(line)
        elif line["ev"] == "excluded":
            self.exclude(line["t"], line["node"], line["life"])

    def open_membership(self, t: int, node: str, life: int) -> Membership | None:
        """A crash's line may come before the node's last lines of that microsecond."""
        latest = self.latest.get(node)
        return latest if latest and latest.life == life and latest.ended >= t else None

    def deliver(self, t: int, node: str, life: int, position: int, entry: Entry, late: bool) -> None:
        breach = self.findings.breach
        if self.delivered.setdefault(position, entry) != entry:
            breach(
                "agreement/same-position", f"{node} has {entry} at {position}, not {self.delivered[position]}"
            )
        membership = self.open_membership(t, node, life)
        if not membership or (membership.ended == t and not entry[0]):
            if entry[0]:
                breach("agreement/joining-view", f"{node} delivers {position} without one")
            if node in self.latest and position <= self.latest[node].last:
                breach("order/position-repeats", f"{node} goes from {self.latest[node].last} to {position}")
            membership = self.latest[node] = Membership(node, life, position, position, t)
            self.memberships.append(membership)
            if t in self.crashes[node]:
                membership.ended = t
        elif position != membership.last + 1:
            breach("order/rise-by-one", f"{node} goes from {membership.last} to {position}")
        membership.last = position
        self.first_at.setdefault(position, t)
        self.last_at[position] = t
        if not entry[0]:
            self.views[node].append((t, tuple(entry[1])))
            if node not in entry[1]:
                breach("agreement/not-a-member", f"{node} delivers view {position} without itself")
        elif late:
            self.flagged_by[position] = node
        else:
            self.last_unflagged[position] = t, node
        if node in self.watched:
            self.seen[node, life][position] = t, late
            if not entry[0] or entry[0] in self.vehicle.streams:
                self.callbacks[node, life].append(("deliver", str(position), "01"[late]))

    def outcome(self, line: Table) -> None:
        submit = self.submits.get((line["node"], line["stream"], line["life"], line["n"]))
        if not submit or submit.outcome:
            return self.findings.breach("outcomes/second-or-unasked", str(line))
        submit.outcome = line
        self.findings.counts[line["ev"]] += 1
        is_own = (submit.stream, submit.data) not in self.vehicle.sent_by_the_ground
        if is_own and self.vehicle.streams.get(submit.stream, {}).get("sender") == submit.node:
            self.callbacks[submit.node, submit.life].append((line["ev"], submit.stream, str(submit.n)))

    def exclude(self, t: int, node: str, life: int) -> None:
        if membership := self.open_membership(t, node, life):
            membership.ended = t
        else:
            self.findings.breach("agreement/not-a-member", f"{node} is excluded at {t}")
        self.exclusions[node].append(t)
        self.callbacks[node, life].append(("excluded",))

    def fault(self, line: Table) -> None:
        if line.get("bus") == "link":
            self.findings.counts["faults of the link"] += 1
            return self.link_faults.append(line)
        if line["kind"] == "omission":
            return self.omissions.append(line["t"])
        self.faults.append(line)
        self.findings.counts["fault " + line["kind"]] += 1
        if line["kind"] in ("crash", "power_cycle", "wrong_plan"):
            for node in [line["node"]] if "node" in line else self.vehicle.nodes:
                self.crashes[node].append(line["t"])
                if node in self.latest:
                    self.latest[node].ended = min(self.latest[node].ended, line["t"])

    def restarts(self) -> list[int]:
        """When each era after the first began."""
        began: dict[int, int] = {}
        for position, t in self.first_at.items():
            began.setdefault(era(position), t)
        return sorted(began.values())[1:]

    def accepted(self) -> list[Submit]:
        return [submit for submit in self.submits.values() if submit.outcome.get("ev") == "accept"]

    def is_member(self, node: str) -> bool:
        return node in self.latest and self.latest[node].ended == NEVER

    def quiet_from(self) -> int:
        """The end of the last fault on the buses, apart from light noise."""
        heavy = (fault for fault in self.faults if fault.get("frame_error_rate", 1) > 0.001)
        return max((fault.get("until", fault["t"]) for fault in heavy), default=0)

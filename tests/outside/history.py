"""A run as an outsider sees it: the vehicle file and the output of `kestrel history`."""

import json
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from spans import MS, NEVER

Line = dict[str, Any]


class Finding(NamedTuple):
    promise: str
    check: str
    text: str


class Vehicle:
    def __init__(self, toml: Line, *resumed_as: Line) -> None:
        """A run that was resumed with changes has all the nodes, classes and streams of each of its files."""
        fitted = {node["name"] for node in toml["node"] if not node.get("retired")}
        for later in resumed_as:
            tables = {key: toml.get(key, []) + later.get(key, []) for key in ("node", "stream")}
            toml = toml | tables | {"classes": toml["classes"] | later["classes"]}
        protect = [toml, *resumed_as][-1].get("bound", {}).get("protect")
        bound = {"omissions": 2, "window_ms": 10, "crashes": 2, "removal_ms": 20} | toml.get("bound", {})
        hardware = {
            "guardian": True,
            "clock_ppm": 100,
            "disk_sync_ms": 5,
            "monitor": True,
            "rx_queue": 64,
        } | toml.get("hardware", {})
        self.k, self.f = bound["omissions"], bound["crashes"]
        self.window_us, self.removal_us = round(bound["window_ms"] * MS), round(bound["removal_ms"] * MS)
        # `removal_ms` shortens only the removal time, but lengthens every 20 ms.
        self.grace_us = max(20 * MS, self.removal_us)
        self.has_pulse = hardware.get("time_source") == "pulse"
        self.bit_us = 1e6 / toml.get("bitrate", 1_000_000)
        self.guardian, self.clock_ppm = hardware["guardian"], hardware["clock_ppm"]
        self.monitor, self.rx_queue = hardware["monitor"], hardware["rx_queue"]
        self.sync_us = round(hardware["disk_sync_ms"] * MS)
        self.retention_us = hardware.get("disk_retention_s", NEVER) * 1000 * MS
        self.nodes = frozenset(node["name"] for node in toml["node"])
        self.node_order = list(dict.fromkeys(node["name"] for node in toml["node"]))
        self.unfitted = self.nodes - fitted  # at the first power-on
        self.computers = frozenset(node["name"] for node in toml["node"] if node.get("role") == "computer")
        self.majority = len(self.computers) // 2 + 1
        self.streams = {stream["name"]: stream for stream in toml.get("stream", [])}
        self.classes = frozenset(toml["classes"])
        self.deadline_us = {name: round(toml["classes"][s["class"]] * MS) for name, s in self.streams.items()}
        self.shortest_deadline_us = min(self.deadline_us.values(), default=0)
        named_us = round(toml["classes"].get(protect, 0) * MS)
        # The streams that never yield to a refill.
        self.protected = {
            s for s, us in self.deadline_us.items() if us <= named_us or us < 5000 * self.bit_us
        }


class Entry(NamedTuple):
    """What a position holds. A view has no stream, and its members as `data`."""

    stream: str | None
    data: str | frozenset[str]

    @staticmethod
    def of(line: Line) -> "Entry":
        if "members" in line:
            return Entry(None, frozenset(line["members"]))
        return Entry(line["stream"], line["data"])


class Delivery(NamedTuple):
    pos: int
    entry: Entry
    late: bool


class View(NamedTuple):
    t: int  # when any node first installed it
    pos: int
    members: frozenset[str]


class Hole(NamedTuple):
    before: int  # when the group last moved on before positions jumped
    after: int  # when it delivered the next one
    entry: Entry

    @property
    def is_restart(self) -> bool:
        return self.entry.stream is None


@dataclass
class Stint:
    """One node's deliveries, from a joining view until it crashes or reports `excluded`."""

    node: str
    life: int
    times: list[int] = field(default_factory=list)
    got: list[Delivery] = field(default_factory=list)
    end: int = NEVER
    excluded: bool = False
    removal: View | None = None  # the first later view without the node

    @property
    def left(self) -> int:
        """When it stopped being a member, whether or not it knew."""
        return min(self.end, self.removal.t if self.removal else NEVER)


@dataclass(eq=False)
class Message:
    node: str
    life: int
    stream: str
    n: int
    data: str
    t: int
    deadline: int
    outcomes: list[Line] = field(default_factory=list)
    pos: int | None = None

    @property
    def outcome(self) -> str | None:
        return self.outcomes[0]["ev"] if self.outcomes else None

    @property
    def told(self) -> int:
        return self.outcomes[0]["t"] if self.outcomes else NEVER

    @property
    def entry(self) -> Entry:
        return Entry(self.stream, self.data)

    def __str__(self) -> str:
        return f"{self.stream} #{self.n} (life {self.life}, submitted at {self.t})"


class History:
    def __init__(self, vehicle: Vehicle, lines: Iterable[str]) -> None:
        self.vehicle = vehicle
        self.stints: dict[str, list[Stint]] = {node: [] for node in sorted(vehicle.nodes)}
        self.messages: dict[tuple[str, int, int], Message] = {}
        self.by_stream: dict[str, list[Message]] = {stream: [] for stream in vehicle.streams}
        self.message_at: dict[int, Message] = {}  # filled by matching.py
        self.faults: list[Line] = []
        self.exclusions: list[Line] = []
        self.findings: list[Finding] = []
        self.end = 0
        self._open: dict[str, Stint] = {}
        self._read(lines)
        self.faults.sort(key=lambda fault: fault["t"])
        self.all_stints = [stint for stints in self.stints.values() for stint in stints]
        self.end = max([self.end, *(stint.times[-1] for stint in self.all_stints)])
        self.agreed: dict[int, Entry] = {}
        self.first_seen: dict[int, int] = {}
        self._merge()
        self.positions = sorted(self.agreed)
        self.views = [
            View(self.first_seen[pos], pos, frozenset(self.agreed[pos].data))
            for pos in self.positions
            if self.agreed[pos].stream is None
        ]
        self._crashes = {node: self._crash_times(node) for node in vehicle.nodes}
        for stint in self.all_stints:
            stint.end = min(stint.end, self.next_crash(stint.node, stint.times[0]))
            later = (view for view in self.views if view.pos > stint.got[0].pos)
            stint.removal = next((view for view in later if stint.node not in view.members), None)

    def flag(self, promise: str, check: str, text: str) -> None:
        self.findings.append(Finding(promise, check, text))

    def killed_by(self, fault: Line) -> frozenset[str]:
        if fault["kind"] == "power_cycle" or (fault["kind"] == "resume" and "node" not in fault):
            return self.vehicle.nodes
        return frozenset([fault["node"]] if fault["kind"] == "crash" else [])

    def next_crash(self, node: str, t: int) -> int:
        return self._crashes[node][bisect_left(self._crashes[node], t)]

    def open_messages(self, node: str, since: int, t: int) -> list[Message]:
        """What the node submitted between the two times, and had no outcome for by the second."""
        return [m for m in self.messages.values() if m.node == node and since <= m.t <= t < m.told]

    def holes(self) -> list[Hole]:
        times = [self.first_seen[pos] for pos in self.positions]
        jumps = (i for i in range(1, len(times)) if self.positions[i] != self.positions[i - 1] + 1)
        # A stalled node may wake after the jump, and be the first to deliver the positions before it.
        return [
            Hole(
                max((t for t in times[:i] if t <= times[i]), default=0),
                times[i],
                self.agreed[self.positions[i]],
            )
            for i in jumps
        ]

    def _crash_times(self, node: str) -> list[int]:
        """Faults during the boot are all written at time 0, and end no life that began by then."""
        times = []
        for fault in self.faults:
            if node in self.killed_by(fault):
                times.append(fault["t"])
            elif (fault["kind"], fault.get("node"), fault["t"]) == ("restart", node, 0):
                times.clear()
        return [*times, NEVER]

    def _read(self, lines: Iterable[str]) -> None:
        # Nearly every line is a delivery, whose parts other lines repeat, so each part is parsed once.
        receivers: dict[str, tuple[str, int]] = {}
        deliveries: dict[str, Delivery] = {}
        for number, text in enumerate(lines):
            if not text.startswith(('{"ev":"deliver","t":', '{"ev":"view","t":')):
                self._other(json.loads(text) | {"number": number})
                continue
            _, t, rest = text.split(",", 2)
            who, _, what = rest.partition(',"pos":')
            if who not in receivers or what not in deliveries:
                line = json.loads(text)
                receivers[who] = line["node"], line["life"]
                deliveries[what] = Delivery(line["pos"], Entry.of(line), line.get("late", False))
            node, life = receivers[who]
            stint = self._open.get(node)
            if stint is None or stint.life != life:
                stint = self._open[node] = Stint(node, life)
                self.stints[node].append(stint)
            stint.times.append(int(t.removeprefix('"t":')))
            stint.got.append(deliveries[what])

    def _other(self, line: Line) -> None:
        self.end = max(self.end, line["t"])
        if line["ev"] == "fault":
            self.faults += [line] * (line.get("bus") != "link")  # those of the cross-link excuse nothing
        elif line["ev"] == "excluded":
            self.exclusions.append(line)
            if (stint := self._open.pop(line["node"], None)) and stint.life == line["life"]:
                stint.end, stint.excluded = line["t"], True
        elif line["ev"] == "submit":
            stream, life, n = key = line["stream"], line["life"], line["n"]
            if key in self.messages or (n > 0 and (stream, life, n - 1) not in self.messages):
                self.flag("Order", "numbering", str(line))
            deadline = line["t"] + self.vehicle.deadline_us[stream]
            self.messages[key] = Message(line["node"], life, stream, n, line["data"], line["t"], deadline)
            self.by_stream[stream].append(self.messages[key])
        elif message := self.messages.get((line["stream"], line["life"], line["n"])):
            message.outcomes.append(line)
        else:
            self.flag("No silent failure", "outcome-without-submit", str(line))

    def _merge(self) -> None:
        agreed, first_seen = self.agreed, self.first_seen
        for stint in self.all_stints:
            for t, (pos, entry, _) in zip(stint.times, stint.got):
                if agreed.setdefault(pos, entry) != entry:
                    self.flag("Agreement", "same-position", f"{stint.node} differs at position {pos}")
                if t < first_seen.get(pos, NEVER):
                    first_seen[pos], agreed[pos] = t, entry

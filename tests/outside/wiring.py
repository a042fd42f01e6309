"""What the injected faults leave of the two buses, stretch by stretch, and when they are crosswise."""

from collections import deque
from collections.abc import Iterable
from itertools import groupby
from typing import NamedTuple

from history import History, Line, Vehicle
from spans import NEVER, Spans

BUSES = ("a", "b")
UNTIL_KILLED = ["pause", "babble", "leave", "wrong_plan"]
LASTING = UNTIL_KILLED + "link_down bus_off bus_down split noise surge disk_full sync_fail".split()
Nodes = frozenset[str]


def on(fault: Line, bus: str) -> bool:
    return fault.get("bus", "both") in (bus, "both")


def lasting_faults(history: History) -> list[Line]:
    """Every fault with a duration, bursts aside, each with its `until`."""
    lasting: list[Line] = [
        {"kind": "crash", "node": node, "t": -1, "until": NEVER} for node in history.vehicle.unfitted
    ]

    def end(t: int, kinds: Iterable[str], node: str | None) -> None:
        for earlier in lasting:
            if earlier["kind"] in kinds and node in (None, earlier.get("node")):
                # Faults during the boot, and a resume's power cycle, take no time but still earn their grace.
                earlier["until"] = min(earlier["until"], max(t, earlier["t"] + (earlier["kind"] == "crash")))

    for fault in history.faults:
        kind, t, node = fault["kind"], fault["t"], fault.get("node")
        if kind == "restart":
            end(t, ["crash"], node)
        elif kind == "resume" and node is None:
            end(t, LASTING, None)
        elif kind == "resume":
            for earlier in lasting:
                if (earlier["kind"], earlier.get("node"), earlier["until"]) == ("pause", node, NEVER):
                    earlier["until"] = t
        elif kind == "repair" and fault["ends"] != "wrong_plan":  # a node keeps its plan until it restarts
            for earlier in lasting:
                alike = all(earlier.get(key) == fault.get(key) for key in ("node", "bus", "side", "class"))
                if alike and (earlier["kind"], earlier["until"]) == (fault["ends"], NEVER):
                    earlier["until"] = t
        elif kind == "misled":
            lasting.append(fault | {"until": t + 1})
        elif kind in LASTING:
            lasting.append({"until": NEVER} | fault)
        for victim in history.killed_by(fault):
            end(t, UNTIL_KILLED, victim)
            lasting.append({"kind": "crash", "node": victim, "t": t, "until": NEVER})
    return lasting


class Stretch:
    """A time in which no fault begins or ends."""

    def __init__(self, vehicle: Vehicle, start: int, end: int, faults: list[Line]) -> None:
        self.start, self.end, self.faults = start, end, faults
        self.dead = self.under("crash", "wrong_plan")
        self.stopped = self.dead | self.under("pause", "babble")
        off = {bus: self.under("link_down", "bus_off", bus=bus) for bus in BUSES}
        lost = self.dead | off["a"] & off["b"]
        hearing = {bus: off[bus] - self.under("link_down", bus=bus) - lost for bus in BUSES}
        # A node that cannot send on a bus still hears it, so such faults on opposite buses may part nobody.
        a, b = self._lay_out(vehicle, {bus: off[bus] - hearing[bus] for bus in BUSES})
        if not (all(hearing.values()) and a and a == b):
            a, b = self._lay_out(vehicle, off)
        self.crosswise = bool(a - b and b - a)
        others = (f for f in faults if f["kind"] not in ("bus_down", "noise", "misled"))
        self.only_dead_buses = not any(self.segments.values()) and all(f["t"] < 0 for f in others)

    def under(self, *kinds: str, bus: str | None = None) -> Nodes:
        return Nodes(f["node"] for f in self.faults if f["kind"] in kinds and (bus is None or on(f, bus)))

    def _lay_out(self, vehicle: Vehicle, off: dict[str, Nodes]) -> list[Nodes]:
        """Gives the running nodes of each bus's quorate segment."""
        self.segments = {bus: self._segments(vehicle.nodes - off[bus], bus) for bus in BUSES}
        answering = vehicle.computers - self.stopped
        # Of each bus, the segment that holds a majority of the computers, or none.
        self.quorate = {
            bus: next((part for part in parts if len(part & answering) >= vehicle.majority), Nodes())
            for bus, parts in self.segments.items()
        }
        return [part - self.dead for part in self.quorate.values()]

    def _segments(self, nodes: Nodes, bus: str) -> set[Nodes]:
        segments = {nodes}
        for fault in (fault for fault in self.faults if on(fault, bus)):
            if fault["kind"] == "bus_down":
                return set()
            if fault["kind"] == "split":
                side = Nodes(fault["side"])
                segments = {part for segment in segments for part in (segment & side, segment - side)}
        return segments - {Nodes()}


class Choice(NamedTuple):
    """While the buses are crosswise with the same cuts, past their first 20 ms, one segment is kept."""

    start: int
    end: int
    quorate: dict[str, Nodes]


class Wiring:
    def __init__(self, history: History) -> None:
        self.history, self.vehicle = history, history.vehicle
        self.faults = lasting_faults(history)
        edges = {0, NEVER, *(max(0, fault[key]) for fault in self.faults for key in ("t", "until"))}
        self.crosswise = Spans((one.start, one.end) for one in self._stretches(edges) if one.crosswise)
        grace = self.vehicle.grace_us
        self.unsettled = Spans((start, min(end, start + grace)) for start, end in self.crosswise.pairs)
        self.stretches = self._stretches(edges | {end for _, end in self.unsettled.pairs})
        self.choices: list[Choice] = []
        settled = self.crosswise & ~self.unsettled
        for cuts, group in groupby(self.stretches, lambda one: one.start in settled and one.segments):
            if cuts:
                alike = list(group)
                self.choices.append(Choice(alike[0].start, alike[-1].end, alike[0].quorate))

    def likeliest(self, choice: Choice) -> str:
        """The bus whose segment has more of the view that ended the choice's time."""
        members = next((v.members for v in reversed(self.history.views) if v.t <= choice.end), Nodes())
        return min(BUSES, key=lambda bus: len(members - choice.quorate[bus]))

    def _stretches(self, edges: set[int]) -> list[Stretch]:
        coming, ordered = deque(self.faults), sorted(edges)
        active: list[Line] = []
        stretches = []
        for start, end in zip(ordered, ordered[1:]):
            while coming and coming[0]["t"] <= start:
                active.append(coming.popleft())
            active = [fault for fault in active if start < fault["until"]]
            stretches.append(Stretch(self.vehicle, start, end, list(active)))
        return stretches

"""Which nodes were correct and which were members at each instant, and when there was a quorum."""

from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator

from history import History, Line
from spans import NEVER, Spans, more_than

BUSES = ("a", "b")
UNTIL_KILLED = ["pause", "babble", "leave", "wrong_plan"]
LASTING = UNTIL_KILLED + "link_down bus_off bus_down split noise surge disk_full sync_fail".split()


def on(fault: Line, bus: str) -> bool:
    return fault.get("bus", "both") in (bus, "both")


def lasting_faults(history: History) -> list[Line]:
    """Every fault with a duration, bursts aside, each with its `until`."""
    lasting: list[Line] = [
        {"kind": "crash", "node": node, "t": 0, "until": NEVER} for node in history.vehicle.unfitted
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
        elif kind == "repair":
            for earlier in lasting:
                alike = all(earlier.get(key) == fault.get(key) for key in ("node", "bus", "side", "class"))
                if alike and (earlier["kind"], earlier["until"]) == (fault["ends"], NEVER):
                    earlier["until"] = t
        elif kind in LASTING:
            lasting.append({"until": NEVER} | fault)
        for victim in history.killed_by(fault):
            end(t, UNTIL_KILLED, victim)
            lasting.append({"kind": "crash", "node": victim, "t": t, "until": NEVER})
    return lasting


class Health:
    def __init__(self, history: History) -> None:
        self.history, self.vehicle = history, history.vehicle
        self.faults = lasting_faults(history)
        self._spans: dict[tuple[str, ...], list[tuple[int, int]]] = defaultdict(list)
        edges = sorted({0, NEVER, *(fault[key] for fault in self.faults for key in ("t", "until"))})
        coming, active = deque(self.faults), []
        for start, end in zip(edges, edges[1:]):
            while coming and coming[0]["t"] <= start:
                active.append(coming.popleft())
            active = [fault for fault in active if start < fault["until"]]
            for state in self._states(active):
                self._spans[state].append((start, end))

        self.incorrect = self._each("incorrect")
        self.failed = self._each("failed")  # those that must be removed: a babbler need not be
        self.paused = self._each("paused")
        self.babbling = self._each("babbling")
        self.cut_off = self._each("cut off")
        self.leaving = self._each("leaving")
        self.wrong_plan = self._each("wrong plan")
        self.stopped = self._each("stopped")
        self.bad_disk = self._each("bad disk")
        self.apart = {bus: Spans(self._spans["apart", bus]) for bus in BUSES}
        self.outside = {
            node: ~Spans((stint.times[0], stint.left) for stint in stints)
            for node, stints in history.stints.items()
        }
        self.absent = {node: self.outside[node] | self.incorrect[node] for node in self.vehicle.nodes}
        self.removable = {n: spans.extended(self.vehicle.grace_us + 1) for n, spans in self.incorrect.items()}
        self.no_quorum = self._no_quorum()
        self.catching_up = {node: self._catching_up(node, spans) for node, spans in self.incorrect.items()}
        # When the whole group loses its quorum, no node is at fault, and the removal clock only pauses.
        self.catching_up_alone = {
            node: self._catching_up(node, disabled | (self.incorrect[node] & ~self.no_quorum))
            for node, disabled in self._each("disabled").items()
        }

    def during(self, kind: str, bus: str) -> Spans:
        return Spans((f["t"], f["until"]) for f in self.faults if f["kind"] == kind and on(f, bus))

    def parted(self, node: str, computer: str, bus: str) -> Spans:
        """While the two share no segment of that bus."""
        return Spans(self._spans["parted", bus, node, computer])

    def too_few_computers(self, lacking: dict[str, Spans]) -> Spans:
        computers = self.vehicle.computers
        return more_than(len(computers) - self.vehicle.majority, (lacking[node] for node in computers))

    def _each(self, state: str) -> dict[str, Spans]:
        return {node: Spans(self._spans[state, node]) for node in self.vehicle.nodes}

    def _no_quorum(self) -> Spans:
        """Any correct computer counts, member or not, except one with an empty disk while one is missing."""
        one_missing = more_than(0, (self.incorrect[node] for node in self.vehicle.computers))
        lacking = {}
        for node in self.vehicle.computers:
            restarts = (f for f in self.history.faults if (f["kind"], f.get("node")) == ("restart", node))
            emptied = [f["t"] for f in restarts if f.get("disk") == "empty"]
            blank = Spans((t, self.outside[node].first_outside(t)) for t in emptied)
            lacking[node] = self.incorrect[node] | (blank & one_missing)
        return self.too_few_computers(lacking)

    def _catching_up(self, node: str, faulty: Spans) -> Spans:
        """From the end of each fault until the node delivers a new urgent message on time, 20 ms at most."""

        def caught_up(healed: int) -> Iterator[int]:
            limit = healed + self.vehicle.grace_us
            yield limit
            for stint in self.history.stints[node]:
                for index in range(bisect_left(stint.times, healed), bisect_left(stint.times, limit)):
                    t, message = stint.times[index], self.history.message_at.get(stint.got[index].pos)
                    if message and healed <= message.t and t <= message.deadline:
                        if message.deadline - message.t == self.vehicle.shortest_deadline_us:
                            # That delivery itself is still covered.
                            yield t + 1

        return Spans((end, min(caught_up(end))) for _, end in faulty.pairs if end < NEVER)

    def _segments(self, active: list[Line], bus: str) -> list[frozenset[str]]:
        segments = [self.vehicle.nodes]
        for fault in (fault for fault in active if on(fault, bus)):
            if fault["kind"] == "bus_down":
                return []
            if fault["kind"] in ("link_down", "bus_off"):
                segments = [segment - {fault["node"]} for segment in segments]
            if fault["kind"] == "split":
                side = frozenset(fault["side"])
                segments = [part for segment in segments for part in (segment & side, segment - side)]
        return segments

    def _states(self, active: list[Line]) -> Iterator[tuple[str, ...]]:
        def under(*kinds: str, bus: str | None = None) -> set[str]:
            return {f["node"] for f in active if f["kind"] in kinds and (bus is None or on(f, bus))}

        def within_reach(node: str, buses: Iterable[str]) -> set[str]:
            return {node}.union(*(part for bus in buses for part in segments[bus] if node in part))

        nodes, computers = self.vehicle.nodes, self.vehicle.computers
        stopped = under("crash", "wrong_plan", "pause", "babble")
        segments = {bus: self._segments(active, bus) for bus in BUSES}
        answering = computers - stopped
        unplugged = under("link_down", "bus_off", bus="a") & under("link_down", "bus_off", bus="b")
        cut_off = {
            node for node in nodes if len(answering & within_reach(node, BUSES)) < self.vehicle.majority
        }
        states = {
            "incorrect": stopped | cut_off,
            "failed": under("crash", "wrong_plan", "pause") | cut_off,
            "disabled": stopped | unplugged,
            "stopped": stopped,
            "bad disk": under("disk_full", "sync_fail"),
            "paused": under("pause"),
            "babbling": under("babble"),
            "cut off": cut_off,
            "leaving": under("leave"),
            "wrong plan": under("wrong_plan"),
        }
        yield from ((state, node) for state, group in states.items() for node in group)
        for bus in BUSES:
            for node in nodes:
                yield from (("parted", bus, node, other) for other in computers - within_reach(node, bus))
            if not any(nodes - states["incorrect"] <= segment for segment in segments[bus]):
                yield "apart", bus

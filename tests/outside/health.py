"""Which nodes were correct and which were members at each instant, and when there was a quorum."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence

from behind import behind, overflows
from spans import NEVER, Spans, more_than
from wiring import BUSES, Stretch, Wiring, on


class Health:
    def __init__(self, wiring: Wiring, kept: Sequence[str]) -> None:
        """`kept` has a bus for each of the wiring's choices."""
        history = wiring.history
        self.wiring, self.history, self.vehicle, self.faults = wiring, history, history.vehicle, wiring.faults
        self._spans: dict[tuple[str, ...], list[tuple[int, int]]] = defaultdict(list)
        for stretch in wiring.stretches:
            chosen = [bus for bus, one in zip(kept, wiring.choices) if one.start <= stretch.start < one.end]
            for state in self._states(stretch, chosen or BUSES):
                self._spans[state].append((stretch.start, stretch.end))

        self.only_dead_buses = Spans((s.start, s.end) for s in wiring.stretches if s.only_dead_buses)
        self.disconnected = self._each("disconnected")  # not correct, and not merely misled
        self.incorrect = self._each("incorrect")
        self.failed = self._each("failed")  # those that must be removed: a babbler need not be
        self.paused = self._each("paused")
        self.babbling = self._each("babbling")
        self.cut_off = self._each("cut off")
        self.leaving = self._each("leaving")
        self.wrong_plan = self._each("wrong plan")
        self.dead = self._each("dead")
        self.stopped = self._each("stopped")
        self.bad_disk = self._each("bad disk")
        self.apart = {bus: Spans(self._spans["apart", bus]) for bus in BUSES}
        self.outside = {
            node: ~Spans((stint.times[0], stint.left) for stint in stints)
            for node, stints in history.stints.items()
        }
        self.absent = {node: self.outside[node] | self.incorrect[node] for node in self.vehicle.nodes}
        grace = self.vehicle.grace_us
        # Buses that are crosswise only briefly are as a cut that has ended.
        brief = Spans(pair for pair in wiring.crosswise.pairs if pair[1] - pair[0] < grace)
        self.removable = {
            n: (spans | brief).extended(grace + 1) | wiring.unsettled for n, spans in self.incorrect.items()
        }
        self.behind = {node: self._behind(node) for node in self.vehicle.nodes}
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
        """Any correct computer counts unless it is behind, or has an empty disk while one is missing."""
        one_missing = more_than(0, (self.incorrect[node] for node in self.vehicle.computers))
        lacking = {}
        for node in self.vehicle.computers:
            restarts = (f for f in self.history.faults if (f["kind"], f.get("node")) == ("restart", node))
            emptied = [f["t"] for f in restarts if f.get("disk") == "empty"]
            blank = Spans((t, self.outside[node].first_outside(t)) for t in emptied)
            lacking[node] = self.incorrect[node] | self.behind[node] | (blank & one_missing)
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

    def _behind(self, node: str) -> Spans:
        missing = Spans(self._spans["missing", node]) | overflows(self.history, self.paused[node])
        hindered = (self.cut_off[node] | self.paused[node]) & ~self.dead[node]
        return behind(self.history, node, missing, hindered) if node in self.vehicle.computers else Spans()

    def _states(self, stretch: Stretch, buses: Sequence[str]) -> Iterator[tuple[str, ...]]:
        def hears(node: str, *among: str) -> set[str]:
            usable = (bus for bus in among if bus in buses)
            return {node}.union(*(part for bus in usable for part in stretch.segments[bus] if node in part))

        def others_talk(node: str) -> bool:
            parts = (part for bus in buses for part in stretch.segments[bus])
            return any(len(part - stretch.dead - hears(node, *BUSES)) > 1 for part in parts)

        nodes, under, stopped = self.vehicle.nodes, stretch.under, stretch.stopped
        unplugged = under("link_down", "bus_off", bus="a") & under("link_down", "bus_off", bus="b")
        cut_off = nodes.difference(*(stretch.quorate[bus] for bus in buses))
        misled = under("misled")
        correct = nodes - stopped - cut_off - misled
        states = {
            "incorrect": nodes - correct,
            "disconnected": stopped | cut_off,
            "failed": stretch.dead | under("pause") | cut_off,
            "disabled": stopped | unplugged | misled,
            "dead": stretch.dead,
            "stopped": stopped,
            "bad disk": under("disk_full", "sync_fail"),
            "paused": under("pause"),
            "babbling": under("babble"),
            "cut off": cut_off | misled,
            "missing": misled | {node for node in cut_off - stretch.dead if others_talk(node)},
            "leaving": under("leave"),
            "wrong plan": under("wrong_plan"),
        }
        yield from ((state, node) for state, group in states.items() for node in group)
        for bus in BUSES:
            for node in nodes:
                yield from (
                    ("parted", bus, node, other) for other in self.vehicle.computers - hears(node, bus)
                )
            if not any(correct <= segment for segment in stretch.segments[bus]):
                yield "apart", bus

"""Which absences are put down to injected faults, and so when the group had really lost its quorum."""

from collections.abc import Iterator

from behind import excusing
from bound import Bound
from history import Entry, Hole, Stint
from spans import MS, NEVER, Spans, more_than
from wiring import BUSES

REJOIN_US = 200 * MS
RESTART_BEGINS_US = 50 * MS


class Standing:
    """A needless absence excuses nothing, so each one that is found may show another to be needless."""

    def __init__(self, bound: Bound) -> None:
        self.bound, self.health, self.history = bound, bound.health, bound.history
        self.vehicle = bound.vehicle
        self.wrong_departures: list[Stint] = []
        self.late_returns: list[tuple[str, int, int, int]] = []  # node, healthy from, due, outside until
        while True:
            self.wronged = self._absences([(stint.node, stint.left) for stint in self.wrong_departures])
            overdue = self._absences([(node, due) for node, _, due, _ in self.late_returns])
            bound.discount(self.wronged)
            self._find_quorum({node: self.wronged[node] | overdue[node] for node in self.vehicle.computers})
            self._find_excused_holes()
            departures, returns = list(self._wrong_departures()), list(self._late_returns())
            if len(departures) <= len(self.wrong_departures) and len(returns) <= len(self.late_returns):
                return
            self.wrong_departures, self.late_returns = departures, returns

    def _absences(self, starts: list[tuple[str, int]]) -> dict[str, Spans]:
        """Each lasts until the node is back, or has a fault of its own."""
        health, absences = self.health, dict.fromkeys(self.vehicle.nodes, Spans())
        for node, t in starts:
            absences[node] |= Spans([(t, (health.outside[node] & ~health.incorrect[node]).first_outside(t))])
        return absences

    def _find_quorum(self, needless: dict[str, Spans]) -> None:
        """Reporting `excluded` puts a computer out only if the group has lost its quorum anyway."""
        health, bound = self.health, self.bound
        self.quorum_lost = Spans()
        while True:
            out = {n: (bound.out_of_view[n] | self._resigned(n)) & ~spans for n, spans in needless.items()}
            alone = bound.short_of(self.vehicle.majority, out, dict.fromkeys(BUSES, Spans()))
            failed = {
                n: out[n] | ((alone[n] | health.disconnected[n]) & ~health.only_dead_buses) for n in out
            }
            faulty = {n: health.incorrect[n] & ~health.only_dead_buses for n in out}
            lost = health.too_few_computers(failed) | excusing(self.history, health.behind, failed, faulty)
            if lost.pairs == self.quorum_lost.pairs:
                break
            self.quorum_lost = lost
        self._unsupported = {node: spans | self.quorum_lost for node, spans in alone.items()}

    def _find_excused_holes(self) -> None:
        """Crosswise buses and a garbled frame each excuse one restart, beside those for a lost quorum."""
        history, unspent = self.history, [start for start, _ in self.health.wiring.crosswise.pairs]
        garbled = [fault["t"] for fault in history.faults if fault["kind"] == "garbled"]
        self.excused_holes: list[Hole] = []
        self.restarting_crosswise = self.restarting = Spans()
        # The run may end in the middle of a restart.
        unfinished = Hole(max(history.first_seen.values(), default=0), NEVER, Entry(None, self.vehicle.nodes))
        for hole in [*history.holes(), unfinished]:
            lines = (line["t"] for line in history.exclusions if line["node"] in hole.entry.data)
            begun = [t for t in lines if hole.before <= t <= hole.after] if hole.is_restart else []
            starts = [s for s in unspent if any(s <= t <= s + RESTART_BEGINS_US for t in begun)][:1]
            self.restarting_crosswise |= Spans((start, hole.after + 1) for start in starts)
            # A frame that the group has gone on past was void, or has been delivered.
            frames = [
                s
                for s in garbled
                if any(s <= t <= s + RESTART_BEGINS_US for t in begun)
                and not any(
                    s < m.t and history.first_seen[pos] <= hole.before
                    for pos, m in history.message_at.items()
                )
            ][:1]
            self.restarting |= Spans((start, hole.after + 1) for start in starts + frames)
            if self.quorum_lost.touches(hole.before, hole.after - 1) or (
                hole.is_restart and not self.vehicle.monitor
            ):
                self.excused_holes.append(hole)
            elif starts:
                unspent.remove(starts[0])
                self.excused_holes.append(hole)
            elif frames:
                garbled.remove(frames[0])
                self.excused_holes.append(hole)

    def _resigned(self, node: str) -> Spans:
        unjoined = ~Spans((stint.times[0], stint.end) for stint in self.history.stints[node])
        lately = self.quorum_lost.extended(self.vehicle.grace_us + 1)
        kept = ~self.quorum_lost
        return Spans((t if t in lately else kept.first_outside(t), back) for t, back in unjoined.pairs)

    def removable(self, node: str, t: int) -> bool:
        """Its own leaving may cost it the majority, so the instant before decides."""
        lately = self._unsupported[node].touches(t - self.vehicle.grace_us - 1, t - 1)
        return lately or t in self.health.removable[node]

    def _wrong_departures(self) -> Iterator[Stint]:
        for stint in self.history.all_stints if self.vehicle.monitor else ():
            node, t = stint.node, stint.left
            if t in self.restarting:
                continue
            if t == NEVER or self.removable(node, t) or t - 1 in self.bound.beyond_but_for_bursts:
                continue
            # changes.py judges the `excluded` of a node that was asked to leave.
            if t != stint.end or t not in self.health.leaving[node]:
                yield stint

    def _late_returns(self) -> Iterator[tuple[str, int, int, int]]:
        history, health, computers = self.history, self.health, self.vehicle.computers
        unwritable = (health.incorrect[node] | health.bad_disk[node] for node in computers)
        few_disks = more_than(len(computers) - self.vehicle.f - 1, unwritable)
        booting = Spans([(0, min((view.t for view in history.views), default=NEVER))])
        paused = self.bound.outage | ((self.quorum_lost | booting | self.restarting) & few_disks)
        for node, outside in health.outside.items():
            # It was back even if it left again at once, but not if it was removed before it knew of it.
            joins = (stint.times[0] for stint in history.stints[node] if stint.left >= stint.times[0])
            outside &= ~Spans((t, t + 1) for t in joins)
            excused = health.incorrect[node] | health.no_quorum | health.leaving[node]
            for start, end in (outside & ~excused & Spans([(0, history.end)])).pairs:
                if end > (due := paused.after(start, REJOIN_US)):
                    yield node, start, due, end

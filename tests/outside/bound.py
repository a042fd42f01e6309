"""Which stretches of a run were within the bound, which were outages, and which streams ran too fast."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from math import prod

from health import Health
from history import Line
from spans import MS, NEVER, Spans, more_than
from wiring import BUSES, on

RECOVERY_US = 500 * MS
LONGEST_HARMLESS_BURST = 50
LONGEST_ATTEMPT_BITS = 180  # a full frame with a 29-bit identifier, and an error frame
EARLY_START_BITS = 300
ERROR_PASSIVE = 128


class Bound:
    """A window that breaks the bound counts from its end, so a fault never excuses an earlier breach."""

    def __init__(self, health: Health) -> None:
        self.health, self.history, self.vehicle = health, health.history, health.vehicle
        views = self.history.views
        ends = [view.t for view in views[1:]] + [NEVER]
        self._in_view = {
            node: Spans((view.t, end) for view, end in zip(views, ends) if node in view.members)
            for node in self.vehicle.nodes
        }
        self._omissions = {bus: list(filter(self._counts, self._lines("omission", bus))) for bus in BUSES}
        self._bursts = {bus: list(self._burst_spans(bus)) for bus in BUSES}

        self._babbled = Spans()
        if not self.vehicle.guardian:
            self._babbled = health.during("babble", "a") | health.during("babble", "b")
        unfit = {
            bus: health.apart[bus].extended(self.vehicle.window_us) | self._sender_faulty(bus)
            for bus in BUSES
        }
        a, b = (unfit[bus] | self._lossy(bus, Spans()) for bus in BUSES)
        self._no_good_bus = a & b
        a, b = (unfit[bus] | self._lossy(bus, self._harmless_bursts(bus)) for bus in BUSES)
        self._no_good_bus_but_for_bursts = a & b
        self._over_rate = {name: self._too_fast(stream) for name, stream in self.vehicle.streams.items()}
        scarce = (fault for fault in self.history.faults if fault["kind"] == "scarce")
        self._yielding = Spans((f["t"], 2 * f.get("until", f["t"]) - f["t"]) for f in scarce)
        self.out_of_view = {node: self._out_of_view(node) for node in self.vehicle.computers}
        self.discount(dict.fromkeys(self.vehicle.nodes, Spans()))

        bursts = {bus: Spans(self._bursts[bus]) for bus in BUSES}
        self.jammed = {bus: self._swamped(bus) | bursts[bus] for bus in BUSES}
        a, b = self.jammed.values()
        a_broken, b_broken = (health.during("bus_down", bus) | health.during("split", bus) for bus in BUSES)
        self.outage = (a & (b | b_broken)) | (b & a_broken)
        self.stalled = self.outage | health.no_quorum
        half = (len(self.vehicle.computers) + 1) // 2
        self.short_of_disks = self.short_of(half, health.bad_disk, self.jammed)
        self.short_of_copies = self.short_of(self.vehicle.f + 1, health.bad_disk, self.jammed)

    def discount(self, wronged: dict[str, Spans]) -> None:
        """Works the bound out again, without counting these needless absences against it."""
        otherwise = self._too_many_faulty(wronged) | self._babbled
        self.beyond = self._no_good_bus | otherwise
        self.beyond_but_for_bursts = self._no_good_bus_but_for_bursts | otherwise
        self.unsettled = self.beyond.extended(RECOVERY_US)
        self.recovering = self.unsettled.extended(RECOVERY_US)
        self.no_deadline = {
            name: self.unsettled | spans.extended(RECOVERY_US) for name, spans in self._over_rate.items()
        }
        for name in self.vehicle.streams.keys() - self.vehicle.protected:
            self.no_deadline[name] |= self._yielding

    def short_of(self, count: int, useless: dict[str, Spans], jammed: dict[str, Spans]) -> dict[str, Spans]:
        """For each node, while it reaches fewer than so many computers of use. A jammed bus reaches none."""
        health, computers = self.health, self.vehicle.computers

        def short_on(node: str, bus: str) -> Spans:
            apart = {c: health.parted(node, c, bus) | jammed[bus] for c in computers - {node}}
            lacking = (useless[c] | health.stopped[c] | apart.get(c, Spans()) for c in computers)
            return more_than(len(computers) - count, lacking)

        return {node: short_on(node, "a") & short_on(node, "b") for node in self.vehicle.nodes}

    def _lines(self, kind: str, bus: str) -> list[Line]:
        return [fault for fault in self.history.faults if fault["kind"] == kind and on(fault, bus)]

    def _counts(self, omission: Line) -> bool:
        """Not if it is a failed attempt of a node that is neither correct nor in the view."""
        node, t = omission.get("node"), omission["t"]
        if node is None or t in self._in_view[node] or t not in self.health.disconnected[node]:
            return True
        return t in self.health.dead[node]  # a frame cut short by a crash

    def _burst_spans(self, bus: str) -> Iterator[tuple[int, int]]:
        """Each stretch of a burst. It rests while no frame is tried for over a window."""
        times = [omission["t"] for omission in self._lines("omission", bus)]
        for burst in self._lines("burst", bus):
            start = last = burst["t"]
            for t in times[bisect_left(times, start) :][: burst["frames"]]:
                if t - last > self.vehicle.window_us:
                    yield start, last + 1
                    start = t
                last = t
            yield start, last + 1

    def _harmless_bursts(self, bus: str) -> Spans:
        """Those that may not cost a node its membership. Bursts that share a window count as one."""
        bursts, destroyed = self._bursts[bus], self._lines("omission", bus)
        clusters = Spans((start, end + self.vehicle.window_us) for start, end in bursts).pairs
        harmless = []
        for first, last in clusters:
            together = []
            for burst in sorted(burst for burst in bursts if first <= burst[0] < last):
                together.append(burst)
                spans = Spans(together)
                if sum(omission["t"] in spans for omission in destroyed) <= LONGEST_HARMLESS_BURST:
                    harmless.append(burst)
        return Spans(harmless)

    def _lossy(self, bus: str, ignored: Spans) -> Spans:
        """The ends of the windows that hold more than k omissions."""
        times = [omission["t"] for omission in self._omissions[bus] if omission["t"] not in ignored]
        window = self.vehicle.window_us
        return Spans((last, first + window) for first, last in zip(times, times[self.vehicle.k :]))

    def _sender_faulty(self, bus: str) -> Spans:
        """While a sender has failed over one attempt in ten for long enough to be error-passive.

        Only failures in windows that keep to k count, since the others break the bound by themselves.
        """
        lossy = self._lossy(bus, Spans())
        failures: dict[str, list[int]] = defaultdict(list)
        for omission in self._omissions[bus]:
            if "node" in omission and omission["t"] not in lossy:
                failures[omission["node"]].append(omission["t"])
        faulty = []
        for node, times in failures.items():
            if 9 * len(times) < ERROR_PASSIVE:
                continue
            steps = sorted([(t, 9) for t in times] + [(t, -1) for t in self._successes(node)])
            count = 0
            for (t, step), (until, _) in zip(steps, steps[1:] + [(NEVER, 0)]):
                count = min(max(count + step, 0), 2 * ERROR_PASSIVE)
                if count >= ERROR_PASSIVE:
                    faulty.append((t, until))
        return Spans(faulty)

    def _successes(self, node: str) -> list[int]:
        """A history shows no good attempts: take the node's messages, life-signs and a computer's votes."""
        history = self.history
        times = [history.first_seen[pos] for pos, m in history.message_at.items() if m.node == node]
        times += range(0, history.end, self.vehicle.removal_us // 2)
        return times + list(set(history.first_seen.values()) if node in self.vehicle.computers else ())

    def _out_of_view(self, node: str) -> Spans:
        """From a crash or a removal until the node has joined. Excluding itself does not put it there."""
        crashes = (f["t"] for f in self.health.faults if (f["kind"], f.get("node")) == ("crash", node))
        removals = (view.t for view in self.history.views if node not in view.members)
        inside = [(-NEVER, min([NEVER, *crashes, *removals]))]
        for stint in self.history.stints[node]:
            crash = self.history.next_crash(node, stint.times[0])
            inside.append((stint.times[0], min(crash, stint.removal.t if stint.removal else NEVER)))
        return ~Spans(inside)

    def _too_many_faulty(self, wronged: dict[str, Spans]) -> Spans:
        views, f = self.history.views, self.vehicle.f
        unsound = {node: spans | self.health.behind[node] for node, spans in self.health.incorrect.items()}
        lingering = (spans & self._in_view[node] for node, spans in unsound.items())
        computers = ((out & ~wronged[n]) | unsound[n] for n, out in self.out_of_view.items())
        # Nodes install the first view at slightly different times, and are not outside it meanwhile.
        started = min((view.t for view in views), default=NEVER)
        first = [stint.times[0] for stint in self.history.all_stints if stint.got[0].pos == views[0].pos]
        # Nor does the product's own slow start excuse anything.
        first_fault = min((fault["t"] for fault in self.history.faults), default=NEVER)
        booting = Spans([(-NEVER, max(*first, started, first_fault))])
        return more_than(f, lingering) | (more_than(f, computers) & ~booting)

    def _swamped(self, bus: str) -> Spans:
        """Losing over half its frames to noise, aimed errors or an unguarded babbler."""
        noise = [f for f in self.health.faults if f["kind"] == "noise" and on(f, bus)]
        edges = sorted({f[key] for f in noise for key in ("t", "until")})
        jammed = Spans(
            (start, end)
            for start, end in zip(edges, edges[1:])
            if prod(1 - f["frame_error_rate"] for f in noise if f["t"] <= start < f["until"]) < 0.5
        )
        aimed = sorted(fault["t"] for kind in ("flip", "last_bit") for fault in self._lines(kind, bus))
        attempt_us = round(LONGEST_ATTEMPT_BITS * self.vehicle.bit_us)
        jammed |= Spans((t, t + attempt_us) for last, t in zip(aimed, aimed[1:]) if t - last <= attempt_us)
        return jammed if self.vehicle.guardian else jammed | self.health.during("babble", bus)

    def _too_fast(self, stream: Line) -> Spans:
        """Each submit that comes sooner than the stream's period, burst and jitter allow."""
        faults = (f for f in self.health.faults if f["kind"] == "surge" and f["class"] == stream["class"])
        surges = Spans((f["t"], f["until"]) for f in faults if f["factor"] > 1)
        gap_us = stream.get("min_gap_ms", stream["period_ms"]) * MS * (1 - 2e-6 * self.vehicle.clock_ppm)
        jitter_us = stream.get("jitter_ms", 0) * MS
        # Outside a surge, a slightly early release is taken for a clock that has just been set.
        step_us = LONGEST_ATTEMPT_BITS * self.vehicle.bit_us
        due: dict[tuple[int, int], float] = defaultdict(lambda: -NEVER)
        early_us = EARLY_START_BITS * self.vehicle.bit_us
        joined = next((stint.times[0] for stint in self.history.stints[stream["sender"]]), NEVER)
        pairs = []
        forgiven, last = NEVER, -NEVER
        least_us = gap_us - jitter_us
        for message in self.history.by_stream[stream["name"]]:
            # Once the last excess is over, what followed it counts no more.
            if message.t > forgiven and message.t >= last + least_us:
                due.clear()
                forgiven = NEVER
            last = message.t
            lane = message.life, message.n % stream.get("burst", 1)
            early = round(due[lane] - message.t, 3)
            if early > jitter_us + (1 if message.t in surges else step_us):
                pairs.append((message.t, message.t + 1))
                due[lane], forgiven = message.t, message.t + RECOVERY_US
            # A release that fell due before the first view has waited for it.
            held = message.life == 1 and message.t == joined <= early_us
            due[lane] = max(due[lane], -early_us if held else message.t) + gap_us
        return Spans(pairs)

"""Scripts that each repeat one hard situation of tests/corpus, with other nodes, times and lengths."""

from collections.abc import Iterator

from history import Line
from script import Script, frame_bits, frame_count

# What a refill may count on: the protocol adds a quarter to the load, and a position adds 20 bits to a frame.
PROTOCOL_OVERHEAD = 1.25
POSITION_BITS = 20
SWAP_MS = 100


class AimedScript(Script):
    def _buses(self) -> list[str]:
        return self.draw.sample(["a", "b"], 2)

    def _side(self) -> list[str]:
        """One side of a cut, with some of the computers."""
        units = [node for node in self.nodes if node not in self.computers]
        computers = self.draw.sample(self.computers, self.draw.randrange(1, len(self.computers)))
        return computers + self.draw.sample(units, self.draw.randint(0, len(units) // 2))

    def _failure(self, node: str, for_ms: float, then_ms: float, *more_kinds: str) -> Line:
        kind = self.draw.choice(["crash", "crash", "pause", "link_down", "bus_off", *more_kinds])
        fields: dict[str, Line] = {
            "crash": {"restart_after_ms": for_ms, "mid_frame": self.draw.random() < 0.5},
            "pause": {"for_ms": for_ms},
            "babble": {"for_ms": for_ms, "bus": "any", "own_frames": True},
        }
        return self.fault(kind, then_ms, node=node, **fields.get(kind, {"for_ms": for_ms, "bus": "both"}))

    def _length(self, shortest_ms: float, longest_ms: float) -> float:
        return round(self.draw.uniform(shortest_ms, longest_ms), 2)

    def _refill_ms(self, log_ms: float) -> float:
        """How long the spare capacity of both buses takes to copy that much of the log."""
        load = copy = 0.0
        for stream in self.streams:
            share = stream.get("burst", 1) * 1000 / stream["period_ms"] / self.bitrate
            bits = frame_bits(stream["bytes"])
            load += share * bits
            copy += share * (bits + frame_count(stream["bytes"]) * POSITION_BITS)
        return log_ms * copy / (2 * (1 - load * PROTOCOL_OVERHEAD))

    def calm(self) -> Iterator[Line]:
        """No fault, for long enough that the quietest streams meet every backlog."""
        self.now_ms += 2500
        yield from ()

    def only_bus_bursts(self) -> Iterator[Line]:
        for _ in range(10):
            lost, left = self._buses()
            ways: list[tuple[str, Line]] = [("link_down", {"node": self._victim()})] * 2
            ways += [("bus_down", {"stuck": "recessive"}), ("split", {"side": self._side()})]
            kind, fields = self.draw.choice(ways)
            yield self.fault(kind, self._length(2, 50), bus=lost, for_ms=130, **fields)
            yield self.fault("burst", 200, bus=left, frames=self.draw.choice([20, 33, 40, 48, 50, 50]))

    def removals_in_outages(self) -> Iterator[Line]:
        for _ in range(10):
            yield self._failure(self._victim(), 110, self._length(0, 17))
            for_ms, way = self._length(1, 15), self.draw.randrange(4)
            stuck = self.draw.choice(["dominant", "recessive"])
            if way == 0:
                yield self.fault("bus_down", 0, bus="both", stuck=stuck, for_ms=for_ms)
            elif way == 1:
                yield self.fault("noise", 0, bus="both", frame_error_rate=0.9, for_ms=for_ms)
            elif way == 2:
                yield self.fault("burst", 0, bus="both", frames=self.draw.randint(20, 50))
            else:
                lost, left = self._buses()
                yield self.fault("bus_down", 0, bus=lost, stuck=stuck, for_ms=40)
                yield self.fault("burst", 0, bus=left, frames=self.draw.randint(20, 50))
            self.now_ms += 330

    def lost_quorums(self) -> Iterator[Line]:
        """One computer too many fails. It soon returns, and the others must then be removed."""
        for _ in range(6):
            count = len(self.computers) - len(self.computers) // 2
            lengths = [self._length(3, 60)] + [200] * (count - 1)
            self.draw.shuffle(lengths)
            for node, for_ms in zip(self.draw.sample(self.computers, count), lengths):
                yield self._failure(node, for_ms, self._length(0, 3), "babble")
            self.now_ms += 450

    def restarts_in_turn(self) -> Iterator[Line]:
        """First in pairs, within the bound. Then without rest, until the run shuts down."""
        self.now_ms += 900
        for _ in range(2):
            for node in self.draw.sample(self.computers, 2):
                yield self.fault("crash", self._length(25, 60), node=node, restart_after_ms=5)
            self.now_ms += 300
        gap_ms, after_ms = self._length(25, 60), self._length(2, 10)
        every_ms = round(gap_ms * 1.1 * len(self.computers), 2)
        for node in self.draw.sample(self.computers, len(self.computers)):
            yield self.fault(
                "crash", gap_ms, node=node, mid_frame=True, restart_after_ms=after_ms, every_ms=every_ms
            )
        self.now_ms += 1500

    def crosswise_links(self) -> Iterator[Line]:
        for pool in (self.computers, self.nodes, self.nodes):
            first = self.draw.choice(self.computers)
            second = self.draw.choice([node for node in pool if node != first])
            for node, bus in zip((first, second), self._buses()):
                yield self.fault("link_down", self.draw.choice([0, 3, 40]), node=node, bus=bus, for_ms=700)
            self.now_ms += 800

    def one_cut(self) -> Iterator[Line]:
        for bus in self._buses() * 2:
            yield self.fault("split", 550, bus=bus, side=self._side(), for_ms=450)

    def two_cuts(self) -> Iterator[Line]:
        for _ in range(3):
            for bus in self._buses():
                yield self.fault("split", self._length(0, 10), bus=bus, side=self._side(), for_ms=700)
            self.now_ms += 900

    def short_cuts(self) -> Iterator[Line]:
        for _ in range(30):
            node = self.draw.choice([self._victim(), self.draw.choice(self.computers)])
            yield self.fault("link_down", 70, node=node, bus="both", for_ms=self._length(0.2, 6))

    def flickers(self) -> Iterator[Line]:
        """One computer's links flicker all the time. Meanwhile a class may run a little fast."""
        if self.draw.random() < 0.5:
            yield self.fault("surge", 0, class_=self.streams[-1]["class"], factor=1.01)
        node, every_ms = self.draw.choice(self.computers), self._length(40, 260)
        yield self.fault(
            "link_down", 2000, node=node, bus="both", for_ms=self._length(1, 5), every_ms=every_ms
        )

    def lone_surges(self) -> Iterator[Line]:
        """Nothing else goes wrong, so every other class keeps its deadlines, and this one gets them back."""
        for kind in self.draw.sample(sorted({stream["class"] for stream in self.streams}), 3):
            factor, for_ms = self.draw.choice([1.2, 2, 4, 4, 10]), self.draw.choice([50, 200, 400])
            yield self.fault("surge", for_ms + 900, class_=kind, factor=factor, for_ms=for_ms)

    def rejoins_on_one_bus(self) -> Iterator[Line]:
        yield self.fault("bus_down", 20, bus="any", stuck=self.draw.choice(["dominant", "recessive"]))
        for _ in range(8):
            node = self.draw.choice(self.nodes)
            yield self.fault("crash", 300, node=node, restart_after_ms=self._length(5, 80))

    def disk_swaps(self) -> Iterator[Line]:
        """Every disk in turn, evenly spaced. The oldest entries must be copied before the last one goes."""
        self.now_ms = self._length(500, 1000)
        needed_ms = self._refill_ms(self.now_ms + SWAP_MS) / self.draw.uniform(0.6, 0.85)
        gap_ms = max(needed_ms + 2 * SWAP_MS, 1400) / (len(self.computers) - 1)
        for node in self.draw.sample(self.computers, len(self.computers)):
            yield self.fault("crash", 0, node=node, restart_after_ms=SWAP_MS, disk="empty")
            self.now_ms += max(gap_ms, SWAP_MS + 200)
        self.now_ms += 200 - gap_ms

    def disk_refills(self) -> Iterator[Line]:
        """Three lots of f disks, each as soon as the ones before could have been refilled whole."""
        computers, ready_ms = self.draw.sample(self.computers, len(self.computers)), self.now_ms
        for first in range(0, min(len(computers), 3 * self.f), self.f):
            self.now_ms = ready_ms
            for node in computers[first : first + self.f]:
                yield self.fault("crash", 10, node=node, restart_after_ms=20, disk="empty")
            ready_ms = self.now_ms + 200 + self._refill_ms(self.now_ms + 50)
        self.now_ms += 300

    def empty_eras(self) -> Iterator[Line]:
        """Some computers miss a restart of the group. At the next, those that saw it are emptied or away."""
        computers = self.draw.sample(self.computers, len(self.computers))
        stale, emptied = computers[: self.f], computers[self.f : 2 * self.f]
        away = computers[2 * self.f :][: self.draw.randint(1, self.f)]
        off_ms, apart_ms = self._length(5, 30), self._length(280, 400)
        reunion_ms = self.now_ms + apart_ms
        yield self.fault("split", self._length(25, 70), bus="both", side=stale, for_ms=apart_ms)
        yield self.fault("power_cycle", 0, for_ms=off_ms)
        self.now_ms = reunion_ms - 1
        for node in away:
            yield self.fault("link_down", 0, node=node, bus="both", for_ms=self._length(150, 400))
        self.now_ms = reunion_ms
        yield self.fault("power_cycle", 1200, for_ms=off_ms, nodes=emptied, disk="empty")

    def replays(self) -> Iterator[Line]:
        """A node starts to repeat itself while a burst is destroying its frames."""
        urgent = [stream["sender"] for stream in self.streams if stream["class"] == self.streams[0]["class"]]
        for _ in range(20):
            yield self.fault("burst", self._length(0, 3), bus="both", frames=self.draw.randint(20, 50))
            node, for_ms = self.draw.choice(urgent), self._length(1, 25)
            yield self.fault("babble", 90, node=node, bus="both", own_frames=True, for_ms=for_ms)

    def unguarded_babblers(self) -> Iterator[Line]:
        """The runner takes the vehicle's guardians away."""
        for _ in range(14):
            bus, own = self.draw.choice(["any", "both", "both"]), self.draw.random() < 0.8
            for_ms = self.draw.choice([self._length(0.5, 6), self._length(6, 60)])
            yield self.fault("babble", 140, node=self._victim(), bus=bus, own_frames=own, for_ms=for_ms)
        self.now_ms += 700

    def moving_cuts(self) -> Iterator[Line]:
        """Each cut comes about when the last one heals. Then there is time to recover."""
        for _ in range(50):
            for_ms = self.draw.choice([self._length(1, 8), self._length(8, 70)])
            bus, then_ms = self.draw.choice(["both", "both", "a", "b"]), for_ms * self.draw.uniform(0.7, 1.5)
            yield self.fault("split", then_ms, bus=bus, side=self._side(), for_ms=for_ms)
        self.now_ms += 900

    def leaders_in_turn(self) -> Iterator[Line]:
        """Each new leader fails too, often before the last one is back."""
        rate = self.draw.choice([1e-3, 0.02])
        yield self.fault("noise", 0, bus="both", frame_error_rate=rate, last_bit_share=1.0, for_ms=2000)
        while self.now_ms < 2000:
            for_ms = self.draw.choice([self._length(0.2, 3), self._length(3, 30)])
            then_ms = self.draw.choice([self._length(0.3, 3), self._length(10, 60)])
            yield self._failure("leader", for_ms, then_ms, "babble")
        self.now_ms += 600

"""Scripts that go through every kind of fault."""

from collections.abc import Iterator

from history import Line
from script import Script


class BroadScript(Script):
    def crashes(self) -> Iterator[Line]:
        yield self.fault("noise", 0, bus="both", frame_error_rate=1e-4, last_bit_share=1.0)
        for disk in ("kept", "old", "empty") * 2:
            after = self.draw.choice([1, 8, 30, 90])
            yield self.fault(
                "crash", 250, node=self._victim(), mid_frame=disk != "old", restart_after_ms=after, disk=disk
            )
            aim = {
                "bus": "both",
                "class": "attitude",
                "rejected_by": self.draw.randrange(1, len(self.nodes) - 1),
            }
            yield self.fault("last_bit", 150, crash_sender=True, restart_after_ms=40, **aim)

    def pauses(self) -> Iterator[Line]:
        for for_ms in (1, 1, 2, 3, 5, 8, 12, 16, 19, 25, 60, 1200):
            yield self.fault("pause", for_ms + 120, node=self._victim(), for_ms=for_ms)

    def links(self) -> Iterator[Line]:
        for kind in ("link_down", "bus_off"):
            for bus, for_ms in (("any", 80), ("both", 3), ("both", 12), ("both", 70)):
                yield self.fault(kind, for_ms + 130, node=self._victim(), bus=bus, for_ms=for_ms)
        for stuck in ("dominant", "recessive"):
            yield self.fault("bus_down", 180, bus="any", stuck=stuck, for_ms=120)
        yield self.fault("split", 200, bus="any", side=self.draw.sample(self.nodes, 2), for_ms=120)

    def babblers(self) -> Iterator[Line]:
        for own in (False, True, True, True):
            for bus in ("any", "both"):
                yield self.fault("babble", 220, node=self._victim(), bus=bus, own_frames=own, for_ms=80)

    def bursts(self) -> Iterator[Line]:
        for bus, then_ms in [("any", 120)] * 4 + [("both", 300)] * 4:
            yield self.fault("burst", then_ms, bus=bus, frames=self.draw.choice([20, 35, 50, 50]))
        yield self.fault("burst", 0.5, bus="both", frames=50, class_="attitude")
        yield self.fault("crash", 600, node=self._victim(), restart_after_ms=80)

    def one_bus(self) -> Iterator[Line]:
        yield self.fault("bus_down", 100, bus="b", stuck=self.draw.choice(["dominant", "recessive"]))
        for _ in range(3):
            yield self.fault("burst", 60, bus="a", frames=2, class_="attitude")
            yield self.fault("crash", 200, node=self._victim(), mid_frame=True, restart_after_ms=50)
            yield self.fault("pause", 150, node=self._victim(), for_ms=self.draw.choice([2, 10, 40]))
        yield self.fault("burst", 650, bus="a", frames=50)

    def two_flips(self) -> Iterator[Line]:
        """Some receivers reject a frame, and its sender misses their error flag and takes it for sent."""
        for sender in self.draw.choices([*self.computers[:2], *self.nodes[-2:]], k=12):
            others = [node for node in self.nodes if node != sender]
            rejecters = self.draw.sample(others, self.draw.randrange(1, len(others)))
            for bus in ("a", "b"):
                yield self.fault("flip", 0, bus=bus, bit=-2, seen_by=rejecters, class_="attitude")
                blind = [node for node in self.nodes if node not in rejecters]
                yield self.fault("flip", 0, bus=bus, bit=-1, seen_by=blind, class_="attitude")
            self.now_ms += 71.3

    def splits(self) -> Iterator[Line]:
        for count, for_ms in ((1, 150), (self.f, 8), (len(self.computers) // 2 + 1, 250)):
            side = self.draw.sample(self.computers, count) + self.nodes[-1:]
            yield self.fault("split", for_ms + 300, bus="both", side=side, for_ms=for_ms)
        yield self.fault("bus_down", 800, bus="both", stuck="recessive", for_ms=self.draw.choice([15, 120]))

    def surges(self) -> Iterator[Line]:
        for kind in ("attitude", "bulk", "control"):
            yield self.fault("surge", 60, class_=kind, factor=self.draw.choice([2, 5, 20]), for_ms=150)
            yield self.fault("crash", 700, node=self._victim(), restart_after_ms=40)

    def power(self) -> Iterator[Line]:
        """The second cycle strikes during recovery. Only f disks are ever harmed."""
        lost = self.draw.sample(self.computers, self.f)
        self.now_ms += 200
        yield self.fault("power_cycle", 20 + self.draw.uniform(2, 60), for_ms=20)
        yield self.fault("power_cycle", 400, for_ms=5)
        yield self.fault("power_cycle", 400, for_ms=30, disk=self.draw.choice(["old", "empty"]), nodes=lost)
        for node in self.draw.sample(self.computers, len(self.computers) // 2 + 1):
            yield self.fault("crash", 3, node=node, restart_after_ms=60)
        self.now_ms += 800

    def absences(self) -> Iterator[Line]:
        """Every way for the recorder to miss something, with time left to fetch it."""
        yield self.fault("crash", 500, node="recorder", restart_after_ms=40)
        yield self.fault("pause", 40, node="recorder", for_ms=30)
        yield self.fault("crash", 600, node="leader", restart_after_ms=50, disk="empty")
        yield self.fault("link_down", 45, node="recorder", bus="both", for_ms=35)
        yield self.fault("pause", 700, node="recorder", for_ms=25)
        yield self.fault("crash", 40, node="recorder", restart_after_ms=60)
        yield self.fault("power_cycle", 1500, for_ms=30)

    def mixture(self) -> Iterator[Line]:
        """Faults of every kind on top of each other, then calm. Only f disks are ever harmed."""
        draw, harmed = self.draw, self.draw.sample(self.computers, self.f)
        for _ in range(50):
            bus, for_ms = draw.choice(["any", "both"]), draw.choice([1, 2, 5, 11, 18, 40, 150])
            lasting: Line = {"bus": bus, "for_ms": for_ms}
            disk = draw.choice(["old", "empty"])
            choices: list[tuple[str, Line]] = [
                ("crash", {"node": self._victim(), "restart_after_ms": for_ms, "mid_frame": True}),
                ("crash", {"node": draw.choice(harmed), "restart_after_ms": for_ms, "disk": disk}),
                ("pause", {"node": self._victim(), "for_ms": for_ms}),
                ("link_down", {"node": self._victim()} | lasting),
                ("bus_off", {"node": self._victim()} | lasting),
                ("babble", {"node": self._victim(), "own_frames": True} | lasting),
                ("split", {"side": draw.sample(self.nodes, len(self.nodes) // 2)} | lasting),
                ("noise", {"frame_error_rate": 0.1, "last_bit_share": 0.7} | lasting),
                ("burst", {"bus": bus, "frames": draw.randint(20, 50)}),
                (
                    "last_bit",
                    {"bus": bus, "rejected_by": 2, "crash_sender": True, "restart_after_ms": for_ms},
                ),
            ]
            kind, fields = draw.choice(choices) if draw.random() < 0.97 else ("power_cycle", {"for_ms": 10})
            yield self.fault(kind, draw.choice([0.3, 3, 20, 90]), **fields)
        self.now_ms += 900

    def signals(self) -> Iterator[Line]:
        """The faults are real signals, which the runner sends."""
        yield self.fault("noise", 2500, bus="both", frame_error_rate=1e-4, last_bit_share=1.0)

"""Scripts in which nodes leave, come with the wrong plan or are added, while other things fail."""

from collections.abc import Iterator

from aimed_scripts import AimedScript
from history import Line


class ChangeScript(AimedScript):
    def _trouble(self, node: str, then_ms: float) -> Line:
        way = self.draw.randrange(6)
        if way == 0:
            return self.fault("burst", then_ms, bus="both", frames=self.draw.randint(20, 50))
        if way == 1:
            return self.fault("bus_down", then_ms, bus="any", for_ms=self._length(10, 90))
        if way == 2:
            return self.fault("power_cycle", then_ms, for_ms=self._length(1, 30))
        return self._failure(self.draw.choice([node, "leader"]), self._length(1, 60), then_ms)

    def leaves(self) -> Iterator[Line]:
        """First one at a time, and then every computer at once, of which only a minority can go."""
        for node in ["leader", self.nodes[-1], *(self._victim() for _ in range(6))]:
            yield self.fault("leave", 250, node=node, restart_after_ms=self._length(1, 80))
        for node in self.draw.sample(self.computers, len(self.computers)):
            yield self.fault("leave", self._length(0, 2), node=node, restart_after_ms=40)
        self.now_ms += 700

    def troubled_leaves(self) -> Iterator[Line]:
        for _ in range(10):
            node = self.draw.choice([self.draw.choice(self.computers), self.draw.choice(self.nodes)])
            yield self.fault("leave", self._length(0, 35), node=node, restart_after_ms=self._length(1, 40))
            yield self._trouble(node, 300)
        yield self.fault("restart", 600)

    def wrong_plans(self) -> Iterator[Line]:
        """One at a time, so a majority of the computers always have the group's plan."""
        for node in ("leader", self.nodes[-1]):
            yield self.fault("wrong_plan", 750, node=node, for_ms=600)
        for _ in range(5):
            node = self.draw.choice([self.draw.choice(self.computers), self.draw.choice(self.nodes)])
            yield self.fault("wrong_plan", self._length(0, 120), node=node, for_ms=self._length(30, 280))
            yield self._trouble(node, 400)

    def resumes(self) -> Iterator[Line]:
        """The runner plays this twice, the second time on a changed vehicle. It ends in mid-fault."""
        lost = self.draw.sample(self.computers, self.f)
        yield self.fault("crash", 200, node="leader", mid_frame=True, restart_after_ms=30)
        yield self.fault("leave", 300, node="any", restart_after_ms=20)
        yield self.fault("power_cycle", 500, for_ms=10, disk=self.draw.choice(["old", "empty"]), nodes=lost)
        yield self._failure("any", 150, 0)

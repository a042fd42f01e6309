"""Sets of instants."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable

MS = 1000
NEVER = 1 << 62


class Spans:
    """A set of instants, as half-open intervals in microseconds."""

    def __init__(self, pairs: Iterable[tuple[int, int]] = ()) -> None:
        self.pairs: list[tuple[int, int]] = []
        for start, end in sorted(pair for pair in pairs if pair[0] < pair[1]):
            if self.pairs and start <= self.pairs[-1][1]:
                self.pairs[-1] = (self.pairs[-1][0], max(end, self.pairs[-1][1]))
            else:
                self.pairs.append((start, end))

    def touches(self, first: int, last: int) -> bool:
        index = bisect_left(self.pairs, (last + 1,))
        return index > 0 and self.pairs[index - 1][1] > first

    def __contains__(self, t: int) -> bool:
        return self.touches(t, t)

    def extended(self, by: int) -> "Spans":
        return Spans((start, min(end + by, NEVER)) for start, end in self.pairs)

    def __or__(self, other: "Spans") -> "Spans":
        return Spans(self.pairs + other.pairs)

    def __invert__(self) -> "Spans":
        edges = [-NEVER, *(edge for pair in self.pairs for edge in pair), NEVER]
        return Spans(zip(edges[::2], edges[1::2]))

    def __and__(self, other: "Spans") -> "Spans":
        return ~(~self | ~other)

    def first_outside(self, t: int) -> int:
        """The first instant from `t` on that is not in this set."""
        return self.pairs[bisect_left(self.pairs, (t + 1,)) - 1][1] if t in self else t

    def after(self, start: int, length: int) -> int:
        """The instant at which `length` has passed since `start`, not counting time in this set."""
        for index in range(max(0, bisect_left(self.pairs, (start,)) - 1), len(self.pairs)):
            first, end = self.pairs[index]
            if first >= start + length:
                break
            if end > start:
                start, length = end, length - max(0, first - start)
        return start + length


def more_than(count: int, sets: Iterable[Spans]) -> Spans:
    """The instants that are in more than `count` of the sets."""
    steps: Counter[int] = Counter()
    for spans in sets:
        steps.update(start for start, _ in spans.pairs)
        steps.subtract(end for _, end in spans.pairs)
    edges, depth, pairs = sorted(steps), 0, []
    for start, end in zip(edges, edges[1:]):
        depth += steps[start]
        if depth > count:
            pairs.append((start, end))
    return Spans(pairs)

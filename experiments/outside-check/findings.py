"""What the judges say about one run."""

from collections import Counter, defaultdict


class Findings:
    """A check is named PROMISE/CHECK. A lead may have an excuse that the judges cannot see, so read it."""

    def __init__(self) -> None:
        self.breaches: dict[str, list[str]] = defaultdict(list)
        self.leads: dict[str, list[str]] = defaultdict(list)
        self.judged: set[str] = set()
        self.counts: Counter[str] = Counter()

    def breach(self, check: str, text: str) -> None:
        self.tested(check.partition("/")[0])
        self.breaches[check].append(text)

    def lead(self, check: str, text: str) -> None:
        self.leads[check].append(text)

    def tested(self, *promises: str) -> None:
        self.judged.update(promises)

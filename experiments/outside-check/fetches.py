"""Judges the answers to `replay` and `fetch_latest`."""

from bisect import bisect_left
from collections import defaultdict

from diaries import Clients, Fetch
from record import NEVER, Record, era


class Fetches:
    def __init__(self, clients: Clients, record: Record | None) -> None:
        self.clients, self.vehicle, self.findings = clients, clients.vehicle, clients.findings
        self.order = sorted(
            p for p, (name, _) in clients.known.items() if not name or name in self.vehicle.streams
        )
        self.by_stream: dict[str, list[int]] = defaultdict(list)
        for position in self.order:
            self.by_stream[clients.known[position][0]].append(position)
        # Whatever a sender was told is accepted, or any replay gave as final, is owed to every final answer.
        self.owed = clients.accepted | {
            submit.outcome["pos"] for submit in (record.accepted() if record else [])
        }
        for fetch in clients.fetches:
            if fetch.kind == "replay":
                self.owed.update(position for position, _ in fetch.entries if position < fetch.final_below)

    def judge_retention(self) -> None:
        for name, positions in self.by_stream.items():
            last = max(self.owed.intersection(positions), default=None)
            if name and last is not None:
                self.findings.tested("retention")
                if last not in self.clients.log:
                    self.findings.breach("retention/last-dropped", f"no disk has {name} at {last}")

    def judge(self) -> None:
        if self.vehicle.retention:
            self.judge_retention()
        for fetch in self.clients.fetches:
            self.findings.tested("fetches")
            self.findings.counts[fetch.kind] += 1
            self.findings.counts["fetched"] += len(fetch.entries)
            if fetch.kind == "replay":
                self.judge_replay(fetch)
            else:
                self.judge_latest(fetch)

    def judge_replay(self, fetch: Fetch) -> None:
        breach, log = self.findings.breach, self.clients.log
        positions = [position for position, _ in fetch.entries]
        given = set(positions)
        if positions != sorted(given) or any(not fetch.first <= p < fetch.end for p in positions):
            breach("fetches/order-or-range", str(fetch))
        first, end = (bisect_left(self.order, p) for p in (fetch.first, min(fetch.end, fetch.final_below)))
        for position in self.order[first:end]:
            if position in given:
                if position not in log and not self.vehicle.retention:
                    return breach("fetches/final-but-lost", f"{fetch} has {position}, which no disk has")
            elif position in self.owed or (fetch.same_era and era(position) == era(fetch.next_position - 1)):
                return breach("fetches/final-but-lacking", f"{fetch} lacks {position}")
            elif position in log:
                return self.findings.lead("fetches/final-but-on-a-disk", f"{fetch} lacks {position}")

    def judge_latest(self, fetch: Fetch) -> None:
        answer = {entry[0]: position for position, entry in fetch.entries}
        plain = [name for _, (name, _) in fetch.entries if "can_id" not in self.vehicle.streams.get(name, {})]
        if "" in answer or len(set(plain)) < len(plain):
            self.findings.breach("fetches/view-or-stream-twice", str(fetch))
        for name, stream in self.vehicle.streams.items():
            if stream.get("retired"):
                continue
            end = bisect_left(self.by_stream[name], fetch.next_position)
            earlier = (p for p in self.by_stream[name][max(0, end - 80) : end] if p in self.owed)
            due = max(fetch.own_accepts.get(name, -1), *earlier, -1)
            if answer.get(name, -1) < due and fetch.final_below < NEVER:
                if self.vehicle.retention and fetch.same_era:
                    self.findings.lead("retention/provisional-latest-lacks", f"{fetch}: {name} at {due}")
            elif answer.get(name, -1) < due:
                return self.findings.breach(
                    "fetches/not-latest", f"{fetch}: {name} {answer.get(name)} for {due}"
                )

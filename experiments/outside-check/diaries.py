"""Judges what the programs wrote down. It needs no history, so it suits killed and trimmed runs too."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from findings import Findings
from record import NEVER, Entry, Life, era
from tables import Vehicle

# Each line is a word, the vehicle time in nanoseconds, and that word's values.
Line = list[str]


def read(folder: Path) -> dict[Life, list[Line]]:
    diaries = {}
    for path in folder.iterdir():
        node, life = path.name.rsplit(".", 1)
        text = b""
        with path.open("rb") as file:
            while (block := file.read(1 << 18)) and block[0]:
                text += block.split(b"\0", 1)[0]
        diaries[node, int(life)] = [line.split() for line in text.decode().split("\n")[:-1]]
    return dict(sorted(diaries.items()))


@dataclass
class Fetch:
    who: Life
    kind: str
    first: int
    end: int
    next_position: int
    heard_us: int  # when it began, or last got an entry
    own_accepts: dict[str, int]
    entries: list[tuple[int, Entry]] = field(default_factory=list)
    final_below: int = NEVER
    chosen: set[str] | None = None  # of a replay of some streams
    same_era: bool = False  # its asker was a member of one era throughout

    def __str__(self) -> str:
        return f"{self.who}'s {self.kind}({self.first}, {self.end}) near {self.heard_us} us"


class Clients:
    """What all programs were told. `known` is what any source says that a position holds."""

    def __init__(self, vehicle: Vehicle, log: dict[int, Entry], known: dict[int, Entry], findings: Findings):
        self.vehicle, self.log, self.known, self.findings = vehicle, log, known, findings
        self.accepted: set[int] = set()
        self.refused: set[Entry] = set()
        self.sent: Counter[Entry] = Counter()
        self.fetches: list[Fetch] = []
        self.last_position: dict[str, int] = {}
        self.lives: dict[Life, Client] = {}
        self.view_of = cache(lambda bits: tuple(n for i, n in enumerate(vehicle.nodes) if int(bits) >> i & 1))

    def judge(self, diaries: dict[Life, list[Line]]) -> None:
        whole = {who: lines for who, lines in diaries.items() if all(line[0] != "overflow" for line in lines)}
        for who, lines in whole.items():
            self.lives[who] = Client(self, who, lines)
            self.findings.counts["diary lines"] += len(lines)
        recorded = {stream for stream, _ in self.sent} if len(whole) == len(diaries) else set()
        self.sent.update(self.vehicle.sent_by_the_ground)
        for entry, copies in Counter(self.known.values()).items():
            if entry in self.refused:
                self.findings.breach("outcomes/refused-but-delivered", str(entry))
            if entry[0] in recorded and copies > self.sent[entry]:
                self.findings.breach("agreement/unsent-or-twice", f"{entry}: {copies} for {self.sent[entry]}")
        if self.last_position:
            self.findings.tested("agreement", "order", "outcomes", "clock", "calls")
        if self.accepted:
            self.findings.tested("durability")


class Client:
    """One life of one program."""

    def __init__(self, clients: Clients, who: Life, lines: list[Line]) -> None:
        self.all, self.who, self.lines = clients, who, lines
        self.sleeps = clients.vehicle.has_style(who[0], "sleeper")
        self.member = self.has_left = self.ended = False
        self.leaving_at = NEVER
        self.position = self.clock = 0
        self.fetch: Fetch | None = None
        self.waiting: dict[tuple[str, str], tuple[str, bool]] = {}
        self.numbers: Counter[str] = Counter()
        self.own_flags: dict[int, str] = {}
        self.own_accepts: dict[str, int] = {}
        self.working = {"0": "1", "1": "1"}
        self.fates: list[tuple[int, str, int, str]] = []
        self.gaps: list[tuple[int, str, int]] = []  # each with the position that was delivered before it
        # Of a replica.
        self.applied: list[tuple[int, int, int]] = []
        self.states: list[tuple[int, int, int, int]] = []
        self.in_step: list[list[int]] = []  # the first and last position of each stretch
        self.has_state = False
        self.doubt = NEVER
        handlers: dict[str, Callable[..., None]] = {}
        for word, now, *values in lines:
            if self.has_left and word not in (
                "submit",
                "refuse",
                "replay",
                "chosen",
                "latest",
                "end",
                "apply",
            ):
                self.breach("leaving/callback-after-left", word)
            if word not in handlers:
                handlers[word] = getattr(self, "on_" + word.replace("-", "_"))
            handlers[word](int(now) - clients.vehicle.age_ns, *values)

    def breach(self, check: str, text: str) -> None:
        self.all.findings.breach(check, f"{self.who} near {self.clock // 1000} us: {text}")

    def learn(self, check: str, position: int, entry: Entry) -> None:
        if self.all.known.setdefault(position, entry) != entry:
            self.breach(check, f"{entry} for {position}, which holds {self.all.known[position]}")

    def entry(self, now: int, stream: str, body: str) -> Entry:
        if now < self.clock:
            self.breach("clock/steps-back", f"by {self.clock - now} ns")
        self.clock = now
        if stream == "-":
            return "", self.all.view_of(body)
        return stream, body[1:]

    def hides(self, first: int, end: int) -> bool:
        """Whether those positions may all be gateways' or replicas' own, which programs are not given."""
        known, vehicle = self.all.known, self.all.vehicle
        hidden = (p not in known or known[p][0] not in ("", *vehicle.streams) for p in range(first, end))
        return bool(vehicle.segments or vehicle.state) and 0 < end - first < 1000 and all(hidden)

    def on_deliver(self, now: int, at: str, stream: str, late: str, _error: str, body: str) -> None:
        position, entry, node = int(at), self.entry(now, stream, body), self.who[0]
        self.learn("agreement/same-position", position, entry)
        if self.member and position != self.position + 1 and not self.hides(self.position + 1, position):
            self.breach("order/rise-by-one", f"from {self.position} to {position}")
        if not self.member and entry[0]:
            self.breach("agreement/joining-view", f"{position} comes without one")
        if not self.member and position <= self.all.last_position.get(node, -1):
            self.breach("order/position-repeats", f"{position} after {self.all.last_position[node]}")
        if not self.member and now > self.leaving_at:
            self.breach("leaving/rejoins", f"at {position}")
        if not entry[0] and node not in entry[1]:
            self.breach("agreement/not-a-member", f"view {position}")
        if not self.member and self.has_state and self.in_step[-1][0] < position:
            self.breach("state/calls", f"it is still in step as it rejoins at {position}")
        if stream in self.numbers:
            self.own_flags[position] = late
        self.member = True
        self.position = self.all.last_position[node] = position

    def on_excluded(self, _now: int) -> None:
        if not self.member:
            self.breach("agreement/not-a-member", "it is excluded")
        self.member = False

    def on_submit(self, _now: int, stream: str, n: str, data: str) -> None:
        skipped = int(n) - self.numbers[stream]
        if skipped < 0 or (skipped and stream not in self.all.vehicle.shared):
            self.breach("calls/numbering", f"{stream} #{n} for #{self.numbers[stream]}")
        self.numbers[stream] = int(n) + 1
        self.waiting[stream, n] = data[1:], self.leaving_at < NEVER
        self.all.sent[stream, data[1:]] += 1

    def settle(self, stream: str, n: str, refused: bool = False) -> Entry | None:
        if (stream, n) not in self.waiting:
            self.breach("outcomes/second-or-unasked", f"{stream} #{n}")
            return None
        data, while_leaving = self.waiting.pop((stream, n))
        if while_leaving and not refused:
            self.breach("leaving/not-refused", f"{stream} #{n}")
        return stream, data

    def on_accept(self, _now: int, stream: str, n: str, at: str, late: str) -> None:
        position, log = int(at), self.all.log
        if not (entry := self.settle(stream, n)):
            return
        if position in self.all.accepted:
            self.breach("agreement/position-accepted-twice", at)
        self.learn("agreement/same-position", position, entry)
        if self.own_flags.get(position, late) != late:
            self.breach("outcomes/accept-flag", at)
        if position not in log and (not self.all.vehicle.retention or position > next(reversed(log), 0)):
            self.breach("durability/lost", f"no disk has accepted {position}")
        self.all.accepted.add(position)
        self.own_accepts[stream] = max(self.own_accepts.get(stream, 0), position)

    def on_refuse(self, _now: int, stream: str, n: str) -> None:
        entry = self.settle(stream, n, refused=True)
        if entry and len(entry[1]) >= 12 and not self.all.vehicle.has_style(self.who[0], "same"):
            self.all.refused.add(entry)

    def on_unknown(self, _now: int, stream: str, n: str) -> None:
        self.settle(stream, n)

    def on_replay(self, now: int, first: str, end: str, at: str, began: str, kind: str = "replay") -> None:
        busy = bool(self.fetch) or self.has_left
        if (busy if began == "1" else not busy and self.leaving_at == NEVER) and not self.sleeps:
            self.breach("fetches/call-result", f"{kind} returns {began}")
        if began == "1":
            self.fetch = Fetch(
                self.who, kind, int(first), int(end), int(at), now // 1000, {**self.own_accepts}
            )

    def on_chosen(self, now: int, first: str, end: str, at: str, began: str, *streams: str) -> None:
        self.on_replay(now, first, end, at, began)
        if self.fetch and began == "1":
            self.fetch.chosen = set(streams)
            self.all.findings.counts["replays of chosen streams"] += 1

    def on_latest(self, now: int, first: str, end: str, at: str, began: str) -> None:
        self.on_replay(now, first, end, at, began, "latest")

    def open_fetch(self) -> Fetch:
        if not self.fetch:
            self.breach("fetches/unasked-answer", "no fetch is open")
        return self.fetch or Fetch(self.who, "replay", 0, 0, 0, 0, {})

    def on_fetched(self, now: int, at: str, stream: str, _late: str, _error: str, body: str) -> None:
        entry, fetch = self.entry(now, stream, body), self.open_fetch()
        self.learn("fetches/wrong-entry", int(at), entry)
        fetch.entries.append((int(at), entry))
        fetch.heard_us = now // 1000

    def on_provisional(self, _now: int, at: str) -> None:
        fetch = self.open_fetch()
        fetch.final_below = min(fetch.final_below, int(at))

    def on_done(self, _now: int) -> None:
        fetch, self.fetch = self.open_fetch(), None
        fetch.same_era = self.member and era(self.position) == era(fetch.next_position - 1)
        self.all.fetches.append(fetch)

    def on_health(self, _now: int, bus: str, working: str) -> None:
        if self.working[bus] == working:
            self.breach("calls/bus-health", f"bus {bus} is {working} twice")
        self.working[bus] = working

    def on_leaving(self, now: int) -> None:
        self.all.findings.tested("leaving")
        if self.leaving_at < NEVER:
            self.breach("leaving/told-twice", "on_leaving")
        self.leaving_at = now

    def on_left(self, _now: int) -> None:
        if self.member or self.fetch or self.leaving_at == NEVER:
            self.breach("leaving/left-too-soon", f"a member: {self.member}, its fetch: {self.fetch}")
        self.has_left = True

    def on_command(self, now: int, stream: str, at: str, fate: str) -> None:
        self.fates.append((now // 1000, stream, int(at), fate))

    def on_gap(self, _now: int, stream: str, count: str) -> None:
        self.gaps.append((self.position, stream, int(count)))

    def on_apply(self, _now: int, at: str, before: str, after: str) -> None:
        self.applied.append((int(at), int(before), int(after)))

    def on_bad_image(self, _now: int) -> None:
        self.breach("state/bad-image", "no replica saved it")

    def on_doubt(self, _now: int, at: str) -> None:
        self.doubt = int(at)
        self.all.findings.counts["doubts"] += 1
        if "patience_ms" not in self.all.vehicle.state:
            self.breach("state/doubt-without-patience", at)

    def on_in_step(self, _now: int, at: str) -> None:
        if self.has_state:
            self.breach("state/calls", f"it comes into step again at {at}")
        self.has_state = True
        self.in_step.append([int(at), int(at)])

    def on_out_of_step(self, _now: int) -> None:
        if not self.has_state:
            self.breach("state/calls", "it is out of step twice")
        self.has_state, self.doubt = False, NEVER

    def on_holds(self, now: int, at: str, digest: str) -> None:
        if self.has_state:
            self.in_step[-1][1] = int(at)
            self.states.append((now // 1000, int(at), int(digest), self.doubt))

    def on_no_time(self, now: int) -> None:
        if now:
            self.breach("clock/no-time", f"at {now} ns")

    def on_early(self, now: int, asked: str) -> None:
        self.breach("calls/early-timer", f"{now} ns for {asked}")

    def on_end(self, _now: int) -> None:
        self.ended = True

#!/usr/bin/python3
"""The recorder in Python. It has the diary and arguments of diary.h, and a fifth: the vehicle as JSON."""

import json
import mmap
import os
import random
import struct
import sys
from typing import Any

import kestrel

NEVER = 1 << 62
DIARY_BYTES = 1 << 28
ERA_BITS = 30


def in_nanoseconds(stream: dict[str, Any]) -> dict[str, Any]:
    return {
        key.removesuffix("_ms"): round(value * kestrel.MS) if key.endswith("_ms") else value
        for key, value in stream.items()
    }


class Chain:
    """The state of replica.h."""

    hash = last = 0

    def apply(self, message: kestrel.Message) -> None:
        before, weight = self.hash, sum(place * byte for place, byte in enumerate(message.data, 1))
        self.hash = (before * 1000003 + message.position * 31 + 1 + (weight << 32)) % 2**64
        self.last = message.position
        recorder.diary.write(f"apply 0 {self.last} {before} {self.hash}\n".encode())

    def save(self) -> bytes:
        spare = int(recorder.style.partition("state=")[2]) - 16
        size, head = 16 + (spare if self.hash % 3 else self.hash % (spare + 1)), struct.pack(
            "QQ", self.hash, self.last
        )
        return head + bytes((head[i % 8] ^ i + i // 256 * 7) & 255 for i in range(16, size))

    def load(self, image: bytes) -> None:
        self.hash, self.last = struct.unpack_from("QQ", image)
        if image != self.save():
            recorder.diary.write(b"bad-image 0\n")


class Recorder(kestrel.Replicated[Chain]):
    def __init__(self) -> None:
        super().__init__("chain", Chain)
        self.folder, self.seed, self.style, gap, path = sys.argv[1:6]
        with open(path) as file:
            self.file = json.load(file)
        self.bits = {node["name"]: 1 << i for i, node in enumerate(self.file["node"])}
        self.fetch_gap = int(gap) * kestrel.MS
        self.reacts = "timed" not in self.style
        self.member = self.scheduled = self.provisional = False
        self.fetch_at = self.leave_at = NEVER
        self.next = self.asked = self.checkpoint = self.next_checkpoint = 0
        self.edges = [0]

    def on_start(self) -> None:
        file = os.open(f"{self.folder}/{self.node.name}.{self.node.life}", os.O_RDWR | os.O_CREAT | os.O_EXCL)
        os.ftruncate(file, DIARY_BYTES)
        self.diary = mmap.mmap(file, DIARY_BYTES)
        self.draw = random.Random(f"{self.seed} {self.node.name} {self.node.life}")
        self.lanes = [in_nanoseconds(one) for one in self.file["stream"] if one["name"] in self.node.streams]
        self.node.set_timer(0)

    def say(self, word: str, *values: object) -> None:
        self.diary.write(" ".join(map(str, (word, self.node.now_ns, *values))).encode() + b"\n")

    def below(self, limit: int) -> int:
        return self.draw.randrange(limit) if limit > 0 else 0

    def before(self, position: int, most: int) -> int:
        return max(0, position - self.below(most))

    def submit(self, lane: dict[str, Any]) -> None:
        data = b"\x55" * lane["bytes"] if "same" in self.style else self.draw.randbytes(lane["bytes"])
        self.say("submit", lane["name"], self.node.submit(lane["name"], data), "x" + data.hex())

    def replay(self, first: int, end: int) -> bool:
        began = self.node.replay(first, end)
        self.say("replay", first, end, self.next, int(began))
        return began

    def replay_streams(self, first: int, end: int) -> None:
        names = [one["name"] for one in self.draw.choices(self.file["stream"], k=1 + self.below(8))]
        self.say("chosen", first, end, self.next, int(self.node.replay(first, end, streams=names)), *names)

    def fetch_latest(self) -> None:
        self.say("latest", 0, 0, self.next, int(self.node.fetch_latest()))

    def fetch(self) -> None:
        edge, first, choice = self.draw.choice(self.edges), self.before(self.next, 3000), self.below(8)
        if "recipe" in self.style:
            if self.replay(self.checkpoint, self.next):
                self.next_checkpoint, self.provisional = self.next, False
        elif choice < 2:
            self.fetch_latest()
        elif choice == 2:
            self.replay(self.before(self.next, 100), self.next)
        elif choice == 3:
            self.replay(first, first + self.below(80))
        elif choice < 6:
            self.replay_streams(first, self.next)
        else:
            self.replay(self.before(edge, 60), edge + self.below(60))

    def schedule(self, now: int) -> None:
        self.scheduled = True
        for lane in self.lanes:
            at = lane.get("offset", random.Random(self.seed + lane["name"]).randrange(lane["period"]))
            if at < now:
                at += ((now - at) // lane["period"] + 1) * lane["period"]
            lane.update(nominal=at, due=at + self.below(lane.get("jitter", 0)))
        if self.fetch_gap:
            self.fetch_at = now + self.below(self.fetch_gap)
        if "leave" in self.style:
            self.leave_at = now + self.below(700 * kestrel.MS)

    def next_gap(self, lane: dict[str, Any]) -> int:
        period = lane["period"]
        if "wild" in self.style:
            return period + self.below(period // 3) if self.below(4) else self.below(8 * period) + 1
        least = lane.get("min_gap", period)
        return least + self.below(2 * (period - least))

    def on_timer(self) -> None:
        now = self.node.now_ns
        if now < self.asked:
            self.say("early", self.asked)
        if not self.scheduled:
            self.schedule(now)
        for lane in (lane for lane in self.lanes if lane["due"] <= now):
            for _ in range(lane.get("burst", 1)):
                self.submit(lane)
            while lane["nominal"] <= now:
                lane["nominal"] += self.next_gap(lane)
            lane["due"] = lane["nominal"] + self.below(lane.get("jitter", 0))
        if self.fetch_at <= now:
            self.fetch_at = now + self.below(2 * self.fetch_gap) + 1
            self.fetch()
        if self.leave_at <= now:
            self.leave_at = now + self.below(300 * kestrel.MS) + 1
            self.node.leave()
        self.asked = min(self.fetch_at, self.leave_at, *(lane["due"] for lane in self.lanes))
        if self.asked < NEVER:
            self.node.set_timer(self.asked)

    def react(self, odds: int) -> None:
        """Calls the node from within one callback in so many."""
        if "react" not in self.style or self.below(odds):
            return
        if self.lanes and self.below(2):
            self.submit(self.draw.choice(self.lanes))
        elif self.fetch_gap:
            self.fetch()

    def say_entry(self, word: str, entry: kestrel.Message | kestrel.View) -> None:
        error = -1 if self.node.clock_error_ns is None else self.node.clock_error_ns
        if isinstance(entry, kestrel.View):
            self.say(word, entry.position, "-", 0, error, sum(self.bits[name] for name in entry.members))
        else:
            self.say(word, entry.position, entry.stream, int(entry.late), error, "x" + entry.data.hex())

    def on_deliver(self, message: kestrel.Message) -> None:
        self.say_entry("deliver", message)
        self.next = message.position + 1
        self.react(300)
        if self.state and (self.state.last == message.position or message.position % 16 == 0):
            self.say("holds", message.position, self.state.hash)

    def on_in_step(self, position: int) -> None:
        self.say("in-step", position)
        self.say("holds", position, self.state.hash if self.state else -1)
        self.react(3)

    def on_out_of_step(self) -> None:
        self.say("out-of-step")

    def on_doubt(self, position: int) -> None:
        self.say("doubt", position)

    def on_view(self, view: kestrel.View) -> None:
        self.say_entry("deliver", view)
        missed, self.next = self.next, view.position + 1
        if self.member:
            return
        self.member = True
        self.edges += [missed, view.position]
        if not self.fetch_gap or not self.reacts or "recipe" in self.style or not self.below(3):
            return
        if missed and (view.position - missed < 600 or view.position >> ERA_BITS != missed >> ERA_BITS):
            self.replay(self.before(missed, 40), view.position)
        else:
            self.fetch_latest()

    def on_fetched(self, entry: kestrel.Message | kestrel.View) -> None:
        self.say_entry("fetched", entry)

    def on_excluded(self) -> None:
        self.member = False
        self.say("excluded")
        self.react(2)

    def on_provisional(self, position: int) -> None:
        self.provisional = True
        self.say("provisional", position)

    def on_fetch_done(self) -> None:
        if not self.provisional:
            self.checkpoint = self.next_checkpoint
        self.say("done")
        self.react(2)

    def on_accept(self, stream: str, n: int, position: int, late: bool) -> None:
        self.say("accept", stream, n, position, int(late))
        self.react(50)

    def on_refuse(self, stream: str, n: int, reason: str) -> None:
        self.say("refuse", stream, n)
        self.react(10)

    def on_unknown(self, stream: str, n: int) -> None:
        self.say("unknown", stream, n)
        self.react(3)

    def on_command(self, stream: str, position: int, fate: str) -> None:
        self.say("command", stream, position, fate)
        self.react(20)

    def on_gap(self, stream: str, count: int) -> None:
        self.say("gap", stream, count)
        self.react(2)

    def on_bus_health(self, bus: str, working: bool) -> None:
        self.say("health", "ab".index(bus), int(working))

    def on_no_time(self) -> None:
        self.say("no-time")

    def on_leaving(self) -> None:
        self.say("leaving")
        self.react(1)

    def on_left(self) -> None:
        self.say("left")
        self.react(1)


recorder = Recorder()
try:
    kestrel.run(recorder)
finally:
    if hasattr(recorder, "diary"):
        recorder.diary.write(b"end 0\n")

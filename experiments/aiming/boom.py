#!/usr/bin/python3
"""Three computers release a boom at 3 s, and its cutter must fire once. Most of their marks are harmless.

The lowest member sends Prepare, and Fire 8 ms after that is delivered. One that takes over in between
finishes the job, and sends Done 12 ms after its Fire. With the argument `bug`, a second successor looks for
that Done, and not for the Fire. So the bug takes two faults, and the second must follow a mark that no
rehearsal reaches.
"""

import sys

import kestrel
from kestrel import MS

PREPARE, FIRE, DONE = b"p", b"f", b"d"
RELEASE = 3000 * MS
BUG = "bug" in sys.argv


class Computer(kestrel.Application):
    def on_start(self) -> None:
        self.seen: dict[bytes, str] = {}  # who sent each step
        self.due: list[tuple[int, bytes]] = []
        self.leader = ""
        self.knows_all = self.node.now_ns < 20 * MS
        self.node.set_timer(self.node.now_ns + 4 * MS)

    def on_view(self, view: kestrel.View) -> None:
        self.node.reached("view")
        earlier, self.leader = self.leader, min(set(view.members) - {"cutter"})
        if earlier == self.leader or not self.leads() or PREPARE not in self.seen:
            return
        self.node.reached("takeover")
        second = self.seen.get(FIRE, self.seen[PREPARE]) != self.seen[PREPARE]
        if (DONE if BUG and second else FIRE) not in self.seen:
            self.due = [(self.node.now_ns, FIRE), (self.node.now_ns + 12 * MS, DONE)]

    def on_excluded(self) -> None:
        self.knows_all = False

    def leads(self) -> bool:
        return self.knows_all and self.leader == self.node.name

    def on_deliver(self, message: kestrel.Message) -> None:
        if not message.stream.endswith(".step"):
            return
        self.seen.setdefault(message.data, message.stream)
        if message.data == PREPARE and self.leads():
            self.node.reached("prepared")
            self.due = [(self.node.now_ns + 8 * MS, FIRE)]

    def on_timer(self) -> None:
        now = self.node.now_ns
        self.node.set_timer(now - now % (4 * MS) + 4 * MS)
        if now % (100 * MS) < 4 * MS:
            self.node.reached("telemetry")
        if now // (4 * MS) == 250:
            self.node.reached("calibrated")
        if now // (4 * MS) == RELEASE // (4 * MS) and self.leads():
            self.due = [(now, PREPARE)]
        if self.due and self.due[0][0] <= now and self.leads():
            self.node.submit(self.node.name + ".step", self.due.pop(0)[1])


class Cutter(kestrel.Application):
    fired = False

    def on_deliver(self, message: kestrel.Message) -> None:
        if message.stream.endswith(".step") and message.data == FIRE:
            self.node.check(not self.fired, "the cutter was fired twice")
            self.fired = True


kestrel.run(Cutter() if "cutter" in sys.argv else Computer())

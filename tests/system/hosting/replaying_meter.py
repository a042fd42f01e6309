#!/usr/bin/python3
"""Adds up all the litres of coolant.dbc with `replay` alone, the same on every node that runs it."""

from collections import deque

import kestrel

Entry = kestrel.Message | kestrel.View
SOON_NS = 100 * kestrel.MS


class Meter(kestrel.Application):
    def on_start(self) -> None:
        self.litres = 0.0
        self.checkpoint = (0, 0.0)  # where the last final replay ended, and the litres before that
        self.stale = True  # the litres must be rebuilt from the checkpoint
        self.provisional = False  # other nodes may have another total
        self.retry_ns = SOON_NS
        self.replaying_to: int | None = None
        self.waiting: deque[Entry] = deque()

    def on_deliver(self, message: kestrel.Message) -> None:
        self.waiting.append(message)
        self.work()

    def on_view(self, view: kestrel.View) -> None:
        self.stale |= self.provisional  # the disk that was missing may be back
        self.retry_ns = SOON_NS
        self.waiting.append(view)
        self.work()

    def on_excluded(self) -> None:
        self.stale = True  # its last deliveries may never reach the log
        self.waiting.clear()

    def on_timer(self) -> None:
        self.stale |= self.provisional

    def on_fetched(self, entry: Entry) -> None:
        self.add(entry)

    def on_provisional(self, position: int) -> None:
        self.provisional = True

    def on_fetch_done(self) -> None:
        assert self.replaying_to is not None
        if self.provisional:
            self.node.set_timer(self.node.now_ns + self.retry_ns)
            self.retry_ns *= 2
        else:
            self.checkpoint = (self.replaying_to, self.litres)
        self.replaying_to = None
        self.work()

    def work(self) -> None:
        while self.waiting and self.replaying_to is None:
            if self.stale:
                self.rebuild(self.waiting[0].position)
                return
            entry = self.waiting.popleft()
            self.add(entry)
            if not self.provisional:
                self.node.check_state("litres", entry.position, str(self.litres).encode())

    def rebuild(self, end: int) -> None:
        first, self.litres = self.checkpoint
        self.stale = self.provisional = False
        self.replaying_to = end
        self.node.replay(first, end)

    def add(self, entry: Entry) -> None:
        if isinstance(entry, kestrel.Message) and entry.stream == "Flow":
            self.litres += self.node.decode(entry)["litres"]


if __name__ == "__main__":
    kestrel.run(Meter())

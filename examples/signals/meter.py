#!/usr/bin/python3
"""Adds up the litres of coolant.dbc since the group last started, the same on every node that runs it."""

from collections import deque

import kestrel

Entry = kestrel.Message | kestrel.View


class Meter(kestrel.Application):
    def on_start(self) -> None:
        self.litres = 0.0
        self.next_position = 0
        self.waiting: deque[Entry] = deque()
        self.fetching = False

    def on_deliver(self, message: kestrel.Message) -> None:
        self.waiting.append(message)
        self.work()

    def on_view(self, view: kestrel.View) -> None:
        self.waiting.append(view)
        self.work()

    def on_fetched(self, entry: Entry) -> None:
        self.add(entry)

    def on_fetch_done(self) -> None:
        self.fetching = False
        self.add(self.waiting.popleft())
        self.work()

    def work(self) -> None:
        while self.waiting and not self.fetching:
            if self.waiting[0].position == self.next_position:
                self.add(self.waiting.popleft())
            else:
                self.fetching = self.node.replay(self.next_position, self.waiting[0].position)

    def add(self, entry: Entry) -> None:
        if entry.position != self.next_position:
            # The whole group restarted here, and nodes may differ on the last messages before that.
            self.litres = 0.0
        self.next_position = entry.position + 1
        if isinstance(entry, kestrel.Message) and entry.stream == "Flow":
            self.litres += self.node.decode(entry)["litres"]
            self.node.check_state("litres", entry.position, str(self.litres).encode())


if __name__ == "__main__":
    kestrel.run(Meter())

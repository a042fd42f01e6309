#!/usr/bin/python3
"""Sends a node's streams periodically and looks at every message, to time what a program costs (speed.py)."""

import random
import sys
import tomllib
from pathlib import Path

import kestrel


class Traffic(kestrel.Application):
    reacts = False

    def on_start(self) -> None:
        streams = tomllib.loads(Path(sys.argv[1]).read_text())["stream"]
        self.streams = [stream for stream in streams if stream["sender"] == self.node.name]
        self.random = random.Random(f"{self.node.name} {self.node.life}")
        self.due = [
            round(stream.get("offset_ms", self.random.uniform(0, stream["period_ms"])) * kestrel.MS)
            for stream in self.streams
        ]
        self.joined = False
        self.late = 0
        self.on_timer()

    def on_timer(self) -> None:
        now = self.node.now_ns
        for index, stream in enumerate(self.streams):
            if self.due[index] > now:
                continue
            if self.joined and self.due[index] == now:
                self.node.submit(stream["name"], self.random.randbytes(stream["bytes"]))
            period = round(stream["period_ms"] * kestrel.MS)
            self.due[index] += ((now - self.due[index]) // period + 1) * period
        self.node.set_timer(min(self.due, default=None))

    def on_view(self, view: kestrel.View) -> None:
        self.joined = True

    def on_deliver(self, message: kestrel.Message) -> None:
        self.late += message.late


if __name__ == "__main__":
    kestrel.run(Traffic())

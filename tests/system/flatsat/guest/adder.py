#!/usr/bin/python3
"""Answers each doubled count with one more."""

import kestrel


class Adder(kestrel.Application):
    def on_deliver(self, message):
        if message.stream == "doubled":
            self.node.submit("added", (int.from_bytes(message.data, "little") + 1).to_bytes(8, "little"))


kestrel.run(Adder())

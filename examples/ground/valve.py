#!/usr/bin/python3
"""A valve that moves towards the opening that the ground has asked for, by a tenth of its travel in 50 ms."""

import kestrel

PERIOD = 50 * kestrel.MS


class Valve(kestrel.Application):
    listens_to = ["radio.command"]
    opening = target = 0.0

    def on_start(self) -> None:
        self.node.set_timer(self.node.now_ns + PERIOD)

    def on_deliver(self, message: kestrel.Message) -> None:
        command = self.node.decode(message)
        self.target = command["target"] if command["mode"] else self.opening

    def on_timer(self) -> None:
        self.opening += max(-10, min(10, self.target - self.opening))
        self.node.submit("valve.state", {"opening": self.opening})
        self.node.set_timer(self.node.now_ns + PERIOD)


if __name__ == "__main__":
    kestrel.run(Valve())

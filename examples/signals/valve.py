#!/usr/bin/python3
"""Opens the bypass while the coolant is hot. The signals are those of coolant.dbc."""

import kestrel


class Valve(kestrel.Application):
    def on_deliver(self, message: kestrel.Message) -> None:
        if message.stream == "Flow":
            hot = self.node.decode(message)["celsius"] > 60
            self.node.submit("Bypass", {"position": "open" if hot else "closed"})


if __name__ == "__main__":
    kestrel.run(Valve())

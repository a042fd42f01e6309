#!/usr/bin/python3
"""Adds up the litres of coolant.dbc, the same on every node that runs it. meter.toml declares the state."""

import kestrel


class Total:
    def __init__(self) -> None:
        self.litres = 0.0

    def apply(self, message: kestrel.Message) -> None:
        self.litres += meter.node.decode(message)["litres"]


class Meter(kestrel.Replicated[Total]):
    def on_in_step(self, position: int) -> None:
        assert self.state is not None
        print(f"in step, with {self.state.litres:.2f} litres")


meter = Meter("total", Total)
if __name__ == "__main__":
    kestrel.run(meter)

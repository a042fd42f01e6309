#!/usr/bin/python3
import kestrel


class Totals:
    def __init__(self) -> None:
        self.commands = 0
        self.sum = 0

    def apply(self, message: kestrel.Message) -> None:
        self.commands += 1
        self.sum += message.data[0]


class Computer(kestrel.Replicated[Totals]):
    def on_in_step(self, position: int) -> None:
        assert self.state is not None
        print(f"at {position}: {self.state.commands} commands, with a sum of {self.state.sum}")


kestrel.run(Computer("obc", Totals))

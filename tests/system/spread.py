"""A paced bus that listens on loopback, and launchers for it."""

import contextlib
import re

from running import Running, eventually

TOKEN = "correct horse"


class Spread(contextlib.ExitStack):
    def __init__(self, binary, folder, environment):
        super().__init__()
        self.binary, self.folder, self.environment = binary, folder, environment | {"KESTREL_TOKEN": TOKEN}
        self.started = 0

    def start(self, *arguments):
        self.started += 1
        log = self.folder / f"{self.started}.log"
        return self.enter_context(Running(self.binary, arguments, self.folder / "run", log, self.environment))

    def bus(self, vehicle, *options):
        """Gives the bus and its address."""
        paced = "--duration", 3600, "--realtime", "--listen", "127.0.0.1:0"
        run = self.start("bus", vehicle, *paced, "--out", self.folder / "run", *options)
        return run, eventually(lambda: re.search(r"listening on (\S+)\n", run.output()), "a port")[1]


def await_life(run, name, life):
    def is_back():
        nodes = (run.status() or {}).get("nodes", [])
        return any((node["name"], node["state"], node["life"]) == (name, "member", life) for node in nodes)

    eventually(is_back, f"life {life} of {name}")

"""Makes up the history of a perfect protocol, for tests that then doctor it. Times are in milliseconds."""

import json
import math

from history import Vehicle
from judge import Verdict

NODES = ["a", "b", "c", "u", "v", "w"]  # the first three are computers
DELIVERY_MS = 0.5
ACCEPT_MS = 5


def us(ms):
    return round(ms * 1000)


class Story:
    """`u` submits `urgent` at 0, 5, 10... and `v` submits `slow` at 1, 11, 21..., while they are members.

    Tell it the faults and absences, call `write`, doctor `lines` and `log`, and ask for `checks`.
    """

    def __init__(self):
        self.vehicle = {
            "bound": {"omissions": 2, "window_ms": 10, "crashes": 1},
            "hardware": {},
            "classes": {"urgent": 2, "slow": 10},
            "node": [{"name": name, "role": "computer" if name in "abc" else "unit"} for name in NODES],
            "stream": [
                {"name": "urgent", "sender": "u", "class": "urgent", "bytes": 2, "period_ms": 5},
                {"name": "slow", "sender": "v", "class": "slow", "bytes": 2, "period_ms": 10},
            ],
        }
        self.releases = {"urgent": list(range(0, 1000, 5)), "slow": list(range(1, 1000, 10))}
        self.payload = None
        self.lines, self.log, self._steps = [], [], []

    def fault(self, kind, at, until=None, **fields):
        fields = {key.rstrip("_"): value for key, value in fields.items()}
        lasting = {} if until is None else {"until": us(until)}
        self.lines.append({"ev": "fault", "t": us(at), "kind": kind} | lasting | fields)
        return self

    def omissions(self, bus, *times, node="w"):
        for at in times:
            self.fault("omission", at, bus=bus, node=node)
        return self

    def burst(self, bus, at, frames):
        """A frame is destroyed every 0.1 ms."""
        self.fault("burst", at, bus=bus, frames=frames)
        return self.omissions(bus, *(at + 0.1 * (i + 1) for i in range(frames)))

    def part_computers(self, at, until, bus="both"):
        """Two cuts leave each computer on a segment of its own."""
        return self.fault("split", at, until, bus=bus, side=["a"]).fault(
            "split", at, until, bus=bus, side=["b"]
        )

    def crash(self, node, at, restart=None, disk="kept"):
        self._steps.append((at, "crash", node))
        self.fault("crash", at, node=node)
        return self if restart is None else self.fault("restart", restart, node=node, disk=disk)

    def exclude(self, node, at):
        self._steps.append((at, "excluded", node))
        return self

    def view(self, at, without="", jump=0):
        self._steps.append((at, "view", ([node for node in NODES if node not in without], jump)))
        return self

    def absence(self, node, at, back=None):
        """The node reports `excluded` and is removed."""
        self.exclude(node, at).view(at + 0.01, without=node)
        return self if back is None else self.view(back)

    def restart_group(self, at, back, without=""):
        for node in NODES:
            self.exclude(node, at)
        return self.view(back, without, jump=1000)

    def write(self):
        steps = [(0, "view", (NODES, 0)), *self._steps]
        for stream, times in self.releases.items():
            for at in times:
                message = {"stream": stream}
                steps += [(at, "submit", message), (at + DELIVERY_MS, "deliver", message)]
        self._members, self._lives, self._counts, self._pos = [], dict.fromkeys(NODES, 1), {}, -1
        for at, action, subject in sorted(steps, key=lambda step: step[0]):
            getattr(self, f"_{action}")(at, subject)
        return self

    def _say(self, ev, at, node, **fields):
        self.lines.append({"ev": ev, "t": us(at), "node": node, "life": self._lives[node]} | fields)

    def _order(self, ev, at, **fields):
        self._pos += 1
        self.log.append({"ev": ev, "pos": self._pos} | fields)
        for node in self._members:
            self._say(ev, at, node, pos=self._pos, **fields, **({"late": False} if ev == "deliver" else {}))

    def _view(self, at, subject):
        self._members, self._pos = list(subject[0]), self._pos + subject[1]
        self._order("view", at, members=subject[0])

    def _crash(self, at, node):
        self._members = [member for member in self._members if member != node]
        self._lives[node] += 1

    def _excluded(self, at, node):
        self._members = [member for member in self._members if member != node]
        self._say("excluded", at, node)

    def _submit(self, at, message):
        sender = "u" if message["stream"] == "urgent" else "v"
        if sender in self._members:
            life = self._lives[sender]
            n = self._counts[sender, life] = self._counts.get((sender, life), -1) + 1
            message.update(node=sender, life=life, n=n, data=self.payload or f"{life:02x}{n:04x}")
            self._say("submit", at, sender, stream=message["stream"], n=n, data=message["data"])

    def _deliver(self, at, message):
        if "n" in message:
            self._order("deliver", at, stream=message["stream"], data=message["data"])
            outcome = {"stream": message["stream"], "n": message["n"], "pos": self._pos, "late": False}
            if self._lives[message["node"]] == message["life"]:
                self._say("accept", at + ACCEPT_MS, message["node"], **outcome)

    def find(self, ev, at=-math.inf, **fields):
        """The first such line from `at` on."""
        wanted = ({"ev": ev} | fields).items()
        return next(line for line in self.lines if wanted <= line.items() and line["t"] >= at * 1000)

    def outcome(self, stream, at):
        """The `accept` of the first message submitted from `at` on."""
        submit = self.find("submit", at, stream=stream)
        return self.find("accept", stream=stream, life=submit["life"], n=submit["n"])

    def delay(self, node, stream, at, by, late=True):
        """One node gets the first message submitted from `at` on `by` later, and what follows no sooner."""
        submit = self.find("submit", at, stream=stream)
        held = self.find("deliver", submit["t"] / 1000, node=node, stream=stream)
        held.update(t=held["t"] + us(by), late=late)
        for line in self.lines:
            if line["ev"] in ("deliver", "view") and line["node"] == node and line["pos"] > held["pos"]:
                line["t"] = max(line["t"], held["t"])
        return self

    def drop(self, unwanted):
        self.lines = [line for line in self.lines if not unwanted(line)]
        return self

    def never_deliver(self, stream, at, ev, told, **fields):
        """An extra message, just before the first one from `at` on, that only ever gets this outcome."""
        submit = self.find("submit", at, stream=stream)
        extra = submit | {"data": self.payload or "ffffff"}
        for line in self.lines:
            if (
                line.get("stream") == stream
                and line["life"] == extra["life"]
                and line.get("n", -1) >= extra["n"]
            ):
                line["n"] += 1
        self.lines.insert(self.lines.index(submit), extra)
        self.vehicle["stream"][stream == "slow"]["burst"] = 2
        if ev:
            self.lines.append(
                {key: extra[key] for key in extra if key != "data"} | {"ev": ev, "t": us(told)} | fields
            )
        return self

    def verdict(self):
        return Verdict(
            Vehicle(self.vehicle), [json.dumps(x, separators=(",", ":")) for x in self.lines], self.log
        )

    def checks(self):
        return {finding.check for finding in self.verdict().findings}

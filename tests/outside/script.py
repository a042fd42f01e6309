"""What every fault script starts from."""

import math
import random

from history import Line


def frame_count(size: int) -> int:
    return max(1, math.ceil(size / 8))


def frame_bits(size: int) -> float:
    """A random payload in plain 11-bit frames, with stuffing and intermission."""
    return 48.6 * frame_count(size) + 8.26 * size


class Script:
    """Each public method of a subclass yields one scenario's faults. `fault` moves the clock on."""

    def __init__(self, vehicle: Line, seed: str) -> None:
        self.draw = random.Random(seed)
        self.nodes = [node["name"] for node in vehicle["node"]]
        self.computers = [node["name"] for node in vehicle["node"] if node.get("role") == "computer"]
        self.streams: list[Line] = vehicle["stream"]
        self.bitrate = vehicle.get("bitrate", 1_000_000)
        self.f = vehicle["bound"]["crashes"]
        self.now_ms = 100.0

    def fault(self, kind: str, then_ms: float, **fields: object) -> Line:
        fault = {"kind": kind, "at_ms": round(self.now_ms, 3)} | {k.rstrip("_"): v for k, v in fields.items()}
        self.now_ms += then_ms * self.draw.uniform(1, 1.1)
        return fault

    def _victim(self) -> str:
        return self.draw.choice(["leader", "any", self.draw.choice(self.computers), self.nodes[-1]])

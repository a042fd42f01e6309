"""The vehicles and scenarios of the outside check. Everything is drawn from the case's name and seed."""

import json
import random
from collections.abc import Callable
from typing import NamedTuple

from aimed_scripts import AimedScript
from broad_scripts import BroadScript
from change_scripts import ChangeScript
from history import Line
from script import frame_bits

CLASSES = {"attitude": 2, "control": 10, "telemetry": 50, "bulk": 200}


class Shape(NamedTuple):
    nodes: int
    computers: int
    sizes: tuple[int, ...]
    tick_ms: int  # of the attitude loop
    extra: Callable[[float], Line] = lambda period_ms: {}


SHAPES = {
    "cubesat": Shape(5, 3, (8,), 5),
    "lander": Shape(20, 5, (2, 4, 6, 8, 8), 8),
    "rover": Shape(12, 5, (1, 3, 8), 10, lambda period_ms: {"min_gap_ms": period_ms * 0.7}),
    "station": Shape(56, 7, (4, 8, 8), 10, lambda period_ms: {"jitter_ms": period_ms / 10}),
}


def make_vehicle(name: str, load: float = 0.645) -> Line:
    shape, draw = SHAPES[name], random.Random(name)
    names = [f"n{i}" for i in range(shape.nodes)]
    streams: list[Line] = []

    def add(kind: str, sender: str, size: int, period_ms: float, more: Line) -> float:
        stream = {"name": f"{sender}.s{len(streams)}", "sender": sender, "class": kind, "bytes": size}
        streams.append(stream | {"period_ms": period_ms} | more)
        return frame_bits(size) / period_ms / 1000

    for sender, offset_ms in ((names[-1], 0), (names[-2], 0), (names[0], 2.5), (names[1], 2.5)):
        load -= add("attitude", sender, 8, shape.tick_ms, {"offset_ms": offset_ms, "jitter_ms": 0.05})
    while load > 0.006:
        kind, period_ms = draw.choice([("control", 10), ("control", 20), ("telemetry", 25), ("bulk", 16)])
        load -= add(kind, draw.choice(names), draw.choice(shape.sizes), period_ms, shape.extra(period_ms))
    nodes = [{"name": n, "role": "computer" if i < shape.computers else "unit"} for i, n in enumerate(names)]
    bound = {"omissions": 2, "window_ms": 10, "crashes": min(2, shape.computers // 2)}
    return {"name": name, "bound": bound, "classes": CLASSES, "node": nodes, "stream": streams}


def make_hot_vehicle(seed: int, load: float = 0.645) -> Line:
    """Three nodes send nearly everything, in long bursts, and most nodes hardly speak."""
    draw = random.Random(f"hot {seed}")
    names = [f"n{i}" for i in range(draw.randint(40, 60))]
    streams: list[Line] = []

    def add(kind: str, sender: str, size: int, period_ms: float, burst: int, **more: float) -> float:
        stream = {"name": f"{sender}.s{len(streams)}", "sender": sender, "class": kind, "bytes": size}
        streams.append(stream | {"period_ms": round(period_ms, 2), "burst": burst} | more)
        return burst * frame_bits(size) / period_ms / 1000

    load -= add("attitude", names[-1], 7, 5, 2, offset_ms=0.4, jitter_ms=0.04)
    load -= add("attitude", names[0], 8, 5, draw.randint(2, 3), offset_ms=2.9, jitter_ms=0.04)
    for sender in draw.sample(names[1:-3], len(names) // 2):
        load -= add("bulk", sender, draw.randint(1, 4), draw.choice([700, 900, 1300, 1700]), 1)
    for sender in draw.sample(names[5:-3], 3):
        load -= add("control", sender, 5, 18, 1, jitter_ms=0.1)
    shares = [("control", 0.2, 1, 4), ("telemetry", 0.2, 10, 17), ("bulk", 0.6, 15, 40)]
    for kind, share, fewest, most in shares:
        senders = draw.sample([names[0], names[-2], names[-3]], draw.randint(2, 3))
        for sender in senders:
            size, burst = draw.randint(6, 8), draw.randint(fewest, most)
            add(kind, sender, size, burst * frame_bits(size) / 1000 / (load * share / len(senders)), burst)
    nodes = [{"name": n, "role": "computer" if i < 5 else "unit"} for i, n in enumerate(names)]
    bound = {"omissions": 2, "window_ms": 10, "crashes": 2}
    return {"name": "hot", "bound": bound, "classes": CLASSES, "node": nodes, "stream": streams}


def make_long_vehicle(seed: int, load: float = 0.645) -> Line:
    """Most of the load is in messages of 9 to 256 bytes, in every class."""
    draw = random.Random(f"long {seed}")
    names = [f"n{i}" for i in range(draw.randint(8, 30))]
    streams: list[Line] = []

    def add(kind: str, sender: str, size: int, period_ms: float, **more: float) -> float:
        stream = {"name": f"{sender}.s{len(streams)}", "sender": sender, "class": kind, "bytes": size}
        streams.append(stream | {"period_ms": period_ms} | more)
        return frame_bits(size) / period_ms / 1000

    load -= add("attitude", names[-1], draw.randint(9, 24), 5, offset_ms=0)
    load -= add("attitude", names[0], 8, 5, offset_ms=2.5)
    load -= add("control", names[-2], draw.randint(25, 64), 20)
    load -= add("bulk", names[1], 256, 100)
    kinds = [
        ("control", 20, [0, 8, 9, 16]),
        ("telemetry", 50, [4, 17, 64, 65]),
        ("bulk", 200, [8, 129, 255, 256]),
    ]
    while load > 0.01:
        kind, period_ms, sizes = draw.choice(kinds)
        load -= add(kind, draw.choice(names), draw.choice(sizes), period_ms)
    nodes = [{"name": n, "role": "computer" if i < 5 else "unit"} for i, n in enumerate(names)]
    bound = {"omissions": 2, "window_ms": 10, "crashes": 2}
    return {"name": "long", "bound": bound, "classes": CLASSES, "node": nodes, "stream": streams}


def changed_vehicle(vehicle: Line, seed: int) -> Line:
    """With two streams fewer, perhaps a unit fewer, a new node in their place, and all in another order."""
    draw = random.Random(f"changed {vehicle['name']} {seed}")
    units = [node["name"] for node in vehicle["node"] if node.get("role") != "computer"]
    gone = draw.sample(units, min(len(units), draw.randint(0, 1)))
    nodes = [node for node in vehicle["node"] if node["name"] not in gone] + [{"name": "added"}]
    streams = [stream for stream in vehicle["stream"] if stream["sender"] not in gone]
    streams = draw.sample(streams, len(streams))
    for index in range(2):
        streams[index] = streams[index] | {"name": f"added.s{index}", "sender": "added"}
    slowest = 2 * max(vehicle["classes"].values())
    table = {"name": "added.table", "sender": "added", "class": "added", "bytes": 200, "period_ms": slowest}
    changes = {"node": draw.sample(nodes, len(nodes)), "stream": [table, *streams]}
    if "chain" in vehicle:
        names = {stream["name"] for stream in streams}
        changes["chain"] = [chain for chain in vehicle["chain"] if names.issuperset(chain["streams"])]
    return vehicle | changes | {"classes": vehicle["classes"] | {"added": slowest}}


def to_toml(document: Line) -> str:
    def text(value: object) -> str:
        if isinstance(value, dict):
            return "{" + ", ".join(f"{key} = {text(item)}" for key, item in value.items()) + "}"
        if isinstance(value, list) and value and isinstance(value[0], dict):
            return "[\n" + "".join(f"  {text(item)},\n" for item in value) + "]"
        return json.dumps(value)

    return "".join(f"{key} = {text(value)}\n" for key, value in document.items())


SCRIPTS = {
    name: kind
    for kind in (BroadScript, AimedScript, ChangeScript)
    for name in vars(kind)
    if not name.startswith("_")
}


def make_scenario(vehicle: Line, script_name: str, seed: int) -> Line:
    script = SCRIPTS[script_name](vehicle, f"{vehicle['name']} {script_name} {seed}")
    faults = list(getattr(script, script_name)())
    payload = script.draw.choice(["random", "random", "zeros", "stuffed"])
    return {
        "duration_s": round(script.now_ms / 1000 + 0.1, 3),
        "seed": seed,
        "payload": payload,
        "fault": faults,
    }

#!/usr/bin/python3 -B
"""Flies drawn vehicles near the limits of their load on two programs: kin.py OLD NEW SEEDS KIND..."""

import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import repeat
from pathlib import Path
from typing import Any

Table = dict[str, Any]


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(one)}" for key, one in value.items()) + "}"
    return "[" + ",\n".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def stream(name: str, sender: str, kind: str, period_ms: float, size: int = 8, **more: float) -> Table:
    return {"name": name, "sender": sender, "class": kind, "bytes": size, "period_ms": period_ms} | more


@dataclass
class Case:
    computers: int
    streams: list[Table]
    units: int = 37
    duration_s: float = 2
    classes: Table = field(default_factory=lambda: {"attitude": 2, "control": 10, "telemetry": 50})
    hardware: Table = field(default_factory=dict)
    faults: list[Table] = field(default_factory=list)

    def nodes(self) -> list[Table]:
        computers = [{"name": f"fc-{n}", "role": "computer"} for n in range(self.computers)]
        return computers + [{"name": f"unit-{n}"} for n in range(self.units)]


def surge(case: Case, draw: random.Random) -> None:
    case.units, gap, kind = 40, draw.choice([1, 2, 4, 8]), draw.choice(["control", "control", "telemetry"])
    for n in range(6, draw.randint(20, 36)):
        jitter = draw.choice([0, 0, 3])
        case.streams.append(stream(f"e-{n}", f"unit-{n}", kind, 20, min_gap_ms=gap, jitter_ms=jitter))
    case.streams += [stream(f"hk-{n}", f"unit-{n}", "bulk", 20) for n in range(draw.randint(20, 40))]
    case.classes["bulk"] = draw.choice([60, 200])
    factor, for_ms = draw.choice([1.5, 2, 3, 5, 10, 50]), draw.choice([100, 1000])
    case.faults = [{"kind": "surge", "class": kind, "factor": factor, "at_ms": 200, "for_ms": for_ms}]


def cut(case: Case, draw: random.Random) -> None:
    case.units, case.computers, count = draw.randint(40, 59), max(case.computers, 3), draw.randint(40, 50)
    for n in range(count):
        offset = round(n * 10 / count, 3)
        case.streams.append(stream(f"s-{n}", f"unit-{n % 6}", "control", 10, offset_ms=offset))
    case.streams += [stream(f"hk-{n}", f"unit-{n}", "bulk", 1000, 4) for n in range(case.units)]
    case.classes["bulk"], case.duration_s = 1000, 1.3
    side = [node["name"] for node in draw.sample(case.nodes(), draw.randint(3, 30))]
    split = {"kind": "split", "bus": draw.choice("ab"), "side": side, "at_ms": 200}
    case.faults = [split | {"for_ms": draw.choice([5, 20, 100]), "every_ms": 131.3}]
    for n in range(draw.choice([0, 4])):
        node, at_ms = f"unit-{draw.randint(6, case.units - 1)}", 200 + 131.3 * n + draw.uniform(-10, 15)
        case.faults.append({"kind": "crash", "node": node, "at_ms": at_ms, "restart_after_ms": 60})


def box(case: Case, draw: random.Random) -> None:
    case.units, case.computers, count = draw.randint(8, 37), max(case.computers, 3), draw.randint(6, 17)
    case.hardware = {"tx_mailboxes": 2, "reaction_us": draw.choice([20, 20, 10, 50])}
    sender, case.classes["telemetry"] = draw.choice(["unit-0", "unit-0", "fc-0"]), 20
    for n in range(count - len(case.streams) // 3):
        case.streams.append(stream(f"s-{n}", sender, "telemetry", 5, 12, offset_ms=round(5 * n / count, 3)))
    crash = {"kind": "crash", "node": "fc-2", "at_ms": 200, "restart_after_ms": 400}
    case.faults = [
        crash | {"disk": draw.choice(["kept", "empty"])},
        {"kind": "noise", "bus": "both", "frame_error_rate": draw.choice([0.0001, 0.003])},
    ]


def backlog(case: Case, draw: random.Random) -> None:
    deadline = draw.choice([600, 1000, 2000, 3000])
    case.classes |= {"telemetry": 100, "bulk": deadline}
    case.streams += [stream(f"s-{n}", f"unit-{n}", "control", 20) for n in range(6, 20)]
    case.streams += [stream(f"hk-{n}", f"unit-{n}", "telemetry", 100) for n in range(20, 37)]
    for n in range(draw.randint(60, 100)):
        case.streams.append(stream(f"store-{n}", f"fc-{n % case.computers}", "bulk", 20))
    for_ms = deadline * draw.choice([0.3, 0.6, 1, 1.5])
    down: Table = {"kind": "bus_down"}
    noise: Table = {"kind": "noise", "frame_error_rate": draw.choice([0.3, 0.6])}
    case.faults = [draw.choice([down, down, noise]) | {"bus": "both", "at_ms": 300, "for_ms": for_ms}]
    case.duration_s = (for_ms + 2 * deadline) / 1000 + 1


def fly(program: str, kind: str, seed: int) -> Table:
    draw = random.Random(seed)
    computers, rates = draw.choice([1, 3, 3, 5, 5]), range(draw.choice([0, 3, 6]))
    streams = [stream(f"rate-{n}", f"unit-{n}", "attitude", 10, offset_ms=n % 4 * 2.5) for n in rates]
    case = Case(computers, streams)
    {"surge": surge, "cut": cut, "box": box, "backlog": backlog}[kind](case, draw)
    vehicle: Table = {"name": "v", "bound": {"crashes": case.computers // 2}, "hardware": case.hardware}
    vehicle |= {"classes": case.classes, "node": case.nodes(), "stream": case.streams}
    scenario: Table = {"duration_s": case.duration_s, "seed": seed, "fault": case.faults}
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder, "vehicle.toml"), Path(folder, "scenario.toml")]
        for file, table in zip(files, (vehicle, scenario), strict=True):
            file.write_text("".join(f"{key} = {toml(value)}\n" for key, value in table.items()))
        command = [program, "run", *map(str, files), "--in-process", "--out", f"{folder}/run"]
        subprocess.run(command, capture_output=True)
        return json.loads(Path(folder, "run/summary.json").read_text())


def main() -> None:
    old, new, seeds, *kinds = sys.argv[1:]
    for kind in kinds:
        for program in old, new:
            with ThreadPoolExecutor(4) as pool:
                runs = list(pool.map(fly, repeat(program), repeat(kind), range(int(seeds))))
            failed = [seed for seed, run in enumerate(runs) if run["violations"]]
            print(kind, program, "fails", failed, "and refuses", sum(run["refused"] for run in runs))


if __name__ == "__main__":
    main()

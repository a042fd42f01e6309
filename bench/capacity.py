#!/usr/bin/python3
"""Finds the most messages a second that a protocol carries on one bus with every deadline met.

The most urgent class keeps its rates, and every other stream is sped up or slowed down by one factor. A load
is carried if, for every seed, the run breaks no promise, refuses nothing and meets every deadline.
"""

import argparse
import json
import math
import subprocess
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
Table = dict[str, Any]
ONE_BUS: Table = {"fault": [{"kind": "bus_down", "bus": "b", "stuck": "recessive"}]}
PROTOCOLS = ["native", "edcan", "relcan", "totcan", "kestrel"]
HALVINGS = 8


class Overloaded(RuntimeError):
    """The vehicle's own frames would not fit on the bus."""


@dataclass(frozen=True)
class Capacity:
    protocol: str
    factor: float
    messages_per_s: int
    bus_load: float


def scaled(vehicle: Table, factor: float) -> Table:
    urgent = min(vehicle["classes"], key=vehicle["classes"].get)
    streams = [dict(stream) for stream in vehicle["stream"]]
    for stream in streams:
        for key in ("period_ms", "min_gap_ms", "offset_ms", "jitter_ms"):
            if stream["class"] != urgent and key in stream:
                stream[key] = round(stream[key] / factor, 5)
    return vehicle | {"stream": streams}


def as_toml(vehicle: Table) -> str:
    def pairs(table: Table) -> str:
        return "".join(f"{json.dumps(key)} = {json.dumps(value)}\n" for key, value in table.items())

    text = pairs({key: value for key, value in vehicle.items() if not isinstance(value, (dict, list))})
    for key, value in vehicle.items():
        if isinstance(value, dict):
            text += f"[{key}]\n{pairs(value)}"
        elif isinstance(value, list):
            text += "".join(f"[[{key}]]\n{pairs(table)}" for table in value)
    return text


def message_rate(vehicle: Table) -> int:
    return round(sum(1000 * stream.get("burst", 1) / stream["period_ms"] for stream in vehicle["stream"]))


def simulate(kestrel: Path, protocol: str, vehicle: Table, scenario: Table) -> Table:
    """Returns the run's summary, whether or not it kept its promises."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "vehicle.toml").write_text(as_toml(vehicle))
        (folder / "scenario.toml").write_text(as_toml(scenario))
        command = [str(kestrel), "run", "vehicle.toml", "scenario.toml", "--out", "run", "--in-process"]
        done = subprocess.run([*command, "--protocol", protocol], cwd=folder, capture_output=True, text=True)
        if done.returncode not in (0, 1):
            raise (Overloaded if "over 100%" in done.stderr else RuntimeError)(done.stderr)
        summary: Table = json.loads((folder / "run/summary.json").read_text())
        return summary


def load_if_carried(
    kestrel: Path, protocol: str, vehicle: Table, scenario: Table, seeds: int
) -> float | None:
    loads = []
    for seed in range(1, seeds + 1):
        try:
            summary = simulate(kestrel, protocol, vehicle, scenario | {"seed": seed})
        except Overloaded:
            return None
        in_time = all(
            worst <= 1000 * vehicle["classes"][name] for name, worst in summary["max_latency_us"].items()
        )
        complete = summary["accepted"] == summary["submitted"] > 0 and summary["late"] == 0
        if summary["violations"] or not in_time or not complete:
            return None
        loads.append(float(summary["bus_load"]["a"]))
    return max(loads)


def capacity(
    kestrel: Path, protocol: str, vehicle: Table, scenario: Table, seeds: int, too_much: float = 2.0
) -> Capacity:
    best = Capacity(protocol, 0, 0, 0)
    too_much *= math.sqrt(vehicle.get("data_bitrate", vehicle["bitrate"]) / vehicle["bitrate"])
    for _ in range(HALVINGS):
        factor = (best.factor + too_much) / 2
        trial = scaled(vehicle, factor)
        if (load := load_if_carried(kestrel, protocol, trial, scenario, seeds)) is None:
            too_much = factor
        else:
            best = Capacity(protocol, factor, message_rate(trial), load)
    return best


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--protocol", nargs="+", default=PROTOCOLS)
    parser.add_argument("--vehicle", type=Path, default=ROOT / "vehicles/kestrel-9.toml")
    parser.add_argument(
        "--kestrel", type=lambda path: Path(path).resolve(), default=ROOT / "build/release/kestrel"
    )
    parser.add_argument("--duration", type=float, default=5, help="simulated seconds a run")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    vehicle = tomllib.loads(options.vehicle.read_text())
    scenario = ONE_BUS | {"duration_s": options.duration}
    with ThreadPoolExecutor() as pool:
        results = list(
            pool.map(
                lambda protocol: capacity(options.kestrel, protocol, vehicle, scenario, options.seeds),
                options.protocol,
            )
        )
    if options.json:
        print(json.dumps([vars(result) for result in results]))
        return
    print("| protocol | messages/s | factor | bus load |\n| --- | --- | --- | --- |")
    for result in results:
        print(
            f"| {result.protocol} | {result.messages_per_s:,} | {result.factor:.2f} | {result.bus_load:.0%} |"
        )


if __name__ == "__main__":
    main()

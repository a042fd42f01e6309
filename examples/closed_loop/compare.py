#!/usr/bin/python3
"""Flies vehicle.toml through faults.toml with Kestrel and with plain CAN, and plots both runs."""

import argparse
import csv
import struct
import tempfile
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

import kestrel

HERE = Path(__file__).parent
CYCLE_S = 0.005
TITLES = {"kestrel": "Kestrel", "native": "Plain CAN"}


@dataclass
class Flight:
    truth: dict[float, float] = field(default_factory=dict)  # the body's angle, by time in s
    # By computer and control cycle: a digest of its state, and its integral term.
    states: dict[str, dict[int, tuple[int, float]]] = field(default_factory=lambda: defaultdict(dict))
    faults: list[float] = field(default_factory=list)

    def cycles(self) -> list[int]:
        return sorted(set.intersection(*(set(state) for state in self.states.values())))

    def divergent_cycles(self) -> list[int]:
        return [n for n in self.cycles() if len({state[n] for state in self.states.values()}) > 1]


def fly(protocol: str, out: Path) -> Flight:
    # Plain CAN cannot carry a checkpoint. No computer fails here, so none needs one.
    text = (HERE / "vehicle.toml").read_text()
    file = out.with_name("vehicle.toml")
    file.write_text(text if protocol == "kestrel" else text.partition("[[state]]")[0])
    with kestrel.Simulation(file, HERE / "faults.toml", out=out, protocol=protocol) as vehicle:
        run = vehicle.wait()
    with (out / "logs/plant.csv").open() as log:
        flight = Flight({float(row["time_s"]): float(row["angle"]) for row in csv.DictReader(log)})
    for line in run.history():
        if line["ev"] == "fault" and line["kind"] == "last_bit":
            flight.faults.append(line["t"] / 1e6)
        elif line["ev"] == "submit" and line["stream"].endswith(".state"):
            cycle, digest, integral = struct.unpack("<HHf", bytes.fromhex(line["data"]))
            flight.states[line["node"]][cycle] = digest, integral
    return flight


def draw(flight: Flight, body: Axes, spread: Axes) -> None:
    body.axhline(100, color="grey", linewidth=0.8, linestyle=":")
    body.plot(list(flight.truth), [1e3 * angle for angle in flight.truth.values()], color="black")
    for time in flight.faults:
        spread.axvline(time, color="#e4e4e4", linewidth=0.8, zorder=0)
    cycles = flight.cycles()
    for name, style in (("fc-b", "-"), ("fc-c", "--")):
        apart = [1e3 * (flight.states[name][n][1] - flight.states["fc-a"][n][1]) for n in cycles]
        spread.step([n * CYCLE_S for n in cycles], apart, style, where="post", label=name)
    spread.set_xlabel("time (s); grey lines are last-bit errors")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("picture", type=Path, help="the PNG file to write")
    picture = parser.parse_args().picture

    figure = Figure(figsize=(10, 5.5), layout="constrained")
    bodies, spreads = figure.subplots(2, 2, sharex=True, sharey="row")
    for (protocol, title), body, spread in zip(TITLES.items(), bodies, spreads):
        with tempfile.TemporaryDirectory() as scratch:
            flight = fly(protocol, Path(scratch, "run"))
        differing = len(flight.divergent_cycles())
        verdict = f"{title}: states differ in {differing} of {len(flight.cycles())} cycles"
        print(verdict)
        body.set_title(verdict)
        draw(flight, body, spread)
    bodies[0].set_ylabel("body angle (mrad)")
    spreads[0].set_ylabel("integral term minus fc-a's (mN m)")
    spreads[0].legend(frameon=False)
    figure.savefig(picture, dpi=100)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Prints the tables of docs/figures.md: by protocol, by vehicle and by reaction time."""

import argparse
import re
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from capacity import ONE_BUS, PROTOCOLS, ROOT, Table, capacity, message_rate, scaled, simulate

PAGE = ROOT / "docs/figures.md"
SEEDS = 3
QUIET = ONE_BUS | {"duration_s": 5}
EDGE_S = 10
PAYLOADS = ("random", "zeros")
REACTIONS_US = ((20, 15), (50, 0), (100, 0), (190, 0))  # each with how much sooner a reply may come
HEADROOM = 0.8  # of its capacity, for a protocol that cannot carry the whole vehicle


def read(path: Path) -> Table:
    return tomllib.loads(path.read_text())


def markdown(heads: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [heads, ["---"] * len(heads), *rows])


def over_seeds(kestrel: Path, protocol: str, vehicle: Table, scenario: Table) -> list[Table]:
    return [simulate(kestrel, protocol, vehicle, scenario | {"seed": seed}) for seed in range(1, SEEDS + 1)]


def edge_scenario(vehicle: Table, protocol: str = "kestrel") -> Table:
    """one-bus-edge.toml at the vehicle's bit rate and f. The baselines lose their first computers."""
    stretch = 1e6 / vehicle["bitrate"]
    faults = [
        {key: value * stretch if key.endswith("_ms") else value for key, value in fault.items()}
        for fault in read(ROOT / "scenarios/one-bus-edge.toml")["fault"]
    ]
    crashes = [fault for fault in faults if fault["kind"] == "crash"][: vehicle["bound"]["crashes"]]
    if protocol != "kestrel":
        computers = [node["name"] for node in vehicle["node"] if node["role"] == "computer"]
        crashes = [crash | {"node": name} for crash, name in zip(crashes, computers)]
    others = [fault for fault in faults if fault["kind"] != "crash"]
    return {"duration_s": EDGE_S * stretch, "fault": others + crashes}


def load(runs: list[Table]) -> float:
    """Of bus a, averaged over the runs."""
    return float(sum(run["bus_load"]["a"] for run in runs) / len(runs))


def worst_ms(runs: list[Table], name: str = "attitude", figure: str = "max_latency_us") -> str:
    return f"{max(run[figure][name] for run in runs) / 1000:.2f}"


def promises(runs: list[Table]) -> tuple[str, str]:
    """Those that held in every run, and those that were seen to fail, whether claimed or not."""
    names = list(runs[0]["promises"])
    held = [name for name in names if all(run["promises"][name]["verdict"] == "held" for run in runs)]
    failed = [name for name in names if any(run["promises"][name]["breaches"] for run in runs)]

    def listed(some: list[str]) -> str:
        return f"all {len(names)}" if some == names else ", ".join(some).replace("_", " ") or "none"

    return listed(held), listed(failed)


def protocol_row(kestrel: Path, protocol: str) -> list[str]:
    whole = read(ROOT / "vehicles/kestrel-9.toml")
    most = capacity(kestrel, protocol, whole, QUIET, SEEDS)
    vehicle = whole if most.factor >= 1 else scaled(whole, most.factor * HEADROOM)
    quiet = over_seeds(kestrel, protocol, vehicle, QUIET)
    edge = over_seeds(kestrel, protocol, vehicle, edge_scenario(vehicle, protocol))
    overhead = load(quiet) - load(over_seeds(kestrel, "native", vehicle, QUIET))
    figures = [f"{most.messages_per_s:,}", f"{message_rate(vehicle):,}", f"{overhead:.1%}"]
    return [f"`{protocol}`", *figures, worst_ms(quiet), worst_ms(edge), *promises(edge)]


def vehicle_row(kestrel: Path, name: str, vehicle: Table) -> list[str]:
    def runs_of(scenario: Table) -> list[Table]:
        scenarios = (scenario | {"payload": payload} for payload in PAYLOADS)
        return [run for one in scenarios for run in over_seeds(kestrel, "kestrel", vehicle, one)]

    quiet, edge = runs_of(QUIET), runs_of(edge_scenario(vehicle))
    by_class = [worst_ms(edge, one, "max_latency_within_bound_us") for one in vehicle["classes"]]
    return [name, f"{load(quiet):.1%}", worst_ms(quiet), ", ".join(by_class), promises(quiet + edge)[1]]


def reaction_row(kestrel: Path, reaction_us: int, spread_us: int) -> list[str]:
    hardware = {"reaction_us": reaction_us, "reaction_spread_us": spread_us}
    name = f"{reaction_us - spread_us} to {reaction_us}" if spread_us else str(reaction_us)
    return vehicle_row(kestrel, name, read(ROOT / "vehicles/kestrel-9.toml") | {"hardware": hardware})


def measure(kestrel: Path, jobs: int) -> dict[str, str]:
    with ThreadPoolExecutor(jobs) as pool:
        protocols = [pool.submit(protocol_row, kestrel, protocol) for protocol in PROTOCOLS]
        vehicles = [
            pool.submit(vehicle_row, kestrel, f"`{path.stem}`", read(path))
            for path in sorted((ROOT / "vehicles").glob("*.toml"))
        ]
        reactions = [pool.submit(reaction_row, kestrel, *reaction) for reaction in REACTIONS_US]
    columns = ["bus load", "attitude, no faults", "by class, faults", "promises broken"]
    return {
        "protocols": markdown(
            ["protocol", "capacity, messages/s", "measured at", "overhead", "attitude, no faults"]
            + ["attitude, faults", "promises kept", "seen to fail"],
            [row.result() for row in protocols],
        ),
        "vehicles": markdown(["vehicle", *columns], [row.result() for row in vehicles]),
        "reactions": markdown(["reply, µs", *columns], [row.result() for row in reactions]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--kestrel", type=lambda path: Path(path).resolve(), default=ROOT / "build/release/kestrel"
    )
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--write", action="store_true", help="also replace the tables in docs/figures.md")
    options = parser.parse_args()
    tables = measure(options.kestrel, options.jobs)
    print("\n".join(tables.values()), end="")
    if options.write:
        page = PAGE.read_text()
        for name, table in tables.items():
            page = re.sub(rf"(<!-- {name} -->\n\n)(\|.*\n)*", rf"\g<1>{table}", page)
        PAGE.write_text(page)


if __name__ == "__main__":
    main()

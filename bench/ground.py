#!/usr/bin/python3
"""Commands a paced fleet of Kestrel-9s in lockstep through `kestrel link`, and checks every answer.

The vehicles suffer crashes and a power cycle. Each command must get one outcome, which away from those is an
accept. Outcomes must agree with the logs, telemetry with the histories, and each run with its replay.
"""

import argparse
import json
import random
import resource
import select
import socket
import statistics
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
COMMAND, OUTCOME = 1000, 2046
ACCEPTED, REFUSED = 0, 1
VERDICTS = "accepted", "refused", "unknown", "rejected"
DEADLINE_MS = 10
STREAM = f"""
[[stream]]
name = "radio-1.uplink"
sender = "radio-1"
class = "control"
bytes = 8
period_ms = {{gap_ms}}
ground = true
apid = {COMMAND}
"""
# By their share of the flight. Each is over 200 ms later.
FAULTS = {
    0.25: 'kind = "crash"\nnode = "radio-1"\nrestart_after_ms = 200',
    0.45: 'kind = "crash"\nnode = "leader"\nrestart_after_ms = 200',
    0.65: 'kind = "power_cycle"\nfor_ms = 200',
}
FAULT_REACH_S = 0.2 + 0.5  # with the time in which deadlines must hold again


@dataclass
class Vehicle:
    port: socket.socket | None
    packets: list[bytes] = field(default_factory=list)
    sent: list[tuple[float, bytes]] = field(default_factory=list)  # by count: when, and what
    answered: dict[int, float] = field(default_factory=dict)  # likewise


def fly(given: argparse.Namespace) -> list[Vehicle]:
    vehicles = [Vehicle(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(given.vehicles)]
    ready, by_descriptor = select.epoll(), {}
    for number, vehicle in enumerate(vehicles):
        assert vehicle.port
        vehicle.port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        vehicle.port.bind(("127.0.0.1", given.port + given.vehicles + number))
        vehicle.port.setblocking(False)
        ready.register(vehicle.port, select.EPOLLIN)
        by_descriptor[vehicle.port.fileno()] = vehicle
    uplink, draw = socket.socket(type=socket.SOCK_DGRAM), random.Random(given.seed)
    files = given.out / "vehicle.toml", given.out / "scenario.toml"
    words = [*files, "--vehicles", given.vehicles, "--lockstep", given.lockstep, "--realtime"]
    cores = ["taskset", "-c", given.cores] if given.cores else []
    fleet = start(
        *cores, given.kestrel, "fleet", *words, "--out", given.out / "fleet", log=given.out / "fleet.log"
    )
    words = [
        "--as",
        "radio-1",
        "--commands",
        given.port,
        "--telemetry",
        f"127.0.0.1:{given.port + given.vehicles}",
    ]
    link = start(given.kestrel, "link", given.out / "fleet", *words, log=given.out / "link.log")
    due, outcome_head = None, struct.pack(">H", 0x800 | OUTCOME)
    while (events := ready.poll(0.001)) or link.poll() is None:
        for descriptor, _ in events:
            vehicle = by_descriptor[descriptor]
            assert vehicle.port
            try:
                while True:
                    vehicle.packets.append(packet := vehicle.port.recv(300))
                    if packet.startswith(outcome_head):
                        vehicle.answered[int.from_bytes(packet[24:26], "big")] = time.monotonic()
            except BlockingIOError:
                pass
        if due is None and all(one.packets for one in vehicles):
            due = time.monotonic()
        # At random instants, to random vehicles, until just before the end.
        while due is not None and due <= time.monotonic():
            due += draw.expovariate(given.rate)
            vehicle = vehicles[number := draw.randrange(given.vehicles)]
            if int.from_bytes(vehicle.packets[-1][6:14], "big") < (given.seconds - 0.5) * 1e6:
                head = struct.pack(">HHH", 0x1000 | COMMAND, 0xC000 | len(vehicle.sent), 7)
                vehicle.sent.append((time.monotonic(), data := draw.randbytes(8)))
                uplink.sendto(head + data, ("127.0.0.1", given.port + number))
    link_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    fleet.wait()
    assert (fleet.returncode, link.returncode) == (0, 0), f"see the logs in {given.out}"
    print(f"The link took {link_usage.ru_utime + link_usage.ru_stime:.1f} s of a core.")
    for vehicle in vehicles:
        vehicle.port = None
    return vehicles


def start(*words: object, log: Path) -> subprocess.Popen[bytes]:
    with log.open("w") as output:
        return subprocess.Popen(list(map(str, words)), stdout=output, stderr=output)


def check(given: argparse.Namespace, number: int, vehicle: Vehicle) -> tuple[Counter[str], list[float]]:
    """Gives what it has counted, and the round trips of the commands that were away from faults."""

    def kestrel(*words: object) -> str:
        return subprocess.run(
            [given.kestrel, *map(str, words)], capture_output=True, check=True, text=True
        ).stdout

    def lines(*words: object) -> list[dict[str, Any]]:
        return [json.loads(line) for line in kestrel(*words).splitlines()]

    folder = given.out / f"fleet/vehicle-{number + 1:03}"
    logged = {
        one["data"]: one["pos"] for one in lines("log", folder) if one.get("stream") == "radio-1.uplink"
    }
    counted: Counter[str] = Counter()
    counts: dict[int, int] = {}
    telemetry, outcomes, trips = [], [], []
    for packet in vehicle.packets:
        first, second, _, t, position = struct.unpack_from(">HHHQQ", packet)
        apid = first & 0x7FF
        counted["lost packets"] += (second - counts.get(apid, -1) - 1) % 16384
        counts[apid] = second
        if apid != OUTCOME:
            telemetry.append((t, position, packet[22:].hex()))
            continue
        _, count, verdict, reason = struct.unpack_from(">HHBB", packet, 22)
        outcomes.append(count)
        sent_at, data = vehicle.sent[count]
        counted[VERDICTS[verdict]] += 1
        assert verdict != ACCEPTED or logged[data.hex()] == position
        assert verdict != REFUSED or data.hex() not in logged
        if not any(0 <= t / 1e6 - share * given.seconds <= FAULT_REACH_S for share in FAULTS):
            assert verdict == ACCEPTED, f"{folder}: command {count} at {t} us: {VERDICTS[verdict]}, {reason}"
            trips.append(1000 * (vehicle.answered[count] - sent_at))
    assert sorted(outcomes) == list(range(len(vehicle.sent))), f"{folder}: not one outcome for each command"
    delivered = lines("history", folder, "--node", "radio-1", "--event", "deliver")
    expected = [(one["t"], one["pos"], one["data"]) for one in delivered if one["pos"] >= telemetry[0][1]]
    assert telemetry == expected if not counted["lost packets"] else set(telemetry) < set(expected)
    counted["telemetry packets"] = len(telemetry)
    if number < given.replays:
        kestrel("replay", folder, "--in-process", "--out", given.out / f"again/{folder.name}")
        kestrel("diff", folder, given.out / f"again/{folder.name}")
        counted["exact replays"] = 1
    return counted, trips


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument(
        "--kestrel", type=lambda name: Path(name).resolve(), default=ROOT / "build/release/kestrel"
    )
    parser.add_argument("--vehicles", type=int, default=20)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rate", type=float, default=100, help="commands a second, in all")
    parser.add_argument("--gap-ms", type=float, default=20, help="the command stream's period")
    parser.add_argument("--lockstep", type=float, default=10, help="in ms")
    parser.add_argument("--cores", help="those of the fleet, as taskset lists them")
    parser.add_argument("--port", type=int, default=11400, help="the first of two for each vehicle")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--replays", type=int, default=sys.maxsize, help="of so many vehicles, in place of all"
    )
    parser.add_argument("--jobs", type=int, default=4, help="for the checks")
    given = parser.parse_args()
    given.out.mkdir(parents=True)
    nine = (ROOT / "vehicles/kestrel-9.toml").read_text()
    (given.out / "vehicle.toml").write_text(nine + STREAM.format(gap_ms=given.gap_ms))
    faults = [
        f"[[fault]]\nat_ms = {1000 * share * given.seconds}\n{keys}\n" for share, keys in FAULTS.items()
    ]
    (given.out / "scenario.toml").write_text(f"duration_s = {given.seconds}\n" + "".join(faults))

    vehicles = fly(given)
    with ProcessPoolExecutor(given.jobs) as pool:
        results = list(pool.map(check, [given] * len(vehicles), range(len(vehicles)), vehicles))
    counted = sum((one for one, _ in results), Counter[str]())
    trips = sorted(trip for _, some in results for trip in some)
    summary = json.loads((given.out / "fleet/summary.json").read_text())
    print(f"{sum(len(one.sent) for one in vehicles)} commands: {dict(counted)}")
    print(f"The skew was at most {summary['worst_skew_us']} us, and the lag {summary['worst_lag_us']} us.")
    median = statistics.median(trips)
    print(
        f"From a command to its accept: median {median:.1f} ms, 99% {trips[len(trips) * 99 // 100]:.1f} ms."
    )
    in_step = summary["worst_skew_us"] <= 1000 * given.lockstep and not summary["out_of_step"]
    return 0 if in_step and median < DEADLINE_MS + 20 else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Flies flatsats under QEMU, with a bad network as their cross-link, and prints one JSON line for each."""

import argparse
import json
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

import diaries
import states
import vehicles
from fetches import Fetches
from findings import Findings
from load import HERE, use_checkout
from record import read_log
from tables import Draw, Table, Vehicle, toml

sys.path.insert(0, str(HERE.parents[1] / "tests/system"))
from guests import Guest  # noqa: E402

PRELUDE = """
ip2 link add vcan0 up type vcan; ip2 link set lo up; mkdir /tmp/diaries diaries
start() {
  for node; do
    link=$(case $node in c*) echo "--cross-link 127.255.255.255:$((7400 + ${node#c}))";; esac)
    kestrel node --can vcan0 $link /in/vehicle.toml $node --dir run 2>>$node.log & echo $! >/tmp/$node
  done
}
signal() { name=$1; shift; kill -$name $(cd /tmp; cat "$@"); }
stop() {
  signal "$@"; shift; for node; do wait $(cat /tmp/$node); echo $node $? >>statuses; done; sleep 0.01
}
whole() {
  for try in $(seq 150); do kestrel status run | grep -q ' 0 still to refill' && return; sleep 0.1; done
  echo never >>whole
}
"""
ENDING = """
for diary in /tmp/diaries/*; do tr -d '\\0' <$diary >diaries/${diary##*/}; done
"""


def draw_vehicle(draw: Draw, seed: int) -> Table:
    crashes = draw.one_of(1, 1, 2)
    members = vehicles.nodes(2 * crashes + 1, 2)
    file = vehicles.empty("flatsat", 1_000_000, crashes, members, {"control": 30, "bulk": 600})
    file["hardware"] = {"adapter": "stock", "reaction_us": 1000, "jitter_us": 100}
    file["hardware"] |= {"cross_link_mbit_s": draw.one_of(2, 10, 100)} | draw.some(0.25, disk_retention_s=[1])
    for i, node in enumerate(members * 2):
        size, period = draw.one_of((8, 10), (8, 30), (40, 50), (256, 150), (8, 2000))
        file["stream"].append(vehicles.stream(f"s{i}", node["name"], "bulk", size, period))
        style = draw.one_of("plain", "plain", "plain+recipe")
        node["program"] = ["/in/recorder", "/tmp/diaries", str(seed), style, draw.one_of("0", "300", "1000")]
    if draw.chance(0.5):
        states.add_state(draw, file)
        file["state"][0] |= {"bytes": (size := draw.one_of(16, 1024)), "class": "bulk"}
        for node in (node for node in members if node["name"] in file["state"][0]["replicas"]):
            node["program"][3] += f"+state={size}"
    return file


def draw_script(draw: Draw, vehicle: Vehicle, seed: int) -> str:
    """A disk is replaced only once `status` has shown 0 to refill, as the manual asks."""
    everyone, computers = " ".join(vehicle.nodes), vehicle.computers
    shares = " ".join(str(draw.one_of(0, 0, 5, 30, 80)) for _ in range(3))
    steps = [f"/in/bad_network {len(computers)} {seed} {shares} &", f"start {everyone}; sleep 1"]
    steps += ["cp -r run/disks /tmp/old"]
    for _ in range(draw.randint(4, 9)):
        node, wait = draw.choice(computers), f"sleep {draw.ms(0.01, draw.one_of(0.1, 0.6))}"
        disk = f"node-{computers.index(node):02}"
        swap = f"rm -r run/disks/{disk}" + f"; cp -r /tmp/old/{disk} run/disks" * draw.chance(0.4)
        steps += [
            draw.one_of(
                f"whole; stop KILL {node}; {swap}; {wait}; start {node}",
                f"whole; stop KILL {node}; {swap}; start {node}",
                f"whole; stop KILL {everyone}; {swap}; start {everyone}",
                f"stop KILL {everyone}; {wait}; start {everyone}",
                f"stop KILL {node}; {wait}; start {node}",
                f"signal STOP {node}; {wait}; signal CONT {node}",
                f"ip2 link set lo down; {wait}; ip2 link set lo up",
            ),
            f"sleep {draw.ms(0.05, draw.one_of(0.3, 1))}",
        ]
    return PRELUDE + "\n".join([*steps, f"sleep 1; whole; stop TERM {everyone}"]) + ENDING


def build_programs(work: Path) -> None:
    flags = shlex.split(subprocess.check_output(["pkg-config", "--cflags", "--libs", "kestrel"], text=True))
    for name in "recorder", "bad_network":
        source, program = HERE / f"{name}.c", work / name
        subprocess.run(["cc", "-O2", "-DDIARY_BYTES=(1<<22)", source, "-o", program, *flags], check=True)


def fly(kestrel: Path, work: Path, seed: int) -> Table:
    draw, folder, findings = Draw(seed), work / str(seed), Findings()
    vehicle = Vehicle(file := draw_vehicle(draw, seed))
    shutil.rmtree(folder, ignore_errors=True)
    guest = Guest(folder)
    guest.add_program(kestrel, "/usr/local/bin/kestrel")
    for name in "recorder", "bad_network":
        guest.add_program(work / name, f"/in/{name}")
    (guest.root / "in/vehicle.toml").write_text(toml(file))
    (folder / "script").write_text(draw_script(draw, vehicle, seed))
    out = guest.run(folder / "script")

    log, complaint = read_log(kestrel, out / "run")
    clients = diaries.Clients(vehicle, log, dict(log), findings)
    clients.judge(diaries.read(out / "diaries"))
    Fetches(clients, None).judge()
    states.judge(clients, None, {})
    findings.counts["accept"] = len(clients.accepted)
    if complaint:
        findings.breach("durability/log-fails", complaint)
    if (out / "whole").exists():
        findings.breach("recovery/never-whole", "status did not show 0 to refill within 15 s")
    for line in (out / "statuses").read_text().splitlines():
        if line.split()[1] not in ("0", "137"):
            findings.breach("calls/program-failed", line)
    check = subprocess.run([kestrel, "check", out / "run", "--json"], capture_output=True, text=True)
    promises = json.loads(check.stdout)["promises"]
    own = {
        f"{name}/{one['check']}": one["what"] for name in promises for one in promises[name].get("first", [])
    }
    if not findings.breaches and not own:
        shutil.rmtree(folder)
    label = {"seed": seed, "mix": "flatsat", "vehicle": "flatsat", "own": own, "past_a_limit": False}
    return label | findings.result() | {"features": ["stock", "link"] + ["retention"] * vehicle.retention}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=lambda text: Path(text).resolve(), help="a built one")
    parser.add_argument("work", type=lambda text: Path(text).resolve(), help="keeps failed runs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=10)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    kestrel, seed, until = (
        use_checkout(options.checkout),
        options.seed,
        time.monotonic() + 60 * options.minutes,
    )
    build_programs(options.work)
    while time.monotonic() < until:
        print(json.dumps(fly(kestrel, options.work, seed)), flush=True)
        seed += 1


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""kestrel_9.py KESTREL OUT SEEDS: how soon a state of 1 kB is in step on Kestrel-9, from the joining view."""

import json
import random
import statistics
import subprocess
import sys
from pathlib import Path

kestrel, out, seeds = Path(sys.argv[1]).resolve(), Path(sys.argv[2]), int(sys.argv[3])
out.mkdir(parents=True, exist_ok=True)
(out / "vehicle.toml").write_text(
    (Path(__file__).parents[2] / "vehicles/kestrel-9.toml").read_text()
    + '\n[[state]]\nname = "obc"\nreplicas = ["fc-a", "fc-b", "fc-c"]\nbytes = 1024\nclass = "bulk"\n'
    + 'inputs = ["imu-a.accel", "wheel-1.speed", "fc-a.state"]\n'
)
FAULTS = {
    "a rejoin": ("join", 'kind = "crash", node = "{node}", restart_after_ms = {away}'),
    "a power cycle": ("rebuild", 'kind = "power_cycle", for_ms = {away}'),
    "that, and a replica's disk lost": (
        "rebuild",
        'kind = "power_cycle", for_ms = {away}, disk = "empty", nodes = ["{node}"]',
    ),
}
print("| after | median, ms | slowest, ms | not in step | late or refused | breaches |")
for name, (kind, fault) in FAULTS.items():
    times, out_of_step, missed, breaches = [], 0, 0, 0
    for seed in range(1, seeds + 1):
        draw = random.Random(seed)
        keys = fault.format(node=draw.choice(["fc-a", "fc-b", "fc-c"]), away=draw.randint(30, 300))
        at_ms = draw.randint(3000, 4000)
        (out / "scenario.toml").write_text(
            f"duration_s = 7\nseed = {seed}\nfault = [{{{keys}, at_ms = {at_ms}}}]"
        )
        files = out / "vehicle.toml", out / "scenario.toml"
        subprocess.run(
            [kestrel, "run", *files, "--in-process", "--cores", "1", "--out", out / str(seed)],
            capture_output=True,
        )
        summary = json.loads((out / str(seed) / "summary.json").read_text())
        subprocess.run(["rm", "-r", out / str(seed)])
        times.append(summary["states"][0][f"slowest_{kind}_us"] / 1000)
        out_of_step += len(summary["states"][0]["in_step"]) != 3 or times[-1] == 0
        missed += summary["late"] + summary["refused_from_correct"]
        breaches += summary["violations"]
    cells = name, round(statistics.median(times)), round(max(times)), out_of_step, missed, breaches
    print("|", " | ".join(map(str, cells)), "|")

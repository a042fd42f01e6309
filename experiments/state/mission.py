#!/usr/bin/python3
"""mission.py KESTREL SETTING OUT HOURS: a long flight of setting.cpp, with its memory, disks and times."""

import json
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

kestrel, program, out = (Path(word).resolve() for word in sys.argv[1:4])
hours = float(sys.argv[4])
out.mkdir(parents=True, exist_ok=True)
computers = ["fc-a", "fc-b", "fc-c"]
(out / "vehicle.toml").write_text(
    f"""bitrate = 125_000
bound = {{crashes = 1, removal_ms = 160}}
hardware = {{disk_retention_s = 30}}
classes = {{command = 200, bulk = 1000}}
node = [{", ".join(f'{{name = "{name}", role = "computer", program = ["{program}"]}}' for name in computers)},
        {{name = "radio"}}]
stream = [{{name = "radio.command", sender = "radio", class = "command", bytes = 8, period_ms = 100}},
  {{name = "radio.setting", sender = "radio", class = "command", bytes = 1, period_ms = 1000, ground = true}},
  {{name = "radio.limit", sender = "radio", class = "command", bytes = 1, period_ms = 1000, ground = true}}]
[[state]]
name = "obc"
replicas = {json.dumps(computers)}
bytes = 1024
inputs = ["radio.command", "radio.setting"]
class = "bulk"
every_ms = 10_000
"""
)
swaps = [
    f'{{kind = "power_cycle", at_ms = {1_000_000 + 1_800_000 * n}, every_ms = 5_400_000, for_ms = 200, '
    f'disk = "empty", nodes = ["{name}"]}}'
    for n, name in enumerate(computers)
]
(out / "scenario.toml").write_text(
    f"""duration_s = {3600 * hours}
fault = [{{kind = "send", stream = "radio.setting", data = "5a", at_ms = 500}},
         {{kind = "send", stream = "radio.limit", data = "c3", at_ms = 600}},
         {{kind = "crash", node = "any", at_ms = 30_000, every_ms = 97_003, restart_after_ms = 500}},
         {{kind = "power_cycle", at_ms = 70_000, every_ms = 301_001, for_ms = 200}},
         {", ".join(swaps)}]
"""
)
run = out / "run"
command: list[Path | str] = [
    kestrel,
    "run",
    out / "vehicle.toml",
    out / "scenario.toml",
    "--keep",
    "600",
    "--out",
    run,
]
flight = subprocess.Popen(command, stdout=open(out / "verdict.txt", "w"), stderr=subprocess.DEVNULL)
samples = []  # bus time in hours, and in kB the bus process, the largest replica and the largest disk
while flight.poll() is None:
    time.sleep(2)
    with suppress(OSError, ValueError, LookupError):  # a node is down
        pids = json.loads((run / "pids.json").read_text())
        memory = {
            name: int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])
            for name, pid in pids.items()
        }
        disk = max(sum(file.stat().st_size for file in one.iterdir()) for one in (run / "disks").iterdir())
        now = json.loads(subprocess.run([kestrel, "status", run, "--json"], capture_output=True).stdout)
        samples.append(
            (now["time_s"] / 3600, memory["bus"], max(map(memory.__getitem__, computers)), disk // 1000)
        )

lines = "".join((run / f"logs/{name}.log").read_text() for name in computers)
joins = [
    (float(at) / 3600, float(ms)) for at, ms in re.findall(r"^([\d.]+) .*in step after ([\d.]+)", lines, re.M)
]
print("| hours | bus process, kB | replica, kB | disk, kB | times in step | median, ms | slowest, ms |")
for start in (hours * quarter / 4 for quarter in range(4)):
    most = [max(column) for column in zip(*(row for row in samples if start <= row[0] < start + hours / 4))]
    took = sorted(ms for at, ms in joins if start <= at < start + hours / 4)
    cells = f"{start:g} to {start + hours / 4:g}", *most[1:], len(took), took[len(took) // 2], took[-1]
    print("|", " | ".join(map(str, cells)), "|")
first = subprocess.check_output([kestrel, "log", run, "--to-pos", "1000"], text=True)
print("fetches of the limit:", lines.count("fetched the limit"), "and in the log:", '"c3"' in first)
sys.exit(flight.returncode)

"""Compares each stream's gaps with the frames that it lost, over random faults, for several builds.

journal/gateway-gaps.md has the results. A frame is *owed* a gap if it was not delivered, and a gateway
heard it that ran on to the end. Runs that tell too few are sorted by how that gateway stood then.
"""

import argparse
import collections
import json
import random
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

Table = dict[str, Any]
FAULTS = {
    "crash": 'kind="crash",node="{node}"',
    "restart": 'kind="crash",node="{node}",restart_after_ms={span}',
    "pause": 'kind="pause",node="{node}",for_ms={span}',
    "cut": 'kind="link_down",node="{node}",bus="both",for_ms={span}',
    "deaf": 'kind="link_down",node="{node}",segment="s",for_ms={span}',
    "babble": 'kind="babble",node="d",own_frames=true,for_ms={span}',
    "leave": 'kind="leave",node="{node}"',
    "down": 'kind="bus_down",bus="both",for_ms={span}',
    "mute": 'kind="pause",node="e",for_ms={span}',
}
MIXES = {
    "all": "crash restart pause pause cut cut cut deaf deaf babble leave down down mute",
    "outages": "down down down cut deaf",
    "overruns": "pause pause pause deaf deaf leave cut",
}
STANDINGS = ["member", "out", "stalled", "stalled out"]


def draw_vehicle(draw: random.Random, gateways: list[str], options: argparse.Namespace) -> str:
    hardware = draw.choice(["", "hardware={rx_queue=8}"] + [""] * (options.mix == "all"))
    hardware = 'hardware={adapter="stock",reaction_us=300}' if options.stock else hardware
    nodes = [f'name="fc-{letter}",role="computer"' for letter in "abc"]
    nodes += ['name="gw-a"', 'name="gw-b"', 'name="d",segment="s"', 'name="e",segment="s"']
    periods = [draw.choice([1, 2, 5]), draw.choice([7, 20]), draw.choice([50, 400])]
    periods = [
        options.pace * period for period in periods + [draw.randint(40, 90) for _ in range(options.more)]
    ]
    streams = [
        f'name="r{n}",sender="{"de"[n > 0]}",period_ms={period},can_id={385 + n}'
        + draw.choice(["", "", f",min_gap_ms={period / 3:.3f},jitter_ms={period * 0.6:.3f}"] if n else [""])
        for n, period in enumerate(periods)
    ]
    command = f'name="c",sender="fc-c",period_ms={5 * options.pace},can_id=513,to="s",repeat='
    streams += draw.choice([[], [command + draw.choice(["true", "false"])]])
    text = f"bound={{crashes=1}}\nclasses={{control={(20 + 3 * options.more) * options.pace}}}\n{hardware}\n"
    text += f'segment=[{{name="s",gateways={json.dumps(gateways)}}}]\n'
    text += "node=[" + ",".join(f"{{{node}}}" for node in nodes) + "]\n"
    return text + "stream=[" + ",".join(f'{{{one},class="control",bytes=8}}' for one in streams) + "]\n"


def draw_faults(draw: random.Random, gateways: list[str], options: argparse.Namespace) -> str:
    at, faults = draw.uniform(100, 200), []
    for _ in range(options.faults):
        node, span = draw.choice(gateways), draw.choice([1, 3, 6, 10, 15, 40, 150, 600])
        fault = FAULTS[draw.choice(MIXES[options.mix].split())].format(node=node, span=span * options.pace)
        faults.append(f"{{at_ms={at * options.pace:.2f},{fault}}}")
        at += draw.uniform(0, draw.choice([5, 30, 100, 200]))
    return f"fault=[{','.join(faults)}]"


def standings(history: list[Table], gateway: str) -> list[tuple[float, str | None]]:
    """From each time on, how that gateway stood. None before its last life, or if it went for good."""
    changes: list[tuple[float, str | None]] = [(0, "out")]
    stalls = []
    for line in history:
        mine = line.get("node") == gateway and "segment" not in line
        if line["ev"] == "view" and changes[-1][1] and (mine or gateway not in line["members"]):
            changes.append((line["t"], "member" if gateway in line["members"] else "out"))
        elif mine and line["ev"] == "excluded" and changes[-1][1]:
            changes.append((line["t"], "out"))
        elif mine and line.get("kind") in ("crash", "leave", "restart"):
            changes = [(0, None)] + [(line["t"] + 1000, "out")] * (line["kind"] == "restart")
        elif mine and line.get("kind") == "pause":
            stalls.append((line["t"], line["until"]))
    for start, end in stalls:
        was_out = any(how != "member" for at, how in changes if start <= at <= end + 30_000)
        before = [how for at, how in changes if at <= end][-1]
        if before:
            changes = [one for one in changes if not start <= one[0] <= end]
            changes += [(start, "stalled out" if was_out or before == "out" else "stalled"), (end, before)]
            changes.sort(key=lambda one: one[0])
    return changes


def owed(history: list[Table], gateways: list[str], lane: int) -> collections.Counter:
    passed = {line["data"] for line in history if line["ev"] == "deliver" and line["stream"] == f"r{lane}"}
    stood = {one: standings(history, one) for one in gateways}
    best: dict[str, int] = {}
    for line in history:
        if line["ev"] != "frame" or not line["frame"].startswith(f"{385 + lane:03X}#"):
            continue
        data = line["frame"][4:].lower()
        for one in set(gateways) & set(line["heard_by"]) if data not in passed else ():
            if how := [how for at, how in stood[one] if at <= line["t"]][-1]:
                best[data] = min(best.get(data, len(STANDINGS)), STANDINGS.index(how))
    return collections.Counter(best.values())


def fly(kestrel: Path, folder: Path, seed: int, gateways: list[str]) -> tuple[list[str], list]:
    run = partial(subprocess.run, cwd=folder, capture_output=True)
    run([kestrel, *f"run v.toml f.toml --in-process --cores 1 --seed {seed} --out run".split()])
    summary = json.loads((folder / "run/summary.json").read_text())
    readings = [one for one in summary["crossings"] if one["kind"] == "reading"]
    counts = [(one["in_gaps"], one["offered"] - one["crossed"]) for one in readings]
    checks = {breach["check"] for promise in summary["promises"].values() for breach in promise["first"]}
    tags = {check for check in checks if check.startswith(("gap-", "reading-", "command-"))}
    if any(told and lost <= 0 for told, lost in counts):
        tags.add("no loss")
    elif any(told > lost for told, lost in counts):
        tags.add("over twice" if any(told > 2 * lost for told, lost in counts) else "too high")
    if short := [lane for lane, (told, lost) in enumerate(counts) if told < lost]:
        events = [word for one in "frame deliver view excluded fault".split() for word in ("--event", one)]
        history = list(map(json.loads, run([kestrel, "history", "run", *events]).stdout.splitlines()))
        for lane in short:
            debts, told = owed(history, gateways, lane), counts[lane][0]
            unpaid = (how for n, how in enumerate(STANDINGS) if told < sum(debts[m] for m in range(n + 1)))
            tags |= {f"too few: {how}" for how in [next(unpaid, None)] if how}
    return sorted(tags), counts


def compare(options: argparse.Namespace, seed: int) -> list[list[str]]:
    draw = random.Random(seed)
    gateways = draw.choice([["gw-a", "gw-b"]] * 6 + [["fc-a", "fc-b"]] * 3 + [["gw-a"]] * options.lone)
    vehicle, faults = draw_vehicle(draw, gateways, options), draw_faults(draw, gateways, options)
    results = []
    for kestrel in options.kestrel:
        with tempfile.TemporaryDirectory() as name:
            folder = options.keep or Path(name)
            (folder / "v.toml").write_text(vehicle)
            (folder / "f.toml").write_text(f"duration_s={1.5 * options.pace}\n{faults}\n")
            results.append(fly(kestrel, folder, seed, gateways))
    if results[-1][0]:
        print(seed, gateways[0], faults, *results, flush=True)
    return [tags for tags, _ in results]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kestrel", nargs="+", type=lambda name: Path(name).resolve())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=500)
    parser.add_argument("--faults", type=int, default=2)
    parser.add_argument("--mix", choices=MIXES, default="all")
    parser.add_argument("--more", type=int, default=0, help="so many more streams")
    parser.add_argument("--lone", action="store_true", help="one vehicle in ten has a single gateway")
    parser.add_argument("--stock", action="store_true")
    parser.add_argument("--keep", type=Path, help="a folder for the files of a single seed")
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()
    options.pace = 4 if options.stock else 1
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = list(pool.map(partial(compare, options), range(options.seed, options.seed + options.seeds)))
    for kestrel, tags in zip(options.kestrel, zip(*runs)):
        print("#", kestrel, sorted(collections.Counter(tag for one in tags for tag in one).items()))


if __name__ == "__main__":
    main()

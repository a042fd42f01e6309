"""gateway_gaps.py KESTREL FIRST COUNT FAULTS: compares each stream's gaps with the frames that it lost."""

import collections
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

FAULTS = {
    "crash": 'kind="crash",node="{node}"',
    "restart": 'kind="crash",node="{node}",restart_after_ms={span}',
    "pause": 'kind="pause",node="{node}",for_ms={span}',
    "cut": 'kind="link_down",node="{node}",bus="both",for_ms={span}',
    "deaf": 'kind="link_down",node="{node}",segment="s",for_ms={span}',
    "babble": 'kind="babble",node="d",own_frames=true,for_ms={span}',
    "leave": 'kind="leave",node="{node}"',
    "down": 'kind="bus_down",bus="both",for_ms={span}',
}


def draw_vehicle(draw: random.Random, gateways: list[str]) -> str:
    hardware = draw.choice(["", "", "hardware={rx_queue=8}"])
    nodes = [f'name="fc-{letter}",role="computer"' for letter in "abc"]
    nodes += ['name="gw-a"', 'name="gw-b"', 'name="d",segment="s"', 'name="e",segment="s"']
    periods = draw.choice([1, 2, 5]), draw.choice([7, 20]), draw.choice([50, 400])
    streams = [
        f'name="r{n}",sender="{"dee"[n]}",period_ms={period},can_id={385 + n}'
        for n, period in enumerate(periods)
    ]
    command = f'name="c",sender="fc-c",period_ms=5,can_id=513,to="s",repeat={draw.choice(["true", "false"])}'
    streams += draw.choice([[], [command]])
    text = f"bound={{crashes=1}}\nclasses={{control=20}}\n{hardware}\n"
    text += f'segment=[{{name="s",gateways={json.dumps(gateways)}}}]\n'
    text += "node=[" + ",".join(f"{{{node}}}" for node in nodes) + "]\n"
    return text + "stream=[" + ",".join(f'{{{one},class="control",bytes=8}}' for one in streams) + "]\n"


def draw_faults(draw: random.Random, gateways: list[str], count: int) -> str:
    at, faults = draw.uniform(100, 200), []
    for _ in range(count):
        node, span = draw.choice(gateways), draw.choice([1, 3, 6, 10, 15, 40, 150, 600])
        kind = draw.choice("crash restart pause pause cut cut cut deaf deaf babble leave down".split())
        faults.append(f"{{at_ms={at:.2f},{FAULTS[kind].format(node=node, span=span)}}}")
        at += draw.uniform(0, draw.choice([5, 30, 200]))
    return f"fault=[{','.join(faults)}]"


def fly(seed: int) -> list[str]:
    draw = random.Random(seed)
    gateways = draw.choice([["gw-a", "gw-b"]] * 3 + [["fc-a", "fc-b"]])
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "v.toml").write_text(draw_vehicle(draw, gateways))
        faults = draw_faults(draw, gateways, int(sys.argv[4]))
        (folder / "f.toml").write_text(f"duration_s=1.5\n{faults}\n")
        words = f"run v.toml f.toml --in-process --cores 1 --seed {seed} --out run".split()
        subprocess.run([Path(sys.argv[1]).resolve(), *words], cwd=folder, capture_output=True)
        summary = json.loads((folder / "run/summary.json").read_text())
    readings = [one for one in summary["crossings"] if one["kind"] == "reading"]
    counts = [(one["in_gaps"], one["offered"] - one["crossed"]) for one in readings]
    checks = {breach["check"] for promise in summary["promises"].values() for breach in promise["first"]}
    tags = sorted(check for check in checks if check.startswith(("gap-", "reading-", "command-")))
    if any(told and lost <= 0 for told, lost in counts):
        tags.append("no loss")
    elif any(told > lost for told, lost in counts):
        tags.append("over twice" if any(told > 2 * lost for told, lost in counts) else "too high")
    tags += ["too low"] * any(told < lost for told, lost in counts)
    if tags:
        print(seed, tags, faults, counts, flush=True)
    return tags


if __name__ == "__main__":
    first = int(sys.argv[2])
    with ProcessPoolExecutor(8) as pool:
        runs = pool.map(fly, range(first, first + int(sys.argv[3])))
        print(collections.Counter(tag for tags in runs for tag in tags))

#!/usr/bin/python3
"""The processor time of a paced fleet, with and without `kestrel watch`.

It asks what an open page asks, and scrapes the metrics, once a second each.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ask(url: str, question: dict[str, object]) -> Any:
    query = urllib.parse.urlencode({"item": 0, "question": json.dumps(question)})
    return json.load(DIRECT.open(f"{url}vehicle?{query}"))


def look_on(url: str, summary: Path) -> None:
    seen = 0
    while not summary.exists():
        for path in "roll", "metrics":
            DIRECT.open(url + path).read()
        end = min(ask(url, {"ask": "standing", "live": True}).get("end", 0), seen + 10_000_000)
        if end > seen:
            assert "curves" in ask(
                url, {"ask": "stretch", "from": seen, "to": end, "step": 50_000, "plot": []}
            )
            seen = end - end % 250_000
        time.sleep(1)


def cpu_s(process: subprocess.Popen[Any]) -> float:
    """Waits for its end. Its descendants' time is included."""
    usage = os.wait4(process.pid, 0)[2]
    return usage.ru_utime + usage.ru_stime


def fly(options: argparse.Namespace, out: Path, watched: bool) -> str:
    size = "--vehicles", str(options.vehicles), "--duration", str(options.duration)
    command = [options.kestrel, "fleet", options.vehicle, *size, "--realtime", "--out", out]
    fleet = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not watched:
        return f"alone:   fleet {cpu_s(fleet):.1f} s"
    watch = subprocess.Popen([options.kestrel, "watch", out], stdout=subprocess.PIPE, text=True)
    try:
        assert watch.stdout
        look_on(watch.stdout.readline().strip(), out / "summary.json")
    finally:
        watch.terminate()
    own, theirs = cpu_s(watch), cpu_s(fleet)
    return f"watched: fleet {theirs:.1f} s, and watch {own:.2f} s, which is {own / theirs:.1%} of that"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel", default=ROOT / "build/release/kestrel")
    parser.add_argument("--vehicle", default=ROOT / "vehicles/kestrel-9.toml")
    parser.add_argument("--vehicles", type=int, default=20)
    parser.add_argument("--duration", type=float, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for watched in [False, True] * options.repeats:
        with tempfile.TemporaryDirectory() as folder:
            print(fly(options, Path(folder) / "fleet", watched), flush=True)


if __name__ == "__main__":
    main()

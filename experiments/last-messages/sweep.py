#!/usr/bin/python3
"""Flies vehicles with a short retention and rare streams, and judges their last messages. See README.md."""

import argparse
import json
import random
import re
import shutil
import struct
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

Line = dict[str, Any]
CALM_S = 3
NOWHERE = 2**64 - 1


def draw_vehicle(draw: random.Random, asker: Path) -> tuple[str, list[str], list[str], str]:
    bus = draw.choice(["classic", "classic", "fd", "sealing", "stock", "link"])
    computers = [f"c{n}" for n in range(draw.choice([3, 3, 5]))]
    slow = 10 if bus == "stock" else 1
    text = {"fd": "data_bitrate = 4_000_000\n", "sealing": "data_bitrate = 8_000_000\n"}.get(bus, "")
    text += (
        f"[hardware]\ndisk_retention_s = {draw.choice([0.05, 0.2, 0.5, 0.5 if bus == 'sealing' else 100])}\n"
    )
    text += {"stock": 'adapter = "stock"\nreaction_us = 200\n', "link": "cross_link_mbit_s = 100\n"}.get(
        bus, ""
    )
    text += f"[bound]\ncrashes = {len(computers) // 2}\n[classes]\ncontrol = {30 * slow}\nbulk = 500\n"
    for node in [*computers, "n0", "n1", "n2"]:
        text += f'[[node]]\nname = "{node}"\nrole = "{"computer" if node in computers else "unit"}"\n'
        text += f'program = ["{asker}"]\n' if node in ("c0", "n2") else ""
    size, period = (256, 0.8) if bus == "sealing" else (8, draw.choice([0.5, 1, 3]) * slow)
    text += (
        f'[[stream]]\nname = "hot"\nsender = "n0"\nclass = "control"\nbytes = {size}\nperiod_ms = {period}\n'
    )
    streams = ["hot"] + [f"s{n}" for n in range(draw.choice([2, 10, 30]))]
    for name in streams[1:]:
        text += f'[[stream]]\nname = "{name}"\nsender = "{draw.choice([*computers[1:], "n0", "n1"])}"\n'
        text += f'class = "bulk"\nbytes = {draw.choice([0, 4, 8, 8, 30, 256])}\n'
        kind = draw.choice(["once", "once", "never", 300, 700, 1500])
        rate = f"period_ms = {kind}\n" if isinstance(kind, int) else "period_ms = 100_000\n"
        text += rate + ("ground = true\n" if kind == "never" else f"offset_ms = {draw.uniform(0, 280):.3f}\n")
    return text, computers, streams, bus


def draw_swaps(draw: random.Random, computers: list[str], gap_ms: int) -> tuple[list[str], float]:
    """Every disk is replaced in turn, and other faults meet the refills."""
    faults, at = [], draw.uniform(600, 4000)
    for node in draw.sample(computers, len(computers)):
        if draw.random() < 0.3:
            faults.append(
                f'kind = "power_cycle", at_ms = {at:.2f}, for_ms = 5, disk = "empty", nodes = ["{node}"]'
            )
        else:
            faults.append(
                f'kind = "crash", node = "{node}", at_ms = {at:.2f}, restart_after_ms = 10, disk = "empty"'
            )
        for _ in range(draw.choice([0, 1, 2])):
            when, away = at + draw.uniform(12, 250), draw.uniform(1, 300)
            crash = (
                f'kind = "crash", node = "{draw.choice([*computers, "n2"])}", restart_after_ms = {away:.2f}'
            )
            faults.append(f"at_ms = {when:.2f}, {draw.choice([crash, crash, POWER_CYCLE])}")
        at += gap_ms
    return faults, at / 1000


POWER_CYCLE = 'kind = "power_cycle", for_ms = 20'


def lines(*command: object) -> list[Line]:
    text = subprocess.run(list(map(str, command)), capture_output=True, text=True).stdout
    return [json.loads(line) for line in text.splitlines()]


def ends_on(disk: Path) -> dict[int, int]:
    """By stream, its highest position. This reads the format of docs/disk.md, without the checksums."""
    found: dict[int, int] = {}
    for segment in disk.glob("*.klog"):
        data = segment.read_bytes()
        for block in re.finditer(b"KLOG", data):
            at = block.start()
            size, kind = struct.unpack_from("<I10xH", data.ljust(at + 20), at + 4)
            if kind != 0 or at + size > len(data) or size <= 40:
                continue
            (position,), at, end = struct.unpack_from("<Q", data, at + 32), at + 40, at + size
            while at + 2 <= end:
                length, stream = divmod(struct.unpack_from("<H", data, at)[0], 4096)
                at += 2 + (2 + data[at + 2] if length == 15 and at + 2 < end else length)
                found[stream] = max(found.get(stream, 0), position)
                position += 1
    return found


def is_right_replay(answer: Line, accepts: list[Line], tally: Counter[str]) -> bool:
    positions = [position for _, position in answer["entries"]]
    end = min(answer["end"], answer["provisional"])
    owed = {
        one["pos"]
        for one in accepts
        if one["stream"] in answer["streams"] and answer["first"] <= one["pos"] < end
    }
    tally.update({"replays": 1, "messages that they owed": len(owed)})
    is_asked = all(
        name in answer["streams"] and answer["first"] <= at < answer["end"] for name, at in answer["entries"]
    )
    return is_asked and positions == sorted(set(positions)) and owed <= set(positions)


def judge(kestrel: Path, run: Path, streams: list[str], end_s: float, tally: Counter[str]) -> list[str]:
    accepts = lines(kestrel, "history", run, "--event", "accept")
    views = lines(kestrel, "history", run, "--event", "view")
    is_calm = views[-1]["t"] / 1e6 < end_s - 2 and sum(
        name[0] == "c" for name in views[-1]["members"]
    ) == len(list((run / "disks").iterdir()))

    def owed(before_us: float) -> dict[str, int]:
        found: dict[str, int] = {}
        for line in accepts:
            if line["t"] < before_us:
                found[line["stream"]] = max(found.get(line["stream"], 0), line["pos"])
        return found

    wrong = []
    delivered = {
        one["pos"]: one for one in lines(kestrel, "history", run, "--event", "deliver", "--node", "n1")
    }
    log = [line for line in lines(kestrel, "log", run) if line["ev"] == "deliver"]
    logged = {line["stream"]: line["pos"] for line in log}
    wrong += [f"log lacks {name}" for name, position in owed(1e18).items() if logged.get(name, 0) < position]
    wrong += [
        f"log differs at {one['pos']}" for one in log if delivered.get(one["pos"], one)["data"] != one["data"]
    ]
    for disk in (run / "disks").iterdir() if is_calm else []:
        ends = ends_on(disk)
        tally["disks"] += 1
        wrong += [
            f"{disk.name} lacks {name}"
            for name, position in owed(1e6 * (end_s - 1)).items()
            if ends.get(streams.index(name), 0) < position
        ]
    for node in ("c0", "n2"):
        answers = [
            json.loads(text) for text in re.findall(r"\{.*\]\}", (run / f"logs/{node}.log").read_text())
        ]
        latest = [answer for answer in answers if "streams" not in answer]
        for answer in latest:
            given, is_final = dict(answer["entries"]), answer["provisional"] == NOWHERE
            lacks = [name for name, at in owed(answer["asked"] - 2000).items() if given.get(name, 0) < at]
            tally[("final" if is_final else "provisional") + (" and lacking" if lacks else "")] += 1
            if lacks and is_final:
                wrong.append(f"{node}'s final answer of {answer['asked']} lacks {lacks[:3]}")
        for answer in answers:
            if "streams" in answer and not is_right_replay(answer, accepts, tally):
                wrong.append(f"{node}'s replay of {answer['asked']} is wrong")
        if is_calm and node in views[-1]["members"]:
            if not any(
                one["provisional"] == NOWHERE and one["asked"] > 1e6 * (end_s - 1.5) for one in latest
            ):
                wrong.append(f"{node} has no final answer in the end")
    return wrong


def fly(options: argparse.Namespace, seed: int) -> Counter[str]:
    draw, folder = random.Random(seed), options.out / str(seed)
    folder.mkdir(parents=True, exist_ok=True)
    vehicle, scenario, run = folder / "vehicle.toml", folder / "scenario.toml", folder / "run"
    text, computers, streams, bus = draw_vehicle(draw, options.asker)
    vehicle.write_text(text)
    if seed % 3 == 0:
        (folder / "bare.toml").write_text(re.sub("program = .*", "", text))
        faults = subprocess.check_output([options.draw, folder / "bare.toml", str(seed), "4", "1"], text=True)
        end_s = float(re.findall(r"duration_s = (.*)", faults)[0]) + CALM_S
        scenario.write_text(re.sub(r"duration_s = .*", f"duration_s = {end_s:.3f}", faults))
    else:
        swaps, end_s = draw_swaps(draw, computers, {"stock": 2500, "sealing": 1800}.get(bus, 1200))
        end_s = round(end_s + CALM_S - 1, 3)
        scenario.write_text(
            f"duration_s = {end_s}\nseed = {seed}\nfault = [{{" + "},\n{".join(swaps) + "}]\n"
        )
    commands = [[options.kestrel, "run", vehicle, scenario, "--out", run]]
    if seed % 4 == 0:
        commands.append(
            [options.kestrel, "run", vehicle, "--resume", "--out", run, "--duration", str(CALM_S)]
        )
        end_s += CALM_S
    tally = Counter({"runs": 1, bus: 1, "resumed": len(commands) - 1})
    for command in commands:
        flown = subprocess.run(command, capture_output=True, text=True)
        if flown.returncode not in (0, 1):
            print(seed, flown.stderr[-300:], flush=True)
            return Counter({"not flown": 1})
    summary = json.loads((run / "summary.json").read_text())
    checks = sorted({one["check"] for promise in summary["promises"].values() for one in promise["first"]})
    wrong = judge(options.kestrel, run, streams, end_s, tally)
    if wrong or checks:
        print(seed, bus, len(computers), wrong[:3], checks, flush=True)
    shutil.rmtree(run if wrong or checks else folder)
    return tally + Counter({"wrong runs": int(bool(wrong)), "runs that break a promise": int(bool(checks))})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--kestrel", "--draw", "--asker", "--out"):
        parser.add_argument(option, type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=1)
    given = parser.parse_args()
    with ProcessPoolExecutor(given.jobs) as pool:
        print(
            dict(
                sum(
                    pool.map(partial(fly, given), range(given.seed, given.seed + given.seeds)), Counter[str]()
                )
            )
        )

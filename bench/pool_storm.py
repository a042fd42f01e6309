#!/usr/bin/python3
"""Uses a pool of three servers while its machines and submitters fail at random, and checks what came back.

usage: bench/pool_storm.py SEED NEW_FOLDER [SECONDS]
Two campaigns and a fleet run at once, and the fleet gets injections throughout. NEW_FOLDER/record.jsonl lists
each fault, command and answer. The results must be those that one machine gives.
"""

import json
import os
import random
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from pool import KESTREL, ROOT
from pools import Command, Machine, Pool, Rig, items_done, results_of, send

VEHICLES = 4
FAULTS = "kept", "empty", "old", "pause", "cut", "process", "interrupt", "submitter"


class Storm:
    def __init__(self, pool: Pool, seed: int, seconds: int) -> None:
        self.pool, self.random, self.wrong = pool, random.Random(seed), 0
        self.rig = Rig(pool, seconds)
        self.seeds = ["campaign", "--seed", seed * 10_000, "--seeds", seconds, "--no-guardian"]
        self.seeds += ["--duration", 0.3, "--examples", 1, "--no-shrink"]
        fleet = ["fleet", ROOT / "bench/light.toml", "--vehicles", VEHICLES, "--duration", seconds]
        self.jobs = {
            "seeds": self.seeds,
            "programs": self.rig.campaign,
            "fleet": [*fleet, "--realtime", *["--standby"] * (seed % 2)],
        }
        for machine in pool.servers:
            machine.start()
        pool.status()
        self.calm_at = time.monotonic() + seconds
        self.commands = {name: self.submit(name) for name in self.jobs}

    def note(self, **fields: object) -> None:
        with (self.pool.folder / "record.jsonl").open("a") as record:
            record.write(json.dumps({"time": time.time()} | fields, default=str) + "\n")

    def kestrel(self, *words: object) -> subprocess.CompletedProcess[str]:
        result = self.pool.kestrel(*words)
        self.note(sent=words, status=result.returncode, got=(result.stdout + result.stderr)[:300])
        return result

    def submit(self, name: str) -> Command:
        self.note(sent=self.jobs[name])
        out = (self.pool if name == "fleet" else self.rig).folder / name
        return self.pool.submit(*self.jobs[name], "--out", out, name=name, cwd=self.rig.folder)

    def strike(self, fault: str, victims: list[Machine]) -> None:
        for machine in victims:
            if fault == "pause":
                machine.pause()
            elif fault == "cut":
                machine.link("down")
            elif fault == "process":
                send(self.random.choices(machine.join.family()[1:]), signal.SIGKILL)
            elif fault == "interrupt":
                machine.join.process.terminate()
                machine.join.wait(0)
            else:
                machine.die("lost" if fault == "empty" else "kept")
                if (backup := machine.folder.with_suffix(".old")).exists() and fault == "old":
                    shutil.rmtree(machine.folder)
                    backup.rename(machine.folder)
                elif not backup.exists() and fault != "empty":
                    subprocess.run(["cp", "-a", machine.folder, backup], check=True)
        time.sleep(self.random.uniform(1, 10))
        for machine in victims:
            if machine.join.process.poll() is not None:
                machine.start()
            machine.link("up")
            machine.resume()

    def rage(self) -> None:
        while time.monotonic() < self.calm_at:
            time.sleep(self.random.uniform(2, 8))
            if (fault := self.random.choice(FAULTS)) != "submitter":
                victims = self.random.sample(self.pool.servers, self.random.choice([1, 1, 1, 2, 3]))
                self.note(fault=fault, machines=[machine.name for machine in victims])
                self.strike(fault, victims)
                continue
            self.note(fault=fault)
            for name, command in self.commands.items():
                if command.process.poll() is None:
                    command.kill()
                    self.commands[name] = self.submit(name)

    def inject(self) -> list[Counter[int]]:
        """Each injection has a length of its own. Gives the confirmed ones, for each vehicle."""
        confirmed: list[Counter[int]] = [Counter() for _ in range(VEHICLES)]
        for frames in count(1):
            if time.monotonic() > self.calm_at:
                break
            item = frames % VEHICLES
            result = self.kestrel("inject", "fleet", "--vehicle", item + 1, "burst", "bus=a", f"{frames=}")
            confirmed[item][frames] += result.returncode == 0
            time.sleep(0.5)
        return confirmed

    def expect(self, promise: str, kept: bool) -> bool:
        self.note(promise=promise, kept=kept)
        print("kept  " if kept else "BROKEN", promise, flush=True)
        self.wrong += not kept
        return kept

    def check_campaign(self, name: str, alone: Path, status: int) -> None:
        out = self.rig.folder / name
        self.expect(f"{name}: exits with {status}", self.commands[name].process.wait(600) == status)
        self.expect(f"{name}: each seed counts once", sorted(items_done(out)) == sorted(items_done(alone)))
        self.expect(f"{name}: every file is one machine's", results_of(out) == results_of(alone))
        for scenario in out.rglob("scenario.toml"):
            result = self.kestrel("run", scenario.with_name("vehicle.toml"), scenario, "--out", "replay")
            self.expect(f"{name}: {scenario.parent.name} fails again", result.returncode == 1)

    def check_fleet(self, confirmed: list[Counter[int]]) -> None:
        if not self.expect("fleet: exits with 0", self.commands["fleet"].process.wait(600) == 0):
            return
        runs = json.loads((self.pool.folder / "fleet/summary.json").read_text())["runs"]
        for run, wanted in zip(runs, confirmed, strict=True):
            folder, replay = f"fleet/{run['folder']}", run["replay"]
            lines = map(json.loads, self.kestrel("history", folder).stdout.splitlines())
            faults = [line for line in lines if line["ev"] == "fault" and line["kind"] != "omission"]
            self.expect(
                f"{folder}: its faults are its {wanted.total()} confirmed injections",
                Counter(fault["kind"] == "burst" and fault["frames"] for fault in faults) == wanted,
            )
            self.kestrel(*shlex.split(replay)[1:], "--in-process")
            same = self.kestrel("diff", "replay", folder).returncode == 0
            self.expect(f"{folder}: its history is one machine's", same)
            self.expect(f"{folder}: its record and disks pass", self.kestrel("check", folder).returncode == 0)


def main(seed: str, folder: str, seconds: str = "120") -> int:
    (place := Path(folder).resolve()).mkdir(parents=True)
    environment = os.environ | {"PYTHONPATH": str(KESTREL.parent / "python")}
    with Pool(KESTREL, place, environment, servers=3, network=True) as pool, ThreadPoolExecutor() as aside:
        storm = Storm(pool, int(seed), int(seconds))
        confirmed = aside.submit(storm.inject)
        storm.rage()
        status = storm.kestrel(*storm.seeds, "--out", "alone").returncode
        storm.check_campaign("seeds", place / "alone", status)
        storm.check_campaign("programs", storm.rig.folder / "alone", 1)
        storm.check_fleet(confirmed.result())
        return int(storm.wrong > 0)


if __name__ == "__main__":
    raise SystemExit(main(*sys.argv[1:]) if len(sys.argv) in (3, 4) else __doc__)

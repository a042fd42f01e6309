#!/usr/bin/python3
"""Flies seeded vehicles and faults with recorders on their nodes, and prints one JSON line for each run."""

import argparse
import json
import os
import shlex
import shutil
import signal
import subprocess
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import diaries
import ground
import sends
import states
import vehicles
from findings import Findings
from flight import Flight
from judge import judge
from scenarios import MIXES, scenario
from tables import Draw, Table, Vehicle, toml

HERE = Path(__file__).resolve().parent
SAME_IN_A_TWIN = "submitted accepted refused late violations max_latency_us group_restarts exclusions".split()
# These do not repeat by their seeds.
PACED_MIXES = ("signals", "resume", "ground")
# Just before counts of 31, 32, 40 and 48 bits wrap, in units from nanoseconds to milliseconds, and the limit.
AGES_S = (2, 4, 1099, 2147, 4294, 281_474, 1_099_511, 2_147_483, 4_294_967, 281_474_976, 946_000_000)


def use_checkout(checkout: Path) -> Path:
    os.environ["PYTHONPATH"] = str(checkout / "build/release/python")
    os.environ["PKG_CONFIG_PATH"] = str(checkout / "build/release")
    return checkout / "build/release/kestrel"


def build_recorders(work: Path) -> None:
    flags = shlex.split(subprocess.check_output(["pkg-config", "--cflags", "--libs", "kestrel"], text=True))
    for compiler, standard, language in ("cc", "c99", "c"), ("c++", "c++20", "cpp"):
        source, program = HERE / f"recorder.{language}", work / f"recorder-{language}"
        subprocess.run([compiler, f"-std={standard}", "-O2", source, "-o", program, *flags], check=True)


class Trial:
    def __init__(self, options: argparse.Namespace, seed: int) -> None:
        self.options, self.seed, self.draw = options, seed, Draw(seed)
        self.kestrel, self.folder = use_checkout(options.checkout), options.work / str(seed)
        self.name = options.mixes[seed % len(options.mixes)]
        self.mix, self.bus = MIXES[self.name], self.draw.choice(options.buses)
        self.counts: Counter[str] = Counter()
        self.station: ground.Station | None = None
        self.retired: list[Table] = []
        self.flown: Table = {"whole_history": True, "signalled": self.name in PACED_MIXES, "proved": False}
        self.flown |= {"awkward": False, "sends": []}
        self.flown["age_s"] = self.draw.choice(AGES_S) if self.draw.chance(0.25) else 0
        shutil.rmtree(self.folder, ignore_errors=True)
        (self.folder / "diaries").mkdir(parents=True)
        self.file = self.draw_vehicle()
        self.add_recorders()

    def draw_vehicle(self) -> Table:
        draw = self.draw
        file = self.mix.vehicle(draw, self.options.checkout, self.bus)
        if self.bus == "fd":
            vehicles.add_fd(draw, file)
        if draw.chance(self.mix.link * self.options.link):
            file["hardware"]["cross_link_mbit_s"] = draw.one_of(100, 100, 100, 1000, 10, 4, 2, 1)
        has_room = len(file["node"]) < 30 and "segment" not in file
        if draw.chance(self.mix.segments * self.options.segments) and has_room:
            vehicles.add_segments(draw, file)
            if draw.chance(0.5):
                vehicles.make_segments_awkward(draw, file)
                self.flown["awkward"] = True
        if draw.chance(0.25 * self.options.sends) or self.name == "ground":
            sends.add_streams(draw, file)
        for apid, stream in enumerate(file["stream"] if self.name == "ground" else []):
            stream.setdefault("apid", apid)
        if draw.chance(0.3 * self.options.states):
            states.add_state(draw, file)
        return file

    def add_recorders(self) -> None:
        draw, members = self.draw, [node for node in self.file["node"] if "segment" not in node]
        commanders = {stream["sender"] for stream in self.file["stream"] if "to" in stream}
        chosen = draw.sample(members, min(len(members), draw.one_of(3, 5, 7, 9)))
        state = Vehicle(self.file).state
        replicas = state.get("replicas", [])
        orderly = not self.mix.extra_faults or self.name == "mild"
        for node in (node for node in members if node in chosen or node["name"] in {*commanders, *replicas}):
            language = draw.choice(
                ["cpp", "c"] * (12 if self.name in ("repeats", "gone", "seals") else 4) + ["py"]
            )
            styles = ["plain"] * 5 + ["timed"] * 2 + ["sleeper"] * (language == "c")
            style = [draw.choice(styles + ([] if orderly else ["react", "wild"]))]
            style += ["same"] * (draw.chance(0.12) and node["name"] not in commanders)
            style += ["recipe"] * draw.chance(0.15)
            style += ["leave"] * (draw.chance(0.4 if self.name == "leavers" else 0.03) and not orderly)
            style += [f"state={state['bytes']}"] if node["name"] in replicas else []
            gap = draw.choice([3, 10, 30, 60] if self.name in ("fetchers", "latest") else [0, 20, 100, 300])
            program = HERE / "recorder.py" if language == "py" else self.options.work / f"recorder-{language}"
            words = [
                program,
                self.folder / "diaries",
                self.seed,
                "+".join(style),
                gap,
                self.folder / "vehicle.json",
            ]
            node["program"] = list(map(str, words))

    def save_what_is_known(self) -> None:
        known = self.file | {"stream": self.file["stream"] + self.retired, "flown": self.flown}
        (self.folder / "vehicle.json").write_text(json.dumps(known))

    def replace_a_stream(self, part: int) -> None:
        old = self.draw.choice(self.file["stream"])
        is_input = old["name"] in Vehicle(self.file).state.get("inputs", [])
        if not old.keys() & {"can_id", "ground", "signals"} and "chain" not in self.file and not is_input:
            self.file["stream"].remove(old)
            self.file["stream"].append(
                old | {"name": f"new{part}", "bytes": self.draw.one_of(old["bytes"], 3)}
            )
            self.retired.append(old | {"retired": True})

    def prepare(self, part: int = 0) -> tuple[list[object], float]:
        """The command of one part of the run, and its duration."""
        vehicle, script = (self.folder / f"{name}{part or ''}.toml" for name in ("vehicle", "scenario"))
        faults = scenario(self.draw, Vehicle(self.file), self.mix, self.seed)
        faults |= {"age_s": self.flown["age_s"]} if self.flown["age_s"] else {}
        vehicle.write_text(toml(self.file))
        if "state" in self.file and not self.flown.get("join_us"):
            analysis = subprocess.run(
                [self.kestrel, "analyze", vehicle, "--json"], capture_output=True
            ).stdout
            self.flown["join_us"] = json.loads(analysis)["states"][0]["join_us"] if analysis else 0
        if self.name not in ("ends", "link-time"):
            faults["duration_s"] += round(min(8, 3e-6 * self.flown.get("join_us", 0)), 3)
        commands = sends.draw_faults(self.draw, Vehicle(self.file), 1000 * faults["duration_s"])
        commands *= self.name != "ground"
        faults["fault"] += commands
        self.flown["sends"] += commands
        script.write_text(toml(faults))
        if not part and self.file["name"] != "odd":
            proof = [self.kestrel, "analyze", vehicle, "--faults", "crashes", "--crashes", "0", "--json"]
            plan = json.loads(subprocess.run(proof, capture_output=True).stdout or "{}")
            proved, self.flown["spare"] = plan.get("schedulable", False), 1 - plan.get("load", 1)
            self.flown["proved"] = proved or (self.file["name"] == "stock" and not self.flown["awkward"])
        self.save_what_is_known()
        cores = min(self.draw.one_of(1, 1, 1, 2, 3), self.options.most_cores)
        options = "--out", self.folder / "run", "--cores", cores
        return [self.kestrel, "run", vehicle, script, *options], faults["duration_s"]

    def fly_with_signals(self) -> int:
        command, duration = self.prepare()
        command += ["--transport", "socket"] * (command[-1] == 1 and self.draw.chance(0.5))
        flight = Flight(self.folder, *command, *["--realtime"] * self.draw.chance(0.6))
        self.counts += flight.signal_nodes(self.draw, duration - 1)
        return flight.wait()

    def fly_with_a_ground_system(self) -> int:
        port = self.options.first_port + 2 * (self.seed % self.options.workers)
        self.station = ground.Station(self.draw, Vehicle(self.file), port)
        status = self.station.fly(self.kestrel, self.folder, self.prepare()[0])
        self.flown["sends"] = [command for command in self.station.sent if command["sound"]]
        self.flown["watched"] = [self.station.node]
        self.save_what_is_known()
        return status

    def fly_in_parts(self) -> int:
        parts = self.draw.randint(2, 4)
        for part in range(parts):
            if part and self.draw.chance(0.4):
                self.replace_a_stream(part)
            command, duration = self.prepare(part)
            ending = part < parts - 1 and self.draw.one_of(
                None, None, signal.SIGINT, signal.SIGKILL, signal.SIGKILL
            )
            trimmed = self.draw.chance(0.2)
            command += ["--resume"] * bool(part) + ["--realtime"] * bool(ending) + ["--keep", 1] * trimmed
            flight = Flight(self.folder, *command)
            if ending:
                flight.end_early(ending, self.draw.uniform(0.4, 0.4 + duration))
            self.counts["resumes"] += bool(part)
            self.flown["whole_history"] &= ending != signal.SIGKILL and not trimmed
            if (status := flight.wait()) == 2:
                break
        self.save_what_is_known()
        return status

    def fly_twin(self, summary: Table, findings: Findings) -> None:
        """The same run in another way must tell the programs the same."""
        folder = self.folder
        how = self.draw.one_of(["--keep", 1], ["--eager"], ["--every-bit"], ["--transport", "socket"], [], [])
        count = min(self.draw.one_of(1, 2, 4), self.options.most_cores)
        cores = ["--cores", count] * bool(how and how[-1] != "socket")
        first = diaries.read((folder / "diaries").rename(folder / "first-diaries"))
        (folder / "diaries").mkdir()
        again = (
            ["run", folder / "vehicle.toml", folder / "scenario.toml", *how]
            if how
            else ["replay", folder / "run"]
        )
        status = Flight(folder, self.kestrel, *again, *cores, "--out", folder / "twin").wait()
        other = json.loads((folder / "twin/summary.json").read_text()) if status in (0, 1) else {}
        second = diaries.read(folder / "diaries")
        differing = [str(who) for who in first if first[who] != second.get(who)]
        differing += [key for key in SAME_IN_A_TWIN if other.get(key) != summary[key]]
        findings.tested("repeatability")
        if differing:
            findings.breach("repeatability/twin-differs", f"{how or 'replay'}: {differing}")

    def fly(self) -> Table:
        if self.name == "ground":
            status = self.fly_with_a_ground_system()
        elif self.name in PACED_MIXES:
            status = self.fly_with_signals() if self.name == "signals" else self.fly_in_parts()
        else:
            status = Flight(self.folder, *self.prepare()[0]).wait()
        if status not in (0, 1):
            return {"error": f"status {status}: " + (self.folder / "output").read_text()[-300:]}
        findings = judge(self.kestrel, self.folder, self.station)
        summary = json.loads((self.folder / "run/summary.json").read_text())
        for failure in summary["program_failures"]:
            if failure["cause"] != "trigger":
                findings.breach("calls/program-failed", str(failure))
        if self.name == "twin":
            self.fly_twin(summary, findings)
        if self.station:
            ground.judge_replay(self.kestrel, self.folder, findings)
        own = [
            (name, one) for name, promise in summary["promises"].items() for one in promise.get("first", [])
        ]
        findings.counts += self.counts
        return findings.result() | {
            "own": {f"{name}/{one['check']}": f"{one['t']}: {one['what']}" for name, one in reversed(own)},
            "past_a_limit": "past a stated limit" in json.dumps(summary["promises"]),
        }

    def run(self) -> Table:
        began = sum(os.times()[:4])
        try:
            result = self.fly()
        except Exception:
            result = {"error": traceback.format_exc()[-600:]}
        failed = result.get("error") or result["breaches"]
        if not self.options.keep and not (failed and self.name in PACED_MIXES):
            suspect = failed or result["leads"] or result["own"]
            for part in ["run", "twin", "diaries", "first-diaries"] if suspect else [""]:
                shutil.rmtree(self.folder / part, ignore_errors=True)
        vehicle = Vehicle(self.file)
        features = ["stock" if vehicle.stock else "fd" if "data_bitrate" in self.file else "classic"]
        features += ["link"] * bool(vehicle.link_mbit_s) + ["gateways"] * bool(vehicle.segments)
        features += ["sends"] * bool(self.flown["sends"])
        features += ["state"] * bool(vehicle.state)
        features += ["age"] * bool(self.flown["age_s"])
        features += ["retention"] * vehicle.retention + ["unproved"] * (not self.flown["proved"])
        return {
            "seed": self.seed,
            "mix": self.name,
            "vehicle": self.file["name"],
            "features": features,
            "cpu_s": round(sum(os.times()[:4]) - began, 1),
        } | result


def work(options: argparse.Namespace, worker: int) -> None:
    until = time.monotonic() + 60 * options.minutes
    for seed in range(options.seed + worker, options.seed + options.seeds, options.workers):
        if time.monotonic() < until:
            os.write(1, json.dumps(Trial(options, seed).run()).encode() + b"\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=lambda text: Path(text).resolve(), help="a built one")
    parser.add_argument("work", type=lambda text: Path(text).resolve(), help="keeps failed runs' inputs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=100_000)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--mixes", nargs="+", choices=MIXES, default=list(MIXES), metavar="MIX")
    parser.add_argument("--buses", nargs="+", default=["classic", "classic", "fd", "fd", "stock"])
    parser.add_argument("--link", type=float, default=1, help="multiplies the chance of a cross-link")
    parser.add_argument("--segments", type=float, default=1, help="and of gateways")
    parser.add_argument("--sends", type=float, default=1, help="and of a scenario's sends")
    parser.add_argument("--states", type=float, default=1, help="and of a replicated state")
    parser.add_argument("--first-port", type=int, default=11800, help="each worker takes two of 127.0.0.1")
    parser.add_argument("--most-cores", type=int, default=4, help="of a run: 1 is best on a busy machine")
    parser.add_argument("--keep", action="store_true", help="keep every run's folder")
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    use_checkout(options.checkout)
    build_recorders(options.work)
    with ProcessPoolExecutor(options.workers) as pool:
        list(pool.map(partial(work, options), range(options.workers)))


if __name__ == "__main__":
    main()

"""Runs one case with real processes and judges what came out."""

import json
import os
import signal
import subprocess
import time
import tomllib
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import cases
from broad_scripts import BroadScript
from history import Finding, History, Line, Vehicle
from judge import KESTREL, ROOT, broken_by_summary, judge_folder, kestrel
from reports import check_analysis, check_diary, check_summary
from script import frame_bits

HERE = Path(__file__).resolve().parent


class Case(NamedTuple):
    vehicle: str  # "hot", "long", a shape in cases.py, or a file in vehicles/
    script: str
    seed: int
    bus_time: bool = False  # the recorder reads the synchronised clock, and not a pulse

    def __str__(self) -> str:
        return f"{self.vehicle}.{self.script}.{self.seed}"


class Result(NamedTuple):
    findings: list[Finding]
    counts: Counter[str]
    own_verdict: set[str]  # the promises that Kestrel's own checker calls broken


def load_vehicle(case: Case, folder: Path) -> Line:
    if case.vehicle == "hot":
        vehicle = cases.make_hot_vehicle(case.seed)
    elif case.vehicle == "long":
        vehicle = cases.make_long_vehicle(case.seed)
    elif case.vehicle in cases.SHAPES:
        vehicle = cases.make_vehicle(case.vehicle)
    else:
        vehicle = tomllib.loads((ROOT / f"vehicles/{case.vehicle}.toml").read_text())
    if case.script == "unguarded_babblers":
        vehicle["hardware"] = vehicle.get("hardware", {}) | {"guardian": False}
    if case.script == "absences":
        if not case.bus_time:  # then the diary's times must be the history's exactly
            vehicle["hardware"] = vehicle.get("hardware", {}) | {"time_source": "pulse"}
        program = [
            "/usr/bin/python3",
            str(HERE / "recorder.py"),
            str(folder / "diary"),
            "recorder.clock",
            "20",
        ]
        vehicle["node"].append({"name": "recorder", "role": "unit", "program": program})
        stream = {"name": "recorder.clock", "sender": "recorder", "class": "control", "bytes": 8}
        vehicle["stream"].append(stream | {"period_ms": 20, "min_gap_ms": 1})
    return vehicle


def send_signals(vehicle: Vehicle, out: Path, run: subprocess.Popen[bytes]) -> list[tuple[str, str]]:
    """Stops, continues and kills the run's own nodes, and returns the fault lines that this must leave."""

    def wait_until(seconds: float) -> Line:
        while run.poll() is None:
            answer = kestrel("status", out, "--json")
            if answer.returncode == 0 and (status := json.loads(answer.stdout))["time_s"] >= seconds:
                return dict(status)
            time.sleep(0.01)
        raise RuntimeError("the run ended before its signals were sent")

    leader = wait_until(0.2)["leader"]
    pids = json.loads((out / "pids.json").read_text())
    if set(pids) != vehicle.nodes | {"bus"} or len(set(pids.values())) != len(pids):
        raise RuntimeError("pids.json lacks a process of its own for the bus and each node")
    unit = min(vehicle.nodes - vehicle.computers or vehicle.nodes - {leader})
    for node in (leader, unit):
        os.kill(pids[node], signal.SIGSTOP)
        wait_until(wait_until(0)["time_s"] + 0.15)
        os.kill(pids[node], signal.SIGCONT)
        status = wait_until(wait_until(0)["time_s"] + 0.2)
    for node in (status["leader"], unit):
        os.kill(pids[node], signal.SIGKILL)
        wait_until(wait_until(0)["time_s"] + 0.1)
    return [("pause", leader), ("pause", unit), ("crash", status["leader"]), ("crash", unit)]


def silenced_share(history: History, killed: list[str]) -> float:
    """Of the run's declared traffic, what these nodes would have sent after their deaths."""
    whole = silenced = 0.0
    for stream in history.vehicle.streams.values():
        rate = stream.get("burst", 1) * frame_bits(stream["bytes"]) / stream["period_ms"]
        whole += rate * history.end
        if stream["sender"] in killed:
            silenced += rate * max(0, history.end - history.next_crash(stream["sender"], 0))
    return silenced / whole


def fly(case: Case, file: Path, *options: str) -> tuple[int, list[tuple[str, str]]]:
    """Runs the scenario beside this vehicle file. Returns the exit status, and the signals that were sent."""
    folder, signalled = file.parent, case.script == "signals"
    command = [str(KESTREL), "run", str(file), "scenario.toml", "--out", "out", *options]
    command += ["--realtime", "--duration", "4"] if signalled else []
    environment = os.environ | {"PYTHONPATH": str(KESTREL.parent / "python")}
    vehicle = Vehicle(tomllib.loads(file.read_text()))
    with (folder / "output").open("w") as output:
        run = subprocess.Popen(command, cwd=folder, env=environment, stdout=output, stderr=output)
        try:
            sent = send_signals(vehicle, folder / "out", run) if signalled else []
            status = run.wait(150)
        finally:
            run.kill()
    if status not in (0, 1):
        raise RuntimeError(f"{case}: exit status {status}: {(folder / 'output').read_text()[-400:]}")
    return status, sent


def check_resume(history: History, changed: Line) -> None:
    """The judge excuses a node that does not restart, so the right ones must have."""
    resumed = next(f["t"] for f in history.faults if f["kind"] == "resume" and "node" not in f)
    started = {f["node"] for f in history.faults if (f["kind"], f["t"]) == ("restart", resumed)}
    if wrong := started ^ Vehicle(changed).nodes:
        history.flag("Interface", "resume", f"{sorted(wrong)} differ from the new vehicle file")


def check_signals(history: History, sent: list[tuple[str, str]]) -> None:
    recorded = {(fault["kind"], fault.get("node")) for fault in history.faults}
    for fault in (fault for fault in sent if fault not in recorded):
        history.flag("Interface", "signal-unrecorded", str(fault))


def run_case(case: Case, folder: Path) -> Result:
    folder.mkdir(parents=True)
    document, out, files = load_vehicle(case, folder), folder / "out", [folder / "vehicle.toml"]
    files[0].write_text(cases.to_toml(document))
    (folder / "scenario.toml").write_text(
        cases.to_toml(cases.make_scenario(document, case.script, case.seed))
    )
    status, sent = fly(case, files[0])
    if case.script == "resumes":
        files.append(folder / "changed.toml")
        files[1].write_text(cases.to_toml(cases.changed_vehicle(document, case.seed)))
        status, _ = fly(case, files[1], "--resume")

    verdict = judge_folder(out, *files)
    history, summary = verdict.history, json.loads((out / "summary.json").read_text())
    check_summary(verdict, summary, status)
    killed = [node for kind, node in sent if kind == "crash"]
    full_load = 0.5 * (1 - silenced_share(history, killed))
    if cases.SCRIPTS[case.script] is BroadScript and max(summary["bus_load"].values()) <= full_load:
        history.flag("Interface", "summary", f"bus_load {summary['bus_load']} is not a full load")
    if case.script == "resumes":
        check_resume(history, tomllib.loads(files[1].read_text()))
    else:
        check_analysis(verdict, json.loads(kestrel("analyze", files[0], "--json").stdout))
    if kestrel("check", out).returncode != status:
        history.flag("Interface", "check", "`check` and `run` disagree")
    check_signals(history, sent)

    counts = Counter(fault["kind"] for fault in history.faults)
    counts["messages"] = len(history.messages)
    counts["deliveries"] = sum(len(stint.got) for stint in history.all_stints)
    counts["messages owed a deadline"] = verdict.held_to_deadline()
    counts.update(f"runs that judged {promise}" for promise in verdict.judged())
    if case.script == "absences":
        diary = [json.loads(line) for line in (folder / "diary").read_text().splitlines()]
        counts["fetched"] = check_diary(verdict, diary)
    return Result(history.findings, counts, broken_by_summary(summary))

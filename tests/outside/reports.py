"""Compares what else a run reports with its history: the summary, the analysis and a program's own diary."""

import json
from collections import Counter, defaultdict

from bound import LONGEST_ATTEMPT_BITS
from history import Entry, Line, Vehicle
from judge import Verdict
from membership import slowest_crash_removal


def slowest_deliveries(verdict: Verdict) -> tuple[dict[str, int], dict[str, int]]:
    """By stream: of all deliveries, and of those to a correct node from a sender that was not held up."""
    history, health = verdict.history, verdict.bound.health
    anywhere: dict[str, int] = defaultdict(int)
    between_correct: dict[str, int] = defaultdict(int)
    for stint in history.all_stints:
        for t, delivery in zip(stint.times, stint.got):
            if (m := history.message_at.get(delivery.pos)) and t - m.t > between_correct[m.stream]:
                anywhere[m.stream] = max(anywhere[m.stream], t - m.t)
                hindrances = health.incorrect[stint.node], health.paused[m.node], health.cut_off[m.node]
                if not any(spans.touches(m.t, t) for spans in hindrances):
                    between_correct[m.stream] = t - m.t
    return anywhere, between_correct


def check_summary(verdict: Verdict, summary: Line, status: int) -> None:
    history = verdict.history

    def wrong(text: str) -> None:
        history.flag("Interface", "summary", text)

    late = {delivery.pos for stint in history.all_stints for delivery in stint.got if delivery.late}
    flagged = len(late & history.message_at.keys())
    outcomes = Counter(message.outcome for message in history.messages.values())
    expected = {"submitted": len(history.messages), "accepted": outcomes["accept"], "late": flagged}
    expected |= {
        "refused": outcomes["refuse"],
        "group_restarts": sum(hole.is_restart for hole in history.holes()),
        "exclusions": len(history.exclusions),
        "misled": sum(fault["kind"] == "misled" for fault in history.faults),
    }
    for key, value in expected.items():
        if summary[key] != value:
            wrong(f"{key} is {summary[key]}, and {value} in the history")
    if status != int(summary["violations"] > 0):
        history.flag("Interface", "exit-status", f"{status} with {summary['violations']} violations")
    loads = [summary["bus_load"][bus] for bus in "ab"]
    simulated_us = round(summary["simulated_s"] * 1e6)
    # The busier bus is half full, unless crashes silenced so many senders that less than that was delivered.
    unstuffed_bits = sum(47 + 4 * len(message.data) for message in history.message_at.values())
    least = min(0.5, unstuffed_bits * history.vehicle.bit_us / simulated_us)
    if not (least < max(loads) <= 1 and summary["wall_s"] > 0 and simulated_us >= history.end):
        wrong(f"bus_load {loads}, or a time, is implausible")
    if verdict.held_to_deadline() == len(history.messages) and summary["share_judged"] < 0.99:
        wrong(f"share_judged is {summary['share_judged']}, but every message had a deadline")
    if set(summary["max_latency_us"]) != history.vehicle.classes:
        wrong("max_latency_us does not have exactly the vehicle's classes")
    anywhere, between_correct = slowest_deliveries(verdict)
    for key, times in (
        ("max_latency_anywhere_us", anywhere),
        ("max_latency_us", between_correct),
        ("max_latency_us", verdict.slowest_us),
        ("max_latency_within_bound_us", verdict.slowest_us),
    ):
        for stream, took in times.items():
            if took > summary[key].get(history.vehicle.streams[stream]["class"], 0) + 1:
                wrong(f"{key} is under the {took} us that {stream} took")
    removal = slowest_crash_removal(history, verdict.bound)
    if summary["max_removal_us"] + 1 < removal:
        wrong(f"max_removal_us is under the {removal} us of one crash")


def check_analysis(verdict: Verdict, analysis: Line) -> None:
    for stream in analysis["streams"]:
        took = verdict.slowest_us.get(stream["name"], 0)
        if stream["worst_us"] is not None and took > stream["worst_us"]:
            text = f"{stream['name']} took {took} us, proved {stream['worst_us']}"
            verdict.history.flag("Interface", "analysis-exceeded", text)


def same_line(vehicle: Vehicle, noted: Line, told: Line) -> bool:
    """A program reads vehicle time. Without a pulse that starts up to a frame from bus time, and drifts."""
    t = told.get("t", 0)
    apart_us = LONGEST_ATTEMPT_BITS * vehicle.bit_us + t * vehicle.clock_ppm / 1e6
    slack_us = 0 if vehicle.has_pulse else apart_us
    return noted | {"t": t} == told | {"t": t} and abs(noted.get("t", 0) - t) <= slack_us


def check_diary(verdict: Verdict, diary: list[Line]) -> int:
    """Compares the recorder's own notes with the history and the log. Returns how much it fetched."""
    flag = verdict.history.flag
    told = [json.loads(line) for line in verdict.lines if '"node":"recorder","life"' in line]
    own = ("missed", "fetched", "replayed")
    noted = [line | {"node": "recorder"} for line in diary if line["ev"] not in own]
    for ours, theirs in zip(noted + [{}], told + [{}]):
        if not same_line(verdict.history.vehicle, ours, theirs):
            flag("Interface", "history-differs", f"the application saw {ours}, the history has {theirs}")
            break
    fetched = {line["pos"]: Entry.of(line) for line in diary if line["ev"] == "fetched"}
    logged = {line["pos"]: Entry.of(line) for line in verdict.log}
    for pos in (pos for pos, entry in fetched.items() if logged.get(pos) != entry):
        flag("Agreement", "fetched-differs", f"position {pos}")
    for first, end in (line["range"] for line in diary if line["ev"] == "missed"):
        if lacking := [pos for pos in logged if first <= pos < end and pos not in fetched]:
            flag("Recovery", "replay", f"{len(lacking)} of {first}..{end} unfetched, from {lacking[0]}")
    if not fetched:
        flag("Recovery", "replay", "nothing was fetched")
    return len(fetched)

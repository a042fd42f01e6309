"""How often and how badly a run broke each check, which is what a known failure pins."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from judge import failed_by_summary, kestrel

# The count of the promise's breaches, the worst times in microseconds, and the words of the first breach.
Pin = dict[str, Any]
Failures = dict[str, Pin]  # by "promise/check"


def events(folder: Path, *kinds: str) -> Iterator[dict[str, Any]]:
    return map(json.loads, kestrel("history", folder, "--event", ",".join(kinds)).stdout.splitlines())


def slowest_accept(folder: Path) -> int:
    """From a message's submit."""
    submitted, slowest = {}, 0
    for event in events(folder, "submit", "accept"):
        message = event["stream"], event["life"], event["n"]
        if event["ev"] == "submit":
            submitted[message] = event["t"]
        else:
            slowest = max(slowest, event["t"] - submitted[message])
    return round(slowest)


def longest_absence(folder: Path, end_us: float) -> int:
    """From a node's restart or exclusion to its next view. A crash ends the wait, as the run's end does."""
    since: dict[str, float] = {}
    longest = 0.0
    for event in events(folder, "view", "excluded", "fault"):
        kind = event.get("kind", event["ev"])
        if kind in ("restart", "excluded"):
            since.setdefault(event["node"], event["t"])
        elif kind in ("view", "crash") and event.get("node") in since:
            longest = max(longest, event["t"] - since.pop(event["node"]))
    return round(max([longest, *(end_us - start for start in since.values())]))


def worst_times(check: str, summary: dict[str, Any], folder: Path) -> dict[str, int]:
    match check.partition("/")[2]:
        case "deadline" | "flagged-late" | "refused":
            classes = summary["latency_us"].items()
            return {name: times["max"] for name, times in classes if times["max"] > times["deadline"]}
        case "removal-time":
            return {"removal": summary["max_removal_us"]}
        case "accept-time":
            return {"accept": slowest_accept(folder)}
        case "rejoin-time":
            return {"absence": longest_absence(folder, summary["simulated_s"] * 1e6)}
    return {}


def failures_in(folder: Path) -> Failures:
    """Of the run in that folder, by Kestrel's own checker."""
    summary = json.loads((folder / "summary.json").read_text())
    counts = {name: promise["breaches"] for name, promise in summary["promises"].items()}
    return {
        check: pin(first, counts.get(check.partition("/")[0], 1), **worst_times(check, summary, folder))
        for check, first in failed_by_summary(summary).items()
    }


def pin(first: str, breaches: int = 1, /, **worst_us: int) -> Pin:
    return {"breaches": breaches, "worst_us": worst_us, "first": first}


def over_tries(tries: list[Failures]) -> Failures:
    """Of one input that was tried many times. The count is of the tries that fail each check."""
    merged: Failures = {}
    for check, one in (pair for failures in tries for pair in failures.items()):
        total = merged.setdefault(check, pin(one["first"], 0))
        total["breaches"] += 1
        for name, time in one["worst_us"].items():
            total["worst_us"][name] = max(time, total["worst_us"].get(name, 0))
    return merged


def over_limit(name: str, value: int, most: int) -> Failures:
    """For a test's own limit. The figure is a count if `most` is 0, or else a time in µs."""
    if value <= most:
        return {}
    first = f"{value}, where {most} is the most"
    return {f"limit/{name}": pin(first, **{name: value}) if most else pin(first, value)}

"""Holds `kestrel check` and the outside checker against each other, so that neither passes by default.

A run is judged again as if its vehicle had promised more. Its many breaches then try every excuse.
"""

import json
from pathlib import Path

import cases
from history import Line, Vehicle
from judge import SAME_CHECK, Verdict, kestrel

DEADLINE_SHARE = 0.3
REMOVAL_SHARE = 0.5
# Which of the two comes first may turn on a microsecond.
ALIKE = SAME_CHECK | {"correct-excluded": "correct-removed"}


def tightened(vehicle: Line) -> Line:
    classes = {name: round(ms * DEADLINE_SHARE, 3) for name, ms in vehicle["classes"].items()}
    bound = vehicle["bound"] | {"removal_ms": vehicle["bound"].get("removal_ms", 20) * REMOVAL_SHARE}
    return vehicle | {"classes": classes, "bound": bound}


def both_verdicts(folder: Path, vehicle: Line) -> tuple[Line, Line]:
    """For each checker, the checks that failed and the number of messages that broke Timeliness."""
    history, tight = folder / "history.jsonl", folder / "tightened.toml"
    history.write_text(kestrel("history", folder).stdout)
    tight.write_text(cases.to_toml(tightened(vehicle)))
    promises = json.loads(kestrel("check", "--history", history, "--vehicle", tight, "--json").stdout)[
        "promises"
    ]
    own = {
        (name.replace("_", " ").capitalize(), ALIKE.get(breach["check"], breach["check"]))
        for name, promise in promises.items()
        for breach in promise["first"]
    }

    log = [json.loads(line) for line in kestrel("log", folder).stdout.splitlines()]
    findings = Verdict(Vehicle(tightened(vehicle)), history.read_text().splitlines(), log).findings
    # `kestrel check` is given no disks here.
    findings = [finding for finding in findings if finding.check not in ("lost", "log-hole")]
    named = [(f.promise, ALIKE.get(f.check, f.check), f.text) for f in findings]
    untimely = {(check, text.partition(")")[0]) for promise, check, text in named if promise == "Timeliness"}
    return (
        {"checks": own, "untimely": promises["timeliness"]["breaches"]},
        {"checks": {finding[:2] for finding in named}, "untimely": len(untimely)},
    )

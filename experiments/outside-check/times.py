"""Deadlines, removals and rejoins. They are judged only where a run is plainly within the bound."""

from bisect import bisect_right
from collections import defaultdict

from diaries import Clients
from record import NEVER, Record


class Calm:
    """Up to f crashes, light noise and any fault of the cross-link or a segment leave a run calm."""

    def __init__(self, record: Record) -> None:
        vehicle, rough = record.vehicle, []
        down: dict[str, list[list[float]]] = defaultdict(list)
        for fault in record.faults:
            kind, t = fault["kind"], fault["t"]
            if kind == "crash":
                down[fault["node"]].append([t, NEVER])
            elif kind == "restart" and fault.get("node") in down:
                last = down[fault["node"]][-1]
                last[1] = min(last[1], t + vehicle.rejoin)
            elif kind == "scarce":
                rough.append((t, t + 2 * (fault["until"] - t)))
            elif kind in ("burst", "power_cycle", "misled", "garbled", "restart", "disk_corrupt"):
                rough.append((t, fault.get("until", t)))
            elif kind not in ("last_bit", "flip") and fault.get("frame_error_rate", 1) > 0.001:
                rough.append((t, fault.get("until", NEVER)))
        absences = [absence for its in down.values() for absence in its]
        for t, _ in absences:
            ends = [until for began, until in absences if began <= t < until]
            if len(ends) > vehicle.crashes:
                rough.append((t, max(ends)))
        rough += [
            (a, b) for a, b in zip(record.omissions, record.omissions[vehicle.omissions :]) if b - a <= 10_000
        ]
        self.starts: list[float] = []
        self.ends: list[float] = []
        for began, until in sorted(rough):
            self.starts.append(began)
            self.ends.append(max([until + vehicle.recovery, *self.ends[-1:]]))

    def __call__(self, began: float, until: float) -> bool:
        count = bisect_right(self.starts, until)
        return not count or self.ends[count - 1] < began


def judge_deadlines(record: Record, calm: Calm) -> None:
    vehicle, findings = record.vehicle, record.findings
    for submit in record.submits.values():
        if submit.stream not in vehicle.streams or vehicle.has_style(submit.node, "wild", "react"):
            continue
        deadline, outcome = vehicle.deadline[submit.stream], submit.outcome
        if submit.position is not None and calm(submit.t, submit.t + deadline + vehicle.accept):
            findings.tested("timeliness")
            findings.counts["timed messages"] += 1
            delivered = record.last_at[submit.position]
            if delivered - submit.t > deadline or submit.position in record.flagged_by:
                findings.breach("timeliness/late", f"{submit} took {delivered - submit.t} us of {deadline}")
            if outcome.get("ev") == "accept" and outcome["t"] - delivered > vehicle.accept:
                findings.breach("timeliness/accept-time", f"{submit} waited {outcome['t'] - delivered} us")
        elif outcome.get("reason", "not_member") != "not_member" and calm(submit.t, outcome["t"]):
            findings.breach("timeliness/refused", f"{submit}: {outcome['reason']}")


def judge_removal(record: Record, node: str, t: int) -> None:
    due = t + record.vehicle.removal
    record.findings.tested("membership")
    for other in record.memberships:
        if other.began <= t and other.ended > due and other.node != node:
            views = record.views[other.node]
            since = [members for at, members in views if at <= t][-1:] + [
                m for at, m in views if t < at <= due
            ]
            if all(node in members for members in since):
                return record.findings.breach("membership/removal-time", f"{node}, crashed at {t}")


def judge_views(record: Record, calm: Calm) -> None:
    vehicle, findings = record.vehicle, record.findings
    for node, times in record.exclusions.items():
        for t in times:
            if calm(t, t):
                findings.breach("membership/correct-excluded", f"{node} at {t}")
    for t in record.restarts():
        if calm(t - 300_000, t):
            findings.breach("order/needless-restart", f"at {t}")
    starts = [(fault.get("node"), fault["t"]) for fault in record.faults if fault["kind"] == "restart"]
    for node, times in record.crashes.items():
        for t in times:
            due = t + vehicle.removal
            if (
                calm(t, due)
                and due < record.end
                and not any(n == node and t <= at <= due for n, at in starts)
            ):
                judge_removal(record, node, t)
    for starter, t in starts:
        due = t + vehicle.rejoin
        if (
            starter
            and calm(t, due)
            and due < record.end
            and not any(t <= c <= due for c in record.crashes[starter])
        ):
            findings.tested("recovery")
            if not any(t <= at <= due for at, _ in record.views[starter]):
                findings.breach("recovery/rejoin-time", f"{starter}, started at {t}")


def judge_ending(record: Record, clients: Clients) -> None:
    """However rough a run was, well after its last fault every running node is a member and is served."""
    vehicle, findings, quiet = record.vehicle, record.findings, record.quiet_from()
    kinds = ("crash", "restart", "leave", "wrong_plan")
    last = {fault.get("node"): fault["kind"] for fault in record.faults if fault["kind"] in kinds}
    running = [node for node in vehicle.nodes if last.get(node, "restart") == "restart"]
    missing = len(set(vehicle.computers) - set(running))
    blank = (
        len({fault.get("node") for fault in record.faults if fault.get("disk") == "empty"}) if missing else 0
    )
    if record.end - quiet < vehicle.recovery or 2 * (missing + blank) >= len(vehicle.computers):
        return
    findings.tested("recovery")
    for node in running:
        if not record.is_member(node):
            findings.breach("recovery/never-rejoins", f"{node}, though the last fault ended at {quiet}")
        elif client := clients.lives.get((node, record.latest[node].life)):
            if client.fetch and record.end - max(client.fetch.heard_us, quiet) > 1_500_000:
                findings.lead("fetches/stands-still", f"{client.fetch} at {record.end}")
            settled = record.end - max(record.omissions, default=0) > 300_000
            if settled and len(record.views[node][-1][1]) > 1 and client.working["0"] == "0":
                findings.breach("calls/bus-health", f"{node} still takes bus a for failed")


def judge(record: Record, clients: Clients, proved: bool) -> None:
    """`proved`: the vehicle keeps its deadlines when nothing fails."""
    if not record.vehicle.hardware.get("monitor", True):
        return
    judge_ending(record, clients)
    if proved:
        calm = Calm(record)
        judge_deadlines(record, calm)
        judge_views(record, calm)
        if any(calm(fault["t"], fault["t"]) for fault in record.link_faults):
            record.findings.counts["runs timed beside a failed link"] += 1

"""What is promised about replaced disks: when a message may be called scarce, and when a disk is whole."""

from collections.abc import Callable

from history import Entry, History, Line
from spans import MS
from standing import Standing

DISK_FAULTS = ("disk_full", "sync_fail", "disk_corrupt")
# Over any allowance for a rejoin or a restart, in bit times.
ALLOWANCES = 60_000


def replaced_by(fault: Line) -> list[str]:
    if fault.get("disk", "kept") == "kept":
        return []
    return [fault["node"]] if "node" in fault else fault.get("nodes", [])


def check_scarce_lines(history: History) -> None:
    """They excuse deadlines, so each must end, and must follow a disk fault."""
    faulted = False
    for fault in history.faults:
        faulted |= fault["kind"] in DISK_FAULTS or bool(replaced_by(fault))
        if fault["kind"] == "scarce" and not (faulted and "until" in fault):
            history.flag("Timeliness", "unfounded-scarce", f"the stretch from {fault['t']}")


def plain_bits(size: int) -> float:
    """With a stuff bit for every sixteen, which is more than random payloads have."""
    return (47 * max(1, -(-size // 8)) + 8 * size) * 17 / 16


def check_refills(
    history: History, standing: Standing, spare: float, disk_of: Callable[[str], list[Line]]
) -> None:
    """A disk shows only what it holds at the end, so the run must last long enough after its faults.

    `spare` is the share of the bus that messages and their overhead leave.
    """
    vehicle, health = history.vehicle, standing.health
    replaced = {node for fault in history.faults for node in replaced_by(fault)} & vehicle.computers
    if not replaced or spare <= 0 or history.end in standing.bound.stalled:
        return
    edges = (
        fault.get(key, 0) for fault in history.faults if fault["kind"] != "scarce" for key in ("t", "until")
    )
    calm = max(t for t in edges if t <= history.end)
    accepted = [m for m in history.messages.values() if m.outcome == "accept" and m.told <= calm]
    bits = ALLOWANCES + sum(plain_bits(len(m.data) // 2) for m in accepted)
    if history.end < calm + 1000 * MS + 1.25 * bits * vehicle.bit_us / spare:
        return
    running = [node for node in vehicle.computers if history.end not in health.incorrect[node]]
    disks = {node: {line["pos"]: Entry.of(line) for line in disk_of(node)} for node in running}
    retained = (m for m in accepted if history.end - m.t <= vehicle.retention_us)
    owed = [m for m in retained if any(m.pos in disk for disk in disks.values())]
    for node in sorted(replaced & disks.keys()):
        lacking = [m for m in owed if disks[node].get(m.pos) != m.entry]
        if lacking and history.end not in health.bad_disk[node] | health.leaving[node]:
            history.flag("Recovery", "refill-time", f"the disk of {node} still lacks {lacking[0]}")

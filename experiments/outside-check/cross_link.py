"""A replaced disk must be whole in the time that the cross-link promises, or else by the buses."""

import shutil
import tempfile
from pathlib import Path

from record import NEVER, Entry, Record, read_log


def disk_alone(kestrel: Path, run: Path, disk: Path) -> dict[int, Entry]:
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder, "run")
        shutil.copytree(run, copy, ignore=shutil.ignore_patterns("disks", "*.sock", "earlier"))
        shutil.copytree(disk, copy / "disks" / disk.name)
        return read_log(kestrel, copy)[0]


def time_on_the_buses(log: dict[int, Entry], slowness: float, spare: float) -> float:
    """Generous: plain classic frames with a stuff bit in every eight."""
    sizes = (len(body) // 2 if stream else 8 for stream, body in log.values())
    bits = 60_000 + sum(47 * max(1, -(-size // 8)) + 8 * size for size in sizes) * 9 / 8
    return 1_000_000 + 1.25 * bits * slowness / spare if spare > 0 else NEVER


def judge(record: Record, kestrel: Path, run: Path, log: dict[int, Entry], spare: float) -> None:
    """A disk shows only what it holds at the end. So a scenario that wants an exact time ends by
    switching every computer off at once, which also loses what they have not synced."""
    vehicle, findings, faults = record.vehicle, record.findings, record.faults
    halts = {max(record.crashes[node], default=0) for node in vehicle.computers if not record.is_member(node)}
    halted = len(halts) == 1 and not any(map(record.is_member, vehicle.computers))
    if not vehicle.link_mbit_s or (halts and not halted):
        return
    end = min(halts, default=record.end)
    faults = [
        f for f in faults if f["t"] < end and f["kind"] != "scarce" and f.get("frame_error_rate", 1) > 0.001
    ]
    lost = [fault for fault in faults if fault.get("disk", "kept") != "kept"]
    replaced = {node for fault in lost for node in fault.get("nodes", [fault.get("node")])} & {
        *vehicle.computers
    }
    if not replaced:
        return
    quiet = max(fault.get("until", fault["t"]) for fault in faults)
    link_works_from = max([quiet] + [fault.get("until", NEVER) for fault in record.link_faults])
    disks = {node: run / f"disks/node-{vehicle.nodes.index(node):02}" for node in vehicle.computers}
    size = max(sum(file.stat().st_size for file in disk.glob("*.klog")) for disk in disks.values())
    crossing = 8 * size / vehicle.link_mbit_s
    kept = min(end, vehicle.hardware.get("disk_retention_s", NEVER) * 1_000_000)
    if 4 * crossing <= kept and link_works_from + 1_000_000 + 10 * vehicle.sync + 2 * crossing <= end:
        promise, owed_until = "link-refill", link_works_from
    elif not vehicle.stock and quiet + time_on_the_buses(log, vehicle.slowness, spare) <= end:
        promise, owed_until = "link-fallback", quiet
    else:
        return
    findings.tested(promise)
    owed = [one for one in record.accepted() if one.outcome["t"] <= owed_until and one.t >= end - 0.8 * kept]
    if not vehicle.retention:
        owed = [one for one in record.accepted() if one.outcome["t"] <= owed_until]
    for node in sorted(replaced):
        disk = disk_alone(kestrel, run, disks[node])
        lacking = [one for one in owed if one.position in log and disk.get(one.position) != log[one.position]]
        if lacking:
            text = f"{node} lacks {len(lacking)} of {len(owed)} from {quiet} to {end}, such as {lacking[0]}"
            findings.breach(f"{promise}/not-whole", text)

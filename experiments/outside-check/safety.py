"""The promises that always hold, judged by the history and the disks."""

from bisect import bisect
from collections import defaultdict

from diaries import Clients
from record import NEVER, Entry, Record, Submit, era


def match_lane(record: Record, submits: list[Submit], positions: list[int]) -> None:
    """A stream's deliveries must be a subsequence of its submits, which passes through the accepted ones."""
    breach = record.findings.breach
    pinned = {one.outcome["pos"]: i for i, one in enumerate(submits) if one.outcome.get("ev") == "accept"}
    stops = sorted(pinned)
    if list(pinned) != stops:
        breach("order/stream-order", f"{submits[0].stream} is accepted out of order")
    start = 0
    for position in positions:
        if position in pinned:
            submits[pinned[position]].position, start = position, pinned[position] + 1
            continue
        entry, t, stop = record.delivered[position], record.first_at[position], bisect(stops, position)
        between = range(start, pinned[stops[stop]] if stop < len(stops) else len(submits))
        fitting = [i for i in between if submits[i].data == entry[1] and submits[i].t <= t]
        unrefused = [i for i in fitting if submits[i].outcome.get("ev") != "refuse"]
        if unrefused:
            start = unrefused[0] + 1
            submits[unrefused[0]].position = position if len(fitting) == 1 else None
        elif fitting:
            breach("outcomes/refused-but-delivered", f"{submits[fitting[0]]} at {position}")
        else:
            breach("agreement/unsent-or-twice", f"{entry} at {position}, {t} us")


def judge_log(record: Record, log: dict[int, Entry]) -> None:
    breach = record.findings.breach
    for position, entry in log.items():
        if position not in record.delivered and not entry[0]:
            record.findings.lead("durability/undelivered-view", f"{entry} at {position}")
        elif record.delivered.get(position) != entry:
            breach("agreement/log-differs", f"{entry} at {position}, not {record.delivered.get(position)}")
    last_accepted: dict[int, int] = defaultdict(int)
    for submit in record.accepted():
        position = submit.outcome["pos"]
        last_accepted[era(position)] = max(last_accepted[era(position)], position)
        if record.delivered.get(position) != (submit.stream, submit.data):
            breach("durability/not-delivered", f"{submit} is accepted at {position}")
    # A retention limit drops each disk's oldest entries, and a disk that is down keeps older ones.
    kept_from = record.end - record.vehicle.hardware.get("disk_retention_s", NEVER) * 800_000
    for position, t in record.first_at.items():
        if position <= last_accepted[era(position)] and position not in log and t >= kept_from:
            if last_accepted[era(position)]:
                breach("durability/lost", f"no disk has {position} of {t} us")
    # A node that is paused or cut off as the run ends has not found out that it is no member.
    settled = record.quiet_from() < record.end - 200_000
    for one in record.memberships:
        stays = one.ended == NEVER and one.last < last_accepted[era(one.last)] and settled
        if stays and record.first_at.get(one.last + 1, NEVER) < record.end - 200_000:
            breach("durability/member-stops", f"{one.node} delivers nothing after {one.last}")


def pauses_of(record: Record) -> dict[str, list[tuple[int, int]]]:
    pauses: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for fault in record.faults:
        node = fault.get("node", "")
        if fault["kind"] == "pause":
            pauses[node].append((fault["t"], fault.get("until", NEVER)))
        elif fault["kind"] == "resume":
            pauses[node] = [(t, fault["t"] if until == NEVER else until) for t, until in pauses[node]]
    return pauses


def judge_outcomes(record: Record, clients: Clients) -> None:
    findings, pauses, restarts = record.findings, pauses_of(record), record.restarts()
    for submit in record.submits.values():
        if not submit.outcome:
            client = clients.lives.get((submit.node, submit.life))
            if (client and client.has_left) or all(t < submit.t - 1 for t in record.crashes[submit.node]):
                findings.breach("outcomes/none", str(submit))
        elif submit.outcome["ev"] == "unknown":
            told = submit.outcome["t"]
            if not any(submit.t <= t <= told for t in record.exclusions[submit.node]):
                findings.lead("outcomes/unknown-to-a-member", f"{submit} at {told}")
            elif not record.vehicle.retention and not restarts and told < record.end:
                findings.lead("outcomes/unknown-without-a-restart", f"{submit} at {told}")
        if submit.position in record.last_unflagged:
            t, node = record.last_unflagged[submit.position]
            paused = any(began <= t and submit.t <= until for began, until in pauses[submit.node])
            if t - submit.t > record.vehicle.deadline.get(submit.stream, NEVER) + 1 and not paused:
                findings.breach("outcomes/late-unflagged", f"{submit} reached {node} at {t}")


def compare_with_diaries(record: Record, clients: Clients, signalled: bool) -> None:
    clocks = defaultdict(list)
    for who, client in clients.lives.items():
        given: list[tuple[str, ...]] = []
        for line in client.lines:
            if line[0] == "deliver":
                given.append((line[0], line[2], line[4]))
            elif line[0] in ("excluded", "accept", "refuse", "unknown"):
                given.append((line[0], *line[2:4]))
        recorded = record.callbacks[who]
        # A signal may fall between a callback and its line, and a sleeper may not have read its queue.
        if given != recorded[: len(given)] or (len(recorded) - len(given) > signalled and not client.sleeps):
            pair = next(
                (pair for pair in zip(given, recorded) if pair[0] != pair[1]), (len(given), len(recorded))
            )
            record.findings.breach("record/differs-from-diary", f"{who}: {pair}")
        for line in client.lines[::7]:
            if line[0] == "deliver" and line[5] != "-1" and (seen := record.seen[who].get(int(line[2]))):
                clocks[era(int(line[2])), seen[0] // 500].append(
                    (int(line[1]) / 1000 - seen[0], int(line[5]) / 1000)
                )
    for (_, slot), readings in clocks.items():
        (low, low_error), (high, high_error) = min(readings), max(readings)
        if high - low > max(low_error, high_error) + 2:
            record.findings.breach("clock/error", f"{high - low:.0f} us apart at {slot * 500}")


def judge(record: Record, clients: Clients, signalled: bool) -> None:
    positions = defaultdict(list)
    for position, (stream, _) in sorted(record.delivered.items()):
        if stream:
            positions[stream, record.via.get(position, "")].append(position)
    for lane in positions.keys() | record.lanes.keys():
        match_lane(record, record.lanes[lane], positions[lane])
    judge_log(record, clients.log)
    judge_outcomes(record, clients)
    compare_with_diaries(record, clients, signalled)
    if record.delivered:
        record.findings.tested("agreement", "order", "outcomes")
    if record.findings.counts["accept"]:
        record.findings.tested("durability")

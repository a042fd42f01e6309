"""Judges a pair of gateways end to end: what the cable carried against what the log holds and tells.

It knows nothing of readers, writers, licences or timers. Of the reports it reads only what a program
would: the fates of commands, and the counts of lost readings. A history without reports has told nothing.
"""

from collections import Counter
from typing import Any

Table = dict[str, Any]
FATES = ["written", "dropped", "uncertain"]
GAP, TAKES = 4, 13
LOW = (1 << 30) - 1


def told_by(log: list[Table], gateways: list[str], commands: set[str]) -> tuple[dict[int, str], Counter]:
    """Each command's fate by its position, and the lost readings by gateway and lane."""
    fates: dict[int, str] = {}
    lost: Counter = Counter()
    waiting: list[int] = []
    served, last = False, -1
    for line in log:
        ends = []
        if line["ev"] == "view":
            served = any(one in line["members"] for one in gateways)
            if not served or line["pos"] != last + 1:
                ends = [(pos, "uncertain") for pos in waiting]
        elif line["stream"] in commands:
            waiting.append(line["pos"])
            ends = [] if served else [(line["pos"], "dropped")]
        elif ".report@" in line["stream"]:
            word = int.from_bytes(bytes.fromhex(line["data"]), "little")
            if word & 7 == GAP:
                lost[line["stream"].split("@")[1], word >> 34 & 0x7FF] += word >> 45
            elif word & 15 == TAKES:
                ends = [(pos, "uncertain") for pos in waiting]
            elif word & 7 < len(FATES):
                fate = FATES[word & 7]
                through = line["pos"] - (line["pos"] - (word >> 4) & LOW)
                ends = [(pos, fate) for pos in waiting if pos <= through]
        fates.update(ends)
        waiting, last = [pos for pos in waiting if pos not in fates], line["pos"]
    return fates, lost


def witnessed(history: list[Table], gateway: str, margin: int) -> list[tuple[int, float]]:
    """When it was a member, and then stayed one for long enough to say what it had heard."""
    spans, since, last_seen = [], None, 0
    for line in history:
        mine = line.get("node") == gateway and "segment" not in line
        if mine and line["ev"] == "view" and gateway in line["members"]:
            since = line["t"] if since is None else since
        elif (mine and (line["ev"] == "excluded" or line.get("kind") in ("crash", "leave"))) or (
            line.get("kind") == "power_cycle"
        ):
            spans += [] if since is None else [(since, last_seen - margin)]
            since = None
        if mine and line["ev"] in ("view", "deliver"):
            last_seen = line["t"]
    return spans + ([] if since is None else [(since, float("inf"))])


def is_subsequence(part: list[str], whole: list[str]) -> bool:
    rest = iter(whole)
    return all(one in rest for one in part)


def judge(history: list[Table], vehicle: Table, margin_us: int) -> Counter:
    """Keys that begin with "!" are wrong in any design. The others are prices."""
    found: Counter = Counter()
    gateways = vehicle["segment"][0]["gateways"]
    log = [
        line for _, line in sorted({x["pos"]: x for x in history if x["ev"] in ("deliver", "view")}.items())
    ]
    commands = {stream["name"] for stream in vehicle["stream"] if "to" in stream}
    fates, lost = told_by(log, gateways, commands)
    if not any(".report@" in line.get("stream", "") for line in log):
        fates = {line["pos"]: "untold" for line in log}
    spans = {one: witnessed(history, one, margin_us) for one in gateways}
    babbled = any(x.get("kind") == "babble" and x.get("node") == "wheel" for x in history)
    order = []
    for lane, stream in enumerate(vehicle["stream"]):
        wire: dict[int, Table] = {}
        for line in history:
            if line["ev"] == "frame" and line["frame"].startswith(f"{stream['can_id']:03X}#"):
                # A frame that ends as a link fails has a line for each side.
                one = wire.setdefault(line["t"], {"t": line["t"], "sent": False, "heard": set()})
                one.update(data=line["frame"][4:].lower(), sent=one["sent"] or bool(line["sent_by"]))
                one["heard"] |= set(line["heard_by"])
        entries = [line for line in log if line.get("stream") == stream["name"]]
        frames = list(wire.values())
        if "to" in stream:
            order += judge_commands(found, stream, entries, frames, fates)
        else:
            told = {one: lost[one, lane] for one in gateways}
            judge_readings(found, stream, [x["data"] for x in entries], frames, told, spans, babbled)
    newest = -1
    for _, pos in sorted(order):
        if pos < newest:
            found[
                "command late, told uncertain" if fates.get(pos) == "uncertain" else "!command out of order"
            ] += 1
        newest = max(newest, pos)
    return +found


def judge_commands(found: Counter, stream: Table, entries: list, frames: list, fates: dict) -> list:
    sent = Counter(one["data"] for one in frames if one["sent"])
    got = Counter(one["data"] for one in frames if "wheel" in one["heard"])
    acknowledged = Counter(one["data"] for one in frames)
    told: dict[str, Counter] = {}
    for line in entries:
        told.setdefault(line["data"], Counter())[fates.get(line["pos"], "none")] += 1
    found["!command made up"] += sum(sent[data] for data in sent if data not in told)
    for data, fate in told.items():
        count = fate.total()
        found["!command without outcome"] += fate["none"]
        found["!told written, but was not"] += max(fate["written"] - acknowledged[data], 0)
        if stream["repeat"]:
            found["!told dropped, but written"] += fate["dropped"] == count and acknowledged[data] > 0
            continue
        found["commands"] += count
        twice = max(sent[data] - count + fate["dropped"], 0)
        allowed = min(twice, fate["uncertain"] if stream.get("if_uncertain") != "drop" else 0)
        found["command written twice, told uncertain"] += allowed
        found["!command written twice, or though dropped"] += twice - allowed
        found["!told dropped, but acknowledged"] += fate["dropped"] == count and acknowledged[data] > 0
        if stream.get("if_uncertain") != "drop":
            found["device got a command other than once, with write"] += abs(got[data] - count)
        found["command repeated by CAN's retry"] += max(got[data] - max(sent[data], count), 0)
        found["command acknowledged, device missed it"] += max(min(sent[data], count) - got[data], 0)
        missing = max(count - acknowledged[data], 0)
        found["command not written"] += missing
        found["!command lost silently"] += missing if fate["untold"] else 0
        found["command told uncertain"] += fate["uncertain"]
    written = [one for one in frames if one["sent"]]
    if stream["repeat"]:
        if entries and (not written or written[-1]["data"] != entries[-1]["data"]):
            silent = fates.get(entries[-1]["pos"]) in ("written", "untold")
            found["!set point stale, silently" if silent else "set point stale, told"] += 1
        return []
    place = {line["data"]: line["pos"] for line in entries}
    return [
        (one["t"], place[one["data"]]) for one in written if one["data"] in place and stream["bytes"] == 8
    ]


def judge_readings(
    found: Counter, stream: Table, got: list, frames: list, told: dict, spans: dict, babbled: bool
):
    frames = [one for one in frames if one["heard"] or one["sent"]]
    if not is_subsequence(got, [one["data"] for one in frames]):
        twice = Counter(got) - Counter(one["data"] for one in frames)
        found["!reading doubled" if twice else "!reading out of order"] += 1
    real = [one for one in frames if one["sent"]]
    # The two gateways may count the same frame, so their sum is only an upper bound.
    count = sum(told.values())
    heard = (
        x for x in real if any(a <= x["t"] < b for one in spans if one in x["heard"] for a, b in spans[one])
    )
    untold = max((Counter(one["data"] for one in heard) - Counter(got)).total() - count, 0)
    silent = "!reading thinned silently" if babbled else "!reading lost silently"
    found["!gap told, but too small" if count else silent] += untold
    if not babbled:
        missing = (Counter(one["data"] for one in real) - Counter(got)).total()
        found["readings"] += len(real)
        found["reading not delivered"] += missing
        found["reading lost untold, no witness left"] += missing if not count and not untold else 0
        found["gap told, none lost"] += missing == 0 and count > 0

"""Compares each segment's cable with what the group delivered and the programs were told.

It has none of the gateways' own rules, and follows each frame by its bytes. Frames too short for that are counted.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import pairwise

from diaries import Client, Clients
from record import NEVER, Record
from tables import Table

# The promises give fates and gaps no time. This is far more than a takeover takes.
PATIENCE_US = 1_000_000
DISTINCT_BYTES = 6


class Segment:
    def __init__(self, record: Record, clients: Clients, segment: Table, proved: bool) -> None:
        self.record, self.clients, self.findings, self.vehicle = (
            record,
            clients,
            record.findings,
            record.vehicle,
        )
        self.gateways: list[str] = segment["gateways"]
        self.patience = PATIENCE_US * (2 if self.vehicle.stock else 1) + segment["command_timeout_ms"] * 1000
        lines = [line for line in record.segment_lines if line["segment"] == segment["name"]]
        self.frames: dict[tuple[int, str], list[Table]] = defaultdict(list)
        self.written: dict[int, tuple[Table, list[int]]] = {}
        self.failed_senders: dict[int, list[str]] = {}
        errors = [line for line in lines if line["ev"] == "frame_error"]
        starts = [line["start"] for line in errors]
        for line in lines:
            if line["ev"] == "frame":
                if not line["sent_by"] and errors:
                    self.failed_senders[line["t"]] = errors[bisect_left(starts, line["t"]) - 1]["sent_by"]
                identifier, _, data = line["frame"].partition("#")
                self.frames[int(identifier, 16), data.lower()].append(line)
        faults = [line for line in lines if line["ev"] == "fault"] + record.faults
        kinds = [(fault["kind"], fault.get("node")) for fault in faults if fault["kind"] != "restart"]
        proved = proved and not self.vehicle.shared
        orderly = proved and not any(self.vehicle.has_style(n, "wild", "react") for n in self.vehicle.nodes)
        self.faultless = orderly and not kinds and not record.omissions
        # The other gateway, if the crash of one is the only fault.
        others = [one for one in self.gateways if kinds != [("crash", one)]]
        self.standby = others[0] if orderly and len(self.gateways) == 2 and len(others) == 1 else None
        here = {
            segment["name"],
            *(name for name, its in self.vehicle.devices.items() if its == segment["name"]),
        }
        self.readings = [one for one in self.vehicle.streams.values() if one["sender"] in here]
        self.commands = [one for one in self.vehicle.streams.values() if one.get("to") in here]

    def positions_of(self, stream: Table) -> list[int]:
        return sorted(p for p, entry in self.record.delivered.items() if entry[0] == stream["name"])

    def sharing_its_identifier(self, stream: Table) -> list[tuple[Table, int]]:
        alike = (one for one in self.commands if one["can_id"] == stream["can_id"])
        return [(one, position) for one in alike for position in self.positions_of(one)]

    def frames_of(self, stream: Table, position: int) -> list[Table]:
        return self.frames[stream["can_id"], str(self.record.delivered[position][1])]

    def writes(self, stream: Table, position: int) -> list[int]:
        """When a station took the frame, apart from attempts that the same controller went on to repeat."""
        times: list[int] = []
        failed: list[str] = []
        for line in self.frames_of(stream, position):
            sender = line["sent_by"] or self.failed_senders.get(line["t"], [])
            if times and (sender == failed or line["t"] == times[-1]):
                times.pop()
            times.append(line["t"])
            failed = [] if line["sent_by"] else sender
        return times

    def stays(self, node: str, began: int, until: float) -> bool:
        """Whether it was a member throughout, with a group to report to."""
        spans = (one for one in self.record.memberships if one.node == node)
        until = max([until] + [fault["until"] + self.patience for fault in self.faults_between(began, until)])
        return until <= self.record.end and any(one.began <= began and until <= one.ended for one in spans)

    def faults_between(self, began: int, until: float) -> list[Table]:
        lasting = (fault for fault in self.record.faults if "until" in fault)
        return [fault for fault in lasting if fault["t"] <= until and began <= fault["until"]]

    def judge_writes(self, stream: Table) -> None:
        breach, name, positions = self.findings.breach, stream["name"], self.positions_of(stream)
        payloads = {self.record.delivered[position][1] for _, position in self.sharing_its_identifier(stream)}
        for (identifier, data), lines in self.frames.items():
            if identifier == stream["can_id"] and data not in payloads and lines:
                breach("commands/never-delivered", f"{name} {data} is on the cable at {lines[0]['t']}")
        for position in positions if not stream.get("repeat") else []:
            writes = self.writes(stream, position)
            self.findings.tested("commands")
            if len(writes) > 1 and stream.get("if_uncertain") == "drop":
                breach("commands/written-twice", f"{name} at {position}: {writes}")
            if self.standby and stream.get("if_uncertain") != "drop":
                self.findings.tested("takeover")
                flags = [
                    seen[position][1]
                    for who, seen in self.record.seen.items()
                    if who[0] == self.standby and position in seen
                ]
                if flags == [False] and len(writes) != 1:
                    breach("takeover/lost-or-doubled", f"{name} at {position} is written at {writes}")

    def judge_fate(self, stream: Table, position: int, fate: str) -> None:
        breach, writes = self.findings.breach, self.writes(stream, position)
        what = f"{stream['name']} at {position} of {self.record.first_at[position]} us is {fate}"
        self.findings.tested("fates")
        self.findings.counts["commands " + fate] += 1
        if fate == "written" and writes:
            self.written[position] = stream, writes
        if fate == "written" and not writes:
            breach("fates/written-but-not", what)
        if fate == "written" and len(writes) > 1 and not stream.get("repeat"):
            breach("fates/written-twice", f"{what}: {writes}")
        if fate == "dropped" and writes:
            breach("fates/dropped-but-written", f"{what}: {writes}")
        if fate != "written" and self.faultless:
            breach("fates/without-a-fault", what)

    def judge_sender(self, stream: Table, client: Client) -> None:
        seen = self.record.seen[client.who]
        own = [position for position in self.positions_of(stream) if position in seen]
        told = [(position, fate) for _, name, position, fate in client.fates if name == stream["name"]]
        times = Counter(position for position, _ in told)
        for position, fate in told:
            if times[position] > 1 or self.record.delivered.get(position, ("",))[0] != stream["name"]:
                self.findings.breach(
                    "fates/second-or-unasked", f"{client.who}: {stream['name']} at {position}"
                )
            else:
                self.judge_fate(stream, position, fate)
        for position in own:
            t = seen[position][0]
            if not times[position] and not client.sleeps:
                if self.faultless or self.stays(client.who[0], t, t + self.patience):
                    self.findings.breach(
                        "fates/none", f"{client.who}: {stream['name']} at {position} of {t} us"
                    )

    def judge_order(self) -> None:
        """Among the commands of all senders, and the set point that a device is left with."""
        once = [
            (p, times[0]) for p, (stream, times) in sorted(self.written.items()) if not stream.get("repeat")
        ]
        for (earlier, first), (later, second) in pairwise(once):
            if second < first:
                self.findings.breach("fates/out-of-order", f"{later} at {second}, and {earlier} at {first}")
        for stream in (one for one in self.commands if one.get("repeat")):
            alike = self.sharing_its_identifier(stream)
            newest = max((position for _, position in alike), default=0)
            last = max(((t, p) for one, p in alike for t in self.writes(one, p)), default=(0, newest))
            if newest in self.written and last[1] != newest:
                self.findings.lead("fates/stale-set-point", f"{last[1]} at {last[0]} follows {newest}")

    def judge_readings(self, stream: Table) -> None:
        name, positions = stream["name"], self.positions_of(stream)
        passed = Counter(self.record.delivered[position][1] for position in positions)
        last = 0
        for position in positions:
            self.findings.tested("readings")
            times = sorted(
                {
                    line["t"]
                    for line in self.frames_of(stream, position)
                    if {*line["heard_by"]} & {*self.gateways}
                }
            )
            if passed[self.record.delivered[position][1]] > len(times):
                self.findings.breach("readings/made-up-or-twice", f"{name} at {position}, heard at {times}")
            elif times[-1] < last:
                self.findings.breach("readings/out-of-order", f"{name} at {position}, heard at {times}")
            last = max(last, *times[:1], 0)
        missed = [
            lines
            for (identifier, data), lines in self.frames.items()
            if identifier == stream["can_id"] and data not in passed
        ]
        if self.faultless and missed:
            self.findings.breach("readings/lost-without-a-fault", f"{name} of {missed[0][0]['t']} us")
        owed = [
            lines[0]["t"]
            for lines in missed
            if any(
                self.stays(g, line["t"], line["t"] + self.patience)
                for line in lines
                for g in line["heard_by"]
                if g in self.gateways
            )
        ]
        for client in self.clients.lives.values():
            self.judge_gaps(name, client, owed)

    def judge_gaps(self, name: str, client: Client, owed: list[int]) -> None:
        """From each lost reading on, it must be told of as many as were lost."""
        # A program's clock is not the history's. So a gap is dated by the next delivery that it was given.
        seen = self.record.seen[client.who]
        given = [int(line[2]) for line in client.lines if line[0] == "deliver"] if client.gaps else []
        times = [seen[position][0] if position in seen else NEVER for position in given] + [NEVER]
        gaps = [(times[bisect_right(given, at)], count) for at, its, count in client.gaps if its == name]
        if gaps and self.faultless:
            self.findings.breach("gaps/without-a-fault", f"{client.who}: {name}")
        node, life = client.who
        if client.sleeps or not self.record.is_member(node) or self.record.latest[node].life != life:
            return
        due = sorted(t for t in owed if t >= self.record.latest[node].began)
        self.findings.counts["readings owed a gap"] += len(due)
        for i, lost_at in enumerate(due):
            self.findings.tested("gaps")
            told = sum(count for t, count in gaps if t >= lost_at)
            if told < len(due) - i:
                text = f"{client.who} is told of {told} of {name}, for {len(due) - i}: {due[i : i + 6]}"
                return self.findings.breach("gaps/untold", text)

    def count_commands(self, stream: Table) -> None:
        name, positions = stream["name"], self.positions_of(stream)
        clients = self.clients.lives.values()
        fates = {at: fate for one in clients for _, its, at, fate in one.fates if its == name}
        alike = defaultdict(list)
        for position in positions:
            alike[self.record.delivered[position][1]].append(position)
        for data, group in alike.items():
            self.findings.tested("fates")
            told, writes = Counter(map(fates.get, group)), len(self.writes(stream, group[0]))
            tries = 1 if stream.get("if_uncertain") == "drop" or self.standby else NEVER
            most = told["written"] + tries * (told["uncertain"] + told[None])
            what = f"{name} '{data}' is written {writes} times for {dict(told)}"
            if writes < told["written"] or (writes > most and not stream.get("repeat")):
                self.findings.breach("fates/count", what)
            if self.faultless and told["written"] < len(group):
                self.findings.breach("fates/without-a-fault", what)
            if self.standby and "if_uncertain" not in stream and not stream.get("repeat"):
                if writes < len(group) and not any(map(self.record.flagged_by.get, group)):
                    self.findings.breach("takeover/count", what)

    def count_readings(self, stream: Table) -> None:
        """For a program that is a member throughout, as is a gateway that heard the frame."""
        name, record = stream["name"], self.record
        steady = {one.node for one in record.memberships if one.began < 1000 and one.ended == NEVER}
        lines = [line for (its, _), some in self.frames.items() if its == stream["can_id"] for line in some]
        # A device's retransmission was queued when its first attempt was.
        heard = {line.get("queued") for line in lines if steady & {*self.gateways} & {*line["heard_by"]}}
        passed = len(self.positions_of(stream))
        self.findings.tested("readings")
        if passed > len(lines):
            self.findings.breach("readings/made-up-or-twice", f"{name}: {passed} for {len(lines)} frames")
        for client in self.clients.lives.values():
            if client.who[0] in steady and not client.sleeps and record.quiet_from() < record.end - self.patience:
                told = sum(count for _, its, count in client.gaps if its == name)
                if passed + told < len(heard):
                    say = self.findings.breach if "counter" in stream or self.faultless else self.findings.lead
                    return say("gaps/count", f"{client.who}: {name} has {passed} + {told} of {len(heard)}")


def judge(record: Record, clients: Clients, proved: bool) -> None:
    vehicle = record.vehicle
    for table in vehicle.segments.values():
        segment = Segment(record, clients, table, proved)
        for stream in segment.readings:
            (segment.judge_readings if stream["bytes"] >= DISTINCT_BYTES else segment.count_readings)(stream)
        for stream in segment.commands:
            if stream["bytes"] < DISTINCT_BYTES:
                segment.count_commands(stream)
                continue
            segment.judge_writes(stream)
            for client in clients.lives.values():
                if client.who[0] == stream["sender"]:
                    segment.judge_sender(stream, client)
        segment.judge_order()
    for client in clients.lives.values():
        for _, name, position, _ in client.fates:
            if "to" not in vehicle.streams[name] or vehicle.streams[name]["sender"] != client.who[0]:
                record.findings.breach("fates/second-or-unasked", f"{client.who}: {name} at {position}")

"""Random faults. Each mix names the vehicles that it flies, and the method that draws its faults."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import vehicles
from tables import Draw, Table, Vehicle

CRC_POLYNOMIAL = [0, 1, 5, 7, 8, 11, 12, 15]
EVERY_KIND = (
    "crash crash crash last_bit last_bit burst babble bus_down link_down link_down split bus_off leave "
    "power_cycle majority pause pause swap swap power_swap sync_fail disk_full disk_corrupt surge"
)


def length_of(fault: Table) -> float:
    return fault.get("for_ms", fault.get("restart_after_ms", 0))


class Script:
    """The faults of one run. Times are in milliseconds."""

    def __init__(self, draw: Draw, vehicle: Vehicle, seed: int) -> None:
        self.draw, self.vehicle, self.seed = draw, vehicle, seed
        # No other disk is lost, even after a resume, so that a run stays inside the limit of f.
        self.losable = Draw(seed).sample(vehicle.computers, vehicle.crashes)
        self.span: float = draw.one_of(600, 1200, 2000) * vehicle.slowness**0.5
        self.tail: float = 2500 if vehicle.stock else 1300
        self.faults: list[Table] = []

    def file(self) -> Table:
        plain = bool(self.vehicle.segments) or self.draw.chance(0.75)
        payload = "random" if plain else self.draw.one_of("zeros", "stuffed")
        duration = round((self.span + self.tail) / 1000, 3)
        return {"duration_s": duration, "seed": self.seed, "payload": payload, "fault": self.faults}

    def add(self, kind: str, at: float, **fields: object) -> None:
        self.faults.append({"kind": kind, "at_ms": round(at, 3)} | fields)

    def outlast_faults(self) -> None:
        self.span = max([fault["at_ms"] + length_of(fault) for fault in self.faults] + [100])

    def any_length(self) -> float:
        stretch = 5 if self.vehicle.stock and self.draw.chance(0.4) else 1
        return stretch * self.draw.ms(*self.draw.one_of((0.1, 4), (4, 30), (4, 30), (30, 300)))

    def side(self) -> list[str]:
        return self.draw.sample(self.vehicle.nodes, self.draw.randint(1, len(self.vehicle.nodes) - 1))

    def fault(self, kinds: str, at: float, length: float, node: str | None = None) -> None:
        draw, vehicle = self.draw, self.vehicle
        kind, bus = draw.choice(kinds.split()), draw.one_of("a", "b", "both", "both")
        node = node or draw.choice(draw.one_of(vehicle.nodes, vehicle.computers))
        add, length = partial(self.add, at=at), round(length, 3)
        a_class, lost = {"class": draw.choice([*vehicle.streams.values()])["class"]}, draw.one_of(
            "old", "empty"
        )
        match kind:
            case "crash":
                victim = draw.one_of(node, node, "leader")
                add(kind, node=victim, restart_after_ms=length, mid_frame=draw.chance(0.3))
            case "leave":
                add(kind, node=node, restart_after_ms=length)
            case "majority":
                for one in draw.sample(vehicle.computers, len(vehicle.computers) // 2 + 1):
                    self.add("crash", at + draw.ms(0, 12), node=one, restart_after_ms=length + draw.ms(0, 20))
            case "swap" if self.losable:
                add("crash", node=draw.choice(self.losable), restart_after_ms=length, disk=lost)
            case "power_swap" if self.losable:
                add("power_cycle", for_ms=length, nodes=self.losable, disk=lost)
            case "disk_corrupt" if self.losable:
                add(kind, node=draw.choice(self.losable))
            case "power_cycle":
                add(kind, for_ms=length)
            case "pause":
                add(kind, node=node, for_ms=length)
            case "sync_fail" | "disk_full":
                add(kind, node=draw.choice(vehicle.computers), for_ms=length)
            case "link_down" | "bus_off":
                add(kind, node=node, bus=bus, for_ms=length)
            case "bus_down":
                add(kind, bus=bus, stuck=draw.one_of("recessive", "dominant"), for_ms=length)
            case "split":
                add(kind, bus=bus, side=self.side(), for_ms=length)
            case "noise" | "jam":
                rate = draw.choice([0.02, 0.2, 0.6] if kind == "noise" else [0.7, 0.85, 0.9])
                share = draw.one_of(0, 0.5, 1)
                add("noise", bus=bus, frame_error_rate=rate, last_bit_share=share, for_ms=length)
            case "flip" | "flips":
                every = draw.one_of(7, 11, 37, 90)
                for _ in range(1 if kind == "flip" else 2):
                    bit = draw.one_of(draw.randint(0, 130), draw.randint(0, 30), -draw.randint(1, 12))
                    add("flip", bus=bus, bit=bit, seen_by=self.side(), every_ms=every)
            case "burst":
                add(kind, bus=bus, frames=draw.randint(20, 50))
            case "surge":
                add(kind, factor=draw.one_of(2, 5), for_ms=length, **a_class)
            case "last_bit":
                count = len(self.side())
                add(kind, bus=bus, rejected_by=count, crash_sender=True, restart_after_ms=length, **a_class)
            case "babble":
                own = {"own_frames": True}
                how = draw.one_of({}, own, own | {"newest": True}, own | {"any_recent": True})
                add(kind, node=node, for_ms=length, **how)

    def link_fault(self, at: float, length: float) -> None:
        draw, computers = self.draw, self.vehicle.computers
        side = draw.sample(computers, draw.randrange(len(computers)))
        kind, fields = draw.one_of(
            ("bus_down", {}),
            ("link_down", {"node": draw.choice(computers)}),
            ("split", {"side": side}) if side else ("bus_down", {}),
            ("noise", {"frame_error_rate": draw.one_of(0.001, 0.05, 0.3, 0.7, 0.97)}),
        )
        self.add(kind, at, bus="link", for_ms=round(length, 3), **fields)

    def segment_fault(self, at: float, length: float, segment: Table | None = None) -> None:
        draw, length = self.draw, round(length, 3)
        segment = segment or draw.choice([*self.vehicle.segments.values()])
        gateway, name = draw.choice(segment["gateways"]), segment["name"]
        devices = [device for device, its in self.vehicle.devices.items() if its == name]
        stations = devices + segment["gateways"]
        side = draw.sample(stations, draw.randint(1, len(stations) - 1))
        if draw.chance(0.45):
            return self.fault("crash crash pause pause link_down bus_off babble leave", at, length, gateway)
        kind, fields = draw.one_of(
            *[("link_down", {"segment": name, "node": gateway, "for_ms": length})] * 3,
            ("bus_off", {"segment": name, "node": gateway, "for_ms": length}),
            ("bus_down", {"segment": name, "stuck": draw.one_of("recessive", "dominant"), "for_ms": length}),
            ("split", {"segment": name, "side": side, "for_ms": length}),
            ("burst", {"segment": name, "frames": draw.randint(1, 60)}),
            ("last_bit", {"segment": name, "rejected_by": side}),
            ("noise", {"segment": name, "frame_error_rate": 0.2, "last_bit_share": 0.5, "for_ms": length}),
            ("babble", {"node": draw.choice(devices), "own_frames": draw.chance(0.5), "for_ms": length}),
            ("crash", {"node": draw.choice(devices), "restart_after_ms": length}),
        )
        self.add(kind, at, **fields)

    def instants(self, count: int) -> list[float]:
        """Half of them follow the one before closely, so that faults meet."""
        times = [self.draw.ms(30, self.span)]
        while len(times) < count:
            soon = times[-1] + self.draw.expovariate(1 / self.draw.one_of(3, 20, 60))
            times.append(soon if soon < self.span and self.draw.chance(0.5) else self.draw.ms(30, self.span))
        return times

    def background(self) -> None:
        rate, share = self.draw.one_of(1e-4, 1e-4, 1e-3), self.draw.one_of(0.1, 1.0)
        self.add("noise", 0, bus="both", frame_error_rate=rate, last_bit_share=share)

    def scattered(self, kinds: str = EVERY_KIND) -> None:
        self.background()
        for at in self.instants(self.draw.one_of(2, 4, 8, 16, 30)):
            self.fault(kinds, at, self.any_length())

    def mild(self) -> None:
        """Within the bound, so that times are judged."""
        self.background()
        for i in range(self.draw.randint(1, 3)):
            self.fault("crash crash swap", 100 + 600 * i + self.draw.ms(0, 50), self.any_length())
        self.outlast_faults()

    def lasting(self) -> None:
        kinds = "babble babble pause link_down bus_down bus_off split noise majority sync_fail surge"
        for at in self.instants(self.draw.randint(1, 3)):
            self.fault(kinds, at, self.draw.ms(100, self.draw.one_of(900, 3500)))
        self.outlast_faults()

    def ends(self) -> None:
        """Faults that last into the run's last second, often until unsent messages are refused."""
        self.tail = 0
        for _ in range(self.draw.randint(1, 3)):
            before = min(100, self.draw.expovariate(1 / self.draw.one_of(2, 20)))
            after = self.draw.ms(*self.draw.one_of((0, 900), (735, 760)))
            kinds = "bus_down bus_down babble pause link_down bus_off split noise majority sync_fail leave"
            self.fault(kinds, self.span - before, before + after)

    def flickers(self) -> None:
        """Brief faults of computers, close together."""
        for _ in range(self.draw.one_of(2, 4, 8, 16, 30)):
            at, length = 100 + 100 * self.draw.randrange(3) + self.draw.ms(0, 30), self.draw.ms(0.05, 5)
            kinds = "link_down link_down link_down split pause pause crash last_bit babble bus_off"
            self.fault(kinds, at, length, self.draw.choice(self.vehicle.computers))

    def repeats(self) -> None:
        for at in self.instants(self.draw.randint(1, 3)):
            first, length = len(self.faults), self.any_length()
            self.fault(
                "crash pause link_down babble bus_off bus_down burst sync_fail power_cycle swap", at, length
            )
            gap = length + self.draw.ms(1, self.draw.one_of(10, 80))
            for fault in self.faults[first:]:
                times = (round(at + gap * n, 3) for n in range(1, 40))
                self.faults += [fault | {"at_ms": time} for time in times if time < self.span]

    def gone(self) -> None:
        self.scattered("majority majority crash pause sync_fail link_down")
        for computer in self.losable:
            self.add("crash", self.draw.ms(30, self.span), node=computer, every_ms=40)

    def turns(self) -> None:
        """Every disk is replaced in turn. Kestrel's summary says whether that passed the limit."""
        draw, computers = self.draw, self.vehicle.computers
        for at in self.instants(draw.randint(1, 3)):
            self.fault("crash pause link_down burst last_bit babble", at, self.any_length())
        at, growth = draw.ms(30, 90), draw.one_of(1.3, 1.7, 2.2, 3)
        for computer in draw.sample(computers, len(computers)) * 2:
            if at < 4000:
                disk = draw.one_of("empty", "empty", "old")
                self.add("crash", at, node=computer, restart_after_ms=draw.one_of(1, 10, 40), disk=disk)
            at = at * growth + (600 if self.vehicle.stock else 120)
        self.outlast_faults()

    def slow_turns(self) -> None:
        """Every disk is replaced, with time for its refill, and other faults come close to each swap."""
        draw, computers = self.draw, self.vehicle.computers
        at = draw.ms(400, 4000 if self.vehicle.streams["hot"]["bytes"] > 8 else 900)
        for computer in draw.sample(computers, len(computers)):
            disk = draw.one_of("empty", "empty", "old")
            self.add("crash", at, node=computer, restart_after_ms=draw.one_of(1, 10, 200), disk=disk)
            for _ in range(draw.one_of(0, 1, 3)):
                kinds = "crash power_cycle majority pause link_down sync_fail disk_full"
                soon = at + draw.ms(0, draw.one_of(20, 300))
                self.fault(kinds, soon, self.any_length(), draw.choice(computers))
            at += draw.ms(700, 1800) * (2 if self.vehicle.stock else 1)
        self.outlast_faults()

    def broken_refills(self) -> None:
        """A train of faults begins with each refill."""
        draw = self.draw
        for at in self.instants(draw.one_of(1, 2, 4)):
            self.fault("swap power_swap", at, draw.ms(1, 20))
            gap = draw.ms(3, 40)
            kinds = " ".join(
                draw.sample("crash crash crash link_down pause power_cycle split burst".split(), 2)
            )
            for _ in range(draw.one_of(5, 12, 25)):
                at += gap * draw.uniform(0.5, 1.5)
                self.fault(kinds, at, draw.ms(0.05, gap), draw.choice(self.vehicle.computers))
        self.outlast_faults()

    def mended_refills(self) -> None:
        """However a refill was disturbed, the run then lasts until the disk must be whole."""
        self.span = self.draw.one_of(150, 400, 900)
        self.draw.one_of(self.broken_refills, self.turns, self.noisy_refill, self.stray_entries)()
        self.tail = 2000 + 2 * self.span

    def noisy_refill(self) -> None:
        """Computers miss or misread single frames of a refill, and its sender dies in the middle of one."""
        draw, computers = self.draw, self.vehicle.computers
        at, length = self.span, draw.ms(1, 20)
        self.fault("swap swap power_swap", at, length)
        for _ in range(draw.one_of(3, 10, 30)):
            soon = at + length + draw.ms(0, draw.one_of(30, self.span))
            some = draw.sample(computers, draw.randint(1, len(computers) - 1))
            match draw.randrange(4):
                case 0:
                    again = draw.some(0.3, crash_sender=[True])
                    again |= {"restart_after_ms": draw.ms(1, 30)} if again else {}
                    self.add("last_bit", soon, bus="both", rejected_by=some, **again)
                case 1:
                    first = draw.randint(12, 80)
                    for distance in CRC_POLYNOMIAL:
                        self.add("flip", soon, bit=first + distance, seen_by=self.losable[:1])
                case 2:
                    self.add("link_down", soon, node=some[0], bus="both", for_ms=draw.ms(0.05, 2))
                case 3:
                    self.fault("pause crash disk_full sync_fail noise", soon, draw.ms(0.5, 30), some[0])
        self.outlast_faults()

    def seals(self) -> None:
        self.span = 9000
        kinds = "swap swap swap disk_corrupt crash crash power_cycle power_swap sync_fail pause link_down"
        for at in self.instants(self.draw.one_of(1, 2, 4, 8, 14)):
            self.fault(kinds, at, self.draw.ms(1, self.draw.one_of(30, 300, 4000)))
        self.outlast_faults()

    def misreadings(self) -> None:
        """Flips that leave the CRC as it was, each with no second fault."""
        draw, vehicle = self.draw, self.vehicle
        self.span, gap = 2500, 500 if vehicle.stock else int(70 * vehicle.slowness)
        for start in range(50, self.span - gap, gap):
            count = draw.randint(max(1, len(vehicle.computers) // 2), len(vehicle.computers))
            readers = sorted({*draw.sample(vehicle.computers, count), draw.choice(vehicle.nodes)})
            first, a_class = draw.randint(20, 66), {
                "class": draw.choice([*vehicle.streams.values()])["class"]
            }
            for distance in CRC_POLYNOMIAL:
                self.add("flip", start, bit=first + distance, seen_by=readers, **a_class)

    def triggered(self) -> None:
        """Faults that follow a step of the recovery from an earlier one."""
        draw = self.draw
        for at in self.instants(draw.one_of(1, 2, 4)):
            self.fault("crash swap power_cycle power_swap majority", at, draw.ms(25, 60))
            first = len(self.faults)
            self.fault("crash pause link_down split power_cycle babble burst", at, self.any_length())
            event = draw.one_of(
                {"view": "shrinks"}, {"view": "grows"}, {"frame": "snapshot"}, {"frame": "reply"}
            )
            for fault in self.faults[first:]:
                fault |= {"after": event, "delay_ms": draw.ms(0, draw.one_of(0.1, 3))}
                if "node" in fault and draw.chance(0.7):
                    fault["node"] = "that"

    def eras(self) -> None:
        """Dozens of restarts of the group, some of which leave a computer behind."""
        at = 100.0
        for _ in range(self.draw.one_of(10, 40)):
            self.fault("power_cycle power_cycle majority power_swap", at, self.draw.ms(1, 10))
            if self.draw.chance(0.15):
                self.fault("crash sync_fail link_down", at - self.draw.ms(0, 20), self.draw.ms(30, 400))
            at += self.draw.ms(40, 130) * (4 if self.vehicle.stock else 1)
        self.outlast_faults()

    def signals(self) -> None:
        self.scattered("last_bit burst bus_down")
        self.add("restart", 100, every_ms=self.draw.one_of(70, 150))

    def resumes(self) -> None:
        self.scattered()
        self.tail = self.draw.one_of(0, 0, self.tail)

    def timed_refill(self) -> None:
        """Every computer is switched off for good when the link must have refilled the disk."""
        draw, vehicle = self.draw, self.vehicle
        self.span = draw.one_of(1500, 3000, 6000)
        for at in self.instants(3)[: draw.one_of(0, 0, 3)]:
            self.fault("crash power_cycle pause sync_fail disk_corrupt", at, self.any_length())
        at, length = self.span + 400, draw.ms(1, 100)
        self.fault("swap swap power_swap", at, length)
        bytes_ms = sum(
            (s["bytes"] + 20) * s.get("burst", 1) / s["period_ms"] for s in vehicle.streams.values()
        )
        crossing = 8 * (bytes_ms + 20) * (at + 4000) / (1000 * (vehicle.link_mbit_s or 1))
        self.span, self.tail = at + length + 1001 + vehicle.sync / 100 + 2 * crossing, 1
        for computer in vehicle.computers:
            self.add("crash", self.span, node=computer)

    def cut_link(self) -> None:
        """The link fails during a refill, and nothing else does."""
        at, length = self.draw.ms(200, 1200), self.draw.ms(1, 100)
        self.fault("swap", at, length)
        self.span = at * 6 + 1000
        self.link_fault(at + length + self.draw.ms(0, self.draw.one_of(10, 50, 200)), 100_000)

    def turns_on_a_bad_link(self) -> None:
        """A link that half works must not keep the buses from saving the last copies."""
        self.turns()
        if self.draw.chance(0.5):
            self.link_fault(0, 100_000)
        at, gap = 0.0, self.draw.one_of(5, 15, 60, 250)
        for _ in range(self.draw.one_of(0, 300)):
            length = self.draw.ms(0.1, 2 * gap)
            self.link_fault(at, length)
            at += length + self.draw.ms(0, self.draw.one_of(1, gap))

    def stray_entries(self) -> None:
        """Leaves entries on few disks as the group restarts, and brings those disks back late."""
        draw, computers = self.draw, self.vehicle.computers
        for at in self.instants(draw.one_of(1, 3, 6)):
            for computer in draw.sample(computers, draw.randint(1, len(computers))):
                kinds, before = "sync_fail disk_full link_down crash pause", draw.ms(0, 25)
                self.fault(kinds, at - before, before + draw.ms(0, draw.one_of(10, 400)), computer)
            self.fault("power_cycle power_swap majority", at, draw.ms(1, 40))
        self.outlast_faults()

    def quiet(self) -> None:
        pass

    def gateway_crash(self) -> None:
        gateway = self.draw.choice(self.draw.choice([*self.vehicle.segments.values()])["gateways"])
        again = self.draw.some(0.7, restart_after_ms=[self.any_length()])
        self.span = 300
        self.add("crash", self.draw.ms(0, self.span), node=gateway, mid_frame=self.draw.chance(0.3), **again)

    def gateway_duels(self) -> None:
        """Several faults of a segment and its gateways within a few milliseconds."""
        pace = 8 if self.vehicle.stock else 1
        for start in range(100, 1000, 300):
            for _ in range(self.draw.randint(2, 4)):
                at = start + self.draw.ms(0, self.draw.one_of(2, 10, 30))
                self.segment_fault(at * pace**0.5, self.draw.ms(0.1, self.draw.one_of(3, 15, 60)) * pace)
        self.outlast_faults()

    def gateway_flaps(self) -> None:
        """One fault of a segment or a gateway keeps coming back."""
        self.span, length = 3000, self.draw.ms(1, self.draw.one_of(5, 20, 150))
        self.segment_fault(100, length)
        gap = length + self.draw.ms(1, self.draw.one_of(10, 60))
        times = [round(100 + gap * n, 3) for n in range(1, int(self.span / gap))]
        self.faults += [fault | {"at_ms": at} for fault in self.faults for at in times]

    def at_a_gateways_step(self, first: int, segment: Table) -> None:
        """Makes the faults from `first` on follow a report, a command or a reading of that segment."""
        draw, name = self.draw, segment["name"]
        streams = self.vehicle.streams.values()
        own = [s["name"] for s in streams if name in (s.get("to"), self.vehicle.devices.get(s["sender"]))]
        stream = draw.choice(draw.one_of(own, []) or [f"{name}.report@{segment['gateways'][0]}"])
        for fault in self.faults[first:]:
            delay = draw.ms(0, draw.one_of(0.3, 3, 12)) * (4 if self.vehicle.stock else 1)
            fault |= {"after": {"submit": stream}, "delay_ms": delay}

    def aimed_crash(self) -> None:
        segment = self.draw.choice([*self.vehicle.segments.values()])
        again = self.draw.some(0.7, restart_after_ms=[self.any_length()])
        self.span = 600
        self.add("crash", self.draw.ms(0, 300), node=segment["gateways"][0], **again)
        self.at_a_gateways_step(0, segment)

    def aimed_duels(self) -> None:
        """A gateway's step meets faults of the segment, and of the group that carries its reports."""
        draw = self.draw
        for at in range(100, 1000, 450 if self.vehicle.stock else 200):
            first, segment = len(self.faults), draw.choice([*self.vehicle.segments.values()])
            for _ in range(draw.randint(1, 2)):
                self.segment_fault(at, self.any_length() / 2, segment)
            if draw.chance(0.6):
                kinds = "majority majority power_cycle bus_down burst split last_bit sync_fail pause"
                self.fault(kinds, at, self.any_length() / 2)
            self.at_a_gateways_step(first, segment)
        self.span = 1500

    def segment_faults(self) -> None:
        for at in self.instants(self.draw.one_of(1, 2, 3, 6, 12)):
            self.segment_fault(at, self.any_length())


@dataclass
class Mix:
    faults: Callable[[Script], None]
    vehicle: Callable[[Draw, Path, str], Table] = vehicles.ordinary
    link: float = 0.4  # the share of its vehicles that have a cross-link
    segments: float = 0.25  # and plain devices
    extra_faults: bool = True  # whether those then get random faults as well


def scattered(kinds: str) -> Callable[[Script], None]:
    return partial(Script.scattered, kinds=kinds)


MIXES = {
    "brief": Mix(scattered("last_bit last_bit burst babble bus_down crash")),
    "mild": Mix(Script.mild),
    "crashes": Mix(scattered("crash crash crash last_bit leave")),
    "cuts": Mix(scattered("link_down link_down split bus_down bus_off crash")),
    "power": Mix(scattered("power_cycle crash crash majority pause")),
    "disks": Mix(scattered("swap swap power_swap sync_fail disk_full disk_corrupt crash majority")),
    "pauses": Mix(scattered("pause pause pause link_down crash")),
    "babble": Mix(scattered("babble babble pause burst surge link_down")),
    "jam": Mix(scattered("jam jam jam jam crash swap pause link_down")),
    "flips": Mix(scattered("flips flips flips last_bit link_down crash")),
    "leavers": Mix(scattered("leave leave crash pause link_down majority sync_fail burst")),
    "fetchers": Mix(scattered("crash crash pause majority swap link_down")),
    "latest": Mix(
        scattered("disk_corrupt disk_corrupt swap crash power_cycle sync_fail pause"), vehicles.sparse
    ),
    "all": Mix(Script.scattered),
    "odd": Mix(Script.scattered, vehicles.odd),
    "odd-noise": Mix(
        scattered("noise noise last_bit last_bit flip flip link_down bus_down crash"), vehicles.odd
    ),
    "lasting": Mix(Script.lasting),
    "ends": Mix(Script.ends),
    "flickers": Mix(Script.flickers),
    "repeats": Mix(Script.repeats),
    "gone": Mix(Script.gone),
    "turns": Mix(Script.turns, vehicles.small),
    "lasts": Mix(Script.slow_turns, vehicles.forgetful, segments=0),
    "refills": Mix(Script.broken_refills, vehicles.small, link=0.5),
    "seals": Mix(Script.seals, vehicles.sealing, link=0.5),
    "misreadings": Mix(Script.misreadings, vehicles.small),
    "triggers": Mix(Script.triggered, vehicles.small),
    "eras": Mix(Script.eras, vehicles.sparse),
    "signals": Mix(Script.signals),
    "resume": Mix(Script.resumes),
    "ground": Mix(Script.scattered, vehicles.small),
    "twin": Mix(Script.scattered),
    "link-time": Mix(Script.timed_refill, vehicles.small, link=1, extra_faults=False),
    "link-cut": Mix(Script.cut_link, vehicles.small, link=1, extra_faults=False),
    "link-turns": Mix(Script.turns_on_a_bad_link, vehicles.small, link=1, extra_faults=False),
    "strays": Mix(Script.stray_entries, vehicles.small, link=0.6),
    "gateway-quiet": Mix(Script.quiet, vehicles.small, segments=1, extra_faults=False),
    "gateway-crash": Mix(Script.gateway_crash, vehicles.small, segments=1, extra_faults=False),
    "gateway-duels": Mix(Script.gateway_duels, vehicles.small, segments=1, extra_faults=False),
    "gateway-flaps": Mix(Script.gateway_flaps, vehicles.small, segments=1, extra_faults=False),
    "gateway-faults": Mix(Script.segment_faults, vehicles.small, segments=1),
    "mended": Mix(Script.mended_refills, vehicles.roomy, link=0.15, segments=0.1),
    "mended-lasts": Mix(Script.mended_refills, vehicles.forgetful, link=0.3, segments=0.2),
    "noisy-refills": Mix(Script.noisy_refill, vehicles.small, link=0.15),
    "aimed-crash": Mix(Script.aimed_crash, vehicles.small, segments=1, extra_faults=False),
    "aimed-duels": Mix(Script.aimed_duels, vehicles.small, segments=1, extra_faults=False),
    "crowd-quiet": Mix(Script.quiet, vehicles.crowded, extra_faults=False),
    "crowd-crash": Mix(Script.aimed_crash, vehicles.crowded, extra_faults=False),
    "crowd-duels": Mix(Script.aimed_duels, vehicles.crowded, extra_faults=False),
}


def scenario(draw: Draw, vehicle: Vehicle, mix: Mix, seed: int) -> Table:
    script = Script(draw, vehicle, seed)
    mix.faults(script)
    if mix.extra_faults and vehicle.link_mbit_s and draw.chance(0.7):
        for at in script.instants(draw.one_of(1, 3, 10)):
            script.link_fault(at, script.any_length() * draw.one_of(1, 10))
    if mix.extra_faults and vehicle.segments and draw.chance(0.4):
        script.segment_faults()
    return script.file()

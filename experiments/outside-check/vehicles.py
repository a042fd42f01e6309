"""Random vehicles. `bus` is classic, fd or stock."""

import tomllib
from pathlib import Path

from tables import Draw, Table, Vehicle

SHARED_BY_COMMANDS = ("can_id", "extended_id", "bytes", "to", "repeat", "if_uncertain")


def nodes(computers: int, sensors: int) -> list[Table]:
    return [{"name": f"c{i}", "role": "computer"} for i in range(computers)] + [
        {"name": f"n{i}", "role": "sensor"} for i in range(sensors)
    ]


def stream(name: str, sender: str, kind: str, size: int, period_ms: float) -> Table:
    return {"name": name, "sender": sender, "class": kind, "bytes": size, "period_ms": period_ms}


def empty(name: str, bitrate: int, crashes: int, members: list[Table], classes: Table) -> Table:
    head = {"name": name, "bitrate": bitrate, "bound": {"crashes": crashes}, "hardware": {}}
    return head | {"classes": classes, "node": members, "stream": []}


def load(one: Table, bitrate: int) -> float:
    bits = (max(1, -(-one["bytes"] // 8)) * 47 + 8 * one["bytes"]) * 1.04 * one.get("burst", 1)
    return bits / (one["period_ms"] * bitrate / 1000)


def add_fd(draw: Draw, file: Table) -> None:
    if "data_bitrate" not in file:
        file["data_bitrate"] = file["bitrate"] * draw.one_of(2, 4, 4, 4, 5, 8)
        file |= draw.some(0.25, max_frame_bytes=[12, 16, 20, 24, 32, 48, 64])


def with_stock_adapters(draw: Draw) -> Table:
    crashes, reaction = draw.one_of(1, 1, 1, 2, 0), draw.one_of(100, 300, 1000, 1000)
    members = nodes(2 * crashes + draw.one_of(1, 1, 2), draw.one_of(1, 2, 3, 6))
    classes = {"control": 30, "telemetry": 200, "bulk": 500}
    file = empty("stock", draw.one_of(1_000_000, 1_000_000, 500_000), crashes, members, classes)
    file["hardware"] = {"adapter": "stock", "reaction_us": reaction, "jitter_us": reaction // 10}
    file["hardware"] |= draw.some(0.1, disk_retention_s=[0.5])
    file["stream"].append(stream("first", "n0", "telemetry", 8, 4))
    frames_s = {node["name"]: 0.0 for node in members} | {"n0": 285.0}
    for i in range(draw.one_of(6, 15, 40)):
        kind, sender = draw.choice(list(classes)), draw.choice(list(frames_s))
        size = draw.choice([8, 8, 8, 6, 2, 0] + [9, 16, 40, 100, 256] * (kind != "control"))
        period = draw.one_of(10, 30, 50, 100, 200, 500)
        more = max(1, size / 7) * 1000 / period
        if frames_s[sender] + more <= (120 if sender[0] == "c" else 380) and sum(frames_s.values()) <= 1100:
            frames_s[sender] += more
            file["stream"].append(stream(f"s{i}", sender, kind, size, period))
    return file


def ordinary(draw: Draw, checkout: Path, bus: str) -> Table:
    if bus == "stock":
        return with_stock_adapters(draw)
    if draw.chance(0.12):
        name = draw.one_of("kestrel-9", "lander" if bus == "fd" else "kestrel-9")
        return {"hardware": {}} | tomllib.loads((checkout / f"vehicles/{name}.toml").read_text())
    bitrate = draw.choice([1000] * 8 + [800, 500, 500, 250, 125]) * 1000
    slow, crashes = 1_000_000 / bitrate, draw.one_of(1, 1, 1, 1, 2, 2, 2, 3, 4, 0)
    members = nodes(min(9, 2 * crashes + draw.one_of(1, 1, 1, 2, 3)), draw.one_of(1, 2, 3, 3, 5, 8, 14, 25))
    classes = {"attitude": 2 * slow, "control": 10 * slow, "telemetry": 50 * slow, "bulk": 200 * slow}
    file = empty("ordinary", bitrate, crashes, members, classes)
    file["bound"]["removal_ms"] = 20 * slow
    file["hardware"] = draw.some(
        0.07,
        tx_mailboxes=[2, 4, 8],
        rx_queue=[16, 32, 128],
        clock_ppm=[10, 300],
        disk_sync_ms=[0.5, 2, 10, 20],
        time_source=["pulse"],
        reaction_us=[5, 50],
        jitter_us=[0.5, 10],
        bus_off_empties_mailboxes=[False],
        monitor=[False],
        guardian=[False],
        disk_retention_s=[0.2, 0.5],
    )
    senders, skew = [node["name"] for node in draw.sample(members, len(members))], draw.one_of(0, 1, 2)
    weights = [1 / (i + 1) ** skew for i in range(len(senders))]
    periods = {
        "attitude": [5],
        "control": [5, 10, 10, 20],
        "telemetry": [5, 20, 50, 100],
        "bulk": [2, 20, 100, 200, 500],
    }
    room, urgent, long_share = draw.one_of(0.2, 0.4, 0.5, 0.55, 0.6, 0.65), 0, draw.one_of(0, 0.4)
    for i in range(400):
        kind = draw.one_of("attitude", "control", "control", "telemetry", "telemetry", "bulk", "bulk")
        size = draw.one_of(8, 8, 8, 8, 6, 4, 2, 1, 0)
        if kind in ("telemetry", "bulk") and draw.chance(long_share):
            size = draw.one_of(9, 16, 17, 40, 64, 100, 255, 256)
        one = stream(
            f"s{i}", draw.choices(senders, weights)[0], kind, size, draw.choice(periods[kind]) * slow
        )
        if kind == "attitude":
            urgent += 1
            one |= {"offset_ms": urgent % 2 * 2.5 * slow, "jitter_ms": 0.05}
        else:
            one |= draw.some(0.15, min_gap_ms=[one["period_ms"] * 0.7]) or draw.some(0.1, burst=[2, 3, 6])
        if load(one, bitrate) <= room and room > 0.01 and (kind != "attitude" or urgent <= 4):
            room -= load(one, bitrate)
            file["stream"].append(one)
    return file


def small(draw: Draw, checkout: Path, bus: str) -> Table:
    """An ordinary vehicle that is quick to judge, and can spare a computer."""
    while True:
        file = ordinary(draw, checkout, bus)
        if len(file["node"]) <= 10 and file["bound"]["crashes"] and file["bitrate"] >= 500_000:
            return file


def odd(draw: Draw, checkout: Path, bus: str) -> Table:
    """Settings at the ends of their ranges. These may miss deadlines, but may not lose or garble anything."""
    bitrate, crashes = draw.one_of(1000, 1000, 500, 125) * 1000, draw.one_of(0, 1, 1, 1, 2)
    slow = 1_000_000 / bitrate
    members = nodes(2 * crashes + draw.one_of(1, 1, 2, 4), draw.one_of(1, 2, 4))
    deadlines = sorted(draw.sample([0.5, 1, 2, 4, 7, 14, 30, 100, 500, 3000], draw.randint(1, 5)))
    classes = {f"k{i}": ms * slow for i, ms in enumerate(deadlines)}
    file = empty("odd", bitrate, crashes, members, classes)
    hardware = file["hardware"]
    hardware |= draw.some(0.25, rx_queue=[4, 8, 512], clock_ppm=[1, 1000], disk_sync_ms=[0.1, 1, 30])
    if bus == "stock":
        hardware |= {"adapter": "stock", "reaction_us": draw.one_of(50, 250, 1000, 2000)}
    else:
        file["bound"]["removal_ms"] = draw.one_of(20, 20, 10, 6) * slow
        hardware |= draw.some(
            0.25,
            tx_mailboxes=[1, 2, 8],
            time_source=["pulse"],
            reaction_us=[5, 100, 200],
            jitter_us=[20, 40],
            bus_off_empties_mailboxes=[False],
            monitor=[False],
            guardian=[False],
        )
    hardware |= draw.some(0.3, reaction_spread_us=[hardware.get("reaction_us", 20) * 0.7])
    room, many = draw.one_of(0.05, 0.3, 0.5, 0.65, 0.8) / (3 if bus == "stock" else 1), draw.chance(0.15)
    for i in range(1500 if many else draw.one_of(5, 30, 100)):
        size = draw.one_of(0, 1, 3, 8, 8, 8, 9, *([] if many else [24, 70, 256]))
        rare = many and i > 5
        period = slow * (
            draw.one_of(400, 1000, 3000) if rare else draw.one_of(0.5, 1, 3.3, 7, 10, 33, 100, 700)
        )
        one = stream(f"s{i}", draw.choice(members)["name"], draw.choice(list(classes)), size, period)
        one |= draw.one_of(
            {},
            {},
            {"offset_ms": 0},
            {"min_gap_ms": period / 2},
            {"burst": draw.one_of(2, 5, 45)},
            {"jitter_ms": period * draw.one_of(0.3, 1.5)},
        )
        if load(one, bitrate) <= room:
            room -= load(one, bitrate)
            file["stream"].append(one)
    urgent = sum(classes[one["class"]] < 5 * slow for one in file["stream"])
    return file if file["stream"] and urgent < 256 else odd(draw, checkout, bus)


def sealing(draw: Draw, checkout: Path, bus: str) -> Table:
    """So many bytes that disks seal segments, and a retention limit drops them, within seconds."""
    crashes = draw.one_of(1, 1, 2)
    file = empty("sealing", 1_000_000, crashes, nodes(2 * crashes + 1, 2), {"control": 20, "bulk": 200})
    file["data_bitrate"] = 8_000_000
    file["hardware"] = draw.some(0.85, disk_retention_s=[0.3, 1, 2, 3])
    file["stream"].append(stream("hot", "n0", "bulk", 256, draw.one_of(0.8, 0.9, 1.1)))
    for i in range(8):
        sender, kind = draw.choice(file["node"])["name"], draw.one_of("control", "bulk")
        one = stream(f"s{i}", sender, kind, draw.one_of(4, 8, 30), draw.one_of(50, 700, 2500, 100_000))
        file["stream"].append(one | {"offset_ms": draw.ms(0, 45)})
    return file


def sparse(draw: Draw, checkout: Path, bus: str) -> Table:
    """One busy sender, and many streams that speak once or rarely, for `fetch_latest` to find."""
    crashes = draw.one_of(1, 1, 2)
    members = nodes(2 * crashes + draw.one_of(1, 1, 2), draw.one_of(1, 2, 3))
    file = empty("sparse", 1_000_000, crashes, members, {"control": 30, "bulk": 500})
    file["hardware"] = draw.some(0.33, disk_retention_s=[0.1, 0.4], disk_sync_ms=[0.5, 20])
    if bus == "stock":
        file["hardware"] |= {"adapter": "stock", "reaction_us": 100}
    period = draw.one_of(1, 3, 20, 400) * (4 if bus == "stock" else 1)
    file["stream"].append(stream("hot", "n0", "control", 8, period))
    for i in range(draw.one_of(5, 20, 60)):
        size, period = draw.one_of(0, 4, 8, 8, 8, 30, 256), draw.one_of(300, 700, 1500, 100_000)
        one = stream(f"s{i}", draw.choice(members)["name"], "bulk", size, period)
        file["stream"].append(one | {"offset_ms": draw.ms(0, 290)})
    return file


def forgetful(draw: Draw, checkout: Path, bus: str) -> Table:
    """Streams that speak once or rarely, under a short retention limit."""
    file = draw.one_of(sparse, sparse, sparse, sealing if bus != "stock" else sparse)(draw, checkout, bus)
    file["hardware"]["disk_retention_s"] = draw.one_of(0.05, 0.2, 0.5)
    return file


def add_segments(draw: Draw, file: Table) -> None:
    """Payloads have at least six bytes, so that each reading and command can be told from all others."""
    vehicle = Vehicle(file)
    pace = vehicle.slowness * (8 if vehicle.stock else 1)
    classes = [name for name, ms in file["classes"].items() if ms >= 5 * vehicle.slowness] or [
        *file["classes"]
    ]
    room = draw.one_of(0.1, 0.3, 0.45) / (3 if vehicle.stock else 1)
    while sum(load(one, file["bitrate"]) for one in file["stream"]) > room and len(file["stream"]) > 1:
        file["stream"].pop()
    file["segment"], devices = [], []
    for name in ["left", "right"][: draw.one_of(1, 1, 2)]:
        own = [f"{name}-gw-a", f"{name}-gw-b"]
        gateways = draw.sample(draw.one_of(own, own, own + vehicle.nodes), draw.one_of(2, 2, 2, 2, 2, 1))
        file["node"] += [{"name": gateway} for gateway in gateways if gateway in own]
        timeout = draw.one_of(100, 100, 100, 8, 30, 400) * pace
        bitrate = draw.one_of(250_000, 500_000, 1_000_000)
        file["segment"].append(
            {"name": name, "bitrate": bitrate, "gateways": gateways, "command_timeout_ms": timeout}
        )
        file["segment"][-1] |= draw.some(0.25, report_class=classes)
        names = [f"{name}-device-{i}" for i in range(draw.randint(1, 3))]
        devices += [{"name": device, "segment": name} for device in names]
        identifiers = draw.sample(range(1, 0x7F0), 8)
        for i in range(draw.one_of(0, 1, 1, 2, 3)):
            period = pace * draw.one_of(5, 10, 20, 50, 300)
            one = stream(f"{name}-reading-{i}", draw.choice(names), draw.choice(classes), 8, period)
            file["stream"].append(one | {"can_id": identifiers.pop()})
        for i in range(draw.randint(1, 4)):
            sender = draw.choice(vehicle.nodes + gateways)
            period = pace * draw.one_of(3, 7, 10, 20, 70, 250)
            one = stream(f"{name}-command-{i}", sender, draw.choice(classes), draw.one_of(6, 8), period)
            one |= {"to": draw.one_of(name, *names), "can_id": identifiers.pop()}
            one |= draw.one_of({}, {}, {"repeat": True}, {"if_uncertain": "drop"}, {"if_uncertain": "write"})
            file["stream"].append(one | draw.some(0.2, burst=[2, 3], extended_id=[True]))
    file["node"] += devices
    while sum(load(one, file["bitrate"]) for one in file["stream"]) > 0.7:
        file["stream"].remove(max(file["stream"], key=lambda one: load(one, file["bitrate"])))


def make_segments_awkward(draw: Draw, file: Table) -> None:
    """Slow cables, long bursts, uneven devices, counters, and commands that share an identifier."""
    for segment in file["segment"]:
        segment |= draw.some(0.3, bitrate=[50_000, 125_000])
        least = 2_000_000 / segment["bitrate"]
        segment["command_timeout_ms"] = max(least, draw.one_of(segment["command_timeout_ms"], 0, 2000))
        own = [one for one in file["stream"] if one["name"].startswith(segment["name"] + "-")]
        commands = [one for one in own if "to" in one]
        for one in own:
            if "to" not in one:
                counter = {"name": "count", "start_bit": 0, "bits": draw.one_of(1, 4, 16)}
                one |= {"counter": "count", "signals": [counter]} if draw.chance(0.5) else {}
                period = one["period_ms"]
                one |= draw.some(0.3, jitter_ms=[period / 20, period / 2], min_gap_ms=[period / 4, period])
            elif draw.chance(0.4):
                other = draw.choice(commands)
                shared = {key: other[key] for key in SHARED_BY_COMMANDS if key in other}
                for key in SHARED_BY_COMMANDS:
                    one.pop(key, None)
                one |= shared
            elif draw.chance(0.3):
                burst = draw.one_of(8, 40)
                one |= {"burst": burst, "period_ms": one["period_ms"] * burst}

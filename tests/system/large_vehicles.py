"""Vehicles that are unlike Kestrel-9: many streams of one class, beside quiet units."""

from sketches import stream, tables


def computers(count):
    return [f"fc-{seat}" for seat in range(count)]


def units(count):
    return [f"unit-{index}" for index in range(count)]


def staggered(count, senders, kind, period_ms, size=8):
    """Their offsets are spread evenly over the period."""
    return [
        stream(f"{kind}-{n}", senders[n % len(senders)], period_ms, kind)
        | {"bytes": size, "offset_ms": round(period_ms * n / count, 3)}
        for n in range(count)
    ]


def housekeeping(senders):
    return [stream(f"hk-{sender}", sender, 1000, "bulk", bytes=4) for sender in senders]


def write_large(folder, seats, others, streams, head="", **deadlines):
    nodes = [{"name": name, "role": "computer"} for name in computers(seats)]
    nodes += [{"name": name} for name in units(others)]
    classes = "".join(f"{name} = {deadline}\n" for name, deadline in deadlines.items())
    path = folder / "vehicle.toml"
    path.write_text(
        f"{head}\n[bound]\ncrashes = {(seats - 1) // 2}\n[classes]\n{classes}"
        + tables("node", nodes)
        + tables("stream", streams)
    )
    return path

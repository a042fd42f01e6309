"""Small vehicles and scenarios, written as Python values."""

import json


def tables(name, rows):
    return "".join(
        f"[[{name}]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in row.items())
        for row in rows
    )


def write_scenario(folder, duration_s, *faults, seed=1):
    path = folder / "scenario.toml"
    path.write_text(f"duration_s = {duration_s}\nseed = {seed}\n" + tables("fault", faults))
    return path


def write_vehicle(folder, computers, sensors, *streams, head="", bound=""):
    """Its classes are `control`, of 10 ms, and `slow`, of 200."""
    nodes = [{"name": name, "role": "computer"} for name in computers] + [{"name": name} for name in sensors]
    path = folder / "vehicle.toml"
    path.write_text(
        f"{head}\n[bound]\ncrashes = {len(computers) // 2}\n{bound}\n[classes]\ncontrol = 10\nslow = 200\n"
        + tables("node", nodes)
        + tables("stream", streams)
    )
    return path


def stream(name, sender, period_ms, kind="control", **more):
    return {"name": name, "sender": sender, "class": kind, "bytes": 8, "period_ms": period_ms} | more


def fault(kind, at_ms, **more):
    return {"kind": kind, "at_ms": at_ms} | more


def crash(node, at_ms, **more):
    return fault("crash", at_ms, node=node, **more)


def with_consent(vehicle, folder):
    """A copy of a light vehicle that is kept on the veto, without that key."""
    copy = folder / "consenting.toml"
    copy.write_text(vehicle.read_text().replace("consent = false", ""))
    return copy

"""Vehicles and scenarios as dictionaries, and their TOML."""

import json
import random
from typing import Any

Table = dict[str, Any]


def inline(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{json.dumps(key)} = {inline(one)}" for key, one in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(inline, value)) + "]"
    return json.dumps(value)


def toml(document: Table) -> str:
    def keys(table: Table) -> str:
        return "".join(f"{key} = {inline(value)}\n" for key, value in table.items())

    top = {key: value for key, value in document.items() if not isinstance(value, dict | list)}
    text = keys(top)
    for key, value in document.items():
        if isinstance(value, dict):
            text += f"\n[{key}]\n{keys(value)}"
        elif isinstance(value, list):
            text += "".join(f"\n[[{key}]]\n{keys(table)}" for table in value)
    return text


class Draw(random.Random):
    def one_of(self, *choices: Any) -> Any:
        return self.choice(choices)

    def chance(self, share: float) -> bool:
        return self.random() < share

    def ms(self, least: float, most: float) -> float:
        return round(self.uniform(least, most), 3)

    def some(self, share: float, **choices: list[Any]) -> Table:
        """Each key with that chance, and one of its values."""
        return {key: self.choice(values) for key, values in choices.items() if self.chance(share)}


class Vehicle:
    """What a vehicle file says, with the manual's defaults. Times are in microseconds."""

    def __init__(self, file: Table) -> None:
        bound, self.hardware = file.get("bound", {}), file.get("hardware", {})
        self.nodes: list[str] = [node["name"] for node in file["node"] if "segment" not in node]
        self.devices: dict[str, str] = {n["name"]: n["segment"] for n in file["node"] if "segment" in n}
        self.computers: list[str] = [node["name"] for node in file["node"] if node.get("role") == "computer"]
        self.styles: dict[str, str] = {
            n["name"]: "".join(n["program"][3:4]) for n in file["node"] if "program" in n
        }
        self.streams: dict[str, Table] = {stream["name"]: stream for stream in file["stream"]}
        self.state: Table = file.get("state", [{}])[0]
        self.watched: list[str] = file.get("flown", {}).get("watched", [])
        sends = file.get("flown", {}).get("sends", [])
        self.sent_by_the_ground = {(send["stream"], send["data"]) for send in sends}
        # These have both the ground's messages and their sender's, and so exceed their rates.
        self.shared = {name for name, _ in self.sent_by_the_ground if "ground" not in self.streams[name]}
        self.segments: dict[str, Table] = {segment["name"]: segment for segment in file.get("segment", [])}
        self.deadline = {name: file["classes"][s["class"]] * 1000 for name, s in self.streams.items()}
        self.crashes: int = bound.get("crashes", 2)
        self.omissions: int = bound.get("omissions", 2)
        self.slowness: float = 1_000_000 / file["bitrate"]
        self.stock = self.hardware.get("adapter") == "stock"
        self.retention = "disk_retention_s" in self.hardware
        self.link_mbit_s: float | None = self.hardware.get("cross_link_mbit_s")
        self.sync: float = self.hardware.get("disk_sync_ms", 5) * 1000
        scale = max(1, self.hardware.get("reaction_us", 20) / 1000)
        self.removal: float = bound.get("removal_ms", 160 * scale if self.stock else 20) * 1000
        self.accept: float = 200_000 * scale if self.stock else 50_000
        self.rejoin: float = 500_000 * scale if self.stock else 200_000
        self.recovery: float = self.rejoin + (1_000_000 * scale if self.stock else 500_000)

    def has_style(self, node: str, *words: str) -> bool:
        return any(word in self.styles.get(node, "") for word in words)

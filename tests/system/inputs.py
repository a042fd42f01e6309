"""The vehicles and scenarios that tests/ keeps as files. See tests/corpus/README.md."""

import json
import tomllib
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
VEHICLES = TESTS / "system/vehicles"
NINE_WITH_LIFE_SIGNS = VEHICLES / "nine-with-life-signs.toml"
CORPUS = {
    name: entry | {"folder": index.with_name(name)}
    for index in sorted(TESTS.glob("corpus/*/index.toml"))
    for name, entry in tomllib.loads(index.read_text()).items()
}


def files_of(name):
    """The vehicle and the scenario of an input of the corpus."""
    return CORPUS[name]["folder"] / "vehicle.toml", CORPUS[name]["folder"] / "scenario.toml"


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{toml(str(key))} = {toml(one)}" for key, one in value.items()) + "}"
    return (
        f"[{', '.join(map(toml, value))}]"
        if isinstance(value, list)
        else json.dumps(value, ensure_ascii=False)
    )

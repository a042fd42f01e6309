"""The vehicles and scenarios that tests/ keeps as files. See tests/corpus/README.md."""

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

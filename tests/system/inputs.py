"""The hard runs that tests/ keeps as files, by their path there."""

import tomllib
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
CASES = {case["name"]: case for case in tomllib.loads((TESTS / "cases/cases.toml").read_text())["case"]}


def files_of(name):
    """The vehicle and the scenario of "cases/NAME", "regressions/NAME" or "adversary/VEHICLE/NAME"."""
    kind, first, *rest = name.split("/")
    if kind == "adversary":
        return TESTS.parent / f"vehicles/{first}.toml", TESTS / f"{name}.toml"
    shipped = CASES[first]["vehicle"] if kind == "cases" else "own"
    vehicle = TESTS / name / "vehicle.toml" if shipped == "own" else TESTS.parent / f"vehicles/{shipped}.toml"
    return vehicle, TESTS / name / "scenario.toml"

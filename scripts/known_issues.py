#!/usr/bin/python3 -B
"""Writes the tables of the README and of docs/known-issues.md afresh, from docs/known-issues.toml."""

import re
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
LIST = ROOT / "docs/known-issues.toml"
# What lies between these lines of a page is written here.
TABLES = re.compile(r"(<!-- From known-issues.toml[^\n]*-->\n).*?(<!-- End. -->\n)", re.DOTALL)
LIMITS = "Limits that no design removes"

Issue = dict[str, Any]


def code(names: list[str]) -> str:
    return ", ".join(f"`{name}`" for name in names)


def table(head: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [head, ["---"] * len(head), *rows])


def manual_table(issues: list[Issue]) -> str:
    rows = [
        [f"`{one['id']}`", one["text"], code(one.get("checks", [])), code(one.get("tests", [])) or "none"]
        for one in issues
    ]
    return table(["issue", "what goes wrong, and when", "fails as", "test"], rows)


def manual_parts(known: dict[str, Any]) -> Iterator[str]:
    issues = known["issue"]
    yield f"## {LIMITS}\n\n" + manual_table([one for one in issues if one.get("limit")])
    for key, title in known["sections"].items():
        if bugs := [one for one in issues if one["section"] == key and not one.get("limit")]:
            yield f"## {title}\n\n" + manual_table(bugs)
    labels = [[f"`{one['id']}`", one["evidence"]] for one in issues if "evidence" in one]
    if labels:
        yield "## What a label rests on\n\n" + table(["issue", "the checker has seen that"], labels)


def readme_table(issues: list[Issue]) -> str:
    rows = []
    for one in sorted((one for one in issues if one.get("readme")), key=lambda one: not one.get("limit")):
        text = one["text"] if one["readme"] is True else one["readme"]
        text = text.replace("](#", "](known-issues.md#").replace("](", "](docs/")
        rows.append(["limit" if one.get("limit") else "bug", text])
    return table(["kind", "what goes wrong"], rows)


def pages() -> Iterator[tuple[Path, str]]:
    known = tomllib.loads(LIST.read_text())
    for name, tables in (
        ("README.md", readme_table(known["issue"])),
        ("docs/known-issues.md", "\n".join(manual_parts(known))),
    ):
        page = ROOT / name
        yield page, TABLES.sub(lambda found: f"{found[1]}\n{tables}\n{found[2]}", page.read_text())


if __name__ == "__main__":
    for page, text in pages():
        page.write_text(text)

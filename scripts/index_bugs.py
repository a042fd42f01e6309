#!/usr/bin/python3 -B
"""Writes journal/bugs/README.md afresh, from the entries there and the tests that they name."""

import ast
import re
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
INDEX = ROOT / "journal/bugs/README.md"
HEAD = """# Bugs by subject

`scripts/index_bugs.py` writes this page, so do not edit it. An entry is filed under the subject of the first
test that it names. It is *open* or *no breach* if its title says so. It is *partly open* if a paragraph's
heading says so, or it names a test that is a known failure. The rest are *closed*.
"""
OPEN_PARAGRAPH = re.compile(r"(?im)^\*\*([^*]*\bopen|partly fixed|fixed in part|why it stays)\.\*\*")
NO_TEST = "no test named"
# The unit tests' folders follow src/. Those that are not here test tools.
SUBJECT_OF_LIBRARY = {
    **dict.fromkeys(("can", "wire", "protocol", "campaign"), "order"),
    **dict.fromkeys(("node", "firmware", "link", "os", "sim", "gateway"), "hosting"),
    **dict.fromkeys(("disk", "record", "store"), "storage"),
    "analysis": "time",
    "verify": "checking",
}
SUBJECT_OF_CORE_FILE = {
    "durability": "log|refill|repair|parcel|receipts|survey|disk|fetch",
    "time": "clock|time|late|layout",
    "recovery": "found|join|restart",
    "membership": "plan|leav|removal",
}


@dataclass(frozen=True)
class Test:
    name: str
    path: Path
    subject: str
    fails: bool = False


def system_tests(file: Path) -> Iterator[Test]:
    subject, marks = file.parent.name.replace("_", " "), {"known_failure"}
    yield Test(file.name, file, subject)
    for node in ast.parse(file.read_text()).body:
        if isinstance(node, ast.Assign) and "known_failure" in ast.unparse(node.value):
            marks.add(ast.unparse(node.targets[0]))
        elif isinstance(node, ast.FunctionDef) and node.name.startswith("test_"):
            words = re.findall(r"\w+", " ".join(map(ast.unparse, node.decorator_list)))
            yield Test(node.name, file, subject, not marks.isdisjoint(words))


def unit_tests(file: Path) -> Iterator[Test]:
    subject = SUBJECT_OF_LIBRARY.get(file.parent.name, "tools")
    if file.parent.name in ("protocol", "campaign"):
        fitting = (one for one, words in SUBJECT_OF_CORE_FILE.items() if re.search(words, file.name))
        subject = next(fitting, subject)
    yield Test(file.name, file, subject)
    for body in re.split(r"(?m)^TEST(?:_[FP])?\(", file.read_text())[1:]:
        suite, name = re.findall(r"\w+", body.partition(")")[0])
        for called in f"{suite}.{name}", name:
            yield Test(called, file, subject, "EXPECT_NONFATAL_FAILURE" in body)


def all_tests() -> dict[str, Test]:
    tests = [test for file in sorted(ROOT.glob("tests/system/*/test_*.py")) for test in system_tests(file)]
    tests += [test for file in sorted(ROOT.glob("tests/*/*_test.cpp")) for test in unit_tests(file)]
    listed = tomllib.loads((ROOT / "tests/known_failures.toml").read_text()).get("case", {})
    for folder in sorted(file.parent for file in ROOT.glob("tests/corpus/*/*/scenario.toml")):
        for called in folder.name, f"case.{folder.name}":
            tests.append(Test(called, folder, folder.parent.name, folder.name in listed))
    return {test.name: test for test in tests}


def tests_named(text: str, tests: dict[str, Test]) -> Iterator[Test]:
    """Those after the heading "Test" come first. A name may be cut short with an ellipsis."""
    before, *after = re.split(r"\bTests?[.:]", text, maxsplit=1)
    for word, cut in re.findall(r"([\w-]+(?:\.[\w-]+)?)(…?)", " ".join([*after, before])):
        if word in tests:
            yield tests[word]
        elif cut:
            yield from (test for name, test in tests.items() if name.startswith(word))


def status_of(text: str, tests: list[Test]) -> str:
    remark = text.partition("\n")[0].partition("(")[2]
    if "no breach" in remark or "stated limit" in remark:
        return "no breach"
    if remark == "open)":
        return "open"
    remains = "open" in remark or OPEN_PARAGRAPH.search(text) or any(test.fails for test in tests)
    return "partly open" if remains else "closed"


def index() -> str:
    tests, rows = all_tests(), defaultdict(list)
    for entry in sorted(set(INDEX.parent.glob("*.md")) - {INDEX}):
        text = entry.read_text()
        title, named = text.partition("\n")[0], list(tests_named(text, tests))
        gloss = "".join(title.partition(": ")[1:]).partition(" (")[0]
        test = f"[`{named[0].name}`](../../{named[0].path.relative_to(ROOT)})" if named else ""
        row = f"| [{entry.stem}]({entry.name}){gloss} | {status_of(text, named)} | {test} |\n"
        rows[named[0].subject if named else NO_TEST].append(row)
    return HEAD + "".join(
        f"\n## {subject.capitalize()}\n\n| entry | status | test |\n| --- | --- | --- |\n"
        + "".join(rows[subject])
        for subject in sorted(rows, key=lambda subject: (subject == NO_TEST, subject))
    )


if __name__ == "__main__":
    INDEX.write_text(index())

#!/usr/bin/python3 -B
"""Lists the entries afresh on each subject's page in journal/bugs, with the tests that they name."""

import ast
import re
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUGS = ROOT / "journal/bugs"
HEADING = "## Entries\n"
OPEN_PARAGRAPH = re.compile(r"(?im)^\*\*([^*]*\bopen|partly fixed|fixed in part|why it stays)\.\*\*")


@dataclass(frozen=True)
class Test:
    name: str
    path: Path
    fails: bool = False


def system_tests(file: Path) -> Iterator[Test]:
    marks = {"known_failure"}
    yield Test(file.name, file)
    for node in ast.parse(file.read_text()).body:
        if isinstance(node, ast.Assign) and "known_failure" in ast.unparse(node.value):
            marks.add(ast.unparse(node.targets[0]))
        elif isinstance(node, ast.FunctionDef) and node.name.startswith("test_"):
            words = re.findall(r"\w+", " ".join(map(ast.unparse, node.decorator_list)))
            yield Test(node.name, file, not marks.isdisjoint(words))


def unit_tests(file: Path) -> Iterator[Test]:
    yield Test(file.name, file)
    for body in re.split(r"(?m)^TEST(?:_[FP])?\(", file.read_text())[1:]:
        suite, name = re.findall(r"\w+", body.partition(")")[0])
        for called in f"{suite}.{name}", name:
            yield Test(called, file, "EXPECT_NONFATAL_FAILURE" in body)


def all_tests() -> dict[str, Test]:
    tests = [test for file in sorted(ROOT.glob("tests/system/*/test_*.py")) for test in system_tests(file)]
    tests += [test for file in sorted(ROOT.glob("tests/*/*_test.cpp")) for test in unit_tests(file)]
    listed = tomllib.loads((ROOT / "tests/known_failures.toml").read_text()).get("case", {})
    for folder in sorted(file.parent for file in ROOT.glob("tests/corpus/*/*/scenario.toml")):
        for called in folder.name, f"case.{folder.name}":
            tests.append(Test(called, folder, folder.name in listed))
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


def row(entry: Path, tests: dict[str, Test]) -> str:
    text = entry.read_text()
    title, named = text.partition("\n")[0], list(tests_named(text, tests))
    gloss = "".join(title.partition(": ")[1:]).partition(" (")[0]
    test = f"[`{named[0].name}`](../../../{named[0].path.relative_to(ROOT)})" if named else ""
    return f"| [{entry.stem}]({entry.name}){gloss} | {status_of(text, named)} | {test} |\n"


def pages() -> Iterator[tuple[Path, str]]:
    tests = all_tests()
    for page in BUGS.glob("*/README.md"):
        rows = "".join(row(entry, tests) for entry in sorted(set(page.parent.glob("*.md")) - {page}))
        causes = page.read_text().partition(HEADING)[0]
        yield page, f"{causes}{HEADING}\n| entry | status | test |\n| --- | --- | --- |\n{rows}"


if __name__ == "__main__":
    for subject, contents in pages():
        subject.write_text(contents)

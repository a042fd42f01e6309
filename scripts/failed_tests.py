#!/usr/bin/python3 -B
"""Names each failed test in the JUnit files under the given folders, with the first lines of its failure."""

import sys
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

MOST_LINES, WIDEST = 8, 200


def failures_in(file: Path) -> Iterator[tuple[str, str]]:
    try:
        results = ElementTree.parse(file)
    except ElementTree.ParseError as error:
        yield str(file), f"unreadable: {error}"
        return
    for case in results.iter("testcase"):
        for failure in (case.findall("failure") + case.findall("error"))[:1]:
            yield f"{case.get('classname')}.{case.get('name')}", failure.get("message") or failure.text or ""


def main() -> None:
    for file in sorted(file for folder in sys.argv[1:] for file in Path(folder).rglob("*.xml")):
        for name, message in failures_in(file):
            print("FAILED", name)
            for line in message.strip().splitlines()[:MOST_LINES]:
                print("   ", line[:WIDEST])


if __name__ == "__main__":
    main()

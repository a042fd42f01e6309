"""docs/known-issues.toml is the one list of known issues."""

import re
import runpy
import tomllib

import pytest


@pytest.fixture
def issues(root):
    return tomllib.loads((root / "docs/known-issues.toml").read_text())["issue"]


def test_the_pages_have_what_the_list_has(root, issues):
    for page, fresh in runpy.run_path(str(root / "scripts/known_issues.py"))["pages"]():
        assert page.read_text() == fresh, "Edit docs/known-issues.toml, and run scripts/known_issues.py."
    named = re.findall(r"(?m)^\| `([\w-]+)` \|.*\|.*\|.*\|$", (root / "docs/known-issues.md").read_text())
    assert sorted(named) == sorted({one["id"] for one in issues})


def test_each_check_is_one_of_the_checkers(root, issues):
    source = "".join(file.read_text() for file in root.glob("src/verify/*.cpp"))
    checks = {check.split("/")[1] for one in issues for check in one.get("checks", [])}
    assert [check for check in checks if f'"{check}"' not in source] == []

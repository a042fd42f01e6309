"""The layout that docs/architecture.md describes, and the links between the pages."""

import re
import runpy


def test_folders_include_only_those_above_them(root):
    overview = (root / "docs/architecture.md").read_text().split("\n## ")[0]
    rows = re.findall(r"^\| (`.*?`) \|", overview, re.M)
    layers = re.findall(r"\w+", " ".join(rows))
    assert set(layers) == {folder.name for folder in (root / "src").iterdir()}
    for rank, layer in enumerate(layers):
        for file in (root / "src" / layer).rglob("*.[ch]pp"):
            assert set(re.findall(r'#include "(\w+)/', file.read_text())) <= set(layers[: rank + 1]), file


def links(page):
    return re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text())


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_pages_link_to_files_and_headings_that_exist(root):
    pages = [*root.glob("*.md"), *root.glob("docs/*.md"), *root.glob("journal/*.md")]
    pages += [*root.glob("experiments/**/README.md"), *root.glob("journal/**/README.md")]
    broken = [
        f"{page.relative_to(root)}: {target}#{anchor}"
        for page in pages
        for target, anchor in links(page)
        if not (file := page.parent / (target or page.name)).exists()
        or (anchor and anchor not in anchors(file))
    ]
    assert not broken


def test_installed_pages_link_only_to_what_is_installed_with_them(root):
    manual = [target for page in root.glob("docs/*.md") for target, _ in links(page)]
    assert [target for target in manual if target.startswith("..")] == []
    front = [target for name in ("README.md", "CHANGELOG.md") for target, _ in links(root / name)]
    assert [target for target in front if target and not target.startswith(("docs/", "LICENSE"))] == []


def test_each_journal_entry_has_one_line_in_its_index(root):
    for folder in (root / "journal", root / "journal/rounds-core"):
        listed = re.findall(
            r"^\| \[[^]]+\]\(([^)]+)\)(?: \| [^|]+){2,3} \|$", (folder / "README.md").read_text(), re.M
        )
        assert sorted(listed) == sorted(page.name for page in folder.glob("*.md") if page.name != "README.md")


def test_the_index_of_bugs_keeps_up_with_them(root):
    """It may be a few rows behind, or every two fixes that are made at once would conflict in it."""
    stale = set()
    for page, fresh in runpy.run_path(str(root / "scripts/index_bugs.py"))["pages"]():
        stale |= set(fresh.splitlines()) ^ set(page.read_text().splitlines())
    assert len(stale) <= 30, "Run scripts/index_bugs.py, and commit the pages that it changes."


def test_each_bug_is_filed_under_a_subject(root):
    assert [page.name for page in root.glob("journal/bugs/*.md")] == ["README.md"]


def code_of_the_core(root):
    for file in sorted((root / "src/protocol/core").rglob("*.[ch]pp")):
        yield str(file.relative_to(root / "src/protocol/core")), re.sub(r"//.*", "", file.read_text())


# A time in seconds or their fractions, a question about the hardware, or a comparison with a bit's length.
PLANNERS_BUSINESS = (
    r"chrono_literals|\b[\d']+(ms|us|s|min)\b|seconds[({]\d|Nanos(\s+\w+)?\s*[({=]\s*\d[\d']{3}"
    r"|\bis_(stock|slow|nearly_full)\b|kWithStockAdapters|adapters\.missing"
    r"|\.(bit|spare_permille) [<>]=? (\d|Nanos)"
)


def test_the_cores_parts_leave_times_and_hardware_to_the_planner(root):
    found = {name for name, code in code_of_the_core(root) if re.search(PLANNERS_BUSINESS, code)}
    # These define the plan, and the unit of time in a frame.
    assert found == {"plan.hpp", "policy.hpp", "codec/control.hpp"}


def test_the_cores_layers_stay_short_and_call_none_above_them(root):
    layers = "follower", "member", "computer", "node"
    code = dict(code_of_the_core(root))
    for layer in layers:
        assert code[f"{layer}.cpp"].count("\n") <= 450, layer
    for name in "follower.hpp", "follower.cpp", "member.hpp", "member.cpp":
        above = "Duties|Computer\\b|NodeWith|virtual" + r"|\bMember\b" * name.startswith("follower")
        assert not re.search(above, code[name]), name

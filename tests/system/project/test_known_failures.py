"""A known failure, listed or marked, hides nothing that is worse than what it names."""

import copy
import os
import subprocess
import sys
import textwrap
from xml.etree import ElementTree

import known_failures
import pytest
from breaches import pin

LINE = {"timeliness/deadline": pin("it was late", 3, bulk=210_000)}


@pytest.fixture
def listed(monkeypatch):
    monkeypatch.setattr(known_failures, "load", lambda: {"case.one": LINE})


@pytest.mark.parametrize("key, value", [("breaches", 4), ("worst_us", {"bulk": 210_001})])
def test_more_or_worse_breaches_differ_from_the_line(listed, key, value):
    worse = copy.deepcopy(LINE)
    worse["timeliness/deadline"][key] = value
    assert known_failures.differences("case", {"one": worse})
    assert not known_failures.differences("case", {"one": LINE})


def test_a_lower_figure_passes_but_a_cure_another_check_or_another_class_does_not(listed):
    assert not known_failures.differences("case", {"one": {"timeliness/deadline": pin("", 2, bulk=205_000)}})
    for found in (
        {},
        LINE | {"timeliness/refused": pin("")},
        {"timeliness/deadline": pin("", 1, control=11_000)},
    ):
        assert known_failures.differences("case", {"one": found})


def test_a_mark_excuses_only_its_own_input_and_figures(listed):
    found = {"one": {"timeliness/deadline": pin("", 1, control=11_000)}}
    assert not known_failures.differences("case", found, {"one": {"control": 11_000}})
    for over in {"one": {"control": 10_999}}, {"one": {"bulk": 300_000}}, {"two": {"control": 11_000}}:
        assert known_failures.differences("case", found, over)


def test_a_ceiling_only_goes_down(listed):
    collector = known_failures.Collector()
    collector.take("case.one", {"timeliness/deadline": pin("", 1, bulk=300_000)})
    assert collector.inputs["case.one"] == {
        "timeliness/deadline": {"breaches": 1, "worst_us": {"bulk": 210_000}}
    }
    assert collector.other_failures


@pytest.mark.parametrize(
    "check", ["agreement/not-submitted", "durability/lost", "no_silent_failure/late-flag", "program/exit"]
)
def test_no_line_may_name_a_wrong_answer(check):
    assert known_failures.unlistable(LINE | {check: pin("")}) == [check]


def test_every_line_is_pinned_and_may_be_listed():
    inputs = known_failures.load()
    assert [name for name, failures in inputs.items() if known_failures.unlistable(failures)] == []


def outcomes_of(folder, *arguments, **options):
    """Runs pytest, and gives each test's outcome by its name."""
    results = folder / "results.xml"
    command = sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "--tb=no", "--junitxml", results
    subprocess.run([*command, "--basetemp", folder / "inner", *arguments], capture_output=True, **options)
    words = {"failure": "failed", "error": "failed", "pytest.xfail": "expected", "pytest.skip": "skipped"}
    return {
        case.get("name"): next(
            (words[end.get("type", end.tag)] for end in case.findall("*[@message]")), "passed"
        )
        for case in ElementTree.parse(results).iter("testcase")
    }


def test_no_known_failure_excuses_a_program_that_only_crashes(root, tmp_path):
    program = tmp_path / "kestrel"
    program.write_text("#!/bin/sh\nexit 134\n")
    program.chmod(0o755)
    crashing = {"cwd": root, "env": os.environ | {"KESTREL": str(program)}}
    marked = outcomes_of(tmp_path, "-m", "known_failure", **crashing)
    assert set(marked.values()) == {"failed"}, marked
    listed = outcomes_of(tmp_path, "-m", "may_be_known and not known_failure", **crashing)
    assert listed and [name for name, outcome in listed.items() if outcome in ("expected", "passed")] == []


@pytest.fixture
def outcome_of(root, binary, tmp_path):
    """outcome_of(MARK, BODY) runs one such test under the suite's own conftest.py."""

    def run(mark, body):
        (tmp_path / "test_one.py").write_text(
            f"import pytest\nfrom known import known_breach\n@pytest.mark.{mark}\n"
            f"def test_one(kestrel, simulate, six, tmp_path):\n{textwrap.indent(body, ' ')}\n"
        )
        paths = os.pathsep.join(str(root / folder) for folder in ("tests", "tests/outside", "tests/system"))
        environment = os.environ | {"PYTHONPATH": paths, "KESTREL": str(binary)}
        return outcomes_of(tmp_path, "-p", "conftest", cwd=tmp_path, env=environment).get(
            "test_one", "refused"
        )

    return run


ACCEPTS_LATE = """
(tmp_path / "slow.toml").write_text(six.read_text() + "[hardware]\\ndisk_sync_ms = 49")
summary = simulate(tmp_path / "slow.toml", "--duration", 0.2, judged=False)
with known_breach(): assert summary["violations"] == 0
"""
MARKED_TESTS = {
    "the breach": ("known_failure('')", "with known_breach(): assert 0", "expected"),
    "a cure": ("known_failure('')", "with known_breach(): assert 1", "failed"),
    "another assertion": ("known_failure('')", "assert 0", "failed"),
    "a fixture's assertion": ("known_failure('')", "with known_breach(): kestrel('nonsense')", "failed"),
    "the named check": ("known_failure('', 'timeliness/accept-time')", ACCEPTS_LATE, "expected"),
    "another check": ("known_failure('', 'durability/lost')", ACCEPTS_LATE, "failed"),
    "a call of xfail": ("known_failure('')", "pytest.xfail()", "failed"),
    "a mark of xfail": ("xfail", "assert 0", "refused"),
}


@pytest.mark.parametrize("mark, body, outcome", MARKED_TESTS.values(), ids=MARKED_TESTS)
def test_only_the_named_breach_is_expected(outcome_of, mark, body, outcome):
    assert outcome_of(mark, body) == outcome

"""The list of known failures hides nothing that is worse than its lines."""

import copy

import known_failures
import pytest
from breaches import pin

LINE = {"timeliness/deadline": pin("it was late", 3, bulk=210_000)}


@pytest.fixture
def listed(monkeypatch):
    monkeypatch.setattr(known_failures, "load", lambda: ({"case.one": LINE}, {}))


@pytest.mark.parametrize("key, value", [("breaches", 4), ("worst_us", {"bulk": 210_001})])
def test_more_or_worse_breaches_differ_from_the_line(listed, key, value):
    worse = copy.deepcopy(LINE)
    worse["timeliness/deadline"][key] = value
    assert known_failures.differences("case", {"one": worse})
    assert not known_failures.differences("case", {"one": LINE})


@pytest.mark.parametrize(
    "check", ["agreement/not-submitted", "durability/lost", "no_silent_failure/late-flag", "program/exit"]
)
def test_no_line_may_name_a_wrong_answer(check):
    assert known_failures.unlistable(LINE | {check: pin("")}) == [check]


def test_every_line_is_pinned_and_may_be_listed():
    inputs, _ = known_failures.load()
    assert [name for name, failures in inputs.items() if known_failures.unlistable(failures)] == []

"""`campaign --provoke` reaches the recoveries that random faults seldom do."""

import json

import pytest


@pytest.fixture
def campaign(kestrel, six, tmp_path):
    def run(*options):
        kestrel(
            "campaign", six, "--seeds", 12, "--no-shrink", "--out", tmp_path / "out", *options, status=None
        )
        return json.loads((tmp_path / "out/summary.json").read_text())

    return run


def wrong_or_lost(summary):
    timed = "timeliness/", "membership/", "recovery/"
    return [check for check in summary["failures"] if not check.startswith(timed) and "needless" not in check]


def test_forks_are_carried_on(campaign):
    summary = campaign("--provoke", "forks")
    assert summary["marks"]["carry"] >= summary["runs"] == 12
    assert wrong_or_lost(summary) == []


def test_misreadings_mislead_nodes_and_are_vetoed(campaign):
    summary = campaign("--provoke", "misreadings")
    assert summary["misled"] >= summary["runs"] == 12 and summary["group_restarts"] > 0
    assert wrong_or_lost(summary) == []


@pytest.mark.parametrize(
    "options, words",
    [(["storms"], "takes forks or misreadings"), (["forks", "--within-bound"], "has its own faults")],
)
def test_a_provocation_that_cannot_be_drawn_is_refused(kestrel, tmp_path, options, words):
    assert words in kestrel("campaign", "--out", tmp_path / "out", "--provoke", *options, status=2).stderr

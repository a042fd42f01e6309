"""The outside checker on nodes that leave, have the wrong plan or are added, and on long messages."""

import json

import pytest
from history import Vehicle
from judge import PROMISES, Verdict, describe
from runner import Case, run_case
from story import Story


@pytest.mark.parametrize("out_at, checks", [(101, {"left-unanswered", "leave-excluded"}), (108, set())])
def test_a_node_may_leave_once_it_has_its_outcomes(out_at, checks):
    story = Story().fault("leave", 100.2, node="u").absence("u", out_at)
    story.releases["urgent"] = list(range(0, 101, 5))
    story.fault("left", out_at + 0.1, node="u").crash("u", out_at + 0.2).write()
    assert story.checks() == checks


@pytest.mark.parametrize("at, checks", [(700, set()), (400, {"leave-time"})])
def test_a_node_may_not_be_kept_from_leaving(at, checks):
    assert Story().fault("leave", at, node="w").write().checks() == checks


@pytest.mark.parametrize("told, stuck", [(690, False), (600, True)])
def test_a_leaver_must_wait_for_its_outcomes_but_no_longer(told, stuck):
    story = Story().fault("leave", 100.2, node="u").absence("u", 700)
    story.releases["urgent"] = list(range(0, 101, 5))
    story.fault("left", 700.1, node="u").crash("u", 700.2).write().never_deliver(
        "urgent", 100, "refuse", told, reason="full"
    )
    assert ("leave-time" in story.checks()) == stuck


def refuses_at_1000(asked, told):
    story = Story().fault("leave", asked, node="u").write()
    message = {"node": "u", "life": 1, "stream": "urgent", "n": len(story.releases["urgent"])}
    story.lines.append({"ev": "submit", "t": 1_000_000, "data": "ffffff"} | message)
    story.lines.append({"ev": "refuse", "t": round(told * 1000), "reason": "not_member"} | message)
    return story


@pytest.mark.parametrize("at, checks", [(999, set()), (1000.2, {"refused"})])
def test_only_what_is_submitted_while_leaving_may_be_refused(at, checks):
    assert refuses_at_1000(at, 1000).checks() == checks


@pytest.mark.parametrize("told, checks", [(1000, set()), (1000.001, {"refused", "leave-refusal"})])
def test_leaving_excuses_only_a_refusal_at_once(told, checks):
    assert refuses_at_1000(999, told).checks() == checks


@pytest.mark.parametrize("asked, checks", [(True, set()), (False, {"rejoin-time"})])
def test_only_a_node_that_was_asked_to_leave_may_stay_out(asked, checks):
    story = Story().fault("pause", 98, 99, node="w").absence("w", 100).crash("w", 300.1)
    if asked:
        story.fault("leave", 99, node="w")
    assert story.write().checks() == checks


def test_leaving_excuses_an_exclusion_only_if_the_node_does_go():
    story = Story().fault("leave", 899, node="w").absence("w", 900, back=910)
    assert story.write().checks() == {"leave-rejoin"}


def test_a_node_that_is_leaving_is_not_removed_before_it_asks():
    story = Story().fault("leave", 99, node="w").view(100, without="w").crash("w", 101)
    assert story.write().checks() == {"correct-removed"}


def with_wrong_plan(refused=True):
    story = Story().crash("w", 100, restart=101).fault("wrong_plan", 101, node="w").view(110, without="w")
    return story.fault("plan_refused", 301, node="w") if refused else story


def test_a_node_with_the_wrong_plan_stays_out_and_is_told():
    assert not with_wrong_plan().write().checks()
    assert with_wrong_plan(refused=False).write().checks() == {"wrong-plan-unnoticed"}
    assert "wrong-plan-joins" in with_wrong_plan().view(400).write().checks()
    assert Story().fault("plan_refused", 301, node="w").write().checks() == {"right-plan-refused"}


def test_it_must_rejoin_once_it_has_the_right_one():
    assert with_wrong_plan().crash("w", 500, restart=501).write().checks() == {"rejoin-time"}


@pytest.mark.parametrize("started, checks", [(False, set()), (True, {"rejoin-time"})])
def test_an_added_node_must_join_once_it_starts(started, checks):
    story = (Story().fault("restart", 500, node="added") if started else Story()).write()
    changed = story.vehicle | {"node": [*story.vehicle["node"], {"name": "added"}]}
    lines = [json.dumps(line, separators=(",", ":")) for line in story.lines]
    findings = Verdict(Vehicle(story.vehicle, changed), lines, story.log).findings
    assert {finding.check for finding in findings} == checks


@pytest.mark.parametrize("script", ["leaves", "wrong_plans", "resumes"])
def test_promises_hold_with_long_messages(script, tmp_path):
    result = run_case(Case("long", script, 1), tmp_path / "run")
    assert not describe([finding for finding in result.findings if finding.promise in PROMISES])
    assert not result.own_verdict
    assert result.counts["messages"] > 3000

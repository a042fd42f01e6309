"""The outside checker on misled nodes, computers that are behind, crosswise buses and restarts."""

import json

import pytest
from cases import to_toml
from judge import failed_by_summary
from story import Story


@pytest.fixture
def story():
    return Story()


@pytest.fixture
def checks(kestrel, tmp_path):
    """What the outside checker fails. `kestrel check` must fail the same."""

    def judge(story):
        story.drop(lambda line: line.get("life", 1) > 1)  # nobody restarts here, so the dead report nothing
        story.lines.sort(key=lambda line: line["t"])
        (tmp_path / "v.toml").write_text(to_toml({"name": "story"} | story.vehicle))
        (tmp_path / "h.jsonl").write_text("".join(json.dumps(line) + "\n" for line in story.lines))
        files = "--history", tmp_path / "h.jsonl", "--vehicle", tmp_path / "v.toml"
        own = json.loads(kestrel("check", *files, "--json", status=None).stdout)
        verdict = story.verdict()
        assert sorted(failed_by_summary(own)) == sorted(verdict.failed_checks())
        return story.checks()

    return judge


def quiet(story, since, until):
    """Nothing is submitted meanwhile, so nobody catches up."""
    for stream, times in story.releases.items():
        story.releases[stream] = [at for at in times if not since <= at < until]
    return story


@pytest.mark.parametrize("node, at, broken", [("w", 122, False), ("w", 122.01, True), ("c", 103, True)])
def test_a_misled_node_may_be_removed_for_20_ms(story, checks, node, at, broken):
    story.fault("misled", 102, node="w").absence(node, at, back=150).write()
    assert checks(story) == ({"correct-excluded"} if broken else set())


@pytest.mark.parametrize("first_cut, excused", [(3.01, True), (3, False)])
def test_a_majority_that_is_behind_excuses_a_restart_after_a_fault_of_over_3_ms(
    story, checks, first_cut, excused
):
    quiet(story, 100, 200).fault("link_down", 102, 102 + first_cut, node="a", bus="both")
    story.fault("link_down", 110, 111, node="b", bus="both").restart_group(112, 150).write()
    assert ("needless-restart" not in checks(story)) == excused


@pytest.mark.parametrize("misled, excused", [(132, True), (132.01, False)])
def test_a_crash_counts_only_from_30_ms_before_another_fell_behind(story, checks, misled, excused):
    story.crash("a", 102).view(110, without="a").fault("misled", misled, node="b")
    story.restart_group(133, 150, without="a").write()
    assert ("needless-restart" not in checks(story)) == excused


@pytest.mark.parametrize("silent, crash, excused", [(300, 201, True), (300, 203, False), (150, 201, False)])
def test_being_behind_ends_after_100_ms_or_with_a_later_message(story, checks, silent, crash, excused):
    quiet(story, 100, silent).fault("misled", 102, node="b").crash("a", crash)
    story.restart_group(crash + 1, 230, without="a").write()
    assert ("needless-restart" not in checks(story)) == excused


def test_dead_buses_alone_excuse_no_restart_and_no_unknown(story, checks):
    quiet(story, 101, 400).fault("bus_down", 102, 300, bus="both").restart_group(130, 350).write()
    story.never_deliver("urgent", 100, "unknown", 350)
    assert checks(story) == {"needless-restart", "needless-unknown"}


def test_without_a_monitor_a_restart_needs_no_excuse(story, checks):
    story.vehicle["hardware"]["monitor"] = False
    story.restart_group(102, 500).write()
    assert not checks(story)
    assert story.verdict().judged() == {"Agreement", "Order", "No silent failure", "Durability"}


def crosswise(story):
    """`v` has only bus b, and `w` only bus a."""
    return story.fault("link_down", 102, node="v", bus="a").fault("link_down", 102, node="w", bus="b")


@pytest.mark.parametrize(
    "lost, failed", [("v", []), ("w", []), ("", ["removal-time"]), ("vw", ["rejoin-time"])]
)
def test_either_crosswise_segment_may_be_kept_but_not_both_or_neither(story, checks, lost, failed):
    for node in lost:
        story.exclude(node, 112)
    assert checks(crosswise(story).view(113, without=lost).write()) == set(failed)


@pytest.mark.parametrize("cuts_change", [True, False])
def test_the_segment_may_change_only_with_the_cuts(story, checks, cuts_change):
    crosswise(story).absence("w", 112).exclude("v", 403).view(404, without="v")
    if cuts_change:
        story.fault("link_down", 402, node="c", bus="b")
    assert (not checks(story.write())) == cuts_change


@pytest.mark.parametrize("begins, excused", [([152], True), ([152.01], False), ([113, 133], False)])
def test_crosswise_buses_excuse_one_restart_that_begins_within_50_ms(story, checks, begins, excused):
    crosswise(story).absence("w", 112)
    for at in begins:
        story.restart_group(at, at + 10, without="w")
    failed = checks(story.write())
    assert not failed if excused else "needless-restart" in failed


def test_crosswise_buses_excuse_no_restart_that_was_over_before(story, checks):
    crosswise(story.restart_group(80, 90)).absence("w", 112)
    assert "needless-restart" in checks(story.write())


def test_a_crosswise_restart_excuses_its_exclusions_although_the_quorum_was_lost_too(story, checks):
    crosswise(story).absence("w", 112)
    for node in "ab":
        story.fault("pause", 113, node=node, until=114)
    assert not checks(quiet(story, 101, 160).restart_group(150, 160, without="w").write())


@pytest.mark.parametrize("removed, judged", [(105, True), (115, False)])
def test_the_attempts_of_a_faulty_node_are_omissions_only_while_it_is_in_the_view(
    story, checks, removed, judged
):
    story.fault("bus_off", 102, node="w", bus="both").absence("w", removed).omissions("both", 110, 111, 112)
    assert checks(story.write().delay("c", "urgent", 200, 2)) == ({"deadline"} if judged else set())


@pytest.mark.parametrize("told", [109.9, 110])
@pytest.mark.parametrize("restarts", [True, False])
def test_a_leaver_may_give_up_on_an_outcome_only_as_the_group_restarts(story, checks, restarts, told):
    quiet(story, 101, 1000).fault("leave", 101, node="u")
    if restarts:
        story.part_computers(102, 104).restart_group(110, 150, without="u")
    else:
        story.absence("u", 110)
    story.write().never_deliver("urgent", 100, "unknown", told)
    story.lines.sort(key=lambda line: line["ev"] == "excluded")
    assert checks(story) == (set() if restarts and told == 110 else {"needless-unknown"})


@pytest.mark.parametrize("excuse", ["crosswise", "no monitor", None])
def test_an_accepted_message_may_reach_nobody_only_at_a_crosswise_restart(story, checks, excuse):
    story.vehicle["hardware"]["monitor"] = excuse != "no monitor"
    if excuse == "crosswise":
        crosswise(story)
    quiet(story, 106, 1000).restart_group(105.6, 150, without="w" if excuse == "crosswise" else "").write()
    accept = story.outcome("urgent", 105)
    accept["t"] = 151_000
    story.drop(lambda line: line["ev"] == "deliver" and line["pos"] == accept["pos"])
    assert ("accepted-undelivered" in checks(story)) == (excuse != "crosswise")

"""The outside checker: each check fails on a doctored history, and each excuse ends where its text ends."""

import pytest
from reports import check_analysis, check_diary, check_summary
from runner import check_resume, check_signals
from story import NODES, Story


@pytest.fixture
def story():
    return Story()


def edge(name, excused, breach):
    """Runs a test just inside an excuse, where it finds nothing, and just outside it."""
    return pytest.mark.parametrize(f"{name}, broken", [(excused, False), (breach, True)])


def expect(story, broken, *checks):
    assert story.checks() == (set(checks) if broken else set())


def test_a_perfect_history_passes_with_every_message_judged(story):
    verdict = story.write().verdict()
    assert not verdict.findings
    assert verdict.held_to_deadline() == len(verdict.history.messages) == 300


# Agreement and Order


def swap_positions(story):
    one, other = (story.find("deliver", node="w", pos=pos) for pos in (9, 10))
    i, j = story.lines.index(one), story.lines.index(other)
    story.lines[i], story.lines[j] = other, one


def swap_messages(story):
    one, other = story.outcome("urgent", 100), story.outcome("urgent", 105)
    one["pos"], other["pos"] = other["pos"], one["pos"]
    data = {line["pos"]: story.find("submit", stream="urgent", n=line["n"])["data"] for line in (one, other)}
    for line in story.lines + story.log:
        if line["ev"] == "deliver" and line["pos"] in data:
            line["data"] = data[line["pos"]]
    story.find("submit", 105, stream="urgent")["t"] = 100_001


def add_position(story, data):
    entry = {"pos": story.log[-1]["pos"] + 1, "stream": "urgent", "data": data, "late": True}
    story.lines += [{"ev": "deliver", "t": 999_000, "node": node, "life": 1} | entry for node in NODES]


def rejoin_in_the_past(story):
    story.lines += [{"ev": "excluded", "t": 999_000, "node": "w", "life": 1}, story.find("view", node="w")]


def stop_delivering(story, at):
    story.drop(lambda line: line["ev"] == "deliver" and line["node"] == "w" and line["t"] > at * 1000)


DOCTORINGS = {
    "same-position": lambda s: s.find("deliver", node="w").update(data="00"),
    "joining-view": lambda s: s.lines.remove(s.find("view", node="w")),
    "every-position-once": lambda s: s.lines.remove(s.find("deliver", node="w", pos=9)),
    "rise-by-one": swap_positions,
    "position-repeats": rejoin_in_the_past,
    "stream-order": swap_messages,
    "numbering": lambda s: s.lines.append(s.find("submit")),
    "not-submitted-or-twice": lambda s: add_position(s, "abcdef"),
    "member-stops": lambda s: stop_delivering(s, 500),
    "log-differs": lambda s: s.log[0].update(members=["a"]),
    "no-outcome": lambda s: s.lines.remove(s.find("accept")),
    "two-outcomes": lambda s: s.lines.append(s.find("accept")),
    "outcome-without-submit": lambda s: s.lines.append(s.find("accept") | {"n": 9999}),
    "refused-but-delivered": lambda s: s.find("accept").update(ev="refuse", reason="excluded"),
    "needless-unknown": lambda s: s.find("accept").update(ev="unknown"),
    "accept-flag": lambda s: s.find("accept").update(late=True),
    "lost": lambda s: s.log.pop(5),
    "log-order": lambda s: s.log.append(s.log[3]),
    "accepted-undelivered": lambda s: s.find("accept").update(pos=9999),
    "member-lacks": lambda s: s.lines.remove(s.find("deliver", node="w", pos=9)),
    "undelivered": lambda s: stop_delivering(s, 500),
}


@pytest.mark.parametrize("check", DOCTORINGS)
def test_a_doctored_history_is_noticed(story, check):
    DOCTORINGS[check](story.write())
    assert check in story.checks()


def test_two_equal_messages_cannot_share_a_position(story):
    story.payload, story.releases["urgent"] = "00", [100, 100.1]
    story.write().outcome("urgent", 100.1).update(pos=story.outcome("urgent", 100)["pos"])
    assert "position-accepted-twice" in story.checks()


def test_a_message_delivered_twice_is_noticed(story):
    add_position(story.write(), story.find("submit", 995, stream="urgent")["data"])
    assert story.checks() == {"not-submitted-or-twice"}


def test_a_faulty_node_must_agree_too(story):
    story.fault("pause", 100, 103, node="w").write().find("deliver", 101, node="w").update(data="00")
    assert story.checks() == {"same-position"}


def test_another_entry_at_a_position_is_not_taken_for_a_late_one(story):
    story.write().delay("w", "urgent", 100, 2, late=False).find("deliver", 100, node="w").update(data="00")
    assert story.checks() == {"same-position"}


def test_a_removed_node_delivers_nothing_more(story):
    story.fault("pause", 100, node="w").view(110, without="w").write()
    for line in (story.find("view", 110, node="a"), story.find("deliver", 110, node="a")):
        story.lines.append(line | {"node": "w"})
    assert story.checks() == {"not-a-member"}


@edge("until", 1100, 900)
def test_only_a_node_that_is_faulty_at_the_end_may_stay_behind(story, until, broken):
    stop_delivering(story.fault("babble", 500, until, node="w").write(), 500)
    expect(story, broken, "member-stops", "member-lacks", "undelivered")


@edge("at", 109.5, 90)
def test_a_garbled_frame_excuses_a_restart_unless_the_group_has_gone_on(story, at, broken):
    story.fault("garbled", at).restart_group(110, 150).write()
    assert ("needless-restart" in story.checks(), bool(story.checks())) == (broken, broken)


@edge("until", 151, 149)
def test_a_scarce_stretch_excuses_an_unprotected_class_for_twice_its_length(story, until, broken):
    story.fault("disk_corrupt", 90, node="a").fault("scarce", 100, until)
    expect(story.write().delay("w", "slow", 200, 0), broken, "flagged-late")


def test_a_scarce_stretch_needs_a_disk_fault_and_excuses_no_protected_class(story):
    story.fault("scarce", 90, 200).write().delay("w", "urgent", 100, 2)
    assert story.checks() == {"unfounded-scarce", "deadline"}


@edge("crashed", "ab", "a")
def test_positions_jump_only_after_the_quorum_was_lost(story, crashed, broken):
    for node in crashed:
        story.crash(node, 102, restart=105)
    story.restart_group(110, 150).write()
    assert ("needless-restart" in story.checks()) == broken


@edge("crashed", "ab", "a")
def test_a_node_that_wakes_after_a_jump_does_not_move_it(story, crashed, broken):
    for node in crashed:
        story.crash(node, 102, restart=105)
    story.fault("pause", 105, 300, node="w").restart_group(110, 150, without="w").write()
    last = story.find("deliver", 105, node="w")
    story.drop(lambda line: line["ev"] == "deliver" and line["pos"] > last["pos"] and line["t"] < 150_000)
    story.drop(lambda line: line["ev"] == "deliver" and line["pos"] == last["pos"] and line is not last)
    last["t"] = 300_000
    assert ("needless-restart" in story.checks()) == broken


def test_equal_payloads_are_told_apart(story):
    """The first of two equal messages dies with its sender, and the second is on time."""
    story.payload = "00"
    story.crash("u", 100.2, restart=101).view(102).crash("u", 110.2).view(112, without="u").write()
    story.lines.remove(story.outcome("urgent", 105))
    assert not story.checks()


def test_a_repeat_of_an_equal_payload_does_not_shift_the_others(story):
    story.payload, story.releases["urgent"] = "00", [985, 990]
    story.crash("u", 992).write().drop(lambda line: line["ev"] == "accept" and line["stream"] == "urgent")
    add_position(story, "00")
    assert story.checks() == {"not-submitted-or-twice"}


def test_a_repeat_is_not_taken_for_an_old_refused_message(story):
    story.payload = "00"
    story.fault("pause", 100, 101, node="u").write().never_deliver("urgent", 100, "refuse", 101, reason="")
    add_position(story, "00")
    assert story.checks() == {"not-submitted-or-twice"}


# No silent failure


@edge("crash", 105, 99)
def test_only_a_later_crash_excuses_a_missing_outcome(story, crash, broken):
    story.crash("u", crash, restart=crash + 0.1).view(crash + 0.2).write()
    expect(story.never_deliver("urgent", 100, None, 0), broken, "no-outcome")


@edge("restarted", True, False)
def test_a_sender_that_comes_back_must_ask_unless_the_group_restarted(story, restarted, broken):
    if restarted:
        story.part_computers(102, 140).restart_group(115, 150)
    else:
        story.fault("link_down", 102, 140, node="u", bus="both").absence("u", 112, back=150)
    expect(story.write().never_deliver("urgent", 100, "unknown", 150), broken, "needless-unknown")


@edge("excluded", 161, 159)
def test_a_restart_of_the_group_excuses_unknown_until_the_sender_knows_it_is_out(story, excluded, broken):
    story.fault("link_down", 102, 200, node="u", bus="both").fault("bus_down", 102, 140, bus="both")
    for node in "abcvw":
        story.exclude(node, 130)
    story.view(150, without="u", jump=1000).exclude("u", excluded).view(220).write()
    story.never_deliver("urgent", 220, "unknown", 230).find("submit", 220, stream="urgent")["t"] = 160_000
    assert ("needless-unknown" in story.checks()) == broken


@edge("side", "ua", "uab")
def test_an_outage_that_leaves_most_disks_in_reach_excuses_no_unknown(story, side, broken):
    story.fault("noise", 990, bus="a", frame_error_rate=0.9).fault("split", 990, bus="b", side=list(side))
    expect(story.write().never_deliver("urgent", 995, "unknown", 1001), broken, "needless-unknown")


@edge("removed", True, False)
def test_unknown_at_shutdown_needs_a_lost_membership(story, removed, broken):
    story.fault("babble", 990, node="u")
    if removed:
        story.view(997, without="u")
    expect(story.write().never_deliver("urgent", 985, "unknown", 1001), broken, "needless-unknown")


@edge("full", "ab", "a")
def test_unknown_is_allowed_while_most_disks_cannot_be_written(story, full, broken):
    for node in full:
        story.fault("disk_full", 990, node=node)
    expect(story.write().never_deliver("urgent", 995, "unknown", 1001), broken, "needless-unknown")


@edge("paused", "uab", "u")
def test_unknown_is_allowed_for_a_paused_member_only_if_most_computers_are_paused(story, paused, broken):
    for node in paused:
        story.fault("pause", 996, 1002, node=node)
    story.write()
    expect(story.never_deliver("urgent", 995, "unknown", 1001), broken, "needless-unknown")


@edge("rate", 0.6, 0.4)
def test_unknown_is_allowed_in_an_outage(story, rate, broken):
    story.fault("noise", 990, bus="both", frame_error_rate=rate).write()
    expect(story.never_deliver("urgent", 995, "unknown", 1001), broken, "needless-unknown")


@edge("by", 1.5, 1.501)
def test_a_delivery_past_its_deadline_is_flagged_beyond_the_bound_too(story, by, broken):
    story.burst("a", 90, 5).burst("b", 90, 5).write().delay("w", "urgent", 100, by, late=False)
    expect(story, broken, "late-unflagged")


@pytest.mark.parametrize(
    "kind, until, broken", [("pause", 100.001, 0), ("pause", 100, 1), ("babble", 101, 1)]
)
def test_only_a_pause_of_the_sender_in_between_excuses_a_missing_flag(story, kind, until, broken):
    story.fault(kind, 99, until, node="u").write().delay("w", "urgent", 100, 2, late=False)
    expect(story, broken, "late-unflagged")


# Durability


@edge("retention_s", 0.9, 1.1)
def test_only_the_retention_limit_takes_entries_from_the_log(story, retention_s, broken):
    story.vehicle["hardware"]["disk_retention_s"] = retention_s
    del story.write().log[:10]
    expect(story, broken, "lost")


@edge("first", 0, 1)
def test_a_retention_limit_takes_only_the_oldest_entries(story, first, broken):
    story.vehicle["hardware"]["disk_retention_s"] = 0.1
    del story.write().log[first:10]
    expect(story, broken, "lost")


@edge("accepted", False, True)
def test_the_log_may_lack_an_entry_unless_an_accepted_message_follows(story, accepted, broken):
    story.releases = {"urgent": [100], "slow": [120] * accepted}
    story.crash("u", 101).view(110, without="u").write().drop(
        lambda line: line["ev"] == "accept" and line["node"] == "u"
    )
    del story.log[1]
    expect(story, broken, "log-hole")


@edge("dead", "both", "a")
def test_an_accepted_message_may_reach_nobody_only_if_no_member_was_correct(story, dead, broken):
    story.part_computers(100.1, 101, bus=dead).omissions("b", 100.1, 100.2, 100.3)
    story.restart_group(100.6, 150).write()
    pos = story.outcome("urgent", 100)["pos"]
    story.drop(lambda line: line["ev"] == "deliver" and line["pos"] == pos)
    expect(story, broken, "accepted-undelivered", "needless-restart")


@edge("until", 102.201, 102.2)
def test_a_restart_excuses_nothing_unless_a_majority_was_apart_at_once(story, until, broken):
    """Each node is cut off in turn, so each may report `excluded`."""
    story.releases = {"urgent": [100], "slow": [101]}
    story.fault("link_down", 102, until, node="a", bus="both")
    for i, node in enumerate(NODES[1:], 1):
        story.fault("link_down", 102 + i / 5, 102.1 + i / 5, node=node, bus="both")
    story.restart_group(104, 150).write().never_deliver("slow", 101, "unknown", 150)
    pos = story.outcome("urgent", 100)["pos"]
    story.drop(lambda line: line["ev"] == "deliver" and line["pos"] >= pos)
    expect(story, broken, "accepted-undelivered", "needless-restart", "needless-unknown")


@edge("frames", 51, 50)
def test_jammed_buses_do_not_cost_the_quorum(story, frames, broken):
    story.burst("a", 101.6, frames).burst("b", 101.6, frames).restart_group(105, 150).write()
    assert story.checks() == ({"needless-restart", "correct-excluded"} if broken else {"needless-restart"})


@edge("paused", True, False)
def test_a_computer_that_was_removed_needlessly_still_counts_for_the_quorum(story, paused, broken):
    if paused:
        story.fault("pause", 90, 95, node="a")
    story.view(100.8, without="a").crash("b", 102).restart_group(110, 150, without="b").write()
    expect(story, broken, "correct-removed", "correct-excluded", "needless-restart")


@edge("paused", True, False)
def test_a_needless_removal_excuses_no_unknown(story, paused, broken):
    if paused:
        story.fault("pause", 990, 991, node="u")
    story.absence("u", 997).write().never_deliver("urgent", 985, "unknown", 1001)
    expect(story, broken, "correct-excluded", "needless-unknown")


def test_a_loss_past_the_limits_is_still_reported(story):
    for node in "abc":
        story.crash(node, 102, restart=105, disk="empty").fault("disk_full", 50, 60, node=node)
    del story.restart_group(110, 150).write().log[:10]
    assert story.checks() == {"lost"}


# Timeliness, and what is within the bound


def late_at_600(story):
    """The urgent message of 600 ms is due at 602 ms, and one node gets it at 602.5 ms."""
    return story.write().delay("w", "urgent", 600, 2)


@edge("by", 1.5, 1.501)
def test_the_deadline(story, by, broken):
    story.write().delay("w", "urgent", 600, by, late=broken)
    expect(story, broken, "deadline")


def test_a_timely_message_is_not_flagged(story):
    assert story.write().delay("w", "urgent", 600, 0).checks() == {"flagged-late"}


@edge("at", 650.5, 650.501)
def test_accept_follows_within_50_ms(story, at, broken):
    story.write().outcome("urgent", 600).update(t=round(at * 1000))
    expect(story, broken, "accept-time")


@edge("paused", 650.5, 650.6)
def test_accept_may_wait_for_a_paused_sender(story, paused, broken):
    story.fault("pause", paused, 655, node="u").write().outcome("urgent", 600).update(t=660_000)
    expect(story, broken, "accept-time")


@edge("cut", 601, 601.1)
def test_a_correct_member_is_never_refused(story, cut, broken):
    story.fault("link_down", cut, 603, node="u", bus="both").write()
    expect(story.never_deliver("urgent", 600, "refuse", 601, reason="no_quorum"), broken, "refused")


@edge("third", 599.9, 600)
def test_more_than_k_omissions_on_the_only_bus_are_beyond_the_bound(story, third, broken):
    story.fault("bus_down", 0, bus="b").omissions("a", 590, 595, third)
    expect(late_at_600(story), broken, "deadline")


@edge("cut", 602, 602.1)
def test_a_refusal_is_not_excused_by_a_fault_after_the_deadline(story, cut, broken):
    story.fault("link_down", cut, 606, node="u", bus="both").write()
    expect(story.never_deliver("urgent", 600, "refuse", 605, reason="no_quorum"), broken, "refused")


def test_catching_up_does_not_put_off_an_accept(story):
    story.fault("pause", 598, 599, node="u").write().outcome("urgent", 600).update(t=660_000)
    assert story.checks() == {"accept-time"}


def accept_at(story, at):
    """Of the message that is delivered at 600.5 ms."""
    story.write().outcome("urgent", 600).update(t=round(at * 1000))
    return story


@edge("full", "ab", "a")
def test_an_accept_waits_only_if_fewer_than_f_plus_one_disks_can_be_written(story, full, broken):
    for node in full:
        story.fault("disk_full", 600, 655, node=node)
    expect(accept_at(story, 660), broken, "accept-time")


def test_two_disks_of_four_are_enough_for_an_accept(story):
    story.vehicle["node"][-1]["role"] = "computer"
    for node in "ab":
        story.fault("disk_full", 600, 655, node=node)
    assert accept_at(story, 660).checks() == {"accept-time"}


@pytest.mark.parametrize(
    "start, end, broken", [(615.499, 660, 0), (615.5, 660, 1), (0, 635.501, 0), (0, 635.5, 1)]
)
def test_three_syncs_at_either_end_of_the_50_ms_are_enough(story, start, end, broken):
    story.fault("sync_fail", 0, node="a").fault("sync_fail", start, end, node="b")
    expect(accept_at(story, 670), broken, "accept-time")


@pytest.mark.parametrize("again, at, broken", [(714.999, 850, 0), (714.999, 850.001, 1), (715, 850, 1)])
def test_an_accept_that_was_put_off_follows_50_ms_into_the_next_three_syncs(story, again, at, broken):
    story.fault("sync_fail", 0, node="a").fault("sync_fail", 600, 700, node="b")
    expect(accept_at(story.fault("sync_fail", again, 800, node="b"), at), broken, "accept-time")


def test_disks_that_are_slow_by_themselves_do_not_put_off_an_accept(story):
    story.vehicle["hardware"]["disk_sync_ms"] = 30
    assert accept_at(story, 651).checks() == {"accept-time"}


@edge("paused", True, False)
def test_a_needless_removal_does_not_take_the_run_beyond_the_bound(story, paused, broken):
    if paused:
        story.fault("pause", 490, 495, node="a")
    story.absence("a", 502, back=550).fault("pause", 504, 506, node="b")
    expect(late_at_600(story), broken, "correct-excluded", "deadline")


@pytest.mark.parametrize("at, promises", [(50, {"Timeliness", "Recovery"}), (-450, {"Timeliness"})])
def test_a_miss_soon_after_a_return_to_the_bound_is_a_failure_to_recover(story, at, promises):
    story.omissions("both", at, at + 1, at + 2)
    assert late_at_600(story).verdict().broken() == promises


def test_the_other_bus_may_be_in_a_burst(story):
    assert late_at_600(story.burst("b", 595, 50).omissions("a", 598, 599)).checks() == {"deadline"}


@edge("at", 602, 602.1)
def test_a_later_fault_excuses_nothing(story, at, broken):
    story.fault("bus_down", 0, bus="b").omissions("a", at - 2, at - 1, at)
    expect(late_at_600(story), broken, "deadline")


@edge("at", 602, 602.1)
def test_a_message_may_be_missed_if_the_bound_breaks_by_its_deadline(story, at, broken):
    story.releases["slow"] = []
    story.fault("bus_down", 0, bus="b").omissions("a", at - 2, at - 1, at).absence("w", 603, back=650).write()
    story.drop(lambda line: line["ev"] == "deliver" and line["node"] == "w" and line["t"] == 600_500)
    expect(story, broken, "undelivered")


@edge("until", 90.001, 90)
def test_deadlines_hold_500_ms_after_the_last_bad_window(story, until, broken):
    story.fault("link_down", 80, until, node="v", bus="a").fault("link_down", 80, until, node="w", bus="b")
    expect(late_at_600(story), broken, "deadline")


@edge("second", 509.9, 510)
def test_one_bus_must_serve_for_a_whole_window(story, second, broken):
    story.fault("bus_down", 400, 500, bus="a").fault("split", second, 550, bus="b", side=["a", "w"])
    expect(late_at_600(story), broken, "deadline")


@edge("every", 16, 30)
def test_a_sender_may_fail_one_attempt_in_ten(story, every, broken):
    """`u` is credited with 300 good attempts a second, so one in ten fails if that is every 30 ms."""
    times = range(0, 1000, every)
    story.fault("bus_down", 0, bus="b").omissions("a", *times, node="u")
    expect(late_at_600(story), broken, "deadline")


@edge("second", 504.9, 505)
def test_at_most_f_faulty_nodes_are_in_the_view(story, second, broken):
    story.crash("v", 500).view(505, without="v").fault("pause", second, 507, node="w")
    expect(late_at_600(story), broken, "deadline")


@edge("second", 549.9, 550)
def test_at_most_f_computers_are_outside_or_faulty(story, second, broken):
    story.crash("a", 500, restart=510).view(505, without="a").view(550).fault("pause", second, 552, node="b")
    expect(late_at_600(story), broken, "deadline")


@edge("removed", 503, 512)
def test_a_computer_that_excludes_itself_counts_only_once_it_is_removed(story, removed, broken):
    story.fault("pause", 500, 501, node="a").exclude("a", 502).view(removed, without="a").view(550)
    expect(late_at_600(story.fault("pause", 504, 506, node="b")), broken, "deadline")


def test_a_node_that_is_catching_up_does_not_count_against_f(story):
    story.fault("pause", 500, 502, node="v").fault("pause", 502, 504, node="c")
    assert late_at_600(story).checks() == {"deadline"}


@edge("guardian", False, True)
def test_a_babbler_is_beyond_the_bound_only_without_a_guardian(story, guardian, broken):
    story.vehicle["hardware"]["guardian"] = guardian
    expect(late_at_600(story.fault("babble", 500, 502, node="v", bus="a")), broken, "deadline")


@pytest.mark.parametrize("kind, last, broken", [("urgent", 105, 0), ("urgent", 100, 1), ("slow", 591, 1)])
def test_a_surge_costs_only_its_own_streams_500_ms(story, kind, last, broken):
    story.releases[kind][story.releases[kind].index(last)] -= 0.01
    expect(late_at_600(story.fault("surge", 50, last, class_=kind, factor=1.01)), broken, "deadline")


@pytest.mark.parametrize("early, broken", [(0.011, 1), (0.012, 0)])
def test_a_rate_is_kept_within_twice_the_drift_and_a_microsecond(story, early, broken):
    story.vehicle["hardware"]["clock_ppm"] = 1000  # 5 us in a period
    story.releases["urgent"][200 // 5] -= early
    expect(late_at_600(story.fault("surge", 50, class_="urgent", factor=1.01)), broken, "deadline")


def test_a_stream_that_keeps_its_rate_in_a_surge_keeps_its_deadline(story):
    assert late_at_600(story.fault("surge", 50, class_="urgent", factor=2)).checks() == {"deadline"}


@pytest.mark.parametrize("early, at, broken", [(0.2, 200, 0), (0.15, 200, 1), (0.2, 100, 1)])
def test_a_stream_that_runs_fast_by_itself_loses_500_ms(story, early, at, broken):
    story.releases["urgent"][at // 5] -= early
    expect(late_at_600(story), broken, "deadline")


@pytest.mark.parametrize("kind", ["pause", "link_down", "bus_off"])
@edge("at", 602, 602.1)
def test_a_sender_paused_or_cut_off_in_between_has_no_deadline(story, kind, at, broken):
    expect(late_at_600(story.fault(kind, at, 604, node="u", bus="both")), broken, "deadline")


def test_a_crashed_senders_message_keeps_its_deadline(story):
    story.crash("u", 600.1, restart=601).view(606)
    assert late_at_600(story).checks() == {"deadline"}


@edge("until", 602.4, 603)
def test_a_babblers_message_keeps_its_deadline_until_it_is_catching_up(story, until, broken):
    expect(late_at_600(story.fault("babble", 600.1, until, node="u")), broken, "deadline")


@pytest.mark.parametrize("node", ["u", "w"])
@edge("until", 595.001, 595)
def test_catching_up_ends_with_a_new_urgent_message_on_time(story, node, until, broken):
    expect(late_at_600(story.fault("pause", 590, until, node=node)), broken, "deadline")


@edge("until", 580.001, 580)
def test_catching_up_lasts_20_ms_at_most(story, until, broken):
    story.releases["urgent"] = [600]
    expect(late_at_600(story.fault("pause", 575, until, node="w")), broken, "deadline")


def test_catching_up_excuses_nobody_else(story):
    assert late_at_600(story.fault("pause", 598, 599, node="v")).checks() == {"deadline"}


# Membership

FAILURES = {
    "crash": lambda s: s.crash("w", 100),
    "pause": lambda s: s.fault("pause", 100, node="w"),
    "link_down": lambda s: s.fault("link_down", 100, node="w", bus="both"),
    "bus_off": lambda s: s.fault("bus_off", 100, node="w", bus="both"),
    "split": lambda s: s.fault("split", 100, side=["w"], bus="both"),
}


@pytest.mark.parametrize("failure", FAILURES)
@edge("at", 120, 120.001)
def test_a_failed_node_is_out_in_20_ms(story, failure, at, broken):
    expect(FAILURES[failure](story).view(at, without="w").write(), broken, "removal-time")


@edge("until", 120, 120.001)
def test_a_node_that_has_recovered_may_stay(story, until, broken):
    expect(story.fault("pause", 100, until, node="w").write(), broken, "removal-time")


@edge("at", 110, 110.001)
def test_a_vehicle_may_shorten_the_removal_time(story, at, broken):
    story.vehicle["bound"]["removal_ms"] = 10
    expect(story.crash("w", 100).view(at, without="w").write(), broken, "removal-time")


def crash_two_computers(story):
    story.crash("a", 105, restart=110).crash("b", 105, restart=110)


PAUSES = {  # each lasts 5 ms
    "dead buses": lambda s: s.fault("bus_down", 105, 110, bus="both"),
    "bursts": lambda s: s.burst("a", 105.001, 50).burst("b", 105.002, 50),
    "burst and cut": lambda s: s.burst("a", 105.001, 50).fault("split", 90, 130, bus="b", side=["v"]),
    "noise": lambda s: s.fault("noise", 105, 110, bus="both", frame_error_rate=0.51),
    "no quorum": crash_two_computers,
}


@pytest.mark.parametrize("pause", PAUSES)
@edge("at", 124.99, 125.01)
def test_the_removal_clock_only_pauses(story, pause, at, broken):
    story.releases["urgent"] = []
    PAUSES[pause](story)
    expect(story.crash("w", 100).view(at, without="w").write(), broken, "removal-time")


NO_PAUSES = {
    "one burst": lambda s: s.burst("a", 105, 50),
    "burst and link": lambda s: s.burst("a", 105, 50).fault("link_down", 90, 130, bus="b", node="v"),
    "noise": lambda s: s.fault("noise", 105, 110, bus="both", frame_error_rate=0.5),
    "over f": lambda s: s.fault("pause", 105, 110, node="v"),
}


@pytest.mark.parametrize("fault", NO_PAUSES)
def test_the_removal_clock_runs_beyond_the_bound(story, fault):
    NO_PAUSES[fault](story)
    assert story.crash("w", 100).view(120.01, without="w").write().checks() == {"removal-time"}


@edge("guardian", False, True)
def test_an_unguarded_babbler_jams_the_buses(story, guardian, broken):
    story.vehicle["hardware"]["guardian"] = guardian
    story.fault("babble", 105, 110, node="v", bus="both").crash("w", 100).view(124, without="w")
    expect(story.write(), broken, "removal-time")


@edge("second", 115, 115.001)
def test_a_burst_is_no_outage_while_no_frame_is_tried(story, second, broken):
    story.fault("bus_down", 0, bus="b").fault("burst", 104, bus="a", frames=2).omissions("a", 105, second)
    expect(story.crash("w", 100).view(124, without="w").write(), broken, "removal-time")


@edge("rate", 0.3, 0.29)
def test_two_sources_of_noise_add_up(story, rate, broken):
    for _ in range(2):
        story.fault("noise", 105, 110, bus="both", frame_error_rate=rate)
    expect(story.crash("w", 100).view(124, without="w").write(), broken, "removal-time")


def test_a_failed_node_is_not_let_back_in(story):
    story.crash("w", 100).view(110, without="w").view(150).view(150, without="w").write()
    story.drop(lambda line: line.get("node") == "w" and line["ev"] == "view" and line["t"] > 0)
    assert story.checks() == {"removal-time"}


@edge("gap", 0.18, 0.19)
def test_errors_aimed_at_every_frame_jam_a_bus(story, gap, broken):
    for i in range(30):
        story.fault("flip", 105 + gap * i, bus="a")
    story.fault("bus_down", 0, bus="b").crash("w", 100).view(124, without="w")
    expect(story.write(), broken, "removal-time")


@edge("until", 115.001, 115)
def test_a_member_that_is_catching_up_may_see_a_removal_later(story, until, broken):
    story.releases["slow"] = []
    story.crash("w", 100).fault("pause", 112, until, node="v").view(119, without="w").write()
    story.find("view", 119, node="v").update(t=120_400)
    expect(story, broken, "removal-time")


@pytest.mark.parametrize("check", ["correct-excluded", "correct-removed"])
@edge("at", 122, 122.001)
def test_a_node_may_be_removed_for_20_ms_after_its_fault(story, check, at, broken):
    story.fault("pause", 100, 102, node="w")
    if check == "correct-removed":
        story.view(at, without="w").exclude("w", at + 1).view(150).write()
    else:
        story.absence("w", at, back=150).write()
    expect(story, broken, check)


@pytest.mark.parametrize("only_bus", [False, True])
@edge("frames", 51, 50)
def test_a_burst_of_50_frames_removes_nobody(story, only_bus, frames, broken):
    story.burst("a", 100, frames)
    if only_bus:
        story.fault("link_down", 0, node="w", bus="b")
    else:
        story.burst("b", 100, frames)
    expect(story.absence("w", 108, back=150).write(), broken, "correct-excluded")


def test_bursts_that_overlap_destroy_the_same_frames(story):
    story.fault("bus_down", 0, bus="b").burst("a", 100, 50).fault("burst", 101, bus="a", frames=30)
    assert story.absence("w", 108, back=150).write().checks() == {"correct-excluded"}


def test_a_burst_that_rests_and_goes_on_removes_nobody(story):
    story.fault("bus_down", 0, bus="b").fault("burst", 80, bus="a", frames=5)
    story.omissions("a", 81, 100, 101, 102, 103)
    assert story.absence("w", 104, back=150).write().checks() == {"correct-excluded"}


@edge("at", 109.9, 110.1)
def test_having_been_beyond_the_bound_excuses_no_removal(story, at, broken):
    story.fault("bus_down", 0, bus="b").omissions("a", 100, 101, 102)
    expect(story.absence("w", at, back=150).write(), broken, "correct-excluded")


def test_a_group_that_excludes_itself_has_no_excuse(story):
    assert story.restart_group(110, 150).write().checks() == {"correct-excluded", "needless-restart"}


@edge("at", 170, 170.002)
def test_a_restart_excuses_a_removal_until_a_majority_has_been_back_for_20_ms(story, at, broken):
    crash_two_computers(story)
    expect(story.restart_group(112, 150).absence("w", at, back=200).write(), broken, "correct-excluded")


@edge("cut", 309, 310)
def test_a_computer_that_a_fault_put_out_is_not_counted_until_its_200_ms_expire(story, cut, broken):
    story.crash("a", 100, restart=110).view(105, without="a").fault("pause", cut, cut + 0.5, node="b")
    story.exclude("w", 325).view(325.01, without="aw").view(350).write()
    assert story.checks() == {"rejoin-time"} | ({"correct-excluded"} if broken else set())


# Leaving


def leaver(story):
    """It is asked at 102 ms, has its last outcome at 105.5 ms, and is switched off at 500 ms."""
    story.releases["urgent"] = [100]
    return story.fault("leave", 102, node="u").crash("u", 500).view(501, without="u")


@edge("at", 105.5, 105.499)
def test_a_leaver_reports_excluded_after_its_outcomes_even_if_a_fault_removes_it(story, at, broken):
    leaver(story).fault("pause", 103, 104, node="u").view(104, without="u").exclude("u", at)
    expect(story.write(), broken, "leave-excluded")


@edge("at", 106.001, 105.999)
def test_a_view_may_remove_a_leaver_once_it_has_reported_excluded(story, at, broken):
    expect(leaver(story).view(at, without="u").exclude("u", 106).write(), broken, "correct-removed")


def test_an_outcome_that_follows_excluded_in_the_same_instant_is_too_late(story):
    leaver(story).absence("u", 105.5).write()
    story.lines.append(story.lines.pop(story.lines.index(story.outcome("urgent", 100))))
    assert story.checks() == {"leave-excluded"}


def test_a_leaver_reports_excluded_once(story):
    assert leaver(story).absence("u", 110).exclude("u", 120).write().checks() == {"leave-excluded"}


@edge("back", None, 150)
def test_a_leaver_does_not_rejoin(story, back, broken):
    expect(leaver(story).absence("u", 110, back).write(), broken, "leave-rejoin")


@edge("told", 104, 104.001)
def test_a_leaver_refuses_at_once(story, told, broken):
    leaver(story).write()
    message = {"node": "u", "life": 1, "stream": "urgent", "n": 1}
    story.vehicle["stream"][0]["period_ms"] = 4
    story.lines.append({"ev": "submit", "t": 104_000, "data": "ff"} | message)
    story.lines.append({"ev": "refuse", "t": round(told * 1000), "reason": "not_member"} | message)
    expect(story, broken, "leave-refusal", "refused")


def test_a_leaver_takes_no_new_message(story):
    leaver(story).releases["urgent"].append(105)
    assert story.write().checks() == {"leave-refusal"}


# Recovery


@edge("back", 360, 360.001)
def test_the_clock_pauses_while_the_group_must_restart_with_too_few_disks(story, back, broken):
    crash_two_computers(story)
    story.fault("sync_fail", 0, node="a").fault("sync_fail", 200, 250, node="b")
    expect(story.restart_group(110, back).write(), broken, "rejoin-time")


def test_f_plus_one_disks_are_enough_to_restart_even_if_they_are_no_majority(story):
    story.vehicle["node"][-1]["role"] = "computer"
    crash_two_computers(story)
    story.fault("sync_fail", 0, node="a").fault("sync_fail", 0, node="b")
    assert story.restart_group(110, 311).write().checks() == {"rejoin-time"}


def test_failing_disks_do_not_pause_the_clock_while_most_computers_are_members(story):
    story.fault("sync_fail", 0, node="a").fault("sync_fail", 0, node="b")
    story.crash("w", 100, restart=150).view(110, without="w").view(351)
    assert story.write().checks() == {"rejoin-time"}


@edge("dead", "both", "a")
def test_a_needless_restart_does_not_pause_the_clock(story, dead, broken):
    story.fault("sync_fail", 0, node="a").fault("sync_fail", 0, node="b")
    story.fault("bus_down", 107, 108, bus=dead).omissions("b", 107, 108, 109)
    expect(story.restart_group(110, 400).write(), broken, "needless-restart", "rejoin-time")


@edge("back", 350, 350.001)
def test_a_healthy_node_is_back_in_200_ms(story, back, broken):
    story.crash("w", 100, restart=150).view(110, without="w").view(back)
    expect(story.write(), broken, "rejoin-time")


@edge("told", 205, 205.001)
def test_a_joining_view_that_comes_after_the_next_removal_is_no_rejoin(story, told, broken):
    story.crash("w", 100, restart=150).view(110, without="w").view(204).view(205, without="w")
    story.exclude("w", 206).view(380).write()
    for line in story.lines:
        if line["ev"] in ("view", "deliver") and line["node"] == "w" and 204_000 <= line["t"] < 205_000:
            line["t"] = round(told * 1000)
    assert ("rejoin-time" in story.checks()) == broken


@edge("back", 380, 380.001)
def test_outages_do_not_count_towards_rejoining(story, back, broken):
    story.fault("noise", 200, 230, bus="both", frame_error_rate=0.9)
    story.crash("w", 100, restart=150).view(110, without="w").view(back)
    expect(story.write(), broken, "rejoin-time")


@pytest.mark.parametrize("disk, back, broken", [("empty", 700, 0), ("empty", 700.1, 1), ("old", 700, 1)])
def test_an_empty_disk_makes_no_quorum_while_a_computer_is_missing(story, disk, back, broken):
    story.crash("a", 102, restart=105, disk=disk).crash("b", 102, restart=500).restart_group(110, back)
    expect(story.write(), broken, "rejoin-time")


# What else a run reports

SUMMARY = {  # the truth, and a lie
    "submitted": (300, 299),
    "accepted": (300, 299),
    "refused": (0, 1),
    "late": (0, 1),
    "violations": (0, 1),
    "group_restarts": (0, 1),
    "exclusions": (0, 1),
    "misled": (0, 1),
    "bus_load": ({"a": 0.1, "b": 0.1}, {"a": 0.01, "b": 0.01}),
    "wall_s": (1, 0),
    "simulated_s": (1.1, 0.9),
    "max_latency_us": ({"urgent": 500, "slow": 500}, {"urgent": 498, "slow": 500}),
    "max_latency_anywhere_us": ({"urgent": 500, "slow": 500}, {"urgent": 500, "slow": 498}),
    "max_latency_within_bound_us": ({"urgent": 500, "slow": 500}, {"urgent": 500}),
    "max_removal_us": (10_000, 9_998),
    "share_judged": (1.0, 0.9),
}


@pytest.mark.parametrize("lie", [None, *SUMMARY])
def test_a_doctored_summary_is_noticed(story, lie):
    verdict = story.crash("w", 100).view(110, without="w").write().verdict()
    check_summary(verdict, {key: values[key == lie] for key, values in SUMMARY.items()}, status=0)
    assert bool(verdict.findings) == bool(lie)


def test_a_summary_with_a_class_that_the_vehicle_lacks_is_noticed(story):
    verdict = story.crash("w", 100).view(110, without="w").write().verdict()
    truth = {key: values[0] for key, values in SUMMARY.items()}
    check_summary(verdict, truth | {"max_latency_us": truth["max_latency_us"] | {"other": 0}}, status=0)
    assert [finding.check for finding in verdict.findings] == ["summary"]


@edge("status", 0, 1)
def test_the_exit_status_follows_the_violations(story, status, broken):
    verdict = story.crash("w", 100).view(110, without="w").write().verdict()
    check_summary(verdict, {key: values[0] for key, values in SUMMARY.items()}, status)
    assert [finding.check for finding in verdict.findings] == ["exit-status"] * broken


@edge("kind", "crash", "pause")
def test_a_signal_must_leave_its_fault_line(story, kind, broken):
    history = story.crash("w", 100).view(110, without="w").write().verdict().history
    check_signals(history, [(kind, "w")])
    assert [finding.check for finding in history.findings] == ["signal-unrecorded"] * broken


@edge("started", NODES, NODES[1:])
def test_a_resumed_run_starts_every_node(story, started, broken):
    story.fault("resume", 1001)
    for node in started:
        story.fault("restart", 1001, node=node)
    history = story.write().verdict().history
    check_resume(history, story.vehicle)
    assert ("resume" in {finding.check for finding in history.findings}) == broken


def test_max_latency_counts_correct_nodes_beyond_the_bound_too(story):
    late_at_600(story.crash("w", 700).view(710, without="w").omissions("both", 598, 599, 600))
    truth = {key: values[0] for key, values in SUMMARY.items()} | {"late": 1}
    verdict = story.verdict()
    check_summary(verdict, truth | {"max_latency_anywhere_us": {"urgent": 2500, "slow": 1500}}, status=0)
    assert {finding.text.split()[0] for finding in verdict.findings} == {"max_latency_us"}


@edge("worst_us", 500, 499)
def test_no_delivery_is_slower_than_the_analysis(story, worst_us, broken):
    verdict = story.write().verdict()
    check_analysis(verdict, {"streams": [{"name": "urgent", "worst_us": worst_us}]})
    assert [finding.check for finding in verdict.findings] == ["analysis-exceeded"] * broken


@pytest.mark.parametrize("check", [None, "history-differs", "fetched-differs", "replay"])
def test_a_diary_that_differs_is_noticed(story, check):
    verdict = story.write().verdict()
    diary = [{"ev": "missed", "range": [1, 4]}, *(line | {"ev": "fetched"} for line in story.log[1:4])]
    if check == "history-differs":
        diary.append(story.find("deliver"))
    elif check == "fetched-differs":
        diary[1]["data"] = "00"
    elif check == "replay":
        diary.pop()
    check_diary(verdict, diary)
    assert [finding.check for finding in verdict.findings] == ([check] if check else [])

"""Drawn vehicles and faults that met a narrow window in the protocol. Each has an entry in journal/bugs."""

import tomllib
from pathlib import Path

import pytest
from cases import to_toml
from compare import both_verdicts
from known import HELD_UP, known_breach

INPUTS = Path(__file__).parents[1] / "rare_runs"


@pytest.fixture
def play(simulate):
    return lambda name: simulate(INPUTS / f"{name}.toml", INPUTS / f"{name}.scenario.toml", judged=False)


def test_an_old_vouch_confirms_nothing_in_an_ended_era(play):
    assert play("dead-era")["promises"]["agreement"]["breaches"] == 0


def test_a_computer_that_returns_during_a_refill_joins_the_new_era(play, history_of, tmp_path):
    play("dead-era")
    delivered = history_of(tmp_path / "run", "--event", "deliver")
    assert any(line["node"] == "c1" and 5_006_000 < line["t"] < 5_406_000 for line in delivered)


def test_a_computer_whose_link_returns_hears_a_bus_that_is_never_idle(play):
    assert play("never-idle")["promises"]["recovery"]["verdict"] == "held"


def test_the_group_outlives_two_computers_that_leave_at_once(play, history_of, tmp_path):
    play("two-leavers")
    assert any(line["t"] > 850_000 for line in history_of(tmp_path / "run", "--event", "deliver"))


@pytest.mark.parametrize("name", ["stale-beat-1", "stale-beat-2"])
def test_a_beat_that_is_loaded_again_excludes_nobody(play, name):
    assert play(name)["exclusions"] == 0


def test_a_lone_computer_removes_its_busy_peer_in_time(play):
    assert play("lone-computer")["promises"]["membership"]["verdict"] == "held"


def test_the_beats_that_a_carry_held_up_are_made_up(play):
    assert play("carry-after-a-short-pause")["promises"]["membership"]["verdict"] == "held"


def test_a_leaver_leaves_the_carry_to_a_member(play):
    summary = play("leaver-would-carry")
    assert summary["group_restarts"] == 0 and summary["promises"]["membership"]["verdict"] == "held"


def test_the_two_checkers_agree_on_refusals_after_a_needless_removal(play, tmp_path):
    play("two-verdicts")
    own, outside = both_verdicts(tmp_path / "run", tomllib.loads((INPUTS / "two-verdicts.toml").read_text()))
    assert own == outside


@pytest.mark.known_failure("K48: the adversary's cuts and flips", "timeliness/deadline")
def test_kestrel_9_keeps_its_attitude_deadline_under_aimed_faults(simulate, root):
    summary = simulate(root / "vehicles/kestrel-9.toml", INPUTS / "slow-attitude.scenario.toml", judged=False)
    with known_breach():
        assert summary["max_latency_within_bound_us"]["attitude"] <= 2000


@pytest.mark.known_failure("overtaking-refill-starves-the-clock", *HELD_UP, "timeliness/accept-time")
def test_a_refill_of_last_copies_leaves_the_clocks_their_bound(play, history_of, tmp_path):
    play("starved-clock")
    delivered = history_of(tmp_path / "run", "--event", "deliver", "--stream", "s7")
    with known_breach():
        assert not any(line["late"] for line in delivered)


@pytest.mark.known_failure("K51", "timeliness/deadline")
def test_kestrel_9_keeps_its_attitude_deadline_with_slow_replies(simulate, root, tmp_path):
    vehicle = tomllib.loads((root / "vehicles/kestrel-9.toml").read_text())
    vehicle["hardware"] = vehicle.get("hardware", {}) | {"reaction_us": 190}
    (tmp_path / "slow.toml").write_text(to_toml(vehicle))
    for seed in 3, 2, 1:
        summary = simulate(
            tmp_path / "slow.toml", root / "scenarios/one-bus-edge.toml", "--seed", seed, judged=False
        )
        with known_breach():
            assert summary["max_latency_within_bound_us"]["attitude"] <= 2000


@pytest.mark.parametrize(
    "name",
    [
        "questions-in-vain",
        "probes-in-vain",
        "quorum-without-votes",
        "void-joins",
        "burst-beside-a-stand",
        "idle-after-a-babble",
    ],
)
def test_a_stuck_log_keeps_no_failed_node_in_the_view_and_puts_no_correct_one_out(play, name):
    assert play(name)["promises"]["membership"]["verdict"] == "held"


def test_a_steward_that_is_carried_along_mends_its_disk(play):
    assert play("carried-steward")["promises"]["no_silent_failure"]["verdict"] == "held"


def test_a_computer_that_missed_nothing_in_a_cut_does_not_stand_for_anothers_fork(simulate, root):
    summary = simulate(
        root / "vehicles/long-messages.toml", INPUTS / "shy-computer.scenario.toml", judged=False
    )
    assert summary["max_latency_within_bound_us"]["attitude"] <= 2000


@pytest.mark.known_failure(
    "K37: both buses flicker", "no_silent_failure/needless-unknown", "order/needless-restart"
)
def test_buses_that_die_every_two_ms_beside_a_babbler_restart_nothing(play):
    with known_breach():
        assert play("flickering-buses")["group_restarts"] == 0

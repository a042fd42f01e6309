"""Membership while the log stands still or is carried past a fork."""

import tomllib

import pytest
from inputs import files_of
from known import known_breach
from sketches import fault, write_scenario


@pytest.fixture
def play(simulate):
    return lambda name: simulate(*files_of(name), judged=False)


def test_the_group_outlives_two_computers_that_leave_at_once(play, history_of, tmp_path):
    play("two-leavers")
    assert any(line["t"] > 850_000 for line in history_of(tmp_path / "run", "--event", "deliver"))


@pytest.mark.parametrize("name", ["stale-beat-1", "stale-beat-2"])
def test_a_beat_that_is_loaded_again_excludes_nobody(play, name):
    assert play(name)["exclusions"] == 0


def test_a_lone_computer_removes_its_busy_peer_in_time(play):
    assert play("lone-computer")["promises"]["membership"]["verdict"] == "held"


def test_a_short_pause_beside_two_crashes_delays_no_removal(play):
    assert play("carry-after-a-short-pause")["promises"]["membership"]["verdict"] == "held"


def test_the_beats_that_a_carry_held_up_are_made_up(simulate, tmp_path):
    """Otherwise each of these removals takes over 19 ms."""
    vehicle, file = files_of("carry-after-a-short-pause")
    stored = tomllib.loads(file.read_text())
    for node, at_ms in ("computer-2", 569.5), ("computer-3", 570):
        faults = *stored["fault"], fault("link_down", at_ms, node=node, for_ms=1)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.62, *faults, seed=stored["seed"]))
        assert summary["marks"]["carry"] > 0 and 0 < summary["max_removal_us"] < 18_000


def test_a_leaver_leaves_the_carry_to_a_member(play):
    summary = play("leaver-would-carry")
    assert summary["group_restarts"] == 0 and summary["promises"]["membership"]["verdict"] == "held"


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


@pytest.mark.known_failure("needless-restart", "order/needless-restart", "no_silent_failure/needless-unknown")
def test_buses_that_die_every_two_ms_beside_a_babbler_restart_nothing(simulate):
    summary = simulate(*files_of("flickering-buses"), judged=False)
    with known_breach():
        assert summary["group_restarts"] == 0


@pytest.mark.known_failure(
    "about one seed in seven restarts the group",
    "order/needless-restart",
    "no_silent_failure/needless-unknown",
)
def test_buses_that_keep_dying_restart_nothing_on_any_seed(simulate):
    for seed in range(1, 61):
        summary = simulate(*files_of("flickering-buses"), "--seed", seed, judged=False)
        with known_breach():
            assert summary["group_restarts"] == 0


def test_computers_wait_for_each_other_to_stand_while_the_buses_keep_dying(simulate):
    runs = [simulate(*files_of("flickering-buses"), "--seed", seed, judged=False) for seed in range(1, 37)]
    assert all(
        run["promises"][one]["verdict"] == "held" for run in runs for one in ("agreement", "durability")
    )
    assert sum(run["marks"]["carry"] > 0 for run in runs) > 20
    assert sum(run["group_restarts"] for run in runs) < 10


@pytest.mark.parametrize("seed", [8, 7101])
def test_nodes_that_fall_behind_together_do_not_fill_the_bus_with_asks(simulate, seed):
    summary = simulate(*files_of("many-bursts-across-a-cut"), "--seed", seed)
    assert summary["unknown"] == 0
    assert summary["accepted"] > 0.95 * summary["submitted"]


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_calls_for_a_dead_listeners_ticks_depose_no_leader(simulate, tmp_path, seed):
    """They come so often that a guardian would stop the third, were they all alike."""
    nodes = ", ".join(f'{{name = "n{n}", role = "{"computer" if n < 3 else "sensor"}"}}' for n in range(30))
    streams = ", ".join(
        f'{{name = "s{n}", sender = "n{n}", class = "attitude", bytes = 8, period_ms = 2.5, offset_ms = 1}}'
        for n in (28, 29)
    )
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    files[0].write_text(
        f'name = "quiet"\nbitrate = 1_000_000\nnode = [{nodes}]\nstream = [{streams}]\n'
        "bound = {omissions = 1, window_ms = 10, crashes = 1}\nclasses = {attitude = 4}\n"
    )
    files[1].write_text('duration_s = 0.1\nfault = [{kind = "crash", node = "n28", at_ms = 40}]\n')
    assert simulate(*files, "--seed", seed)["marks"]["carry"] == 0

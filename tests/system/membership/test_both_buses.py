"""Drawn faults of both buses that cost a correct node its membership (K38)."""

import pytest
from inputs import files_of


@pytest.fixture
def play(simulate):
    return lambda name: simulate(*files_of(name), judged=False)


def test_a_frame_from_before_a_long_jam_can_be_sent_again(play):
    summary = play("undated-frame")
    assert summary["exclusions"] == 0 and summary["promises"]["membership"]["breaches"] == 0


@pytest.mark.parametrize("seed", [16, 19, 30, 42])
def test_outsiders_do_not_upset_the_choice_between_two_cut_cables(simulate, seed):
    summary = simulate(*files_of("two-cable-cuts"), "--seed", seed, "--duration", 0.4)
    assert summary["max_latency_us"]["attitude"] < 2000


def test_a_node_that_cannot_send_takes_no_cable_from_a_correct_one(simulate):
    for seed in range(477434674, 477434684):
        summary = simulate(*files_of("mute-needs-a"), "--seed", seed, judged=False)
        assert summary["promises"]["membership"]["breaches"] == 0

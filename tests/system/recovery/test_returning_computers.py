"""A computer that comes back to an era that has ended, or to a bus that is never idle."""

import pytest
from inputs import files_of


@pytest.fixture
def play(simulate):
    return lambda name: simulate(*files_of(name), judged=False)


def test_an_old_vouch_confirms_nothing_in_an_ended_era(play):
    assert play("dead-era")["promises"]["agreement"]["breaches"] == 0


def test_a_computer_that_returns_during_a_refill_joins_the_new_era(play, history_of, tmp_path):
    play("dead-era")
    delivered = history_of(tmp_path / "run", "--event", "deliver")
    assert any(line["node"] == "c1" and 5_006_000 < line["t"] < 5_406_000 for line in delivered)


def test_a_computer_whose_link_returns_hears_a_bus_that_is_never_idle(play):
    assert play("never-idle")["promises"]["recovery"]["verdict"] == "held"


def test_a_steward_that_is_carried_along_mends_its_disk(play):
    assert play("carried-steward")["promises"]["no_silent_failure"]["verdict"] == "held"


def test_a_node_back_from_a_babble_does_not_doubt_the_quorum(simulate, history_of, root, tmp_path):
    scenario = tmp_path / "babble.toml"
    scenario.write_text(
        'duration_s = 0.4\n[[fault]]\nkind = "babble"\nnode = "imu-a"\nown_frames = true\n'
        "at_ms = 100\nfor_ms = 199.99\n"
    )
    simulate(root / "vehicles/kestrel-9.toml", scenario)
    events = history_of(tmp_path / "run")
    back = [event for event in events if event.get("node") == "imu-a" and event["t"] >= 299_990]
    kinds = [event["ev"] for event in back]
    assert kinds.index("excluded") < kinds.index("view") and "accept" in kinds
    assert "refuse" not in kinds[kinds.index("view") :]

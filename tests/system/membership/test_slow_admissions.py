"""However slow the software, a node that a view admits delivers that view, and stays."""

import pytest
from sketches import crash, fault, write_scenario


@pytest.mark.parametrize(
    ("name", "hardware"),
    [
        ("kestrel-9", "reaction_us = 150"),
        ("kestrel-9", "reaction_us = 190"),
        ("kestrel-9", "reaction_us = 100\ntx_mailboxes = 2"),
        ("nodes-3", "reaction_us = 400"),
        ("six-nodes", "reaction_us = 200\ntx_mailboxes = 1"),
        ("six-nodes", "reaction_us = 800"),
    ],
)
def test_the_first_view_of_an_era_loses_nobody(simulate, history_of, root, tmp_path, name, hardware):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text((root / f"vehicles/{name}.toml").read_text() + f"\n[hardware]\n{hardware}\n")
    for seed in range(1, 4):
        scenario = write_scenario(tmp_path, 0.4, fault("power_cycle", 150, for_ms=10), seed=seed)
        summary = simulate(vehicle, scenario, judged=False)
        views = {line["pos"]: line["members"] for line in history_of(tmp_path / "run", "--event", "view")}
        assert summary["group_restarts"] == 1
        assert len(views) == 2, views


def test_a_dismissal_does_not_cost_a_joiner_its_admission(simulate, history_of, root, tmp_path):
    """The dismissal's view comes between the request and the beat that grants it."""
    for tenths in range(0, 150, 5):
        faults = crash("sun-1", 20, restart_after_ms=40), crash("thruster-1", 55 + tenths / 10)
        for seed in 1, 2:
            simulate(root / "vehicles/kestrel-9.toml", write_scenario(tmp_path, 0.15, *faults, seed=seed))
            assert len(history_of(tmp_path / "run", "--event", "view", "--node", "fc-a")) == 4

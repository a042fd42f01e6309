"""However slow the software, a node that a view admits delivers that view, and stays."""

import pytest
from sketches import fault, write_scenario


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

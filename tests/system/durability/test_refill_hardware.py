"""A refill keeps its promised pace on hardware that is slower than the default."""

import sys

import pytest
from runs import summary_of
from test_refill_pace import REPLAYER, swaps, write_scenario

LONG_MESSAGES = """
data_bitrate = 4_000_000
bound = {crashes = 1}
classes = {slow = 200}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
stream = [
  {name = "x", sender = "a", bytes = 128, period_ms = 4, class = "slow"},
  {name = "y", sender = "b", bytes = 128, period_ms = 4, class = "slow"},
  {name = "z", sender = "c", bytes = 128, period_ms = 4, class = "slow"},
]
"""


@pytest.mark.parametrize("reaction_us", [50, 100])
def test_two_mailboxes_keep_a_can_fd_refill_back_to_back(simulate, tmp_path, reaction_us):
    """Recovery allows a quarter more than the spare capacity needs, which the default hardware just uses."""
    scenario = write_scenario(tmp_path / "swap.toml", 4.5, swaps(2000, order=["c"]))

    def refill_us(hardware):
        (tmp_path / "vehicle.toml").write_text(f"{LONG_MESSAGES}hardware = {{{hardware}}}\n")
        refills = simulate(tmp_path / "vehicle.toml", scenario)["refills"]
        assert refills["whole"] == 1
        return refills["slowest_us"]

    assert refill_us(f"tx_mailboxes = 2, reaction_us = {reaction_us}") < 1.2 * refill_us("")


@pytest.mark.parametrize("replaced", ["fc-b", "fc-c"])
def test_replays_without_end_do_not_stop_a_refill_on_stock_adapters(
    kestrel, root, environment, tmp_path, replaced
):
    vehicle = (root / "examples/flatsat/vehicle.toml").read_text()
    for node in range(3):
        program = tmp_path / f"panel-{node}.py"
        program.write_text(f"#!{sys.executable}\nFIRST = {7 * node}\n{REPLAYER}")
        program.chmod(0o755)
        vehicle += f'\n[[node]]\nname = "panel-{node}"\nprogram = ["{program}"]\n'
    (tmp_path / "panels.toml").write_text(vehicle)
    scenario = write_scenario(tmp_path / "swap.toml", 3, swaps(300, order=[replaced]))
    kestrel("run", tmp_path / "panels.toml", scenario, "--out", tmp_path / "run", env=environment)
    assert summary_of(tmp_path / "run")["refills"]["whole"] == 1

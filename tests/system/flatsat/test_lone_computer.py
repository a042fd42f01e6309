"""A vehicle's only computer, on a stock adapter that nobody is left to acknowledge."""

from sketches import crash, fault, stream, write_scenario, write_vehicle


def test_a_lone_stock_computer_removes_its_last_peer_and_takes_it_back(simulate, history_of, tmp_path):
    streams = stream("rate", "imu", 20, "slow"), stream("command", "fc", 30, "slow")
    head = "hardware = {adapter = 'stock', reaction_us = 1000}"
    vehicle = write_vehicle(tmp_path, ["fc"], ["imu"], *streams, head=head)
    for at_ms in range(200, 230, 3):
        absences = crash("imu", at_ms, restart_after_ms=400), fault(
            "link_down", at_ms, node="imu", for_ms=400
        )
        for gone in absences:
            simulate(vehicle, write_scenario(tmp_path, 1.5, gone))
            views = history_of(tmp_path / "run", "--event", "view", "--node", "fc")
            assert [view["members"] for view in views] == [["fc", "imu"], ["fc"], ["fc", "imu"]]

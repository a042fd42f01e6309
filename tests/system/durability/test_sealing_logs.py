"""Refills and outcomes on logs that seal and drop segments meanwhile."""

import pytest
from sketches import crash, fault, stream, write_scenario, write_vehicle


@pytest.fixture
def camera(tmp_path):
    """camera(SECONDS, STREAMS...) has that retention limit, and seals a segment every 3.2 s."""

    def write(seconds, *streams):
        head = f"data_bitrate = 8_000_000\nhardware = {{disk_retention_s = {seconds}}}"
        images = stream("image", "camera", 0.8, bytes=256)
        vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["camera"], images, *streams, head=head)
        vehicle.write_text(vehicle.read_text().replace("control = 10", "control = 20"))
        return vehicle

    return write


@pytest.mark.parametrize("swap_ms", [4400, 5000, 5600])
def test_one_swap_costs_nothing_although_the_disks_drop_at_different_times(
    simulate, camera, tmp_path, swap_ms
):
    out_of_step = crash("c1", 300, restart_after_ms=700)
    swap = crash("c2", swap_ms, restart_after_ms=100, disk="empty")
    vehicle = camera(3, stream("slow", "camera", 2, "slow"))
    summary = simulate(vehicle, write_scenario(tmp_path, 8, out_of_step, swap))
    assert summary["refused"] == summary["late"] == 0
    assert not (tmp_path / "run/disks/node-00/00000000.klog").exists()


@pytest.mark.parametrize("kind, more", [("link_down", {"node": "c2"}), ("split", {"side": ["c2", "n"]})])
def test_a_message_from_late_in_a_long_cut_is_refused_although_the_log_has_moved_on(
    simulate, history_of, camera, tmp_path, kind, more
):
    vehicle = camera(2, stream("report", "c2", 3000, "slow", offset_ms=2900))
    vehicle.write_text(vehicle.read_text() + '[[node]]\nname = "n"\n')
    simulate(vehicle, write_scenario(tmp_path, 4, fault(kind, 300, bus="both", for_ms=3200, **more)))
    lines = [line for line in history_of(tmp_path / "run", "--node", "c2") if line.get("stream") == "report"]
    assert [line["ev"] for line in lines] == ["submit", "refuse"]

"""Socketcand clients in place of a segment's devices."""

import re
import struct

import can
import pytest
from pair import PAIR, changed, data, delivered, scenario
from running import Running, eventually


@pytest.mark.parametrize("external", ["true", "false"])
def test_a_client_stands_in_for_a_device(binary, history_of, tmp_path, external):
    folder = tmp_path / "run"
    vehicle = changed(tmp_path, 'name = "wheel"\n', f'name = "wheel"\nexternal = {external}\n')
    arguments = "run", vehicle, "--duration", 3600, "--realtime", "--in-process", "--socketcand", 0
    readings = [struct.pack("<H6s", count, b"client") for count in range(3)]
    with Running(binary, [*arguments, "--out", folder], folder, tmp_path / "log") as run:
        port = eventually(lambda: re.search(r"listening on 127.0.0.1:(\d+)\n", run.output()), "a port")[1]
        run.wait_for_view(5)
        with can.Bus(interface="socketcand", host="127.0.0.1", port=int(port), channel="wheels") as bus:
            for reading in readings:
                for can_id, payload in (
                    (0x181, reading),
                    (0x181, b"short"),
                    (0x333, reading),
                    (0x201, reading),
                ):
                    bus.send(can.Message(arbitration_id=can_id, is_extended_id=False, data=payload))
                eventually(
                    lambda: reading.hex() in data(delivered(history_of(folder), "wheel.speed")), "a delivery"
                )
            heard = next(message for message in bus if message.arbitration_id == 0x201)
        run.interrupt()
        assert "the identifier is a command's" in run.output()
    history = history_of(folder)
    speeds = data(delivered(history, "wheel.speed"))
    assert (speeds if external == "true" else speeds[-3:]) == [reading.hex() for reading in readings]
    assert heard.data.hex() in data(delivered(history, "fc-a.torque"))
    assert sum(line.get("frame", "").startswith("333#") for line in history) == 3


def test_a_stand_in_that_is_cut_off_does_not_silence_its_neighbours(binary, history_of, tmp_path):
    folder = tmp_path / "run"
    cut = scenario(tmp_path, 'kind = "link_down", node = "wheel"', duration_s=3600)
    arguments = "run", PAIR, cut, "--realtime", "--in-process", "--socketcand", 0, "--out", folder
    with Running(binary, arguments, folder, tmp_path / "log") as run:
        port = eventually(lambda: re.search(r"listening on 127.0.0.1:(\d+)\n", run.output()), "a port")[1]
        run.wait_for_view(5)
        with can.Bus(interface="socketcand", host="127.0.0.1", port=int(port), channel="wheels") as bus:
            for can_id, payload in *[(0x181, bytes(8))] * 600, (0x18FF0001, b"client"):
                bus.send(can.Message(arbitration_id=can_id, is_extended_id=can_id > 0x7FF, data=payload))
            eventually(
                lambda: payload.hex() in data(delivered(history_of(folder), "tracker.angle")), "the angle"
            )
        run.interrupt()
        assert "their devices could not send" in run.output()

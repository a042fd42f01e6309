"""A check in a message's free bytes never costs a light vehicle its deadlines."""

import pytest
from cases import to_toml


@pytest.mark.parametrize("sensors, size", [(18, 2), (16, 1), (14, 2), (12, 4), (10, 4), (11, 2)])
def test_many_short_messages_on_one_tick_are_on_time(simulate, tmp_path, sensors, size):
    nodes = [{"name": f"n{i}", "role": "computer" if i < 3 else "sensor"} for i in range(3 + sensors)]
    stream = {"class": "attitude", "bytes": size, "period_ms": 10, "offset_ms": 0}
    vehicle = {
        "bound": {"omissions": 1, "crashes": 1},
        "classes": {"attitude": 2},
        "node": nodes,
        "stream": [stream | {"name": f"s{i}", "sender": f"n{3 + i}"} for i in range(sensors)],
    }
    (tmp_path / "vehicle.toml").write_text(to_toml(vehicle))
    assert simulate(tmp_path / "vehicle.toml", "--duration", 0.3)["late"] == 0

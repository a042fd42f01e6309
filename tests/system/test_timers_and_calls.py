"""What a program is told of time, and that each of its calls has an end."""

import re
import tomllib

import pytest
from runs import summary_of


@pytest.fixture
def printed(kestrel, environment, tmp_path):
    """Gives the words of each line that the heater's program prints."""

    def run(vehicle, faults, *options, status=0):
        (tmp_path / "faults.toml").write_text(f"fault = [{faults}]")
        out = tmp_path / "run"
        kestrel(
            "run", vehicle, tmp_path / "faults.toml", *options, "--out", out, env=environment, status=status
        )
        log = out / "logs/heater.log"
        return [line.split() for line in re.findall(r"out: (.*)", log.read_text() if log.exists() else "")]

    return run


@pytest.mark.parametrize("name", ["six-nodes", "nodes-64"])
def test_releases_are_counted_from_the_first_view(simulate, history_of, root, tmp_path, name):
    vehicle = root / f"vehicles/{name}.toml"
    simulate(vehicle, "--duration", 0.02)
    streams = {stream["name"]: stream for stream in tomllib.loads(vehicle.read_text())["stream"]}
    errors = []
    for line in history_of(tmp_path / "run", "--event", "submit"):
        stream = streams[line["stream"]]
        if line["n"] == 0 and "offset_ms" in stream and "min_gap_ms" not in stream:
            errors.append(1000 * stream["offset_ms"] - line["t"])
    assert errors and max(errors) < 100


def test_a_node_that_never_learns_the_time_still_gets_its_timer(printed, heater, tmp_path):
    program = """
        def on_start(self):
            self.node.set_timer(150 * kestrel.MS)
        def on_timer(self):
            print(self.node.now_ns, self.node.clock_error_ns)
            self.node.submit("heater.state", b"1")
        """
    cut = '{kind = "link_down", node = "heater", at_power_on = true}'
    assert printed(heater(program), cut, "--duration", 0.16) == [["0", "None"]]
    assert printed(heater(program), cut, "--duration", 0.09) == []


def test_a_program_that_retries_from_on_refuse_is_told_so(printed, heater, tmp_path):
    program = """
        def on_start(self):
            self.node.submit("heater.state", b"1")
        def on_refuse(self, stream, n, reason):
            self.node.submit("heater.state", b"1")
        """
    printed(heater(program), "", "--duration", 0.05, "--stall-limit", 600, status=1)
    (failure,) = summary_of(tmp_path / "run")["program_failures"]
    assert "keeps submitting from on_refuse" in failure["error"]


@pytest.mark.parametrize("protocol", ["kestrel", "native", "edcan"])
def test_a_held_submit_is_made(printed, heater, tmp_path, protocol):
    program = """
        reacts = False
        def on_deliver(self, message):
            if message.stream == "thermometer.reading":
                self.node.submit("heater.state", b"1")
        """
    printed(heater(program), "", "--duration", 1.2, "--protocol", protocol, status=None)
    summary = summary_of(tmp_path / "run")
    assert summary["submitted"] == summary["accepted"] + summary["refused"] == 6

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


def test_a_node_that_never_learns_the_time_is_told_so(printed, heater):
    program = """
        def on_start(self):
            self.node.set_timer(150 * kestrel.MS)
        def on_timer(self):
            print("early")
        def on_no_time(self):
            print(self.node.now_ns, self.node.clock_error_ns)
            self.node.submit("heater.state", b"1")
        """
    cut = '{kind = "link_down", node = "heater", at_power_on = true}'
    assert printed(heater(program), cut, "--duration", 0.16) == [["0", "None"]]
    assert printed(heater(program), cut, "--duration", 0.09) == []


@pytest.mark.parametrize("at_ns", [0, 5_000_000])
def test_a_timer_can_be_set_again_until_the_node_knows_the_time(printed, heater, at_ns):
    program = f"""
        def on_start(self):
            self.node.set_timer({at_ns})
        on_no_time = on_start
        def on_timer(self):
            print(self.node.now_ns > 140 * kestrel.MS)
        """
    cut = '{kind = "link_down", node = "heater", at_power_on = true, for_ms = 150}'
    assert printed(heater(program), cut, "--duration", 0.3) == [["True"]]


@pytest.mark.parametrize("time_source", ["bus", "pulse"])
@pytest.mark.parametrize("reacts", [False, True])
def test_a_safe_mode_can_loop_until_the_group_starts(printed, heater, time_source, reacts):
    program = f"""
        reacts = {reacts}
        def on_start(self):
            self.node.set_timer(self.node.now_ns + 90 * kestrel.MS)
        def on_no_time(self):
            print("alone", self.node.now_ns)
            self.node.submit("heater.state", b"1")
            self.on_start()
        def on_refuse(self, stream, n, reason):
            print(reason)
        def on_timer(self):
            print("timer", self.node.now_ns)
        """
    vehicle = heater(program)
    vehicle.write_text(f'hardware = {{time_source = "{time_source}"}}\n' + vehicle.read_text())
    slow = '{kind = "bus_down", bus = "both", at_power_on = true, for_ms = 200}'
    alone = [["alone", "0"], ["not_member"]]  # at 100 and 190 ms
    assert printed(vehicle, slow, "--duration", 0.2) == [*alone, *alone, ["timer", "90000000"]]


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


@pytest.mark.parametrize("kind", ["pause", "link_down"])
def test_a_leaver_that_answers_its_last_accept_is_refused_before_it_is_excluded(printed, heater, kind):
    """It is away as that message is accepted, and learns of it when it is back."""
    program = """
        def on_view(self, view):
            self.on_accept(None, -1, 0, False)
        def on_accept(self, stream, n, position, late):
            self.node.submit("heater.state", bytes([(n + 1) % 256]))
        def on_refuse(self, stream, n, reason):
            print("refused")
        def on_excluded(self):
            print("excluded")
        """
    vehicle = heater(program)
    vehicle.write_text(vehicle.read_text().replace("period_ms = 500\nmin_gap_ms = 1", "period_ms = 2"))
    leave = '{kind = "leave", node = "heater", at_ms = 50}'
    away = f'{{kind = "{kind}", node = "heater", at_ms = 50.01, for_ms = 30}}'
    assert printed(vehicle, f"{leave}, {away}", "--duration", 0.2) == [["refused"], ["excluded"]]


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


def test_a_timer_is_not_early_at_a_node_that_is_cut_off_through_a_slow_start(printed, heater):
    program = """
        def on_start(self):
            self.node.set_timer(200 * kestrel.MS)
        def on_timer(self):
            print(self.node.now_ns // kestrel.MS)
        """
    slow = '{kind = "bus_down", bus = "both", at_power_on = true, for_ms = 300}'
    cut = '{kind = "link_down", node = "heater", at_power_on = true, for_ms = 380}'
    assert printed(heater(program), f"{slow}, {cut}", "--duration", 0.4) == [["200"]]


def test_a_node_that_restarts_before_a_very_late_first_view_keeps_time(printed, heater):
    program = """
        def on_view(self, view):
            self.node.set_timer(self.node.now_ns + 10 * kestrel.MS)
        def on_timer(self):
            print(self.node.clock_error_ns is not None)
        """
    dead = '{kind = "bus_down", bus = "both", at_power_on = true, for_ms = 1800}'
    restart = '{kind = "crash", node = "heater", at_ms = 100, restart_after_ms = 10}'
    assert printed(heater(program), f"{dead}, {restart}", "--duration", 1.4) == [["True"]]


def test_a_leave_from_on_excluded_follows_it_in_the_history(printed, heater, history_of, tmp_path):
    program = """
        def on_start(self):
            self.node.set_timer(101 * kestrel.MS)
        def on_timer(self):
            self.node.submit("heater.state", b"1")
        def on_excluded(self):
            self.node.leave()
        """
    printed(
        heater(program), '{kind = "link_down", node = "heater", at_ms = 100, for_ms = 50}', "--duration", 0.4
    )
    told = [
        line.get("kind", line["ev"]) for line in history_of(tmp_path / "run") if line.get("node") == "heater"
    ]
    assert told[told.index("excluded") + 1] == "leave"

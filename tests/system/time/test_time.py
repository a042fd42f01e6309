"""Synchronised time, as programs in running processes and the checker see it."""

import json
import re

import pytest
from inputs import VEHICLES, files_of


FAULTS = """fault = [
  {kind = "crash", node = "leader", at_ms = 100, restart_after_ms = 50, every_ms = 230},
  {kind = "crash", node = "heater", at_ms = 200, restart_after_ms = 20},
  {kind = "power_cycle", at_ms = 400, for_ms = 30},
  {kind = "bus_down", bus = "b", at_ms = 600},
]"""


@pytest.mark.parametrize("source, bound_ns", [("bus", 30_000), ("pulse", 0)])
def test_a_programs_time_never_steps_back_and_has_a_bound(
    kestrel, heater, environment, tmp_path, source, bound_ns
):
    vehicle = heater(
        """
        def on_start(self):
            self.on_timer()
        def on_timer(self):
            print("time", self.node.now_ns, self.node.clock_error_ns)
            self.node.set_timer(self.node.now_ns + kestrel.MS)
        def on_deliver(self, message):
            print("time", self.node.now_ns, self.node.clock_error_ns)
        """
    )
    vehicle.write_text(vehicle.read_text() + f'\n[hardware]\ntime_source = "{source}"\n')
    (tmp_path / "scenario.toml").write_text(FAULTS)
    out = tmp_path / "run"
    kestrel("run", vehicle, tmp_path / "scenario.toml", "--duration", 0.9, "--out", out, env=environment)

    told = re.findall(r"out: time (\d+) (\w+)", (out / "logs/heater.log").read_text())
    times = [int(time) for time, _ in told]
    assert times == sorted(times)
    assert abs(times[-1] - 900_000_000) < 1_300_000, "a tick, the first commit and drift"
    assert {error for _, error in told} == {"None", str(bound_ns)}
    assert sum(error == "None" for _, error in told) < len(told) / 10
    apart_us = json.loads((out / "summary.json").read_text())["max_clock_error_us"]
    assert 0 < apart_us < 10 if source == "bus" else apart_us == 0


SOURCES_FAIL = """fault = [
  {kind = "crash", node = "leader", every_ms = 203.13, restart_after_ms = 60},
  {kind = "crash", node = "leader", at_ms = 30, every_ms = 406.26, restart_after_ms = 60},
  {kind = "pause", node = "leader", at_ms = 100, every_ms = 67.1, for_ms = 0.9},
  {kind = "crash", node = "imu-a", at_ms = 150, every_ms = 311, restart_after_ms = 40},
  {kind = "bus_down", bus = "a", at_ms = 700},
]"""


@pytest.mark.parametrize("seed", [1, 2])
def test_kestrel_9_keeps_within_ten_microseconds_while_sources_fail(kestrel, root, tmp_path, seed):
    (tmp_path / "scenario.toml").write_text(SOURCES_FAIL)
    files = (root / "vehicles/kestrel-9.toml", tmp_path / "scenario.toml")
    out = tmp_path / "run"
    kestrel("run", *files, "--duration", 1.5, "--seed", seed, "--in-process", "--out", out)
    assert 0 < json.loads((out / "summary.json").read_text())["max_clock_error_us"] <= 10


def test_the_analysis_counts_time_frames_only_where_they_are_sent(kestrel, root, tmp_path):
    text = (root / "vehicles/six-nodes.toml").read_text().replace("crashes = 1", "crashes = 0")
    text = text.replace("omissions = 2", "omissions = 0")
    slowest = {}
    for source in ("bus", "pulse"):
        vehicle = tmp_path / f"{source}.toml"
        vehicle.write_text(f'{text}\n[hardware]\ntime_source = "{source}"\n')
        streams = json.loads(kestrel("analyze", vehicle, "--json", status=None).stdout)["streams"]
        slowest[source] = max(stream["worst_us"] for stream in streams)
    assert slowest["pulse"] < slowest["bus"]


LONE_COMPUTER = """name = "lone"
bitrate = 1_000_000
bound = {omissions = 2, window_ms = 10, crashes = 0}
classes = {control = 10}
node = [{name = "computer", role = "computer"}, {name = "sensor", role = "device"}]
stream = [{name = "value", sender = "sensor", class = "control", bytes = 8, period_ms = 100, offset_ms = 50}]
"""


def test_time_counts_from_the_first_view_although_a_lone_computer_hears_no_vote(kestrel, tmp_path):
    (tmp_path / "vehicle.toml").write_text(LONE_COMPUTER)
    kestrel("run", tmp_path / "vehicle.toml", "--duration", 0.1, "--in-process", "--out", tmp_path / "run")
    events = map(json.loads, kestrel("history", tmp_path / "run").stdout.splitlines())
    assert [event["t"] for event in events if event["ev"] == "submit"] == [pytest.approx(50_000, abs=100)]


ABSENCES = {
    "pause": '{{kind = "pause", node = "{}", at_ms = 200, for_ms = 30_000}}',
    "cut": '{{kind = "link_down", node = "{}", bus = "both", at_ms = 200, for_ms = 30_000}}',
    "crash": '{{kind = "crash", node = "{}", at_ms = 200, restart_after_ms = 30_000}}',
}


# At 1,000 ppm, half a minute puts two crystals up to 60 ms apart. The listeners' differ in sign.
@pytest.mark.parametrize("absent", ["de", "a", "ab"], ids=["listeners", "source", "quorum"])
@pytest.mark.parametrize("absence, source", [*((absence, "bus") for absence in ABSENCES), ("pause", "pulse")])
def test_nodes_come_back_from_a_long_absence_with_a_running_clock(kestrel, tmp_path, absent, absence, source):
    text = files_of("long-absence")[0].read_text().replace("period_ms = 50", "period_ms = 5")
    (tmp_path / "vehicle.toml").write_text(text.replace("clock_ppm", f'time_source = "{source}", clock_ppm'))
    faults = ", ".join(ABSENCES[absence].format(node) for node in absent)
    (tmp_path / "scenario.toml").write_text(f"duration_s = 30.6\nfault = [{faults}]")
    out = tmp_path / "run"
    kestrel("run", tmp_path / "vehicle.toml", tmp_path / "scenario.toml", "--in-process", "--out", out)
    events = [
        json.loads(line) for line in kestrel("history", out, "--event", "submit,view").stdout.splitlines()
    ]
    for node in "ae":
        own = [event for event in events if event["node"] == node and event["t"] > 30_200_000]
        joined = next((event["t"] for event in own if event["ev"] == "view"), 30_200_000)
        times = [joined, *(event["t"] for event in own if event["ev"] == "submit" and event["t"] > joined)]
        assert len(times) > 20 and max(b - a for a, b in zip(times, times[1:])) < 10_000, node


ATTACKS = {
    "babbler": '{kind = "babble", node = "leader", own_frames = true, any_recent = true, for_ms = 40, '
    "every_ms = 93.7}",
    "cuts": '{kind = "link_down", node = "leader", bus = "both", for_ms = 0.2, every_ms = 15.03}',
    "last bits": '{kind = "noise", bus = "both", frame_error_rate = 0.02, last_bit_share = 1}',
    "outages": '{kind = "bus_down", bus = "both", at_ms = 50, for_ms = 66, every_ms = 171}',
}


# Whatever becomes of the other promises on such hardware.
@pytest.mark.parametrize("hardware", ["guardian = false", "monitor = false", "clock_ppm = 2000"])
@pytest.mark.parametrize("attack", ATTACKS)
def test_clocks_keep_the_bound_that_they_give(kestrel, six, tmp_path, attack, hardware):
    (tmp_path / "vehicle.toml").write_text(f"{six.read_text()}\n[hardware]\n{hardware}\n")
    restarts = '{kind = "crash", node = "any", at_ms = 20, every_ms = 131, restart_after_ms = 5}'
    (tmp_path / "scenario.toml").write_text(f"duration_s = 5\nfault = [{ATTACKS[attack]}, {restarts}]")
    files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
    kestrel("run", *files, "--in-process", "--out", tmp_path / "run", status=None)
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert 0 < summary["max_clock_error_us"] <= (300 if "ppm" in hardware else 30)
    assert "clock-error" not in json.dumps(summary["promises"])


def test_clocks_are_not_compared_across_different_instants_of_a_slow_boot(simulate):
    """At this seed an era fails before the first view, so the clocks have a bound before time 0."""
    summary = simulate(VEHICLES / "slow-replies.toml", "--seed", 241515546, "--duration", 0.001, judged=False)
    assert "clock-error" not in json.dumps(summary["promises"])

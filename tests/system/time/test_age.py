"""`age_s`: what programs see, and Kestrel's own counters where a count of time wraps."""

import re

import pytest
from runs import summary_of
from sketches import crash, fault, write_scenario

WRAPS_S = {
    "32-bit-microseconds": 2**32 / 1e6,
    "31-bit-milliseconds": 2**31 / 1e3,
    "32-bit-milliseconds": 2**32 / 1e3,
    "a-readings-lap": 2**58 / 1e9 - 1,
    "30-years": 30 * 365.25 * 86_400,
}
FAULTS = {
    "none": [],
    "leader": [crash("leader", 280, restart_after_ms=30)],
    "cut": [fault("link_down", 250, node="imu", bus="both", for_ms=120)],
    "power": [fault("power_cycle", 260, for_ms=60, disk="empty", nodes=["fc-a"])],
}
TICKER = """
    def on_start(self):
        print("start", self.node.now_ns)
        self.node.set_timer(self.node.now_ns + 100 * kestrel.MS)

    def on_view(self, view):
        print("view", self.node.now_ns)

    def on_timer(self):
        print("timer", self.node.now_ns)
        self.node.set_timer(self.node.now_ns + 100 * kestrel.MS)

    def on_no_time(self):
        print("no_time", self.node.now_ns)
"""


def aged(folder, age_s, duration_s, *faults):
    path = write_scenario(folder, duration_s, *faults)
    path.write_text(f"age_s = {age_s}\n" + path.read_text())
    return path


def printed(folder):
    """The log's time in seconds, and the program's in nanoseconds, by what it said."""
    text = (folder / "logs/heater.log").read_text()
    return [
        (word, float(at), int(now)) for at, word, now in re.findall(r"^([\d.]+) .*: (\w+) (\d+)$", text, re.M)
    ]


@pytest.mark.parametrize("faults", FAULTS)
@pytest.mark.parametrize("wrap", WRAPS_S)
def test_the_promises_hold_through_a_fault_at_a_wrap(simulate, six, tmp_path, wrap, faults):
    summary = simulate(six, aged(tmp_path, WRAPS_S[wrap] - 0.3, 1.1, *FAULTS[faults]))
    assert summary["accepted"] > 4000 and 0 < summary["max_clock_error_us"] < 30
    assert faults != "none" or (summary["late"], summary["refused"]) == (0, 0)


@pytest.mark.parametrize("head", ['[hardware]\ntime_source = "pulse"', '[hardware]\nadapter = "stock"', ""])
@pytest.mark.parametrize("age_s", [4_294_967, 946_728_000])
def test_a_program_sees_the_age_and_kestrel_counts_from_the_start(
    kestrel, heater, environment, history_of, tmp_path, age_s, head
):
    vehicle = heater(TICKER)
    vehicle.write_text(vehicle.read_text() + head)
    scenario = aged(tmp_path, age_s, 0.95, crash("heater", 450, restart_after_ms=20))
    kestrel("run", vehicle, scenario, "--out", tmp_path / "run", env=environment)
    lines = [(word, at, now / 1e9 - age_s) for word, at, now in printed(tmp_path / "run")]

    assert lines[0] == ("start", 0, 0) and lines[1] == (
        "view",
        pytest.approx(0, abs=5e-3),
        pytest.approx(0, abs=5e-3),
    )
    assert all(at == pytest.approx(now, abs=1e-3) for _, at, now in lines)
    timers = [now for word, _, now in lines if word == "timer"]
    assert timers == pytest.approx([0.1, 0.2, 0.3, 0.4, 0.57, 0.67, 0.77, 0.87], abs=5e-3)
    assert history_of(tmp_path / "run", "--event", "fault")[0]["t"] == 450_000


def test_a_node_that_never_learns_the_time_is_told_so_at_any_age(kestrel, heater, environment, tmp_path):
    scenario = aged(tmp_path, 946_728_000, 0.5)
    scenario.write_text(
        scenario.read_text() + '[[fault]]\nkind = "link_down"\nnode = "heater"\nat_power_on = true'
    )
    kestrel("run", heater(TICKER), scenario, "--out", tmp_path / "run", env=environment)
    assert [(word, now) for word, _, now in printed(tmp_path / "run")] == [
        (word, 946_728_000 * 10**9) for word in ("start", "no_time")
    ]


def test_a_resume_keeps_the_age_and_a_replay_repeats_it(kestrel, heater, environment, tmp_path):
    def run(*arguments, status=0):
        return kestrel(
            "run", heater(TICKER), *arguments, "--out", tmp_path / "run", env=environment, status=status
        )

    run(aged(tmp_path, 4_294_967, 0.25))
    assert "age_s" in run(aged(tmp_path, 5, 0.25), "--resume", status=2).stderr
    run("--duration", 0.25, "--resume")
    times = [now / 1e9 - 4_294_967 for _, _, now in printed(tmp_path / "run")]
    assert times == sorted(times) and 0.4 < times[-1] < 0.7
    kestrel("replay", tmp_path / "run", "--out", tmp_path / "again", env=environment)
    kestrel("diff", tmp_path / "run", tmp_path / "again")


def test_a_campaign_and_a_plant_have_the_age(kestrel, heater, environment, tmp_path):
    plant = tmp_path / "plant.py"
    plant.write_text(
        "#!/usr/bin/python3\nimport kestrel\nclass Clock(kestrel.Plant):\n"
        "    def on_step(self, span_ns):\n        self.host.write('time', self.host.now_ns / 1e9)\n"
        "kestrel.run(Clock())\n"
    )
    plant.chmod(0o755)
    vehicle = heater(
        """
        def on_deliver(self, message):
            self.node.check(abs(self.node.sense("time") - self.node.now_ns / 1e9) < 0.1, "another age")
            self.node.check(self.node.now_ns // kestrel.MS < 2**32, "the count has wrapped")
        """
    )
    vehicle.write_text(
        vehicle.read_text() + '[plant]\nprogram = ["./plant.py"]\nstep_ms = 10\noutputs = ["time"]\n'
    )
    options = "--seeds", 1, "--no-random-faults", "--no-shrink", "--out", tmp_path / "campaign"
    result = kestrel(
        "campaign", vehicle, aged(tmp_path, 4_294_966.5, 1.5), *options, env=environment, status=1
    )
    assert re.search(r"failed at (0\.[89]|1\.)\d* s: the count has wrapped", result.stdout), result.stdout
    assert list(summary_of(tmp_path / "campaign")["failures"]) == ["program/assertion"]


@pytest.mark.parametrize("age_s", [-1, 1e9, '"old"'])
def test_another_age_is_refused(kestrel, six, tmp_path, age_s):
    assert (
        "age_s" in kestrel("run", six, aged(tmp_path, age_s, 1), "--out", tmp_path / "run", status=2).stderr
    )

"""Vehicle time across a resume: it goes on from where it was, and so do the traffic and the plant."""

import os
import re
import sys

import pytest
from running import eventually
from sketches import crash, write_scenario
from spread import Spread
from stored import spread
from hosting.test_plant import plant_log, tank  # noqa: F401

COMPUTERS = "".join(f'[[node]]\nname = "{name}"\nrole = "computer"\n' for name in "abc")
# Poor crystals show in seconds what good ones would in minutes.
VEHICLE = f"""
bitrate = 1_000_000
bound = {{crashes = 1}}
hardware = {{clock_ppm = 1000}}
classes = {{fast = 5}}
stream = [{{name = "x", sender = "s", class = "fast", bytes = 8, period_ms = 10, offset_ms = 0}}]
{COMPUTERS}[[node]]
name = "s"
"""
WATCH = """
import kestrel
class Watch(kestrel.Application):
    def on_start(self):
        self.node.set_timer(self.node.now_ns + kestrel.MS)
    def on_timer(self):
        print("now", self.node.now_ns, flush=True)
        self.on_start()
kestrel.run(Watch())
"""


@pytest.fixture
def vehicle(tmp_path):
    (path := tmp_path / "vehicle.toml").write_text(VEHICLE)
    return path


@pytest.mark.parametrize("seed", range(1, 5))
@pytest.mark.parametrize("first_part", ["finished", "cut short"])
def test_a_resumed_run_submits_for_its_whole_duration(
    kestrel, history_of, vehicle, tmp_path, seed, first_part
):
    run = ["run", vehicle, "--seed", seed, "--in-process", "--out", tmp_path / "run"]
    kestrel(*run, "--duration", 30)
    if first_part == "cut short":
        record = tmp_path / "run/record.kr"
        record.write_bytes(record.read_bytes()[:-1])
    for life in 2, 3:
        kestrel(*run, "--duration", 0.1, "--resume")
        submits = [line for line in history_of(tmp_path / "run", "--event", "submit") if line["life"] == life]
        assert 9 <= len(submits) <= 11 and submits[-1]["t"] - submits[0]["t"] < 101_000


@pytest.mark.parametrize("seed", range(1, 5))
def test_the_clock_neither_leaps_nor_steps_back_at_a_resume(kestrel, environment, vehicle, tmp_path, seed):
    run = ["run", vehicle, "--seed", seed, "--out", tmp_path / "run"]
    kestrel(*run, "--duration", 30, "--in-process")
    (tmp_path / "watch.py").write_text(f"#!{sys.executable}{WATCH}")
    (tmp_path / "watch.py").chmod(0o755)
    vehicle.write_text(VEHICLE + 'program = ["./watch.py"]\n')
    shown = []
    for _ in range(2):
        result = kestrel(*run, "--duration", 0.05, "--resume", env=environment)
        shown.append([int(now) for now in re.findall(r"now (\d+)", result.stdout + result.stderr)])
    # The last release was at 29.99 s by the nodes' clocks, and a part ends 10 ms or so after its last.
    assert 29_990 < shown[0][0] / 1e6 < 30_060
    assert 0 < (shown[1][0] - shown[0][-1]) / 1e6 < 20
    assert all(0 < later - now < 1_100_000 for part in shown for now, later in zip(part, part[1:]))


def test_the_plant_steps_while_a_resumed_run_starts(kestrel, tank, environment, tmp_path):  # noqa: F811
    watch = """
    def on_start(self):
        if self.node.life > 1:
            self.node.set_timer(self.node.now_ns + kestrel.MS)
    def on_timer(self):
        print("age", self.node.now_ns / kestrel.MS - self.node.sense("time_ms"), flush=True)
        self.on_start()
    """
    tank(watch)
    late = 'fault = [{kind = "bus_down", bus = "both", at_power_on = true, for_ms = 100}]\n'
    result = tank(
        watch, scenario=late + 'force = [{value = "valve", to = 1, at_ms = 60}]', options=["--resume"]
    )
    ages = [float(age) for age in re.findall(r"\bage (\S+)", result.stdout + result.stderr)]
    assert len(ages) > 200 and max(ages[1:]) < 1.1  # this plant has no time before its first step
    # The force counts from the first view, and so lasts for the scenario's last 40 ms.
    assert plant_log(tmp_path / "run")[-1]["level"] == pytest.approx(7 + 40, abs=1)


# Notes its lives and times. It kills the bus itself, which makes that repeatable.
KILLER = """
import json, os, pathlib, kestrel
here = pathlib.Path(__file__).parent
class Killer(kestrel.Application):
    def on_start(self):
        self.began = None
        print("life", self.node.life, file=open(here / "lives", "a"))
    def on_view(self, view):
        self.node.set_timer(self.node.now_ns)
    def on_timer(self):
        self.began = self.node.now_ns if self.began is None else self.began
        print("now", self.node.now_ns, file=open(here / "times", "a"))
        if self.node.now_ns - self.began >= int(os.environ["KILL_AFTER_MS"]) * kestrel.MS:
            os.kill(json.loads((here / "run/pids.json").read_text())["bus"], 9)
            os._exit(0)
        self.node.set_timer(self.node.now_ns + kestrel.MS)
kestrel.run(Killer())
"""


@pytest.fixture
def killed_parts(kestrel, environment, vehicle, tmp_path):
    """Runs parts whose bus is killed so long after the program's last join, and then one that ends."""
    (tmp_path / "killer.py").write_text(f"#!{sys.executable}{KILLER}")
    (tmp_path / "killer.py").chmod(0o755)

    def run(kills_ms, *scenario, time_source="bus"):
        timed = VEHICLE.replace("clock_ppm = 1000", f'time_source = "{time_source}"')
        vehicle.write_text(timed + 'program = ["./killer.py"]\n')
        out = ["--out", tmp_path / "run"]
        for part, after in enumerate(kills_ms):
            options = ["--resume"] if part else scenario
            told = environment | {"KILL_AFTER_MS": str(after)}
            kestrel("run", vehicle, *options, *out, env=told, status=128 + 9)
        told = environment | {"KILL_AFTER_MS": "1000"}
        kestrel("run", vehicle, "--resume", "--duration", 0.1, *out, env=told)
        return [list(map(int, (tmp_path / name).read_text().split()[1::2])) for name in ("times", "lives")]

    return run


@pytest.mark.parametrize("time_source", ["bus", "pulse"])
@pytest.mark.parametrize("kills_ms", [[480], [480, 10, 10], [100, 200]])
def test_time_goes_on_past_all_that_a_killed_bus_lost(
    killed_parts, history_of, tmp_path, kills_ms, time_source
):
    times, _ = killed_parts(kills_ms, time_source=time_source)
    assert times == sorted(times)
    # The record's time has moved on too.
    assert abs(history_of(tmp_path / "run", "--event", "view")[-1]["t"] - times[-1] / 1000) < 150_000


def test_lives_that_a_killed_bus_lost_are_not_numbered_again(killed_parts, history_of, tmp_path):
    scenario = write_scenario(tmp_path, 10, crash("s", 30, restart_after_ms=10))
    _, lives = killed_parts([60, 0], scenario)
    assert lives == [1, 2, 3, 4]
    assert history_of(tmp_path / "run", "--event", "view", "--node", "s")[-1]["life"] == 4


def keep_a_quarter_of_the_record(run):
    """As in a backup of a running vehicle that came to the disks much later."""
    os.truncate(run / "record.kr", (run / "record.kr").stat().st_size // 4)


def test_time_goes_on_past_disks_that_were_copied_long_after_the_record(kestrel, six, history_of, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, "--duration", 3, "--in-process", "--out", run)
    keep_a_quarter_of_the_record(run)
    kestrel("run", six, "--duration", 0.1, "--in-process", "--resume", "--out", run)
    assert 3_000_000 < history_of(run, "--event", "view")[-1]["t"] < 4_200_000


def test_time_goes_on_past_such_disks_on_other_machines(binary, six, history_of, tmp_path):
    spread(binary, six, tmp_path, duration_s=2.5)
    keep_a_quarter_of_the_record(tmp_path / "run")
    spread(binary, six, tmp_path, "--resume")
    assert 2_500_000 < history_of(tmp_path / "run", "--event", "view")[-1]["t"] < 3_200_000


def test_a_late_rig_is_turned_away_while_its_disk_is_of_the_future(kestrel, binary, vehicle, tmp_path):
    run = tmp_path / "run"
    vehicle.write_text(VEHICLE.replace("period_ms = 10,", "period_ms = 1000,"))
    kestrel("run", vehicle, "--duration", 200, "--in-process", "--out", run)
    (run / "record.d/00000000.kr").replace(run / "record.kr")  # as it was copied in the first minute
    keep_a_quarter_of_the_record(run)
    (tmp_path / "rig").mkdir()
    (run / "disks").rename(tmp_path / "rig/disks")
    with Spread(binary, tmp_path, os.environ) as machines:
        bus, address = machines.bus(vehicle, "--resume", "--wait", 0)
        eventually(lambda: "starting without" in bus.output(), "a start")
        late = kestrel("node", address, "a", "--dir", tmp_path / "rig", status=2, env=machines.environment)
    assert re.search(r"a's disk was written up to \d+ s after", late.stderr)

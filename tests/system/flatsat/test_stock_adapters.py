"""Vehicles with `adapter = "stock"`, in the simulator."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from known import known_breach
from running import HANG_S
from runs import summary_of

FAULTS = """duration_s = 1.0
fault = [
  {kind = "crash", node = "fc-a", at_ms = 50, restart_after_ms = 200, disk = "empty"},
  {kind = "last_bit", class = "control", at_ms = 500, rejected_by = ["tracker"], crash_sender = true},
  {kind = "burst", bus = "a", frames = 50, at_ms = 800},
]"""
HARD = sorted((Path(__file__).parent / "hard").iterdir())


@pytest.fixture
def flatsat(root):
    return root / "examples/flatsat/vehicle.toml"


@pytest.fixture
def faults(tmp_path):
    (tmp_path / "faults.toml").write_text(FAULTS)
    return tmp_path / "faults.toml"


@pytest.fixture
def changed(flatsat, tmp_path):
    def write(pattern, replacement):
        (tmp_path / "changed.toml").write_text(re.sub(pattern, replacement, flatsat.read_text()))
        return tmp_path / "changed.toml"

    return write


def test_adapters_of_1_ms_hold_30_ms_at_a_fifth_of_the_bus(simulate, history_of, flatsat, tmp_path):
    simulate(flatsat, "--duration", 3)
    history = history_of(tmp_path / "run", "--event", "submit,accept")
    accepts = [line for line in history if line["ev"] == "accept"]
    assert len(history) == 2 * len(accepts) > 5000 and not any(line["late"] for line in accepts)


def test_frames_are_ordinary_and_leave_a_node_one_by_one(kestrel, simulate, flatsat, faults, tmp_path):
    simulate(flatsat, faults)
    assert not kestrel("export", tmp_path / "run", "--bus", "b").stdout
    trace = kestrel("run", flatsat, faults, "--in-process", "--trace", "--out", tmp_path / "traced").stdout
    flight = trace.partition("after power-on")[2]
    frames = re.findall(r"^ *([\d.]+) +([\d.]+) a (\S+) +\S+ +([\w-]+)(?: [\w.-]+)?$", flight, re.MULTILINE)
    assert len(frames) > 1500
    last = {}
    for start, end, frame, node in frames:
        assert re.fullmatch(r"\w+#([0-9A-F]{0,16}|R0?)", frame)
        ended, earlier = last.get(node, (0, frame))
        assert float(start) >= ended + 1000 or frame == earlier
        last[node] = float(end), frame


def test_every_way_of_running_gives_one_history(kestrel, flatsat, faults, tmp_path):
    histories = set()
    for number, options in enumerate([[], ["--in-process"], ["--in-process", "--eager", "--every-bit"]]):
        kestrel("run", flatsat, faults, *options, "--out", tmp_path / str(number))
        histories.add(kestrel("history", tmp_path / str(number)).stdout)
    assert len(histories) == 1


def test_some_node_is_left_to_acknowledge_a_rinse(simulate):
    """With this seed all four nodes once sent the same frame as they started, and retried it for ever."""
    simulate(Path(__file__).parent / "slow-bus.toml", "--seed", 133228096, "--duration", 0.505)


@pytest.mark.parametrize("folder", HARD, ids=lambda folder: folder.name)
def test_a_run_that_once_broke_a_promise_keeps_them(simulate, folder):
    summary = simulate(folder / "vehicle.toml", folder / "scenario.toml")
    assert summary["violations"] == 0


def test_no_outage_restarts_the_group(simulate, flatsat, tmp_path):
    (tmp_path / "outages.toml").write_text(
        "duration_s = 3\n"
        'fault = [{kind = "bus_down", bus = "a", stuck = "recessive", for_ms = 60, every_ms = 151}]'
    )
    summary = simulate(flatsat, tmp_path / "outages.toml")
    assert summary["group_restarts"] == summary["violations"] == 0


def test_the_firmware_acts_as_the_simulated_node_does(root, binary, flatsat):
    command = [root / "port/measure.py", flatsat, "imu", "--faults", root / "port/calm.toml"]
    subprocess.run([sys.executable, *command, "--build", binary.parent], check=True, timeout=HANG_S)


@pytest.mark.parametrize(
    "line, cause",
    [
        ('adapter = "usb"', "adapter"),
        ('adapter = "stock"\nguardian = true', "a stock adapter has no guardian"),
        ('adapter = "stock"\nmonitor = true', "a stock adapter has no monitor"),
    ],
)
def test_hardware_that_cannot_be_is_refused(kestrel, changed, line, cause):
    assert cause in kestrel("plan", changed('adapter = "stock"', line), status=2).stderr


def test_the_examples_removal_time_is_proved(kestrel, root):
    options = root / "examples/flatsat/vehicle.toml", "--faults", "crashes"
    found = kestrel("adversary", *options, "--removal", "--climbs", 2, "--steps", 40, "--jobs", 1).stdout
    slowest, bound = map(float, re.search(r"([\d.]+) us found, ([\d.]+) us analysed", found).groups())
    assert 0 < slowest <= bound <= 160_000


def test_the_adversary_stays_under_the_analysis(kestrel, changed):
    light = changed(r"period_ms = (\d+)", r"period_ms = \g<1>0")
    model = "--faults", "crashes"
    assert "no guardian" in json.loads(kestrel("analyze", light, "--json", status=1).stdout)["reason"]
    # A computer's own streams have no bound, since it serves joiners.
    moved = light.with_name("moved.toml")
    moved.write_text(re.sub(r'sender = "fc-."', 'sender = "tracker"', light.read_text()))
    for vehicle, *aim in [moved, "--crashes", 0], [light, "--removal"]:
        found = kestrel("adversary", vehicle, *model, *aim, "--climbs", 2, "--steps", 60, "--jobs", 1).stdout
        slowest, bound = map(float, re.search(r"([\d.]+) us found, ([\d.]+) us analysed", found).groups())
        assert 0 < slowest <= bound


@pytest.mark.known_failure("stock-babble-costs-a-member")
def test_random_faults_on_random_stock_vehicles(kestrel, tmp_path):
    options = "--seeds", 100, "--jobs", 1, "--examples", 0
    kestrel("campaign", "--stock", *options, "--out", tmp_path / "night", status=None)
    failures = {check: found["first"] for check, found in summary_of(tmp_path / "night")["failures"].items()}
    assert failures in ({}, {"membership/correct-excluded": ["seed-10"]})
    with known_breach():
        assert not failures

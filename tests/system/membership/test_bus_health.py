"""What `on_bus_health` tells a program that runs in a process of its own."""

import re
import subprocess

import pytest

PYTHON = """
def on_bus_health(self, bus, working):
    print("health", self.node.now_ns // kestrel.MS, bus, int(working))
"""

CPP = r"""#include <cstdio>
#include <kestrel.hpp>
struct Heater final : kestrel::node::Application {
  void on_start(kestrel::node::Host& given) override { host = &given; }
  void on_bus_health(kestrel::BusId bus, bool working) override {
    std::printf("health %ld %c %d\n", long(host->now().count() / 1'000'000), "ab"[bus], int(working));
  }
  kestrel::node::Host* host = nullptr;
};
int main() { return kestrel::run<Heater>(); }
"""

# Each lasts from 200 to 400 ms.
FAULTS = {
    "dead": ('kind = "bus_down", bus = "b"', "b"),
    "stuck": ('kind = "bus_down", bus = "a", stuck = "dominant"', "a"),
    "own link": ('kind = "link_down", node = "heater", bus = "a"', "a"),
    "another's link": ('kind = "link_down", node = "thermometer", bus = "b"', "b"),
    "cut": ('kind = "split", bus = "b", side = ["fc-a", "heater"]', "b"),
    "noise": ('kind = "noise", bus = "a", frame_error_rate = 1', "a"),
    "a computer's transmitter": ('kind = "bus_off", node = "fc-a", bus = "a"', "a"),
    "a sensor's transmitter": ('kind = "bus_off", node = "thermometer", bus = "b"', "b"),
    "both dead": ('kind = "bus_down", bus = "both"', "ab"),
    "both stuck": ('kind = "bus_down", bus = "both", stuck = "dominant"', "ab"),
    "both links": ('kind = "link_down", node = "heater", bus = "both"', "ab"),
    "rare errors": ('kind = "noise", bus = "both", frame_error_rate = 0.005', ""),
    "pause": ('kind = "pause", node = "heater"', ""),
}


@pytest.fixture
def told(kestrel, environment, tmp_path):
    def run(vehicle, fault, *others):
        faults = f"{fault}, at_ms = 200, for_ms = 200", *others
        (tmp_path / "scenario.toml").write_text("fault = [{" + "}, {".join(faults) + "}]")
        out = tmp_path / "run"
        kestrel("run", vehicle, tmp_path / "scenario.toml", "--duration", 0.6, "--out", out, env=environment)
        lines = re.findall(r"out: health (\d+) (\w) (\d)", (out / "logs/heater.log").read_text())
        return [(int(ms), bus, working == "1") for ms, bus, working in lines]

    return run


def expect_failure_and_repair(told, buses):
    assert [(bus, working) for _, bus, working in told] == [
        (bus, up) for up in (False, True) for bus in buses
    ]
    for ms, _, working in told:
        assert 400 <= ms <= 460 if working else 200 <= ms <= 240, told


@pytest.mark.parametrize("fault", FAULTS)
def test_a_python_program_is_told_once_of_a_failure_and_once_of_its_repair(told, heater, fault):
    text, buses = FAULTS[fault]
    expect_failure_and_repair(told(heater(PYTHON), text), buses)


CUT_OFF = 'kind = "link_down", node = "heater", bus = "both", at_ms = 300, for_ms = 120'


@pytest.mark.parametrize("fault", ["dead", "own link", "another's link"])
def test_a_repair_while_the_node_is_cut_off_is_told_when_it_is_back(told, heater, fault):
    text, failed = FAULTS[fault]
    reports = told(heater(PYTHON), text, CUT_OFF)
    assert {bus: working for _, bus, working in reports} == {"a": True, "b": True}
    assert max(ms for ms, bus, _ in reports if bus == failed) >= 445


@pytest.mark.parametrize("fault", ["dead", "another's link"])
def test_a_time_of_being_cut_off_repairs_no_bus(told, heater, fault):
    text, failed = FAULTS[fault]
    reports = told(heater(PYTHON), text, CUT_OFF.replace("300, for_ms = 120", "230, for_ms = 80"))
    assert [(ms >= 400, working) for ms, bus, working in reports if bus == failed] == [(0, 0), (1, 1)]


def test_a_node_that_restarts_is_told_of_a_bad_transmitter_again(told, heater):
    restart = 'kind = "crash", node = "heater", at_ms = 260, restart_after_ms = 10'
    reports = told(heater(PYTHON), FAULTS["a computer's transmitter"][0], restart)
    assert [(bus, working) for ms, bus, working in reports if ms >= 270] == [("a", False), ("a", True)]


@pytest.mark.parametrize("fault", ["both dead", "both stuck", "both links"])
def test_a_node_that_starts_in_silence_is_told_that_neither_bus_works(told, heater, fault):
    restart = 'kind = "crash", node = "heater", at_ms = 190, restart_after_ms = 20'
    expect_failure_and_repair(told(heater(PYTHON), FAULTS[fault][0], restart), "ab")


def test_so_is_a_cpp_program(told, heater, root, binary, tmp_path):
    vehicle = heater(PYTHON)
    vehicle.write_text(vehicle.read_text().replace("./heater.py", "./heater"))
    (library,) = binary.parent.rglob("libkestrel.so")
    flags = [f"-I{root}/src", f"-I{root}/src/api", library, f"-Wl,-rpath,{library.parent}"]
    (tmp_path / "heater.cpp").write_text(CPP)
    subprocess.run(["c++", "-std=c++20", "heater.cpp", *flags, "-o", "heater"], cwd=tmp_path, check=True)
    expect_failure_and_repair(told(vehicle, FAULTS["cut"][0]), "b")

"""A flatsat's gateway serves its segment however busy or briefly stalled it is."""

import re

from benches import ON_X86, ONE_GATEWAY, VEHICLE, run_on_bench
from runs import json_lines

pytestmark = ON_X86


def test_a_program_whose_timer_is_always_due_does_not_starve_its_segment(binary, kestrel, tmp_path):
    program = """import time, kestrel
class Busy(kestrel.Application):
    def on_view(self, view):
        self.on_timer()
    def on_timer(self):
        time.sleep(0.0002)
        self.node.set_timer(self.node.now_ns + 1000)
kestrel.run(Busy())"""
    vehicle = ONE_GATEWAY.replace('{name = "gw"}', '{name = "gw", program = ["python3", "/in/program.py"]}')
    script = """start $all; until grep -q members gw.log; do sleep 0.1; done
        wheel; sleep 0.3; listen busy; sleep 0.1; stop KILL $all"""
    out = run_on_bench(binary, tmp_path, script, vehicle, program)
    heard, log = (out / "busy.frames").read_text().lower(), kestrel("log", out / "run").stdout
    assert heard.count("201#") > 20
    assert [one for one in re.findall(r"181#(\w+)", heard) if one not in log] == []
    kestrel("check", out / "run")


def test_a_computer_that_serves_rejoins_still_writes_its_commands(binary, kestrel, tmp_path):
    """A life begins only after the node has waited `removal_ms` for a twin's answer."""
    vehicle = VEHICLE.replace("period_ms = 20\ncan_id = 0x201", "period_ms = 8\ncan_id = 0x201")
    script = """start $all; sleep 1
        for life in 2 3 4 5 6; do
          stop KILL fc-c; rm -r run/disks/node-02; start fc-c; sleep 0.25
          for i in $(seq 50); do grep -qs '"view"' run/nodes/fc-c/life-$life.jsonl && break; sleep 0.01; done
        done
        stop KILL $all"""
    out = run_on_bench(binary, tmp_path, script, vehicle)
    kestrel("check", out / "run")
    for life in range(2, 7):
        lines = json_lines((out / f"run/nodes/fc-c/life-{life}.jsonl").read_text())
        views = [line["t"] for line in lines if line["ev"] == "view"]
        assert views and views[0] - lines[0]["t"] < 250_000, life


def test_a_gateway_is_not_blamed_for_stalls_of_less_than_a_beat(binary, kestrel, history_of, tmp_path):
    script = """start $all; cangen vcan1 -I 181 -L 8 -D i -g 7 & sleep 1; gw=$(cat /tmp/gw)
        for round in $(seq 100); do kill -STOP $gw; usleep 5000; kill -CONT $gw; usleep 11300; done
        stop TERM $all"""
    out = run_on_bench(binary, tmp_path, script, ONE_GATEWAY)
    kestrel("check", out / "run")
    stalls = [line for line in history_of(out / "run") if line.get("kind") == "pause" and "segment" in line]
    assert len(stalls) > 20


def test_nor_for_a_stall_between_a_command_and_its_echo(binary, kestrel, tmp_path):
    hog = """import os, time, _socket
bus = _socket.socket(_socket.AF_CAN, _socket.SOCK_RAW, _socket.CAN_RAW)
bus.bind(("vcan1",))
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
for step in range(40):
    bus.recv(16)
    until = time.monotonic() + 0.008 + step * 0.00006
    while time.monotonic() < until: pass"""
    script = "start $all; sleep 0.5; python3 /in/program.py || exit 1; stop KILL $all"
    # On a slow bus a node sleeps for longer than a command to a fast segment may take.
    vehicle = "bitrate = 125_000" + ONE_GATEWAY.replace("gateways =", "bitrate = 1_000_000, gateways =")
    vehicle = vehicle.replace("reaction_us = 1000", "reaction_us = 400").replace(
        "control = 30", "control = 100"
    )
    kestrel("check", run_on_bench(binary, tmp_path, script, vehicle, hog) / "run")

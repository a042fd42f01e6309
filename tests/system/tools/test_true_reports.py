"""What the tools say of a sound run is true, and the commands that they print repeat it."""

import shlex
import sys

from inputs import toml
from running import Running, eventually
from runs import json_lines, summary_of
from sketches import crash, fault, stream, tables, write_scenario, write_vehicle

COMPUTERS = ["c0", "c1", "c2"]


def test_a_lone_computers_constant_messages_are_no_repeats(simulate, tmp_path):
    vehicle = write_vehicle(tmp_path, ["c0"], ["unit"], stream("tick", "c0", 1, bytes=0))
    for away_ms in range(24, 40):
        assert simulate(vehicle, write_scenario(tmp_path, 0.3, crash("unit", 100, restart_after_ms=away_ms)))


def test_the_verdict_does_not_deny_a_removal_that_came_after_a_reboot(kestrel, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["unit"], stream("rate", "unit", 10))
    scenario = write_scenario(tmp_path, 0.5, crash("unit", 200, restart_after_ms=1))
    said = kestrel("run", vehicle, scenario, "--in-process", "--out", tmp_path / "run").stdout
    assert "views     3; no node was removed before its fault had ended" in said


def repeat(kestrel, run, tmp_path):
    """Runs the command of its summary, which must pass and give the same history."""
    for command in summary_of(run)["replay"].split("; "):
        kestrel(*shlex.split(command)[1:], cwd=tmp_path)
    kestrel("diff", run, tmp_path / "replay")


def test_an_interrupted_run_replays_without_its_trigger(kestrel, binary, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["unit"], stream("rate", "unit", 10))
    pause = fault("pause", 0, node="unit", for_ms=1, nth=200, after={"submit": "rate"})
    (scenario := tmp_path / "scenario.toml").write_text(f"duration_s = 3\nfault = {toml([pause])}\n")
    out = tmp_path / "run"
    with Running(
        binary, ["run", vehicle, scenario, "--stop-at", 1, "--out", out], out, tmp_path / "log"
    ) as run:
        eventually(lambda: (run.status() or {}).get("stopped"), "the hold")
        run.interrupt()
    kestrel("replay", out, "--out", tmp_path / "again")
    repeat(kestrel, out, tmp_path)


def test_a_vehicle_that_resumed_in_lockstep_names_a_command_that_repeats_it(kestrel, tmp_path):
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], stream("tick", "c0", 50))
    words = (
        "fleet",
        vehicle,
        "--vehicles",
        6,
        "--duration",
        0.2,
        "--lockstep",
        10,
        "--out",
        tmp_path / "fleet",
    )
    kestrel(*words)
    kestrel(*words, "--resume")
    for run in sorted(tmp_path.glob("fleet/vehicle-*")):
        (folder := tmp_path / run.name).mkdir()
        repeat(kestrel, run, folder)


MARKER = f"""#!{sys.executable}
import kestrel

class Marker(kestrel.Application):
    def on_deliver(self, message):
        self.node.reached("seen")

kestrel.run(Marker())
"""


def test_marks_go_with_the_record_that_is_dropped(kestrel, environment, tmp_path):
    (tmp_path / "marker.py").write_text(MARKER)
    (tmp_path / "marker.py").chmod(0o755)
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], stream("rate", "c0", 20))
    vehicle.write_text(vehicle.read_text() + tables("node", [{"name": "x", "program": ["./marker.py"]}]))
    kestrel("run", vehicle, "--duration", 20, "--keep", 2, "--out", tmp_path / "run", env=environment)
    times = [line["t"] for line in json_lines((tmp_path / "run/logs/marks.jsonl").read_text())]
    assert summary_of(tmp_path / "run")["reached"]["seen"] >= 999
    assert times[0] > 12_000_000 and sum(t > 17_990_000 for t in times) >= 100
    assert max(later - earlier for earlier, later in zip(times, times[1:])) < 30_000


def test_exports_remark_on_just_the_names_that_they_change(kestrel, tmp_path):
    def with_signal(name, signal):
        return stream(name, "c0", 20) | {"signals": [{"name": signal, "start_bit": 0, "bits": 8}]}

    vehicle = write_vehicle(tmp_path, COMPUTERS, [])
    state = {"name": "mode", "replicas": COMPUTERS, "bytes": 8, "inputs": ["Battery"], "class": "slow"}
    streams = [with_signal("Battery", "Cell_Volts"), with_signal("Battery_Cell", "Volts")]
    vehicle.write_text(f"stream = {toml(streams)}\nstate = {toml([state])}\n{vehicle.read_text()}")
    kestrel("run", vehicle, "--duration", 0.1, "--in-process", "--out", tmp_path / "run")
    (remark,) = kestrel("export", tmp_path / "run", "--format", "xtce").stderr.splitlines()
    assert "is Battery_Cell_Volts_2 in the XTCE" in remark
    assert kestrel("export", tmp_path / "run", "--delivered", "--format", "dbc").stderr == ""

"""`fleet --lockstep` keeps the vehicles' times together, and goes on without one that is held or dead."""

import json
import os
import signal
import subprocess
import textwrap

import pytest
from ground_station import Ground, command
from ground_vehicles import write_vehicle
from running import Running, eventually
from runs import summary_of

# The first vehicle dawdles, and each writes its time to one file, which so has the order of the wall clock.
WITNESS = """
    def on_start(self):
        self.name = os.path.basename(os.environ["KESTREL_DIR"])
        self.diary = os.open(os.environ["DIARY"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.node.set_timer(self.node.now_ns + kestrel.MS)
    def on_timer(self):
        os.write(self.diary, f"{self.name} {self.node.now_ns}\\n".encode())
        time.sleep(0.002 if self.name.endswith("1") else 0)
        self.node.set_timer(self.node.now_ns + kestrel.MS)
"""


@pytest.fixture
def out(tmp_path):
    return tmp_path / "fleet"


@pytest.fixture
def flying(binary, out, tmp_path):
    """Three vehicles in a lockstep of 10 ms, which fly until they are interrupted."""
    words = [
        "fleet",
        write_vehicle(tmp_path),
        "--vehicles",
        3,
        "--lockstep",
        10,
        "--realtime",
        "--duration",
        1000,
    ]
    with Running(binary, [*words, "--out", out], out, tmp_path / "log") as fleet:
        eventually(lambda: all(times(fleet)), "a fleet under way")
        yield fleet


def times(fleet):
    return [one["time_s"] for one in (fleet.status() or {"vehicles": [{"time_s": 0}]})["vehicles"]]


def widest_gap_ms(diary):
    """Until the first vehicle ends."""
    lines = [line.split() for line in diary.read_text().splitlines()]
    latest, widest = {}, 0
    for name, at in lines[: min({name: place for place, (name, _) in enumerate(lines)}.values())]:
        latest[name] = int(at)
        widest = max(widest, max(latest.values()) - min(latest.values()))
    return widest / 1e6


@pytest.mark.parametrize("cores", [1, 2])
def test_programs_see_their_times_kept_together_and_the_history_is_the_same(
    kestrel, heater, environment, out, tmp_path, cores
):
    heater(textwrap.dedent(WITNESS), before="import time")
    vehicle = write_vehicle(tmp_path, radio='program = ["./heater.py"]')
    allowed = sorted(os.sched_getaffinity(0))[-cores:]

    def fly(folder, *options):
        (tmp_path / "diary").unlink(missing_ok=True)
        words = ["fleet", vehicle, "--vehicles", 3, "--duration", 0.2, "--out", folder, *options]
        kestrel(
            *words,
            env=environment | {"DIARY": str(tmp_path / "diary")},
            preexec_fn=lambda: os.sched_setaffinity(0, allowed),
        )
        return widest_gap_ms(tmp_path / "diary")

    # A line's time is up to a tick old, and a node's clock is not quite true.
    assert fly(out, "--lockstep", 5) < 5 + 1.5
    summary = summary_of(out)
    assert 0 < summary["worst_skew_us"] <= summary["lockstep_us"] == 5000 and summary["out_of_step"] == []
    fly(tmp_path / "free")
    assert "worst_skew_us" not in summary_of(tmp_path / "free")
    for name in ("vehicle-001", "vehicle-003"):
        kestrel("diff", out / name, tmp_path / "free" / name)


def test_one_command_strikes_all_at_one_time(kestrel, history_of, flying, out, tmp_path):
    for delay_ms in (0, 0, 50):
        answers = kestrel(
            "inject", out, "--vehicle", "all", "send", "stream=ping", f"at_ms={delay_ms}"
        ).stdout
        (when,) = {line.split()[-2] for line in answers.splitlines()}
        eventually(lambda: min(times(flying)) > float(when) + 0.05, "the strike")
    flying.interrupt()
    strikes = [
        [line["t"] for line in history_of(folder, "--stream", "ping", "--event", "submit")]
        for folder in sorted(out.glob("vehicle-*"))
    ]
    assert strikes == 3 * [strikes[0]] and len(strikes[0]) == 3 and strikes[0][2] == round(float(when) * 1e6)
    kestrel("replay", out / "vehicle-002", "--out", tmp_path / "again")
    kestrel("diff", out / "vehicle-002", tmp_path / "again")


def test_a_send_that_finds_its_sender_dead_is_told(kestrel, flying, out):
    kestrel("inject", out, "--vehicle", 2, "crash", "node=radio")
    kestrel("inject", out, "--vehicle", "all", "send", "stream=ping", "at_ms=100")
    eventually(lambda: "had no effect" in flying.output(), "the miss")
    flying.interrupt()
    (line,) = (line for line in flying.output().splitlines() if "had no effect" in line)
    assert "vehicle-002: the send at" in line and line.endswith("radio is not running")


@pytest.mark.parametrize("how", ["step", "signal"])
def test_it_goes_on_without_a_held_vehicle_and_takes_it_back(kestrel, flying, out, how):
    bus = json.loads((out / "vehicle-002/pids.json").read_text())["bus"]
    kestrel("step", out / "vehicle-002") if how == "step" else os.kill(bus, signal.SIGSTOP)
    eventually(lambda: "vehicle-002: is held at" in flying.output(), "word of the hold")
    eventually(lambda: times(flying)[0] > times(flying)[1] + 0.2, "the others' progress")
    assert "out of step" in kestrel("status", out, status=None).stdout.splitlines()[1]
    kestrel("continue", out / "vehicle-002") if how == "step" else os.kill(bus, signal.SIGCONT)
    eventually(lambda: "vehicle-002: is in step again" in flying.output(), "word of its return")
    flying.interrupt()
    summary = summary_of(out)
    assert summary["out_of_step"] == ["vehicle-002"] and summary["worst_skew_us"] <= 10_000
    assert "but for the holding of vehicle-002" in flying.output()


def test_it_goes_on_without_a_dead_vehicle_and_resumes_together(kestrel, binary, flying, out, tmp_path):
    with Ground(3) as ground, ground.link(binary, out) as link:
        os.kill(json.loads((out / "vehicle-001/pids.json").read_text())["bus"], signal.SIGKILL)
        eventually(
            lambda: "vehicle-001: is gone, and the lockstep goes on" in flying.output(), "word of the death"
        )
        for vehicle in (0, 1):
            ground.send(command(101, 9, b""), vehicle)
        assert ground.await_outcomes(1, 0)[0][2:4] == ("refused", "no_run")
        assert ground.await_outcomes(1, 1)[0].verdict == "accepted"
        flying.interrupt()
        link.wait()

    again = ["fleet", tmp_path / "vehicle.toml", "--lockstep", 2, "--duration", 0.2, "--resume", "--out", out]
    assert "cannot start new vehicles" in kestrel(*again, "--vehicles", 4, status=2).stderr
    kestrel(*again, "--vehicles", 3)
    assert summary_of(out)["worst_skew_us"] <= 2000 and summary_of(out)["out_of_step"] == []
    restarts = {
        json.loads((folder / "injections.jsonl").read_text().splitlines()[-1])["restart_ns"]
        for folder in out.glob("vehicle-*")
    }
    assert len(restarts) == 1
    kestrel("replay", out / "vehicle-003", "--out", tmp_path / "again")
    kestrel("diff", out / "vehicle-003", tmp_path / "again")


def test_the_examples_ground_program_opens_every_valve(root, binary, environment, out, tmp_path):
    example = root / "examples/ground"
    with Ground(2) as ports:
        pass
    words = [
        "fleet",
        example / "vehicle.toml",
        "--vehicles",
        2,
        "--lockstep",
        10,
        "--realtime",
        "--duration",
        1000,
    ]
    with Running(binary, [*words, "--out", out], out, tmp_path / "log", environment, cwd=tmp_path) as fleet:
        with ports.link(binary, out):
            station = [example / "station.py", str(ports.commands), str(ports.telemetry), "2"]
            said = subprocess.run(station, capture_output=True, text=True, timeout=120, check=True).stdout
        fleet.interrupt()
    assert said.count("was accepted") == said.count("the valve is open") == 2


@pytest.mark.parametrize("options", [[0], ["nan"], [5, "--at-once", 2], [5, "--shard", "1/2"], [5, "--pool"]])
def test_what_cannot_keep_step_is_refused(kestrel, six, out, options):
    assert (
        "--lockstep"
        in kestrel("fleet", six, "--vehicles", 3, "--out", out, "--lockstep", *options, status=2).stderr
    )
    assert not out.exists()

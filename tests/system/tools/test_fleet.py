"""`kestrel fleet`: independent vehicles, one verdict, and shards that merge."""

import json
import os
import re
import signal

import pytest
from running import Running, eventually, process_state
from runs import summary_of


def without_wall_time(fleet):
    return {**fleet, "wall_s": 0, "runs": [{**run, "wall_s": 0} for run in fleet["runs"]]}


def test_each_vehicle_is_the_run_of_its_own_seed_and_files(kestrel, six, root, tmp_path):
    other = root / "vehicles/nodes-3.toml"
    options = ["--vehicles", 3, "--seed", 10, "--duration", 0.3, "--vehicle-file", f"3={other}"]
    kestrel("fleet", six, *options, "--out", tmp_path / "fleet")
    fleet = summary_of(tmp_path / "fleet")
    assert (fleet["vehicles"], fleet["violations"]) == (3, 0) and 0.3 <= fleet["simulated_s"] < 1.3
    for folder, vehicle, seed in [("vehicle-002", six, 11), ("vehicle-003", other, 12)]:
        kestrel("run", vehicle, "--seed", seed, "--duration", 0.3, "--in-process", "--out", tmp_path / "one")
        assert (
            kestrel("history", tmp_path / "fleet" / folder).stdout
            == kestrel("history", tmp_path / "one").stdout
        )
    kestrel("fleet", six, "--vehicles", 1, "--duration", 0.1, "--out", tmp_path / "fleet")
    assert [folder.name for folder in tmp_path.glob("fleet/vehicle-*")] == ["vehicle-001"]


def test_commands_that_read_one_run_point_to_a_fleets_vehicles(kestrel, six, tmp_path):
    fleet = ["fleet", six, "--vehicles", 3, "--duration", 0.05, "--in-process"]
    kestrel(*fleet, "--out", tmp_path / "fleet", "--shard", "2/2")
    for command in ("check", "history", "log"):
        assert str(tmp_path / "fleet/vehicle-002") in kestrel(command, tmp_path / "fleet", status=2).stderr
        assert "not the folder of a run" in kestrel(command, tmp_path, status=2).stderr


def test_shards_resume_and_merge_into_the_report_of_one_machine(kestrel, six, tmp_path):
    fleet = ["fleet", six, "--vehicles", 3, "--duration", 0.2, "--in-process"]
    kestrel(*fleet, "--out", tmp_path / "whole")
    kestrel(*fleet, "--out", tmp_path / "a", "--shard", "1/2")
    assert "2/2" in kestrel("merge", tmp_path / "a", "--out", tmp_path / "all", status=2).stdout
    kestrel(*fleet, "--out", tmp_path / "b", "--shard", "2/2")
    written = (tmp_path / "b/vehicle-002/record.kr").stat().st_mtime_ns
    kestrel(*fleet, "--out", tmp_path / "b", "--shard", "2/2")
    assert (tmp_path / "b/vehicle-002/record.kr").stat().st_mtime_ns == written
    kestrel("merge", tmp_path / "a", tmp_path / "b", "--out", tmp_path / "all")
    assert without_wall_time(summary_of(tmp_path / "all")) == without_wall_time(
        summary_of(tmp_path / "whole")
    )


def test_vehicles_that_take_turns_on_one_core_keep_their_histories(kestrel, six, tmp_path):
    fleet = ["fleet", six, "--vehicles", 3, "--duration", 1]
    one_core = {min(os.sched_getaffinity(0))}
    kestrel(*fleet, "--out", tmp_path / "turns", preexec_fn=lambda: os.sched_setaffinity(0, one_core))
    kestrel(*fleet, "--out", tmp_path / "free", "--in-process")
    assert len({kestrel("history", tmp_path / way / "vehicle-003").stdout for way in ("turns", "free")}) == 1


def pids_of(folder):
    eventually((folder / "pids.json").exists, "a start")
    return json.loads((folder / "pids.json").read_text())


def test_one_vehicle_dying_does_not_disturb_the_others(binary, six, tmp_path):
    arguments = ["fleet", six, "--vehicles", 3, "--duration", 2, "--realtime", "--out", tmp_path / "fleet"]
    with Running(binary, arguments, tmp_path / "fleet", tmp_path / "log") as run:
        os.kill(pids_of(run.folder / "vehicle-002")["bus"], signal.SIGKILL)
        run.wait(2)
    fleet = summary_of(run.folder)
    assert (fleet["finished"], fleet["missing"], fleet["violations"]) == (2, ["vehicle-002"], 0)


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_a_fleet(binary, six, tmp_path, how):
    arguments = ["fleet", six, "--vehicles", 2, "--duration", 3600, "--realtime", "--out", tmp_path / "fleet"]
    with Running(binary, arguments, tmp_path / "fleet", tmp_path / "log") as run:
        pids = [pid for n in (1, 2) for pid in pids_of(run.folder / f"vehicle-00{n}").values()]
        run.process.send_signal(how)
        run.wait(130 if how == signal.SIGINT else -9)
        eventually(lambda: not any(map(process_state, pids)), "every process gone")


def roll(kestrel, folder):
    """By vehicle number. Empty until the fleet has begun."""
    result = kestrel("status", folder, "--json", status=None, timeout=30)
    lines = json.loads(result.stdout)["vehicles"] if result.returncode == 0 else []
    return {int(line["folder"][-3:]): line for line in lines}


def await_states(kestrel, folder, *states):
    eventually(lambda: tuple(line["state"] for line in roll(kestrel, folder).values()) == states, states)


def endless(binary, vehicle, folder, *options, log="log", env=None):
    arguments = ["fleet", vehicle, "--duration", 3600, "--realtime", "--out", folder, *options]
    return Running(binary, arguments, folder, folder.parent / log, env=env)


def injected(kestrel, folder):
    lines = map(json.loads, kestrel("history", folder).stdout.splitlines())
    return [line["kind"] for line in lines if line["ev"] == "fault" and line["kind"] != "omission"]


def test_status_has_a_line_for_each_vehicle_and_waits_for_none(kestrel, binary, six, tmp_path):
    folder = tmp_path / "fleet"
    with endless(binary, six, folder, "--vehicles", 5, "--at-once", 2) as run:
        await_states(kestrel, folder, "running", "running", "waiting", "waiting", "waiting")
        os.kill(pids_of(folder / "vehicle-001")["bus"], signal.SIGTERM)
        os.kill(pids_of(folder / "vehicle-002")["bus"], signal.SIGKILL)
        await_states(kestrel, folder, "cut_short", "no_result", "running", "running", "waiting")
        stopped = pids_of(folder / "vehicle-003")["bus"]
        os.kill(stopped, signal.SIGSTOP)
        eventually(lambda: roll(kestrel, folder)[4]["members"] == 6, "a whole view")
        lines = kestrel("status", folder, timeout=30).stdout.splitlines()
        os.kill(stopped, signal.SIGCONT)
        assert [line.split()[0] for line in lines] == [f"vehicle-00{n}" for n in range(1, 6)]
        assert "view 6 of 6, leader fc-" in lines[3]
        assert "not running" in kestrel("inject", folder, "--vehicle", "3,5", "restart", status=2).stderr
        run.interrupt()
    await_states(kestrel, folder, "cut_short", "no_result", "cut_short", "cut_short", "no_result")
    assert "vehicle-002: ended with no result" in run.output()


def test_inject_strikes_the_vehicles_that_it_names(kestrel, binary, six, tmp_path):
    folder = tmp_path / "fleet"
    with endless(binary, six, folder, "--vehicles", 3) as run:
        eventually(lambda: roll(kestrel, folder), "a fleet")
        assert (
            kestrel("inject", folder, "--vehicle", "all", "bus_down", "bus=b").stdout.count("injected") == 3
        )
        assert kestrel("inject", folder, "crash", "node=imu", "--vehicle", 2).stdout.startswith("vehicle-002")
        assert "vehicle-001" in kestrel("inject", folder, "crash", "node=imu", status=2).stderr
        assert "no vehicle" in kestrel("inject", folder, "--vehicle", 4, "restart", status=2).stderr
        assert "nobody" in kestrel("inject", folder, "--vehicle", 1, "crash", "node=nobody", status=2).stderr
        assert "fleet" in kestrel("node", folder, "imu", status=2).stderr
        eventually(lambda: roll(kestrel, folder)[2]["members"] == 5, "a removal")
        run.interrupt()
    found = [injected(kestrel, folder / f"vehicle-00{n}") for n in (1, 2, 3)]
    assert found == [["bus_down"], ["bus_down", "crash"], ["bus_down"]]


def test_a_breach_counts_although_the_vehicles_bus_is_then_killed(binary, six, tmp_path):
    folder, hasty = tmp_path / "fleet", tmp_path / "hasty.toml"
    hasty.write_text(re.sub(r"(?m)^attitude = .*", "attitude = 0.2", six.read_text()))
    with endless(binary, hasty, folder, "--vehicles", 1) as run:
        eventually(lambda: "vehicle-001: BROKEN: " in run.output(), "the breach", patience=120)
        os.kill(pids_of(folder / "vehicle-001")["bus"], signal.SIGKILL)
        run.wait(1)
    assert "FAILED before it ended with no result: vehicle-001" in run.output()
    assert list(json.loads((folder / "summary.json").read_text())["failed_without_result"]) == ["vehicle-001"]


def test_the_vehicle_that_fails_is_named_while_it_runs(kestrel, binary, six, heater, environment, tmp_path):
    folder, hasty = tmp_path / "fleet", tmp_path / "hasty.toml"
    hasty.write_text(re.sub(r"(?m)^attitude = .*", "attitude = 0.2", six.read_text()))
    wrong = heater("def on_view(self, view): self.node.check(False, 'wrong')")
    files = "--vehicle-file", f"2={hasty}", "--vehicle-file", f"3={wrong}"
    with endless(binary, six, folder, "--vehicles", 3, *files, env=environment) as run:
        for news in "vehicle-002: BROKEN: ", "vehicle-003: PROGRAM FAILED", "FAILED vehicle-002 and 1 more":
            eventually(lambda: news in run.output(), news, patience=120)
        live = roll(kestrel, folder)
        run.process.terminate()
        run.wait(1)
    for lines in live, roll(kestrel, folder):
        found = [("timeliness" in line["broken"], line["program_failed"]) for line in lines.values()]
        assert found == [(False, False), (True, False), (False, True)]


def test_status_joins_the_shards_that_share_a_folder(kestrel, binary, six, tmp_path):
    folder, options = tmp_path / "fleet", ("--vehicles", 4, "--at-once", 1, "--shard")
    with endless(binary, six, folder, *options, "1/2"), endless(
        binary, six, folder, *options, "2/2", log="2"
    ):
        await_states(kestrel, folder, "running", "running", "waiting", "waiting")


def test_status_names_the_program_that_holds_up_a_vehicle(kestrel, binary, heater, environment, tmp_path):
    timer = "def on_start(self): self.node.set_timer(100 * kestrel.MS)\n"
    vehicle = heater(timer + "def on_timer(self): time.sleep(3600)", before="import time")
    with endless(binary, vehicle, tmp_path / "fleet", "--vehicles", 1, env=environment):
        await_states(kestrel, tmp_path / "fleet", "held")
        assert "heater holds up the bus" in kestrel("status", tmp_path / "fleet").stdout

"""What the tools say of a run that has been resumed, killed, or cut down by --keep."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from running import Running, eventually
from runs import summary_of
from stored import changed, with_checking_camera

QUICK = ["--in-process", "--duration"]


@pytest.mark.parametrize("options", [[], ["--resume"]], ids=["new", "resumed"])
def test_follow_waits_for_the_run_that_is_starting_in_a_used_folder(kestrel, binary, six, tmp_path, options):
    out = tmp_path / "run"
    kestrel("run", six, *QUICK, 0.1, "--seed", 5, "--out", out)
    with Running(
        binary, ["bus", six, "--duration", 0.1, *options, "--out", out], out, tmp_path / "log"
    ) as bus:
        eventually(lambda: "imu" in bus.awaited(), "a bus that waits")
        with Running(binary, ["history", out, "--follow"], out, tmp_path / "lines") as follower:
            with pytest.raises(subprocess.TimeoutExpired):
                follower.process.wait(8)  # longer than a bus puts off its answer
            kestrel("node", out)
            bus.wait()
            follower.wait()
            assert follower.output() == kestrel("history", out).stdout


@pytest.mark.parametrize(
    "fault, one, other",
    [
        ('kind="noise", bus="a", for_ms=1, frame_error_rate=', 1e-9, 2e-9),
        ('kind="surge", factor=1, for_ms=0.001, class=', '"bulk"', '"control"'),
    ],
)
def test_diff_tells_dropped_faults_apart_by_any_key(kestrel, six, tmp_path, fault, one, other):
    for name, value in ("one", one), ("same", one), ("other", other):
        kestrel(
            "run",
            six,
            *QUICK,
            5,
            "--keep",
            1,
            "--inject",
            f"{{at_ms=100, {fault}{value}}}",
            "--out",
            tmp_path / name,
        )
    kestrel("diff", tmp_path / "one", tmp_path / "same")
    assert "digests differ" in kestrel("diff", tmp_path / "one", tmp_path / "other", status=1).stdout


def test_a_resumed_fleet_shows_vehicle_time(kestrel, binary, six, tmp_path):
    fleet = ["fleet", six, "--vehicles", 1, "--out", tmp_path / "fleet", *QUICK]
    kestrel(*fleet, 2)
    vehicle = tmp_path / "fleet/vehicle-001"
    with Running(binary, [*fleet, 3600, "--realtime", "--resume"], vehicle, tmp_path / "log") as resumed:
        eventually(lambda: kestrel("step", vehicle, 0.1, status=None).returncode == 0, "a hold")
        own = resumed.status()["time_s"]
        (line,) = json.loads(kestrel("status", tmp_path / "fleet", "--json").stdout)["vehicles"]
        assert own > 2 and line["time_s"] == pytest.approx(own, abs=0.002)


def test_a_replay_keeps_the_times_of_the_parts_after_a_kill(kestrel, binary, six, history_of, tmp_path):
    run = tmp_path / "run"
    with Running(
        binary, ["run", six, *QUICK, 3600, "--realtime", "--out", run], run, tmp_path / "log"
    ) as first:
        first.run_on(0.6)
    kestrel(
        "run", six, *QUICK, 0.5, "--resume", "--inject", '{kind="crash", node="imu", at_ms=300}', "--out", run
    )
    kestrel("replay", run, "--in-process", "--out", tmp_path / "again")
    times = [
        {line["kind"]: line["t"] for line in history_of(one, "--event", "fault")}
        for one in (run, tmp_path / "again")
    ]
    assert times[0]["restart"] == times[1]["restart"] and abs(times[0]["crash"] - times[1]["crash"]) < 5000


def test_a_disk_that_was_deleted_between_two_parts_is_replayed_so(kestrel, six, tmp_path):
    kestrel("run", six, *QUICK, 0.2, "--out", tmp_path / "run")
    shutil.rmtree(tmp_path / "run/disks/node-01")
    kestrel("run", six, *QUICK, 0.3, "--resume", "--out", tmp_path / "run")
    assert "no effect" not in kestrel("replay", tmp_path / "run", "--out", tmp_path / "again").stderr
    kestrel("diff", tmp_path / "run", tmp_path / "again")


def test_a_replay_from_another_folder_finds_a_programs_files(kestrel, heater, environment, tmp_path):
    vehicle = heater("pass", before="open(sys.argv[1])")
    changed(vehicle, vehicle, 'heater.py"]', 'heater.py", "gains.txt"]')
    (tmp_path / "gains.txt").write_text("1")
    kestrel("run", vehicle, "--duration", 0.1, "--out", "run", cwd=tmp_path, env=environment)
    replay = ["replay", tmp_path / "run", "--out", tmp_path / "again"]
    assert "may differ" not in kestrel(*replay, env=environment).stderr
    kestrel("diff", tmp_path / "run", tmp_path / "again")
    (tmp_path / "gains.txt").unlink()
    assert "gains.txt, which a program was given" in kestrel(*replay, env=environment, status=None).stderr


def test_a_wider_protect_does_not_reach_back_into_earlier_parts(kestrel, six, tmp_path):
    faults = [
        '{kind="crash", node="fc-c", at_ms=2000, restart_after_ms=20, disk="empty"}',
        '{kind="crash", node="fc-b", at_ms=4200, restart_after_ms=20, disk="empty"}',
    ]
    kestrel("run", six, *QUICK, 6, "--inject", ",".join(faults), "--out", tmp_path / "run")
    assert summary_of(tmp_path / "run")["refused"] > 100
    wider = changed(six, tmp_path / "wider.toml", "[bound]", '[bound]\nprotect = "bulk"')
    kestrel("run", wider, *QUICK, 0.2, "--resume", "--out", tmp_path / "run")
    kestrel("check", tmp_path / "run")


def test_status_and_merge_name_the_failure_of_a_vehicle_whose_bus_died(
    kestrel, binary, six, environment, tmp_path
):
    out, vehicle = tmp_path / "fleet", with_checking_camera(six, tmp_path, False)
    words = [
        "fleet",
        vehicle,
        "--vehicles",
        1,
        "--shard",
        "1/1",
        "--realtime",
        "--duration",
        3600,
        "--out",
        out,
    ]
    with Running(binary, words, out / "vehicle-001", tmp_path / "log", environment) as fleet:
        eventually(lambda: (fleet.status() or {}).get("program_failed"), "the failure")
        fleet.run_on(0.1)
        os.kill(fleet.pids()["bus"], signal.SIGKILL)
        fleet.wait(1)
    assert "PROGRAM FAILED" in kestrel("status", out, status=None).stdout
    assert "PROGRAM FAILED" in kestrel("merge", out, status=1).stdout


def test_an_interrupted_resume_still_fails_for_a_vehicle_that_it_did_not_reach(
    kestrel, binary, six, tmp_path
):
    out, loss = tmp_path / "fleet", tmp_path / "loss.toml"
    loss.write_text(
        '[[fault]]\nkind = "power_cycle"\nat_ms = 100\nfor_ms = 10\ndisk = "empty"\n'
        'nodes = ["fc-a", "fc-b", "fc-c"]\n'
    )
    fleet = ["fleet", six, "--vehicles", 2, "--at-once", 1, "--out", out, *QUICK]
    kestrel(*fleet, 0.3, "--scenario-file", f"2={loss}", status=1)
    with Running(
        binary, [*fleet, 3600, "--realtime", "--resume"], out / "vehicle-001", tmp_path / "log"
    ) as resumed:
        resumed.run_on(0.1)
        resumed.process.terminate()
        resumed.wait(1)
    assert "durability" in summary_of(out)["failed_without_result"]["vehicle-002"]
    assert summary_of(out)["promises"]["durability"]["verdict"] == "broken" and summary_of(out)["violations"]


@pytest.mark.parametrize("part", [0, 1])
def test_a_part_that_was_interrupted_before_its_first_view_is_replayed_so(
    kestrel, heater, environment, tmp_path, part
):
    vehicle = heater(
        """
        def on_start(self):
            if "PIDS" in os.environ:
                os.kill(json.load(open(os.environ["PIDS"]))["bus"], 15)
        """,
        before="import json",
    )
    run = tmp_path / "run"
    for each in range(3):
        told = {"PIDS": str(run / "pids.json")} if each == part else {}
        words = ["--duration", 0.2, "--realtime", "--out", run, *["--resume"] * (each > 0)]
        kestrel("run", vehicle, *words, env=environment | told, status=130 if told else 0)
    kestrel("replay", run, "--out", tmp_path / "again", env=environment)
    kestrel("diff", run, tmp_path / "again")


@pytest.mark.parametrize("callback", ["on_start(self)", "on_view(self, view)"])
def test_an_unpaced_part_that_was_interrupted_at_its_start_is_replayed_so(
    kestrel, heater, environment, tmp_path, callback
):
    stop = 'os.kill(json.load(open(os.environ.pop("PIDS")))["bus"], 15)'
    vehicle = heater(f'def {callback}: "PIDS" in os.environ and {stop}', before="import json")
    run = "run", vehicle, "--duration", 2, "--out", tmp_path / "run"
    kestrel(*run, env=environment)
    kestrel(*run, "--resume", env=environment | {"PIDS": str(tmp_path / "run/pids.json")}, status=130)
    kestrel("replay", tmp_path / "run", "--out", tmp_path / "again", env=environment)
    kestrel("diff", tmp_path / "run", tmp_path / "again")

"""A record that --keep has bounded gives the answers of the whole one, and says what it no longer has."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from preload import preload
from running import HANG_S, Running, eventually
from runs import json_lines, page_data, summary_of
from stored import changed, files_in, unmark, with_checking_camera

# Something of each kind is in force, or waiting to be judged, at some checkpoint.
FAULTS = """duration_s = 9
fault = [
{kind="noise", frame_error_rate=0.0002, last_bit_share=0.5},
{kind="crash", node="leader", restart_after_ms=150, at_ms=990, every_ms=2003},
{kind="pause", node="imu", for_ms=100, at_ms=1950},
{kind="power_cycle", for_ms=30, at_ms=2500},
{kind="crash", node="fc-c", disk="empty", restart_after_ms=50, at_ms=3700},
{kind="surge", class="bulk", factor=2, for_ms=400, at_ms=5900},
{kind="split", bus="both", side=["camera"], for_ms=2200, at_ms=6300},
{kind="bus_down", bus="b", for_ms=2300, at_ms=6100},
]"""
# Past the stated limits, so that positions are used again.
BREACH = '{kind="power_cycle", disk="empty", nodes=["fc-a", "fc-b", "fc-c"], for_ms=10, at_ms=300}'
KEEP = ["--keep", 1]


def verdict(summary):
    return {key: value for key, value in summary.items() if key not in ("wall_s", "dropped")}


def checked(kestrel, run, status=0):
    return json.loads(kestrel("check", run, "--json", status=status).stdout)


@pytest.fixture
def both(kestrel, six, tmp_path):
    """both(ARGUMENTS...) makes the same run whole and with --keep, and requires the same verdict of each."""

    def run(*arguments, vehicle=six, status=0):
        whole, kept = tmp_path / "whole", tmp_path / "kept"
        kestrel("run", vehicle, *arguments, "--in-process", "--out", whole, status=status)
        kestrel("run", vehicle, *arguments, "--in-process", *KEEP, "--out", kept, status=status)
        assert summary_of(whole)["dropped"] == [] != summary_of(kept)["dropped"]
        again = checked(kestrel, kept, status)
        assert verdict(summary_of(whole)) == verdict(summary_of(kept)) == verdict(again)
        assert again["dropped"] == summary_of(kept)["dropped"]
        return whole, kept

    return run


@pytest.fixture
def faults(tmp_path):
    (tmp_path / "faults.toml").write_text(FAULTS)
    return tmp_path / "faults.toml"


def test_what_is_left_reads_as_in_the_whole_record(kestrel, both, faults):
    whole, kept = both(faults)
    (gap,) = summary_of(kept)["dropped"]
    assert gap["from_s"] == 0 and 6 <= gap["to_s"] <= 8
    assert len(list(kept.glob("record.d/*"))) <= 2 and not (whole / "record.d").exists()
    for command in ["history"], ["export"], ["export", "--delivered"], ["export", "--format", "vcd"]:
        left = kestrel(*command, kept)
        assert f"no longer has 0.000 to {gap['to_s']:.3f} s" in left.stderr
        window = ["--from-ms", 8100, "--to-ms", 8600]
        ours = kestrel(*command, kept, *window)
        assert ours.stdout == kestrel(*command, whole, *window).stdout != "" == ours.stderr
        assert ours.stdout[5000:-5000] in left.stdout and len(ours.stdout) > 20_000
    assert kestrel("history", kept).stdout == kestrel("history", whole, "--from-ms", gap["to_s"] * 1e3).stdout
    assert kestrel("log", kept).stdout == kestrel("log", whole).stdout
    assert "--keep dropped 0.000 to" in kestrel("check", kept).stdout


def test_a_report_has_the_whole_verdict_and_shows_what_is_left(kestrel, both, faults):
    whole, kept = both(faults, "--duration", 5)
    (run,) = page_data(kestrel, kept)["runs"]
    assert run["summary"]["promises"] == summary_of(whole)["promises"]
    assert run["detail"]["from"] == pytest.approx(run["summary"]["dropped"][0]["to_s"] * 1e6, abs=1)
    assert all(moment["frames"] for moment in run["detail"]["moments"]) and run["detail"]["moments"]
    assert run["detail"]["faults"][0][:3] == [0, -1, "noise"]
    assert "--keep has left" in kestrel("report", kept, "--why", "imu.rates#99999", status=2).stderr


def test_gateways_are_judged_alike(kestrel, both, root):
    crash = '{kind="crash", node="gw-a", restart_after_ms=200, at_ms=950}'
    kestrel(
        "diff", *both("--duration", 3.4, "--inject", crash, vehicle=root / "tests/system/devices/pair.toml")
    )


def test_a_replay_brings_back_what_was_dropped(kestrel, both, faults, tmp_path):
    whole, kept = both(faults, "--duration", 4)
    kestrel("replay", kept, "--in-process", "--out", tmp_path / "again")
    assert "dropped" not in kestrel("diff", whole, tmp_path / "again").stdout
    assert "only a digest" in kestrel("diff", kept, tmp_path / "again").stdout


def test_diff_notices_a_difference_that_was_dropped(kestrel, six, tmp_path):
    run = ["run", six, "--duration", 4, "--in-process", *KEEP, "--out"]
    kestrel(*run, tmp_path / "plain")
    kestrel(*run, tmp_path / "other", "--inject", '{kind="bus_down", bus="b", for_ms=1, at_ms=100}')
    assert "the digests differ" in kestrel("diff", tmp_path / "plain", tmp_path / "other", status=1).stdout


@pytest.mark.parametrize("protocol", ["totcan", "native"])
def test_a_published_protocol_is_judged_alike(both, protocol):
    crash = '{kind="crash", node="imu", restart_after_ms=100, at_ms=950}'
    both("--duration", 3.2, "--protocol", protocol, "--inject", crash, status=None)


def test_both_readings_of_crosswise_buses_outlast_a_checkpoint(both):
    cut = '{{kind="split", bus="{}", side=["{}"], for_ms=1500, at_ms=900}}'
    both("--duration", 3.2, "--inject", cut.format("a", "fc-a") + "," + cut.format("b", "fc-b"))


def test_a_breach_keeps_its_surroundings_and_outlasts_a_resume(kestrel, both, history_of):
    whole, kept = both("--duration", 6, "--inject", BREACH, status=1)
    both("--duration", 4, "--resume", status=1)
    (gap,) = summary_of(kept)["dropped"]
    assert 0.8 <= gap["from_s"] <= 3 and gap["to_s"] >= 7
    assert history_of(kept, "--to-ms", 800) == history_of(whole, "--to-ms", 800)


def test_a_failed_program_keeps_its_surroundings(kestrel, six, tmp_path):
    vehicle = with_checking_camera(six, tmp_path, "False")
    kestrel("run", vehicle, "--duration", 4.6, *KEEP, "--out", tmp_path / "run", status=1)
    summary = checked(kestrel, tmp_path / "run", status=1)
    assert len(summary["program_failures"]) == 1 and summary["dropped"][0]["from_s"] >= 0.5


def test_a_breach_outlasts_a_kill(kestrel, binary, six, tmp_path):
    run = tmp_path / "run"
    arguments = ["run", six, "--duration", 1e6, "--realtime", "--in-process", *KEEP, "--out", run]
    with Running(binary, [*arguments, "--inject", BREACH], run, tmp_path / "log") as running:
        eventually(lambda: (running.status() or {"time_s": 0})["time_s"] > 5.5, "a drop", patience=600)
        os.kill(running.pids()["bus"], signal.SIGKILL)
    killed = checked(kestrel, run, status=1)
    assert killed["dropped"] and not killed["finished"]
    kestrel("run", six, "--duration", 0.1, "--in-process", "--resume", "--out", run, status=1)
    assert summary_of(run)["promises"]["order"] == killed["promises"]["order"]


def test_disks_are_held_to_what_was_accepted_in_a_dropped_stretch(kestrel, six, tmp_path):
    kestrel("run", six, "--duration", 4, "--in-process", *KEEP, "--out", tmp_path / "run")
    for segment in (tmp_path / "run").glob("disks/*/00000000.klog"):
        data = bytearray(segment.read_bytes())
        data[4000:8000] = bytes(4000)
        segment.write_bytes(data)
    summary = checked(kestrel, tmp_path / "run", status=1)
    assert summary["promises"]["durability"]["first"][0]["check"] == "lost"
    assert "the disks lack" in kestrel("log", tmp_path / "run", status=1).stderr


def test_a_retention_limit_leaves_nothing_unjudged(both, six, tmp_path):
    vehicle = changed(six, tmp_path / "v.toml", "[bound]", "[hardware]\ndisk_retention_s = 3\n[bound]")
    whole, kept = both("--duration", 24, vehicle=vehicle)
    assert summary_of(kept)["not_judged"] == []


@pytest.mark.parametrize("seconds", [[24], [4, 20]])
def test_a_loss_outlasts_the_retention_limit(kestrel, six, tmp_path, seconds):
    vehicle = changed(six, tmp_path / "v.toml", "[bound]", "[hardware]\ndisk_retention_s = 1\n[bound]")
    # Twice, since a disk may be cut so near its end that it keeps every accepted message.
    old = '{kind="power_cycle", disk="old", nodes=["fc-a", "fc-b", "fc-c"], for_ms=5, at_ms=%d}'
    loss = ["--inject", f"{old % 900}, {old % 906}"]
    run = ["run", vehicle, "--in-process", "--keep", 8, "--out", tmp_path / "run", "--duration"]
    for duration, options in zip(seconds, [loss, ["--resume"]]):
        kestrel(*run, duration, *options, status=1)
    summary = checked(kestrel, tmp_path / "run", status=1)
    (lost,) = [one for one in summary["promises"]["durability"]["first"] if one["check"] == "lost"]
    assert lost["t"] < 1e6 < 1e6 * summary["dropped"][0]["from_s"]


def test_a_resume_may_change_the_vehicle(both, six, tmp_path):
    both("--duration", 3.2, "--inject", '{kind="surge", class="bulk", factor=2, at_ms=900}')
    vehicle = changed(six, tmp_path / "v.toml", "control = 10", "control = 10\nmedium = 20")
    with vehicle.open("a") as file:
        file.write('[[node]]\nname = "radio"\nrole = "payload"\n[[stream]]\nname = "radio.state"\n')
        file.write('sender = "radio"\nclass = "medium"\nbytes = 2\nperiod_ms = 100\n')
    both("--duration", 0.2, "--resume", vehicle=vehicle)
    both("--duration", 3, "--resume", vehicle=vehicle)


def test_disks_without_marks_can_be_resumed(both):
    for run in both("--duration", 3.2):
        unmark(run)
    both("--duration", 0.1, "--resume")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"])
def test_a_stored_run_of_each_release_can_be_bounded(both, root, tmp_path, release):
    stored = root / "tests/released" / release
    for name in "whole", "kept":
        shutil.copytree(stored / "run", tmp_path / name)
    both("--duration", 3.2, "--resume", vehicle=stored / "vehicle.toml")


@pytest.mark.parametrize("harm", ["deleted", "cut", "foreign"])
def test_an_older_volume_that_is_harmed_is_refused(kestrel, six, tmp_path, harm):
    for name in "run", "other":
        kestrel("run", six, "--duration", 3.2, "--in-process", *KEEP, "--out", tmp_path / name)
    volume = tmp_path / "run/record.d/00000002.kr"
    if harm == "deleted":
        volume.unlink()
    elif harm == "cut":
        os.truncate(volume, volume.stat().st_size - 100)
    else:
        shutil.copy(tmp_path / "other/record.d" / volume.name, volume)
    for command in "check", "history":
        assert volume.name in kestrel(command, tmp_path / "run", status=2).stderr
    # These need only the newest.
    assert json_lines(kestrel("history", tmp_path / "run", "--from-ms", 3150).stdout)
    kestrel("run", six, "--duration", 3, "--in-process", *KEEP, "--resume", "--out", tmp_path / "run")
    kestrel("check", tmp_path / "run")


@pytest.mark.parametrize("size", [100, 20_000])
def test_a_copy_that_ends_inside_a_checkpoint_goes_on_from_the_volume_before(kestrel, six, tmp_path, size):
    run = ["run", six, "--duration", 2.3, "--in-process", *KEEP, "--out", tmp_path]
    kestrel(*run)
    os.truncate(tmp_path / "record.kr", size)
    assert 2 <= checked(kestrel, tmp_path)["simulated_s"] < 2.3
    kestrel(*run, "--resume")
    assert verdict(checked(kestrel, tmp_path)) == verdict(summary_of(tmp_path))


def test_a_new_run_sets_every_volume_aside(kestrel, six, tmp_path):
    kestrel("run", six, "--duration", 3.2, "--in-process", *KEEP, "--out", tmp_path)
    volumes = files_in(tmp_path / "record.d")
    kestrel("run", six, "--duration", 0.1, "--in-process", "--out", tmp_path)
    assert files_in(tmp_path / "earlier/001/record.d") == volumes and not (tmp_path / "record.d").exists()


def test_each_vehicle_of_a_fleet_is_bounded(kestrel, six, tmp_path):
    fleet = ["fleet", six, "--vehicles", 2, "--duration", 3.2, *KEEP, "--out", tmp_path]
    kestrel(*fleet)
    kestrel(*fleet, "--resume")
    assert summary_of(tmp_path)["simulated_s"] > 6.4
    for name in "vehicle-001", "vehicle-002":
        assert checked(kestrel, tmp_path / name)["dropped"][0]["to_s"] > 3


# The third volume ends with the first drop.
@pytest.mark.parametrize("step", ["link:00000002.kr", "rename:next.kr:3", "remove:00000000.kr:2"])
def test_a_run_that_is_killed_as_it_drops_still_opens(kestrel, binary, six, tmp_path, step):
    run = tmp_path / "run"
    arguments = ["run", six, "--duration", 3.2, "--in-process", *KEEP, "--out", run]
    environment = os.environ | preload("sudden_kill", tmp_path) | {"KILL_BEFORE": step}
    killed = subprocess.run(
        [binary, *map(str, arguments)], env=environment, capture_output=True, timeout=HANG_S
    )
    assert killed.returncode == -signal.SIGKILL
    summary = checked(kestrel, run)
    assert summary["simulated_s"] >= 3 and bool(summary["dropped"]) == step.startswith("remove")
    kestrel(*arguments, "--resume")
    assert verdict(checked(kestrel, run)) == verdict(summary_of(run))
    assert len(list(run.glob("record.d/*"))) <= 2


def test_a_stored_checkpoint_keeps_its_meaning(kestrel, root, tmp_path):
    """`bounded/` is as the first build with --keep left it, and must never be made afresh."""
    stored = shutil.copytree(root / "tests/system/storage/bounded", tmp_path / "stored")
    then, now = summary_of(stored / "run"), checked(kestrel, stored / "run", status=1)
    for key in "submitted", "accepted", "views", "latency_us", "dropped":
        assert now[key] == then[key], key
    resume = ["--duration", 0.1, "--in-process", "--resume", "--out", stored / "run"]
    kestrel("run", stored / "vehicle.toml", *resume, status=1)
    for summary in now, summary_of(stored / "run"):
        assert summary["promises"]["order"]["breaches"] == then["promises"]["order"]["breaches"] > 0

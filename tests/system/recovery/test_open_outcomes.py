"""Every outcome comes, and one that is long in coming does not hold up its stream."""

import os
import subprocess

import pytest
from inputs import files_of
from known import known_breach
from runs import summary_of


def vehicle_of(computers, crashes, streams, hardware=""):
    text = f'name = "open"\n[bound]\ncrashes = {crashes}\n[hardware]\n{hardware}\n'
    text += "[classes]\ncontrol = 10\nslow = 100\n"
    text += "".join(f'[[node]]\nname = "fc-{x}"\nrole = "computer"\n' for x in computers)
    for name, more in streams.items():
        text += (
            f'[[node]]\nname = "{name}"\n[[stream]]\nname = "{name}"\nsender = "{name}"\nbytes = 8\n{more}\n'
        )
    return text


@pytest.fixture
def outcomes(simulate, history_of, tmp_path):
    """outcomes(VEHICLE, SCENARIO) gives those of the stream `imu`, from a run that keeps every promise."""

    def run(vehicle, scenario, judged=True):
        files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml"
        for file, text in zip(files, (vehicle, scenario)):
            file.write_text(text)
        simulate(*files, judged=judged)
        return history_of(tmp_path / "run", "--stream", "imu", "--event", "accept,refuse,unknown")

    return run


IMU = {"imu": 'class = "control"\nperiod_ms = 5'}


def test_a_computer_that_keeps_restarting_does_not_put_an_unknown_off_for_good(outcomes):
    restarts = "".join(
        f'{{kind = "crash", node = "fc-{x}", at_ms = 200, restart_after_ms = 20}},' for x in "abcd"
    )
    told = outcomes(
        vehicle_of("abcde", 2, IMU),
        f"""duration_s = 3
        fault = [
          {{kind = "crash", node = "fc-e", at_ms = 50}}, {restarts}
          {{kind = "crash", node = "fc-d", at_ms = 400, every_ms = 200, restart_after_ms = 80}},
        ]""",
    )
    assert 0 < max(line["t"] for line in told if line["ev"] == "unknown") < 1_000_000
    assert {line["ev"] for line in told if line["t"] > 1_000_000} == {"accept"}


def test_a_message_that_some_disks_have_dropped_ends_unknown_at_once(outcomes):
    """fc-c is away for long, and so is the last to seal the segment that holds it."""
    streams = {
        "imu": 'class = "control"\nperiod_ms = 10',
        "camera": 'class = "slow"\nperiod_ms = 4\nburst = 8',
    }
    told = outcomes(
        vehicle_of("abc", 1, streams, "disk_retention_s = 5"),
        """duration_s = 44
        fault = [
          {kind = "link_down", node = "imu", at_ms = 1000, for_ms = 41000},
          {kind = "crash", node = "fc-b", at_ms = 2000, restart_after_ms = 100},
          {kind = "crash", node = "fc-c", at_ms = 2000, restart_after_ms = 30000},
        ]""",
    )
    assert 42_000_000 < max(line["t"] for line in told if line["ev"] == "unknown") < 42_200_000
    assert {line["ev"] for line in told if line["t"] > 42_200_000} == {"accept"}


def test_outcomes_of_an_ended_era_do_not_wait_for_a_lull(simulate, root, tmp_path):
    (tmp_path / "restart.toml").write_text(
        """duration_s = 2.6
        seed = 8
        fault = [
          {kind = "crash", node = "computer-4", at_ms = 822.5, restart_after_ms = 121},
          {kind = "crash", node = "computer-2", at_ms = 821.6, restart_after_ms = 229},
          {kind = "crash", node = "computer-1", at_ms = 821.7, restart_after_ms = 264},
        ]"""
    )
    assert simulate(root / "vehicles/streams-1000.toml", tmp_path / "restart.toml")["group_restarts"] == 1


def test_nor_on_a_slow_bus(simulate, tmp_path):
    assert simulate(*files_of("restart-on-a-slow-bus"))["group_restarts"] == 1


def test_disks_that_take_30_ms_to_sync_accept_in_time(simulate, six, tmp_path):
    (tmp_path / "slow.toml").write_text(f"{six.read_text()}\n[hardware]\ndisk_sync_ms = 30\n")
    summary = simulate(tmp_path / "slow.toml", "--duration", 0.5, judged=False)
    assert summary["promises"]["timeliness"]["verdict"] == "held"


@pytest.mark.known_failure("K44: no time is left to announce the sync", "timeliness/accept-time")
def test_disks_that_take_49_ms_to_sync_accept_in_time(simulate, six, tmp_path):
    (tmp_path / "slow.toml").write_text(f"{six.read_text()}\n[hardware]\ndisk_sync_ms = 49\n")
    summary = simulate(tmp_path / "slow.toml", "--duration", 0.5, judged=False)
    with known_breach():
        assert summary["promises"]["timeliness"]["verdict"] == "held"


@pytest.mark.parametrize("sync_ms", [25, 40])
def test_slow_disks_accept_in_time_while_one_is_away_or_fails(outcomes, sync_ms):
    told = outcomes(
        vehicle_of("abc", 1, IMU, f"disk_sync_ms = {sync_ms}"),
        """duration_s = 1.5
        fault = [
          {kind = "crash", node = "fc-a", at_ms = 200, restart_after_ms = 200},
          {kind = "sync_fail", node = "fc-b", at_ms = 900, for_ms = 200},
        ]""",
    )
    assert len(told) > 250 and {line["ev"] for line in told} == {"accept"}


def test_a_checkpoint_whose_sync_begins_late_does_not_make_the_next_late(simulate):
    assert simulate(*files_of("late-checkpoint"))["accepted"] > 100


FAILING_SYNCS = """
#include <cerrno>
#include <filesystem>
#include <sys/syscall.h>
#include <unistd.h>

// On all but the third disk, the 12th sync and the 19 after it.
extern "C" int fdatasync(int fd) {
  static int count = 0;
  const std::string file = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd));
  const bool aimed = file.find("/node-0") != file.npos && file.find("/node-02/") == file.npos;
  if (!aimed || ++count < 12 || count > 31) return static_cast<int>(syscall(SYS_fdatasync, fd));
  errno = EIO;
  return -1;
}
"""


def test_real_syncs_that_begin_to_fail_excuse_the_accepts_that_wait(kestrel, tmp_path):
    source, library = tmp_path / "failing.cpp", tmp_path / "failing.so"
    source.write_text(FAILING_SYNCS)
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", library], check=True)
    (tmp_path / "vehicle.toml").write_text(vehicle_of("abc", 1, {"imu": 'class = "control"\nperiod_ms = 2'}))
    options = "--duration", 1, "--seed", 1, "--out", tmp_path / "run"
    kestrel(
        "run", tmp_path / "vehicle.toml", *options, env=os.environ | {"LD_PRELOAD": str(library)}, status=None
    )
    assert summary_of(tmp_path / "run")["promises"]["timeliness"]["verdict"] == "held"

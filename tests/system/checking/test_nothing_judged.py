"""No command passes for what it has not flown."""

import os
import shutil
import subprocess

import pytest
from runs import summary_of
from sketches import fault, write_scenario

COMMANDS = [
    ["run", "--in-process"],
    ["fleet", "--in-process", "--vehicles", 2],
    ["campaign", "--seeds", 2, "--no-random-faults"],
]


@pytest.mark.parametrize("command", COMMANDS, ids=lambda words: words[0])
def test_a_vehicle_that_is_soon_off_for_good_is_not_judged_enough(kestrel, six, tmp_path, command):
    scenario = write_scenario(tmp_path, 2, fault("power_cycle", 500))
    result = kestrel(*command, six, scenario, "--out", tmp_path / "out", "--min-judged", 0.9, status=1)
    summary = summary_of(tmp_path / "out")
    assert summary["share_judged"] > 0.9 and summary["share_flown"] == pytest.approx(0.25, abs=0.01)
    assert "of the time was flown" in result.stderr


@pytest.mark.parametrize(
    "outages, flown",
    [([(40, 1950)], 0.025), ([(0, 500), (700, 500), (1400, 500)], 0.25), ([(200, 300), (1400, 900)], 0.55)],
)
def test_time_without_power_is_not_flown_though_the_group_returns(kestrel, six, tmp_path, outages, flown):
    scenario = write_scenario(tmp_path, 2, *(fault("power_cycle", at, for_ms=ms) for at, ms in outages))
    gated = "--in-process", "--out", tmp_path / "out", "--min-judged", 0.6
    kestrel("run", six, "--duration", 0.3, *gated)
    said = kestrel("run", six, scenario, "--resume", *gated, status=1).stderr
    assert "of the time was flown" in said or flown > 0.1  # the others also judge too few messages
    assert summary_of(tmp_path / "out")["share_flown"] == pytest.approx(flown, abs=0.02)
    kestrel("run", six, "--duration", 0.3, "--resume", *gated[:-2])
    assert summary_of(tmp_path / "out")["share_flown"] > 0.95


@pytest.mark.parametrize("command", COMMANDS[:2], ids=lambda words: words[0])
@pytest.mark.parametrize("faults", [[fault("power_cycle", 0)], [fault("bus_down", 0, bus="both")]])
def test_an_earlier_part_does_not_make_up_for_the_last(kestrel, six, tmp_path, command, faults):
    gated = "--out", tmp_path / "out", "--min-judged", 0.8
    kestrel(*command, six, "--duration", 3, *gated)
    kestrel(*command, six, write_scenario(tmp_path, 0.2, *faults), "--resume", *gated, status=1)
    assert summary_of(tmp_path / "out")["share_judged"] > 0.8
    if command[0] == "run":
        kestrel("check", *gated[1:], status=1)


def test_a_bus_to_which_nobody_attaches_does_not_pass(kestrel, six, tmp_path):
    options = "--duration", 0.1, "--wait", 0, "--out", tmp_path / "run", "--junit", tmp_path / "junit.xml"
    assert "nothing was flown" in kestrel("bus", six, *options, status=2).stderr
    assert 'errors="1"' in (tmp_path / "junit.xml").read_text()


@pytest.mark.parametrize("mode, disks, status", [(0o444, "*", 2), (0o000, "*", 2), (0o444, "node-00", 0)])
def test_a_resume_needs_disks_that_it_may_write(kestrel, binary, six, tmp_path, mode, disks, status):
    run = ["run", six, "--duration", "0.2", "--out", tmp_path / "run"]
    kestrel(*run)
    record = (tmp_path / "run/record.kr").read_bytes()
    for file in tmp_path.glob(f"run/disks/{disks}/*"):
        file.chmod(mode)
    plain_user = [shutil.which("setpriv"), "--bounding-set=-dac_override,-dac_read_search"] * (
        os.geteuid() == 0
    )
    result = subprocess.run([*plain_user, binary, *run, "--resume"], capture_output=True, text=True)
    assert result.returncode == status, result.stderr
    if status == 2:
        assert "Permission denied" in result.stderr and (tmp_path / "run/record.kr").read_bytes() == record

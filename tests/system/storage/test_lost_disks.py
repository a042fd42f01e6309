"""What the record says befell a disk has befallen it, even if its computer never starts again."""

import re
import shutil

import pytest
from running import eventually
from runs import json_lines, summary_of
from spread import Spread


COMPUTERS = "fc-a", "fc-b", "fc-c"
MODES = {"processes": [], "in-process": ["--in-process"]}


def disk_of(run, computer):
    return b"".join(file.read_bytes() for file in sorted(run.glob(f"disks/node-0{computer}/*.klog")))


@pytest.fixture(params=MODES)
def fly(request, kestrel, six, tmp_path):
    """fly(NAME, FAULTS...) gives the folder of a run of 0.3 s."""

    def run(name, *faults, status=0):
        scenario = tmp_path / f"{name}.toml"
        scenario.write_text(f"duration_s = 0.3\nfault = [{', '.join('{' + one + '}' for one in faults)}]")
        kestrel("run", six, scenario, *MODES[request.param], "--out", tmp_path / name, status=status)
        return tmp_path / name

    return run


DEAD = 'kind = "crash", node = "fc-a", at_ms = 150'
LOSSES = {
    "crash": [DEAD + ", disk = %r"],
    "restart after the end": [DEAD + ", restart_after_ms = 5000, disk = %r"],
    "power cycle": ['kind = "power_cycle", at_ms = 150, nodes = ["fc-a"], disk = %r'],
    "power cycle of the dead": [DEAD, 'kind = "power_cycle", at_ms = 200, nodes = ["fc-a"], disk = %r'],
}


@pytest.mark.parametrize("loss", LOSSES)
def test_a_disk_is_lost_though_its_computer_stays_off(fly, loss):
    *before, last = LOSSES[loss]
    kept, old, empty = (disk_of(fly(fate, *before, last % fate), 0) for fate in ("kept", "old", "empty"))
    assert empty == b"" and len(old) < len(kept) and kept.startswith(old)


def test_a_byte_is_inverted_though_the_computer_stays_off(fly):
    whole = disk_of(fly("whole", DEAD), 0)
    corrupt = disk_of(fly("corrupt", DEAD, 'kind = "disk_corrupt", node = "fc-a", at_ms = 200'), 0)
    assert sum(one != other for one, other in zip(whole, corrupt, strict=True)) == 1


def test_a_byte_is_inverted_though_the_computer_dies_in_its_sync(fly):
    for at_ms in range(140, 150, 3):
        crash = f'kind = "crash", node = "fc-a", at_ms = {at_ms}.001'
        flip = f'kind = "disk_corrupt", node = "fc-a", at_ms = {at_ms}'
        assert disk_of(fly("whole", crash), 0) != disk_of(fly("corrupt", flip, crash), 0)


def test_durability_is_judged_without_the_lost_disks(fly, kestrel):
    run = fly(
        "run", f'kind = "power_cycle", at_ms = 250, disk = "empty", nodes = {list(COMPUTERS)}', status=1
    )
    assert "the disks lack the message that was accepted" in kestrel("check", run, status=1).stdout


def test_a_resumed_run_refills_the_disk_that_the_last_part_lost(fly, kestrel, six):
    run = fly("run", DEAD + ', disk = "empty"')
    before = json_lines(kestrel("log", run).stdout)
    assert disk_of(run, 0) == b""
    kestrel("run", six, "--duration", 1, "--resume", "--out", run)
    for other in 1, 2:
        for file in run.glob(f"disks/node-0{other}/*.klog"):
            file.unlink()
    assert json_lines(kestrel("log", run, status=None).stdout)[: len(before)] == before


@pytest.mark.parametrize("dead_already", [False, True])
def test_a_disk_on_another_machine_is_lost_or_else_said_not_to_be(
    binary, environment, six, tmp_path, dead_already
):
    loss = '{kind = "power_cycle", at_ms = 200, nodes = ["fc-a"], disk = "empty"}'
    (scenario := tmp_path / "scenario.toml").write_text(f"fault = [{f'{{{DEAD}}},' * dead_already}{loss}]")
    with Spread(binary, tmp_path, environment) as spread:
        bus = spread.start(
            "bus", six, scenario, "--duration", 0.3, "--listen", "127.0.0.1:0", "--out", tmp_path / "run"
        )
        address = eventually(lambda: re.search(r"listening on (\S+)\n", bus.output()), "a port")[1]
        spread.start("node", address, "--dir", tmp_path / "far")
        bus.wait()
    assert ("had no effect" in bus.output()) == (disk_of(tmp_path / "far", 0) != b"") == dead_already
    assert disk_of(tmp_path / "far", 1) != b""


@pytest.mark.parametrize("replaced", [True, False])
def test_a_disk_that_was_replaced_by_hand_is_recorded_as_empty(kestrel, history_of, six, tmp_path, replaced):
    """With fc-b missing, the other two then make no quorum."""
    out = tmp_path / "run"
    kestrel("run", six, "--duration", 0.1, "--out", out)
    if replaced:
        shutil.rmtree(out / "disks/node-00")
    down = tmp_path / "down.toml"
    down.write_text('duration_s = 0.5\nfault = [{kind = "crash", node = "fc-b", at_power_on = true}]')
    kestrel("run", six, down, "--resume", "--out", out)
    lines = history_of(out, "--event", "fault")
    emptied = [line["node"] for line in lines if line["kind"] == "restart" and line["disk"] == "empty"]
    assert emptied == (["fc-a"] if replaced else [])
    assert ("# inexact" in summary_of(out)["replay"]) == replaced


def test_a_disk_that_the_scenario_empties_is_recorded_so_only_once(simulate, history_of, six, tmp_path):
    crash = '{{kind = "crash", node = "fc-a", at_ms = {}, restart_after_ms = 1, disk = "{}"}}'.format
    scenario = tmp_path / "twice.toml"
    scenario.write_text(f"duration_s = 0.2\nfault = [{crash(50, 'empty')}, {crash(51.1, 'kept')}]")
    summary = simulate(six, scenario)
    lines = history_of(tmp_path / "run", "--event", "fault")
    assert [line["disk"] for line in lines if line["kind"] == "restart"] == ["empty", "kept"]
    assert "# inexact" not in summary["replay"]

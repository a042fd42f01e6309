"""`status` says that all is well only when it has seen so."""

import json
import os
import signal

import pytest
from running import Running, eventually


@pytest.fixture
def start(binary, six, tmp_path):
    def run(*command):
        arguments = *command, six, "--duration", 3600, "--realtime", "--in-process", "--out", tmp_path / "run"
        return Running(binary, arguments, tmp_path / "run", tmp_path / "log")

    return run


def await_troubles(run, wanted):
    def reached():
        status = run.status()
        return status if status and wanted(status["troubles"]) else None

    return eventually(reached, "those troubles", patience=30)


@pytest.mark.parametrize(
    "faults, trouble",
    [
        (["bus_down bus=b"], "bus b down"),
        (["bus_down bus=a stuck=dominant"], "bus a down"),
        (["split bus=a side=imu,fc-a"], "bus a split"),
        (["link_down node=imu bus=b"], "bus b disturbed"),
        (["bus_off node=imu bus=b"], "bus b disturbed"),
        (["burst bus=b frames=3000"], "bus b jammed"),
        (["noise bus=a frame_error_rate=1"], "bus a jammed"),
        (["pause node=imu"], "1 node out"),
        (["babble node=imu"], "1 node out"),
        (["sync_fail node=fc-b"], "1 disk failing"),
        ([f"sync_fail node=fc-{name}" for name in "abc"], "nothing accepted since"),
        (["bus_down bus=both"], "NO GROUP"),
        (["noise bus=both frame_error_rate=1"], "NO GROUP"),
        (["crash node=fc-a", "crash node=fc-b"], "NO GROUP"),
        (["split bus=both side=fc-a,imu", "split bus=both side=fc-b,camera"], "NO GROUP"),
    ],
    ids=str,
)
def test_status_names_each_trouble_until_it_is_over(kestrel, start, faults, trouble):
    with start("run") as run:
        await_troubles(run, lambda found: not found)
        for fault in faults:
            kestrel("inject", run.folder, *fault.split())
        status = await_troubles(run, lambda found: trouble in str(found))
        if trouble == "NO GROUP":
            assert (status["leader"], status["view"]) == (None, [])
        for cure in "repair", "restart":
            kestrel("inject", run.folder, cure)
        assert await_troubles(run, lambda found: not found)["faults"] == []


@pytest.mark.parametrize("protocol", ["kestrel", "totcan", "native"])
def test_a_dead_bus_has_no_load_and_no_active_node(kestrel, start, protocol):
    with start("run", "--protocol", protocol) as run:
        run.run_on(0.7)
        health = "ok" if protocol == "kestrel" else "bus b silent"  # the baselines use bus a alone
        assert f"health: {health}\n" in kestrel("status", run.folder).stdout
        kestrel("inject", run.folder, "bus_down", "bus=b")
        status, text = run.status(), kestrel("status", run.folder).stdout
    assert status["bus_load"]["b"] == 0 < status["bus_load"]["a"]
    assert {(node["a"]["state"], node["b"]["state"]) for node in status["nodes"]} == {("active", "down")}
    assert "b 0.0% (down)" in text and "fault:  bus_down bus=b since" in text and "health: ok" not in text


def test_a_fleet_calls_only_the_sound_vehicle_ok(kestrel, start):
    with start("fleet", "--vehicles", 3) as fleet:

        def await_line(index, wanted):
            def reached():
                lines = kestrel("status", fleet.folder, status=None).stdout.splitlines()
                return lines and wanted in lines[index] and lines[index]

            return eventually(reached, wanted)

        for index in range(3):
            await_line(index, "view 6 of 6")
        os.kill(json.loads((fleet.folder / "vehicle-003/pids.json").read_text())["bus"], signal.SIGSTOP)
        kestrel("inject", fleet.folder, "--vehicle", 2, "bus_down", "bus=both")
        assert "leader none" in await_line(1, "NO GROUP; nothing accepted since")
        await_line(2, "not heard from")
        assert "NO GROUP" not in await_line(0, "view 6 of 6")
        kestrel("step", fleet.folder / "vehicle-001")
        await_line(0, "stopped until")


def test_a_vehicle_that_stopped_is_not_ok_once_it_has_finished(kestrel, six, tmp_path):
    (tmp_path / "dead.toml").write_text('[[fault]]\nkind = "bus_down"\nbus = "both"\nat_ms = 100\n')
    options = "--vehicles", 2, "--duration", 0.3, "--scenario-file", f"2={tmp_path}/dead.toml"
    kestrel("fleet", six, *options, "--out", tmp_path / "fleet")
    sound, stopped = kestrel("status", tmp_path / "fleet").stdout.splitlines()
    assert sound.endswith(" ok") and stopped.endswith("messages not accepted")

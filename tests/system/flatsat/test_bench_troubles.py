"""A flatsat carries on through the troubles of a bench, and `check` and `status` tell the truth of it."""

import json
import re
import shutil
from functools import partial

import pytest
from benches import ON_X86, ONE_GATEWAY, VEHICLE, run_on_bench

pytestmark = ON_X86


@pytest.fixture
def bench(binary, tmp_path):
    return partial(run_on_bench, binary, tmp_path)


@pytest.fixture
def assert_crosses(kestrel):
    """In the half second that was listened to."""

    def check(out, name, folder="run"):
        heard, log = (out / f"{name}.frames").read_text().lower(), kestrel("log", out / folder).stdout
        readings = re.findall(r"181#(\w+)", heard)
        assert len(readings) > 20 and [one for one in readings if one not in log] == [], name
        assert heard.count("201#") > 20, name

    return check


def test_a_gateway_carries_on_after_bus_offs_and_an_unplugged_adapter(bench, assert_crosses):
    script = """start $all; wheel; sleep 1
        bus_off vcan1; sleep 0.2; listen segment
        bus_off vcan0; sleep 1.5; listen main
        ip2 link del vcan1; sleep 0.2; ip2 link add vcan1 up type vcan; wheel; sleep 0.2; listen unplugged
        sleep 0.1; stop KILL $all"""
    out = bench(script, ONE_GATEWAY)
    for name in "segment", "main", "unplugged":
        assert_crosses(out, name)


def test_a_node_carries_on_with_a_full_disk(bench, kestrel):
    script = """mkdir /tmp/small; mount -t tmpfs -o size=4m small /tmp/small
        start fc-a fc-b gw; dir=/tmp/small/run; start fc-c; sleep 1
        dd if=/dev/zero of=/tmp/small/filler bs=4k; sleep 1.5; rm /tmp/small/filler; sleep 1
        tail -n 1 gw.log >view; stop TERM $all; cp -r /tmp/small/run ."""
    out = bench(script)
    assert "No space" in (out / "script.log").read_text() and "fc-c" in (out / "view").read_text()
    assert "may be missing" not in kestrel("check", out / "run").stdout


def test_a_gateway_carries_on_whatever_the_clocks_do(bench, assert_crosses):
    script = """start $all; wheel; sleep 1.5
        stop KILL $computers; rm run/nodes/fc-*/life-*; start $computers; sleep 1; listen deleted; sleep 0.1
        stop KILL gw; reboot; date -s @$(($(date +%s) + 60)); start gw; sleep 0.7; listen ahead; sleep 0.1
        stop KILL $computers; dir=new; start $computers; sleep 1.5; listen lost
        sleep 0.1; stop KILL $all"""
    out = bench(script, ONE_GATEWAY)
    for name, folder in ("deleted", "run"), ("ahead", "run"), ("lost", "new"):
        assert_crosses(out, name, folder)


def test_nodes_that_are_stopped_in_turn_lose_few_readings_and_break_nothing(bench, kestrel, history_of):
    script = """wheel; start $all; sleep 1; stop TERM fc-a; sleep 0.4
        kill $(cat /tmp/fc-c); sleep 0.66; kill $(cat /tmp/fc-b); stop TERM gw; sleep 1"""
    out = bench(script)
    kestrel("check", out / "run")
    lines = [line for line in history_of(out / "run") if line["ev"] == "deliver" and line["node"] == "gw"]
    counts = [bytes.fromhex(line["data"])[0] for line in lines if line["stream"] == "speed"]
    assert any("via" in line for line in lines)
    assert all(1 <= later - earlier <= 11 for earlier, later in zip(counts, counts[1:]))

    # 0.6.0 recorded each stop as a leave, and had shorter files of times.
    for file in out.glob("run/nodes/*/life-1.jsonl"):
        file.write_text(file.read_text().replace('"switch_off"', '"leave"     '))
    assert "leave-excluded" in kestrel("check", out / "run", status=1).stdout
    for file in out.glob("run/nodes/*/life-1.times"):
        file.write_bytes(file.read_bytes()[:24])
    assert "Membership         held" in kestrel("check", out / "run").stdout


def test_missing_histories_are_named_and_blame_nobody(bench, kestrel, history_of):
    script = """start $all; wheel; sleep 1; mkdir written; cp run/nodes/fc-b/life-1.* written
        sleep 0.5; stop KILL fc-b; sleep 0.3; reboot; start fc-b; sleep 1; stop KILL $all
        cp -r run deleted; rm deleted/nodes/*/life-1.*
        for dir in run deleted; do start $all; sleep 1; stop TERM $all; done"""
    out = bench(script)
    assert max(line.get("life", 0) for line in history_of(out / "deleted")) == 3
    for case in "cut", "short", "empty":
        shutil.copytree(out / "run", out / case)
    shutil.copytree(out / "written", out / "cut/nodes/fc-b", dirs_exist_ok=True)
    shutil.copy(out / "written/life-1.jsonl", out / "short/nodes/fc-b")
    for file in (out / "empty").rglob("life-1.*"):
        file.write_bytes(b"")
    for case in "deleted", "cut", "short", "empty":
        assert "the history of fc-b may be missing" in kestrel("check", out / case).stdout, case

    # What is left is still judged.
    history = out / "cut/nodes/fc-b/life-3.jsonl"
    lines = history.read_text().splitlines(keepends=True)
    lines.remove([line for line in lines if '"submit"' in line][5])
    history.write_text("".join(lines))
    kestrel("check", out / "cut", status=1)


def test_status_shows_when_the_next_disk_may_be_replaced(bench, kestrel):
    script = """start $all; wheel; sleep 1.5
        for disk in 0:fc-a 1:fc-b 2:fc-c; do
          node=${disk#*:}; stop KILL $node; kestrel status run --json >>statuses
          rm -r run/disks/node-0${disk%:*}; start $node
          for try in $(seq 100); do
            kestrel status run --json | grep '"to_refill":0' >>statuses && break; sleep 0.03
          done
        done
        stop TERM $all; kestrel status run 2>stopped; true"""
    out = bench(script)
    statuses = map(json.loads, (out / "statuses").read_text().splitlines())
    assert [one["log"]["to_refill"] == 0 for one in statuses] == [False, True] * 3
    assert "no node is running" in (out / "stopped").read_text()
    summary = json.loads(kestrel("check", out / "run", "--json").stdout)
    assert summary["promises"]["durability"]["verdict"] == "held"


def test_a_wrapped_program_ends_with_its_command_and_fails_if_it_ends_early(bench, kestrel):
    program = """import os, kestrel
class Idle(kestrel.Application):
    def on_start(self):
        if "EARLY" in os.environ: os._exit(0)
kestrel.run(Idle())"""
    wrapped = '{name = "gw", program = ["sh", "-c", "python3 /in/program.py; true"]}'
    script = """start $computers
        for how in TERM KILL; do start gw; sleep 1.5; stop $how gw; sleep 0.1; pidof python3 >>left; done
        kill -9 $(cat left); export EARLY=1; start gw; wait $!; echo $? >early; stop TERM $computers"""
    out = bench(script, VEHICLE.replace('{name = "gw"}', wrapped), program)
    assert (out / "gw.log").read_text().count("the members are") >= 2
    assert ((out / "left").read_text().split(), (out / "early").read_text()) == ([], "1\n")
    (failure,) = json.loads(kestrel("check", out / "run", "--json", status=1).stdout)["program_failures"]
    assert failure["life"] == 3


def test_a_simulated_vehicles_commands_expire_while_its_interface_is_down(bench, history_of):
    script = """candump -D -L vcan1 >all.frames & listener=$!
        kestrel run /in/vehicle.toml --realtime --in-process --duration 2 --segment wheels=vcan1 --out run &
        run=$!; until [ -s all.frames ]; do sleep 0.1; done
        ip2 link set vcan1 down; sleep 1; ip2 link set vcan1 up; wait $run; kill $listener"""
    out = bench(script)
    given = {line["data"]: line["t"] / 1e6 for line in history_of(out / "run") if line["ev"] == "deliver"}
    heard = re.findall(r"\((.*)\) vcan1 201#(\w+)", (out / "all.frames").read_text().lower())
    delays = [float(at) - given[data] for at, data in heard]
    assert len(delays) > 40 and max(delays) - min(delays) < 0.11
    assert "could not be written" in (out / "script.log").read_text()


def test_a_late_refusal_of_a_disk_is_not_the_programs_failure(bench, kestrel):
    program = "import kestrel\nkestrel.run(kestrel.Application())"
    vehicle = VEHICLE.replace('"fc-a", role', '"fc-a", program = ["python3", "/in/program.py"], role')
    script = """await() { until grep -qs '"view"' $1/nodes/fc-a/life-1.jsonl; do sleep 0.1; done; }
        for dir in today run; do start $all; await $dir; sleep 0.5; stop TERM $all; done
        start fc-a; until [ -e run/nodes/fc-a/life-2.times ]; do sleep 0.1; done
        dir=today; start fc-b fc-c; wait $(cat /tmp/fc-a); echo $? >refused; stop KILL fc-b fc-c"""
    out = bench(script, vehicle, program)
    assert (out / "refused").read_text() == "2\n" and "another run" in (out / "fc-a.log").read_text()
    kestrel("check", out / "run")


def test_two_computers_with_a_wrong_plan_are_both_told(bench):
    more = '{name = "fc-d", role = "computer"}, {name = "fc-e", role = "computer"}, {name = "gw"}'
    script = """start $computers fc-d fc-e; sleep 1; stop TERM fc-d fc-e
        sed -i 's/period_ms = 20/period_ms = 25/' /in/vehicle.toml
        dir=other; start fc-d fc-e; sleep 1.5; stop KILL $computers fc-d fc-e"""
    out = bench(script, VEHICLE.replace('{name = "gw"}', more).replace("crashes = 1", "crashes = 2"))
    for node in "fc-d", "fc-e":
        assert "cannot join" in (out / f"{node}.log").read_text(), node


def test_a_history_that_went_with_a_disk_blames_nobody(bench, kestrel):
    script = """start $all; sleep 1; stop TERM fc-b; sleep 0.2; rm -r run/disks/node-01 run/nodes/fc-b
        start fc-b; sleep 1; stop TERM $all"""
    assert "the history of fc-b may be missing" in kestrel("check", bench(script) / "run").stdout


def test_an_emptied_disk_is_marked_before_its_first_segment(bench):
    script = """start $computers; sleep 1; disk=run/disks/node-00
        for round in 1 2 3 4 5 6 7 8 9; do
          kill -STOP $(cat /tmp/fc-a); rm -r $disk; kill -CONT $(cat /tmp/fc-a)
          until [ -s $disk/*.klog ]; do sleep 0.003; done
          [ -e $disk/.lineage ]; echo $? >>unmarked; sleep 0.2$round
        done
        stop KILL $computers"""
    assert (bench(script) / "unmarked").read_text().split() == ["0"] * 9


def test_a_sender_that_is_killed_on_a_full_disk_is_not_blamed(bench, kestrel):
    stream = '[[stream]]\nname = "x"\nsender = "gw"\nclass = "control"\nbytes = 8\nperiod_ms = 3\n'
    script = """mkdir /tmp/small; mount -t tmpfs -o size=1m small /tmp/small
        start $computers; dir=/tmp/small/run; start gw; sleep 0.6
        dd if=/dev/zero of=/tmp/small/filler bs=4k; sleep 0.4; stop KILL gw; sleep 0.3
        stop TERM $computers; cp -r /tmp/small/run ."""
    assert (
        "the history of gw may be missing" in kestrel("check", bench(script, VEHICLE + stream) / "run").stdout
    )


def submits_in_a_new_run(bench, starts):
    stream = '[[stream]]\nname = "x"\nsender = "gw"\nclass = "control"\nbytes = 8\nperiod_ms = 20\n'
    script = f"""start $all; sleep 1; stop KILL $all; sleep 100
        {starts}; sleep 1.5; stop KILL $all"""
    return (bench(script, VEHICLE + stream) / "run/nodes/gw/life-2.jsonl").read_text().count('"submit"')


def test_a_sensor_with_an_earlier_runs_folder_takes_the_new_runs_time(bench):
    assert submits_in_a_new_run(bench, "dir=new; start $computers; sleep 1; dir=run; start gw") > 30


@pytest.mark.parametrize("lead_s", [0.5, 2])
def test_so_does_one_that_starts_before_the_new_runs_computers(bench, lead_s):
    assert submits_in_a_new_run(bench, f"start gw; sleep {lead_s}; dir=new; start $computers") > 30


def test_a_clock_that_stands_still_above_the_groups_time_has_no_bound(bench):
    program = """import kestrel
class Watch(kestrel.Application):
    def on_deliver(self, message):
        print(self.node.now_ns, self.node.clock_error_ns, file=open("clocks", "a"))
kestrel.run(Watch())"""
    vehicle = VEHICLE.replace('{name = "gw"}', '{name = "gw", program = ["python3", "/in/program.py"]}')
    script = """start $all; until [ -s clocks ]; do sleep 0.1; done; sleep 3; stop KILL $computers
        mv clocks before; dir=new; start $computers; sleep 1.5; stop KILL $all"""
    out = bench(script, vehicle, program)
    assert "None" not in (out / "before").read_text().splitlines()[-1]
    (held,) = set((out / "clocks").read_text().splitlines()[-20:])
    assert held.endswith("None")


def test_a_saved_time_allows_for_drift_while_the_node_was_off(bench):
    program = """import kestrel, time
class Watch(kestrel.Application):
    def on_start(self):
        self.note("starts")
    def on_deliver(self, message):
        self.note("deliveries")
    def note(self, name):
        print(self.node.now_ns - time.monotonic_ns(), file=open(name, "a"))
kestrel.run(Watch())"""
    with_program = '"fc-b", role = "computer", program = ["python3", "/in/program.py"]'
    vehicle = VEHICLE.replace('"fc-b", role = "computer"', with_program)
    script = """start $all; wheel; sleep 3; stop KILL $all; kill $!
        rm starts; sleep 60; start fc-b; sleep 3; stop KILL fc-b"""
    out = bench(script, vehicle.replace("jitter_us = 100", "jitter_us = 100, clock_ppm = 1000"), program)
    before = max(map(int, (out / "deliveries").read_text().split()[-10:]))
    assert before - int((out / "starts").read_text()) > 60e9 * 2 * 1000e-6

"""A flatsat whose nodes have folders of their own, as they do on several machines."""

import json
import shutil

import pytest
from benches import ON_X86, run_on_bench
from known import known_breach
from runs import json_lines

pytestmark = ON_X86

VEHICLE = """
bound = {crashes = 1}
hardware = {adapter = "stock", reaction_us = 1000, jitter_us = 100, cross_link_mbit_s = 10}
classes = {control = 30}
node = [{name = "fc-a", role = "computer"}, {name = "fc-b", role = "computer"},
        {name = "fc-c", role = "computer"}, {name = "gw"}]
stream = [{name = "rate", sender = "gw", class = "control", bytes = 8, period_ms = 10}]
"""
APART = """
ip2 link set lo up
apart() { for node; do dir=$node; start $node; done; }
whole() {
  for try in $(seq 100); do kestrel status $1 --json >$1.status; grep -q refill.:0 $1.status && return; done
}
"""


@pytest.fixture(scope="module")
def bench(binary, tmp_path_factory):
    """fc-c has another token, loses its nodes/ folder, and is started again."""
    script = f"""{APART}export KESTREL_TOKEN=one; apart fc-a fc-b gw; KESTREL_TOKEN=two; apart fc-c
        sleep 1; whole fc-a
        stop TERM fc-c; rm -r fc-c/nodes; apart fc-c; sleep 1; whole fc-c
        stop TERM $all"""
    return run_on_bench(binary, tmp_path_factory.mktemp("bench"), script, VEHICLE)


@pytest.mark.parametrize("folder", ["fc-a", "fc-c"])
def test_status_shows_the_whole_view_on_any_computers_machine(bench, folder):
    told = json.loads((bench / f"{folder}.status").read_text())
    assert (told["view"], told["log"]["to_refill"]) == (["fc-a", "fc-b", "fc-c", "gw"], 0)


def test_a_computer_starts_on_its_disk_alone(bench):
    assert "simulated run" not in (bench / "fc-c.log").read_text()
    assert '"view"' in (bench / "fc-c/nodes/fc-c/life-1.jsonl").read_text()


def test_the_cross_link_takes_nothing_from_a_sender_with_another_token(bench):
    assert all("another token" in (bench / f"{node}.log").read_text() for node in ("fc-a", "fc-c"))


def test_disks_that_are_elsewhere_are_not_judged(kestrel, bench):
    result = kestrel("check", bench / "gw", "--json")
    assert json.loads(result.stdout)["promises"]["durability"]["verdict"] == "not judged"
    assert "copy the other machines' folders" in result.stderr


def test_a_damaged_count_of_lives_is_read_at_once(kestrel, bench, tmp_path):
    for node in "fc-a", "fc-b", "fc-c", "gw":
        shutil.copytree(bench / node, tmp_path, dirs_exist_ok=True)
    with open(tmp_path / "nodes/gw/state", "r+b") as state:
        state.write((2**30 + 1).to_bytes(4, "little"))
    summary = json.loads(kestrel("check", tmp_path, "--json").stdout)
    assert summary["promises"]["durability"]["verdict"] == "held"


# As a program in C does, it ends on a broken pipe.
PROGRAM = """import kestrel, signal
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
kestrel.run(kestrel.Application())
"""


def test_a_program_outlives_the_reader_of_its_nodes_output(binary, tmp_path):
    vehicle = VEHICLE.replace(
        '"fc-a", role', '"fc-a", program = ["/usr/bin/python3", "/in/program.py"], role'
    )
    script = """mkfifo /tmp/fc-a.pipe; cat /tmp/fc-a.pipe >told & reader=$!
        kestrel node --can vcan0 /in/vehicle.toml fc-a --dir run 2>/tmp/fc-a.pipe & first=$!
        start fc-b fc-c gw; until grep -q "fc-c, gw" told; do sleep 0.1; done
        kill $reader; stop KILL gw; sleep 0.4
        kill -TERM $first; wait $first; echo $? >exit; stop TERM fc-b fc-c"""
    assert (run_on_bench(binary, tmp_path, script, vehicle, PROGRAM) / "exit").read_text() == "0\n"


@pytest.mark.known_failure("unplugged-board-on-the-link")
def test_a_spare_is_refilled_while_the_board_that_it_replaces_is_on_the_link(binary, kestrel, tmp_path):
    script = """ip2 link set lo up; export KESTREL_TOKEN=one
        for i in 0 1 2 3; do ip2 link set can$i up type can bitrate 1000000 restart-ms 10; done
        on() {
          kestrel node --can can$1 /in/vehicle.toml $2 --dir $3 --cross-link $4:7400 2>>$3.log &
          pids="$pids $!"
        }
        on 0 fc-a run 127.255.255.255; on 1 fc-b run 127.255.255.255; on 2 fc-c run 127.255.255.255
        sleep 1.8; ip2 link set can2 down; sleep 0.3
        on 3 fc-c spare 192.168.7.255; sleep 4; kill -KILL $pids; wait; true"""
    vehicle = VEHICLE.replace(', {name = "gw"}', "").replace('"gw"', '"fc-a"')
    out = run_on_bench(binary, tmp_path, script, vehicle, cards=4)
    held, refilled = (
        [line["pos"] for line in json_lines(kestrel("log", out / name, status=None).stdout)]
        for name in ("run", "spare")
    )
    assert len(held) > 50 and "the members are fc-a, fc-b, fc-c" in (out / "spare.log").read_text()
    with known_breach():
        assert refilled[:50] == held[:50]


@pytest.mark.known_failure("two-plans-at-a-first-start")
def test_computers_that_first_start_with_two_vehicle_files_say_so(binary, tmp_path):
    script = """start fc-a fc-b gw; sed s/period_ms.=.10/period_ms=20/ /in/vehicle.toml >other.toml
        kestrel node --can vcan0 other.toml fc-c --dir other 2>fc-c.log & echo $! >/tmp/fc-c
        sleep 2; stop KILL $all"""
    out = run_on_bench(binary, tmp_path, script, VEHICLE.replace(", cross_link_mbit_s = 10", ""))
    with known_breach():
        assert any("another vehicle file" in (out / f"fc-{seat}.log").read_text() for seat in "abc")

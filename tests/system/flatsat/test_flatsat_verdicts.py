"""On a flatsat, `check` judges all that the histories show, and no more."""

import json
import shutil

import pytest
from benches import ON_X86, VEHICLE, run_on_bench

pytestmark = ON_X86


@pytest.fixture(scope="module")
def returns(binary, tmp_path_factory):
    """The first gateway returns in short stalls, so that it finds a frame and its view waiting together.

    The second then fails, so that the first takes over again.
    """
    script = """start $all; sleep 0.6; cangen vcan1 -I 181 -L 8 -D i -g 6 &
        for round in $(seq 12); do
          stop KILL fc-a; sleep 0.06; start fc-a
          for stall in $(seq 30); do kill -STOP $!; usleep 4000; kill -CONT $!; usleep 300; done; sleep 0.05
          stop KILL gw; start gw; sleep 0.2
        done
        stop TERM $all"""
    vehicle = VEHICLE.replace("period_ms = 20\nmin_gap_ms = 10", "period_ms = 20\nmin_gap_ms = 5")
    return run_on_bench(binary, tmp_path_factory.mktemp("returns"), script, vehicle) / "run"


@pytest.fixture
def judge(kestrel, returns, tmp_path):
    """judge(EDIT, FAULTS...) gives the promises, once EDIT(NODE, TEXT) has changed each history."""

    def check(edits, *faults):
        folder = shutil.copytree(returns, tmp_path / "run", dirs_exist_ok=True)
        for file in folder.glob("nodes/*/life-*.jsonl"):
            file.write_text(edits(file.parent.name, file.read_text()))
        (folder / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
        return json.loads(kestrel("check", folder, "--json", status=None).stdout)["promises"]

    return check


def failed(promises):
    return {breach["check"] for promise in promises.values() for breach in promise["first"]}


def readings(history):
    return [
        one
        for one in history
        if (one["ev"], one.get("node"), one.get("stream")) == ("deliver", "fc-b", "speed")
    ]


def test_no_reading_is_doubled_when_the_first_gateway_returns(returns, history_of, kestrel):
    got = readings(history_of(returns))
    assert sum("via" in one and "via" not in later for one, later in zip(got, got[1:])) >= 10
    assert len({one["data"] for one in got}) == len(got)
    kestrel("check", returns)


def test_a_reading_that_both_gateways_pass_on_is_seen(returns, history_of, judge):
    got = readings(history_of(returns))
    old, new = next((a["data"], b["data"]) for a, b in zip(got, got[1:]) if "via" in a and "via" not in b)

    def make_them_one(node, text):
        unheard = (old if node == "fc-a" else new).upper()
        return text.replace(unheard, "EE" * 8).replace(new.upper(), old.upper()).replace(new, old)

    assert "reading-repeated" in failed(
        judge(
            lambda node, text: "".join(
                make_them_one(node, line) if '"frame"' in line else line.replace(new, old)
                for line in text.splitlines(True)
            )
        )
    )


@pytest.mark.parametrize("unrecorded, verdict", [("fc-c", "broken"), ("fc-b", "not judged")])
def test_a_missing_history_excuses_only_its_own_node(returns, history_of, judge, unrecorded, verdict):
    sent = [one["data"] for one in history_of(returns) if (one["ev"], one.get("node")) == ("submit", "fc-b")][
        20
    ]

    def change_a_submit(node, text):
        return text.replace(sent, "00" * 8, 1) if node == "fc-b" else text

    began = json.loads((returns / "nodes/fc-b/life-1.jsonl").read_text().partition("\n")[0])["t"]
    stretch = {"ev": "fault", "t": began, "kind": "unrecorded", "node": unrecorded}
    assert judge(change_a_submit, stretch)["agreement"]["verdict"] == verdict


def test_a_hung_program_that_has_to_be_killed_has_failed(binary, kestrel, tmp_path):
    program = """import os, time, kestrel
class Hangs(kestrel.Application):
    def on_view(self, view):
        if "HANG" in os.environ: time.sleep(1000)
kestrel.run(Hangs())"""
    vehicle = VEHICLE.replace('"fc-c", role', '"fc-c", program = ["python3", "/in/program.py"], role')
    script = """start fc-a fc-b
        for life in 1 2; do
          start fc-c; until grep -qs '"view"' run/nodes/fc-c/life-$life.jsonl; do sleep 0.1; done
          sleep 0.3; kill $!; sleep 0.05; kill $!; wait $!; echo $? >>ends; export HANG=1
        done
        stop TERM fc-a fc-b"""
    out = run_on_bench(binary, tmp_path, script, vehicle, program)
    assert (out / "ends").read_text().split() == ["137", "1"]
    (failure,) = json.loads(kestrel("check", out / "run", "--json", status=1).stdout)["program_failures"]
    assert (failure["life"], failure["cause"]) == (2, "hang")


def test_what_is_unsent_at_an_orderly_stop_may_be_refused(binary, kestrel, history_of, tmp_path):
    stream = '[[stream]]\nname = "x"\nsender = "gw"\nclass = "bulk"\nbytes = 64\nperiod_ms = 600\nburst = 8\n'
    program = """import os, signal, kestrel
class Stops(kestrel.Application):
    def on_view(self, view):
        self.node.set_timer(self.node.now_ns + 500 * kestrel.MS)
    def on_timer(self):
        for count in range(8): self.node.submit("x", bytes([count] * 64))
        os.kill(os.getpid(), signal.SIGTERM)
kestrel.run(Stops())"""
    vehicle = VEHICLE.replace('{name = "gw"}', '{name = "gw", program = ["python3", "/in/program.py"]}')
    out = run_on_bench(
        binary, tmp_path, "start $all; wait $!; sleep 0.3; stop TERM $computers", vehicle + stream, program
    )
    assert any(line["ev"] == "refuse" and line["stream"] == "x" for line in history_of(out / "run"))
    kestrel("check", out / "run")

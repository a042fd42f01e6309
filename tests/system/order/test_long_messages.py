"""Messages of more than eight bytes: one submit, outcome, position and delivery, and whole or absent."""

import json
import subprocess
import sys
import tomllib

import pytest
from cases import to_toml
from judge import describe, judge_folder
from known import known_breach

COMPUTERS = [{"name": name, "role": "computer"} for name in "abc"]
FAULTS = [
    {"kind": "noise", "frame_error_rate": 0.003, "last_bit_share": 0.5},
    {"kind": "crash", "node": "radio", "mid_frame": True, "at_ms": 100, "restart_after_ms": 60},
    {"kind": "crash", "node": "leader", "disk": "empty", "at_ms": 300, "restart_after_ms": 30},
    {"kind": "pause", "node": "tracker", "at_ms": 600, "for_ms": 150},
    {"kind": "bus_down", "bus": "b", "at_ms": 900, "for_ms": 100},
    {"kind": "power_cycle", "at_ms": 1200, "for_ms": 20},
]

PYTHON_PROGRAM = """
import kestrel

class Copier(kestrel.Application):
    def on_deliver(self, message):
        if message.stream == "radio.table":
            self.node.submit("imu.copy", message.data[::-1])
    def on_accept(self, stream, n, position, late):
        if n == 10:
            self.node.replay(0, position)
        if n == 30:
            self.node.fetch_latest()
    def on_fetched(self, entry):
        if isinstance(entry, kestrel.Message):
            print(">", entry.position, entry.data.hex())

kestrel.run(Copier())
"""
# It also uses `data` and `size` as a program for messages of up to eight bytes may.
CPP_PROGRAM = r"""
#include <cstdio>
#include <kestrel.hpp>
using namespace kestrel::node;

struct Copier : Application {
  Host* host = nullptr;
  void on_start(Host& node) override { host = &node; }
  void on_deliver(Position, const Entry& message) override {
    const auto head = std::bit_cast<std::array<std::uint8_t, 8>>(message.data);
    host->check(std::ranges::equal(std::span(head).first(message.size), message.bytes().first(message.size)),
                "data is the beginning");
    if (message.stream != host->stream("radio.table")) return;
    host->submit(host->stream("imu.copy"), std::vector(message.bytes().rbegin(), message.bytes().rend()));
  }
  void on_accept(kestrel::StreamId, Serial n, Position position, bool) override {
    if (n == 10) host->replay({0, position});
    if (n == 30) host->fetch_latest();
  }
  void on_fetched(Position position, const Entry& entry) override {
    if (entry.is_view()) return;
    std::printf("> %lu ", position);
    for (const std::uint8_t byte : entry.bytes()) std::printf("%02x", byte);
    std::printf("\n");
  }
};

int main() { return kestrel::run<Copier>(); }
"""


def lines(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def write(file, document):
    file.write_text(to_toml(document))
    return file


def tracker(size, deadline_ms=10):
    stream = {"name": "st.quat", "sender": "st", "class": "only", "bytes": size}
    return {
        "bound": {"crashes": 1},
        "classes": {"only": deadline_ms},
        "node": [*COMPUTERS, {"name": "st"}],
        "stream": [stream | {"period_ms": 100, "offset_ms": 10}],
    }


@pytest.fixture
def example(root):
    return root / "vehicles/long-messages.toml"


@pytest.mark.parametrize("size, deadline_ms", [(32, 10), (32, 2), (256, 50)])
def test_a_message_is_whole_or_absent_whenever_its_sender_dies(kestrel, tmp_path, size, deadline_ms):
    vehicle = write(tmp_path / "vehicle.toml", tracker(size, deadline_ms))
    run, fates = tmp_path / "run", set()
    for step in range(18):
        crash = {"kind": "crash", "node": "st", "at_ms": round(10.1 + step * size / 320, 2)}
        scenario = write(tmp_path / "scenario.toml", {"duration_s": 0.1, "fault": [crash]})
        kestrel("run", vehicle, scenario, "--out", run)
        (submit,) = lines(kestrel("history", run, "--event", "submit"))
        logged = [line["data"] for line in lines(kestrel("log", run)) if line["ev"] == "deliver"]
        assert len(submit["data"]) == 2 * size and logged in ([], [submit["data"]])
        for node in "abc":
            delivered = lines(kestrel("history", run, "--event", "deliver", "--node", node))
            assert [line["data"] for line in delivered] == logged
        fates.add(len(logged))
    assert fates == {0, 1}


@pytest.mark.parametrize("payload", ["random", "zeros", "stuffed"])
def test_every_size_is_delivered_and_logged_as_it_was_submitted(kestrel, tmp_path, payload):
    for sizes in (range(first, 257, 4) for first in range(4)):
        vehicle = tracker(0, 1000)
        vehicle["stream"] = [
            vehicle["stream"][0] | {"name": f"s{size}", "bytes": size, "period_ms": 500} for size in sizes
        ]
        files = write(tmp_path / "v.toml", vehicle), write(
            tmp_path / "s.toml", {"duration_s": 2.5, "payload": payload}
        )
        kestrel("run", *files, "--in-process", "--out", tmp_path / "run")
        submits = lines(kestrel("history", tmp_path / "run", "--event", "submit"))
        logged = [line for line in lines(kestrel("log", tmp_path / "run")) if line["ev"] == "deliver"]
        assert [len(line["data"]) // 2 for line in submits] == 5 * list(sizes)
        assert sorted((s["stream"], s["data"]) for s in submits) == sorted(
            (e["stream"], e["data"]) for e in logged
        )


def test_both_checkers_find_every_promise_held_under_faults(kestrel, example, tmp_path):
    scenario = write(tmp_path / "scenario.toml", {"duration_s": 1.6, "fault": FAULTS})
    run = tmp_path / "run"
    kestrel("run", example, scenario, "--out", run)
    kestrel("check", run)
    findings = judge_folder(run, example).findings
    assert not findings, describe(findings)
    assert json.loads((run / "summary.json").read_text())["accepted"] > 900


def test_nothing_is_repaired_without_faults(simulate, example):
    summary = simulate(example, "--duration", 3)
    assert summary["omissions"] == summary["exclusions"] == summary["marks"]["refill"] == 0


def test_a_refilled_disk_alone_holds_the_whole_log(kestrel, example, tmp_path):
    crash = {"kind": "crash", "node": "fc-a", "disk": "empty", "at_ms": 500, "restart_after_ms": 30}
    run = tmp_path / "run"
    kestrel(
        "run", example, write(tmp_path / "scenario.toml", {"duration_s": 2, "fault": [crash]}), "--out", run
    )
    whole = lines(kestrel("log", run))[:1000]
    for segment in run.glob("disks/node-0[12]/*"):
        segment.unlink()
    assert lines(kestrel("log", run, status=None))[:1000] == whole and len(whole) == 1000


def test_check_finds_one_wrong_byte_at_the_end_of_a_message(kestrel, example, tmp_path):
    kestrel("run", example, "--duration", 0.2, "--in-process", "--out", tmp_path / "run")
    history = lines(kestrel("history", tmp_path / "run"))

    def check(status):
        (tmp_path / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in history))
        return kestrel("check", "--history", tmp_path / "history.jsonl", "--vehicle", example, status=status)

    check(0)
    line = [line for line in history if line["ev"] == "deliver" and line["stream"] == "radio.table"][-1]
    line["data"] = line["data"][:-1] + ("1" if line["data"][-1] == "0" else "0")
    assert "radio.table" in check(1).stdout


@pytest.fixture(params=["python", "c++"])
def copier(request, root, binary, tmp_path):
    """A program that submits each table backwards, and prints what it fetches."""
    if request.param == "python":
        (tmp_path / "copier.py").write_text(PYTHON_PROGRAM)
        return [sys.executable, str(tmp_path / "copier.py")]
    (library,) = binary.parent.rglob("libkestrel.so")
    flags = [f"-I{root}/src", f"-I{root}/src/api", library, f"-Wl,-rpath,{library.parent}"]
    (tmp_path / "copier.cpp").write_text(CPP_PROGRAM)
    subprocess.run(["c++", "-std=c++20", "copier.cpp", *flags, "-o", "copier"], cwd=tmp_path, check=True)
    return [str(tmp_path / "copier")]


def test_a_program_sends_gets_and_fetches_them(kestrel, example, copier, environment, tmp_path):
    vehicle = tomllib.loads(example.read_text())
    vehicle["node"][3]["program"] = copier
    vehicle["stream"] = [stream for stream in vehicle["stream"] if stream["sender"] != "imu"]
    vehicle["stream"].append(vehicle["stream"][-1] | {"name": "imu.copy", "sender": "imu", "jitter_ms": 20})
    run = tmp_path / "run"
    printed = kestrel(
        "run", write(tmp_path / "v.toml", vehicle), "--duration", 1.2, "--out", run, env=environment
    )
    log = {line["pos"]: line for line in lines(kestrel("log", run)) if line["ev"] == "deliver"}
    tables, copies = (
        [bytes.fromhex(e["data"]) for e in log.values() if e["stream"] == name]
        for name in ("radio.table", "imu.copy")
    )
    assert len(copies) > 50 and [copy[::-1] for copy in copies] == tables[: len(copies)]

    fetched = [line.split()[1:] for line in printed.stdout.splitlines() if line.startswith("> ")]
    assert all(log[int(position)]["data"] == data for position, data in fetched)
    streams = [stream["name"] for stream in vehicle["stream"]]
    replayed, latest = fetched[: -len(streams)], fetched[-len(streams) :]
    assert len(replayed) > 100 and [int(position) for position, _ in replayed] == list(log)[: len(replayed)]
    assert [log[int(position)]["stream"] for position, _ in latest] == streams


BEHIND_A_CARRY = pytest.mark.known_failure(
    "a carry waits for a snapshot, which has room for each long message"
)


@pytest.mark.parametrize(
    "narrowing", [["--crashes", 0], pytest.param([], marks=BEHIND_A_CARRY)], ids=["no crashes", "whole"]
)
def test_a_slow_long_message_costs_the_urgent_class_nothing(kestrel, example, tmp_path, narrowing):
    """Its bound is no more than beside single frames, which may ride in the slots above the beats."""
    vehicle = tomllib.loads(example.read_text())
    single = [s if s["class"] == "attitude" else s | {"bytes": min(s["bytes"], 8)} for s in vehicle["stream"]]

    def bounds(file):
        streams = json.loads(kestrel("analyze", file, "--json", *narrowing, status=None).stdout)["streams"]
        return {stream["name"]: stream["worst_us"] for stream in streams}

    long, short = bounds(example), bounds(write(tmp_path / "single.toml", vehicle | {"stream": single}))
    with known_breach():
        assert long["imu.rates"] <= short["imu.rates"] and long["fc-a.thrust"] <= short["fc-a.thrust"]


def test_the_analysis_counts_every_frame_and_a_run_keeps_within_it(kestrel, tmp_path):
    def bound_us(size, *narrowing):
        vehicle = write(tmp_path / "vehicle.toml", tracker(size, 100))
        return json.loads(kestrel("analyze", vehicle, "--json", *narrowing).stdout)["streams"][0]["worst_us"]

    def few_us(size, *narrowing):
        return bound_us(size, "--faults", "few-crashes", *narrowing)

    assert few_us(8) >= few_us(8, "--omissions", 0)
    # A message of one frame may wait for its sender's slot, so two frames are the base.
    assert few_us(16, "--omissions", 0) + 30 * 111 < few_us(256, "--omissions", 0)
    # The run below has no crash, so it must keep to this tighter bound.
    assert bound_us(16, "--crashes", 0) + 30 * 111 < (bound := bound_us(256, "--crashes", 0))
    faults = [{"kind": "bus_down", "bus": "b"}]
    faults += [{"kind": "last_bit", "bus": "a", "class": "only", "rejected_by": 1, "every_ms": 5.3}]
    scenario = write(tmp_path / "scenario.toml", {"duration_s": 3, "fault": faults})
    kestrel("run", tmp_path / "vehicle.toml", scenario, "--in-process", "--out", tmp_path / "run")
    assert (
        32 * 111 < json.loads((tmp_path / "run/summary.json").read_text())["max_latency_us"]["only"] < bound
    )


def test_the_longest_message_is_proved_for_crashes(kestrel, tmp_path):
    kestrel("analyze", write(tmp_path / "vehicle.toml", tracker(256, 100)), "--faults", "crashes")


@pytest.mark.parametrize(
    "omissions, size",
    [(0, 8), (0, 16), (0, 256), (2, 8), (2, 16), pytest.param(2, 256, marks=BEHIND_A_CARRY)],
)
def test_a_patient_message_is_proved_for_the_whole_bound(kestrel, tmp_path, omissions, size):
    vehicle = write(tmp_path / "vehicle.toml", tracker(size, 100))
    result = kestrel("analyze", vehicle, "--omissions", omissions, status=None)
    assert "no bound" not in result.stdout
    with known_breach():
        assert result.returncode == 0


def test_257_bytes_are_refused(kestrel, tmp_path):
    refusal = kestrel("run", write(tmp_path / "v.toml", tracker(257)), "--out", tmp_path / "run", status=2)
    assert "bytes is 257, but must be from 0 to 256" in refusal.stderr


@pytest.mark.parametrize("protocol", ["native", "edcan", "relcan", "totcan"])
def test_the_published_protocols_say_why_they_cannot(kestrel, example, tmp_path, protocol):
    refusal = kestrel("run", example, "--protocol", protocol, "--out", tmp_path / "run", status=2)
    assert "imu.rates has 12 bytes" in refusal.stderr and "at most 8" in refusal.stderr


def test_what_a_dead_sender_left_half_sent_holds_up_nothing(simulate, history_of, example, tmp_path):
    """The crash falls at each step of its message of two frames."""
    delivered = set()
    for at_ms in (50 + step / 20 for step in range(1, 12)):
        crash = {"kind": "crash", "node": "imu", "at_ms": at_ms}
        summary = simulate(example, write(tmp_path / "scenario.toml", {"duration_s": 0.1, "fault": [crash]}))
        assert summary["late"] == 0
        since = "--stream", "imu.rates", "--from-ms", 49
        events = {line["ev"] for line in history_of(tmp_path / "run", *since)}
        delivered |= {"deliver" in events} if "submit" in events else set()
    assert delivered == {False, True}

"""What programs are told of their commands and of lost readings, and that they see no report."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from c_programs import compile_c, flags_for
from pair import (
    NODES,
    ONCE,
    SPEED,
    STEPS,
    TORQUE,
    assert_all_crossed,
    assert_once_unless_uncertain,
    data,
    delivered,
    fates,
    fault,
    frames,
    in_gaps,
    reports,
    scenario,
    set_points,
)
from runs import summary_of

# Each sends a command every 5 ms, and at 380 ms fetches the log. It prints what it is told.
IN_PYTHON = """
import kestrel

class Commander(kestrel.Application):
    n = 1
    def on_start(self): self.node.set_timer(5 * kestrel.MS)
    def on_timer(self):
        self.node.submit("torque", self.n.to_bytes(8, "little"))
        if self.n == 76: self.node.replay(0, 100)
        self.n += 1
        self.node.set_timer(5 * self.n * kestrel.MS)
    def on_deliver(self, message): print("stream", message.stream)
    def on_fetched(self, entry): print("fetched", getattr(entry, "stream", "view"))
    def on_command(self, stream, position, fate): print("command", stream, position, fate)
    def on_gap(self, stream, count): print("gap", stream, count)

kestrel.run(Commander())
"""
IN_CPP = r"""#include <cstdio>
#include <kestrel.hpp>
using namespace kestrel;
struct Commander final : node::Application {
  const char* name(StreamId stream) const { return host->vehicle().streams[stream].name.c_str(); }
  void on_start(node::Host& given) override { (host = &given)->set_timer(std::chrono::milliseconds(5)); }
  void on_timer() override {
    host->submit(host->stream("torque"), std::bit_cast<can::Bytes>(n));
    if (n == 76) host->replay({0, 100});
    host->set_timer(std::chrono::milliseconds(5 * ++n));
  }
  void on_deliver(node::Position, const node::Entry& one) override {
    std::printf("stream %s\n", name(one.stream));
  }
  void on_fetched(node::Position, const node::Entry& one) override {
    std::printf("fetched %s\n", one.is_view() ? "view" : name(one.stream));
  }
  void on_command(StreamId stream, node::Position position, node::Fate fate) override {
    using enum node::Fate;
    const char* word = fate == written ? "written" : fate == dropped ? "dropped" : "uncertain";
    std::printf("command %s %lu %s\n", name(stream), position, word);
  }
  void on_gap(StreamId stream, std::uint32_t count) override {
    std::printf("gap %s %u\n", name(stream), count);
  }
  node::Host* host = nullptr;
  std::uint64_t n = 1;
};
int main() { return run<Commander>(); }
"""
IN_C = r"""#include <kestrel.h>
#include <stdio.h>
int main(void) {
  struct kestrel_event event;
  int64_t n = 1;
  if (kestrel_start(NULL) != KESTREL_OK || kestrel_get_vehicle()->stream_count != 2) return 2;
  for (int result; (result = kestrel_receive(&event, 5000000 * n)) != KESTREL_ENDED;) {
    if (result == KESTREL_TIMEOUT) {
      kestrel_submit(kestrel_find_stream("torque"), &n, 8);
      if (n++ == 76) kestrel_replay(0, 100);
      continue;
    }
    const char* name = event.stream < 0 ? "view" : kestrel_get_vehicle()->streams[event.stream].name;
    const char* fate = event.fate == KESTREL_FATE_WRITTEN ? "written"
                       : event.fate == KESTREL_FATE_DROPPED ? "dropped" : "uncertain";
    if (event.kind == KESTREL_EVENT_MESSAGE) printf("stream %s\n", name);
    if (event.kind == KESTREL_EVENT_FETCHED_MESSAGE || event.kind == KESTREL_EVENT_FETCHED_VIEW)
      printf("fetched %s\n", name);
    if (event.kind == KESTREL_EVENT_COMMAND) printf("command %s %lu %s\n", name, event.position, fate);
    if (event.kind == KESTREL_EVENT_GAP) printf("gap %s %ld\n", name, event.number);
  }
  return kestrel_finish();
}
"""
BOTH = f"{SPEED}period_ms = 10, offset_ms = 8.4}}, {{{TORQUE}period_ms = 5"
PULSES = SPEED.replace("bytes = 8", "bytes = 0")
STOCK = 'hardware = {adapter = "stock", reaction_us = 500}' + NODES.replace("control = 10", "control = 80")


def cut(node, at_ms, **more):
    return fault("link_down", node, at_ms, segment="wheels", **more)


def babble(node, at_ms, **more):
    return fault("babble", node, at_ms, **more) + ", own_frames = true"


@pytest.fixture
def told(kestrel, binary, environment, history_of, tmp_path):
    """Flies a commander on that node. Gives the words of its lines by their first, and the history."""

    def run(language, node, *faults):
        program = tmp_path / "commander"
        if language == "python":
            program.write_text(f"#!{sys.executable}{IN_PYTHON}")
            program.chmod(0o755)
        elif language == "c":
            (tmp_path / "commander.c").write_text(IN_C)
            compile_c(binary, tmp_path / "commander.c", program)
        else:
            (tmp_path / "commander.cpp").write_text(IN_CPP)
            command = ["c++", "-std=c++20", "commander.cpp", "-o", program, *flags_for(binary)]
            subprocess.run(command, cwd=tmp_path, check=True)
        nodes = NODES.replace(f'{{name = "{node}"', f'{{program = ["./commander"], name = "{node}"')
        (tmp_path / "vehicle.toml").write_text(f"{nodes}stream = [{{{BOTH.replace('fc-a', node)}}}]\n")
        files = tmp_path / "vehicle.toml", scenario(tmp_path, *faults, duration_s=0.45)
        kestrel("run", *files, "--out", tmp_path / "run", env=environment)
        lines = {"stream": [], "fetched": [], "command": [], "gap": []}
        for line in re.findall(r"out: (.*)", (tmp_path / f"run/logs/{node}.log").read_text()):
            lines[line.split()[0]].append(line.split()[1:])
        return lines, history_of(tmp_path / "run")

    return run


@pytest.mark.parametrize(
    "language, node", [("python", "fc-a"), ("c", "fc-a"), ("c++", "fc-a"), ("python", "gw-b")]
)
def test_a_program_is_told_each_fate_and_gap_and_sees_no_report(told, language, node):
    dead = 'kind = "bus_down", segment = "wheels", at_ms = 100, for_ms = 150'
    lines, history = told(
        language, node, fault("crash", "gw-a", 33.5, restart_after_ms=5), cut("gw-b", 75, for_ms=4), dead
    )
    commands = delivered(history, "torque")
    assert [words[:2] for words in lines["command"]] == [["torque", str(one["pos"])] for one in commands]
    got = data(frames(history, "201", "wheel"))
    times = {(words[2], got.count(one["data"])) for words, one in zip(lines["command"], commands)}
    assert times == {("written", 1), ("dropped", 0), ("uncertain", 1)}
    assert lines["gap"] == [["speed", "1"]]
    assert len(frames(history, "181")) == len(delivered(history, "speed")) + 1
    assert {name for name, in lines["stream"]} == {"speed", "torque"}
    assert {name for name, in lines["fetched"]} == {"speed", "torque", "view"}


def test_a_sender_is_told_when_no_gateway_is_left(told):
    lines, history = told("python", "fc-a", fault("crash", "gw-b", 50), fault("crash", "gw-a", 101))
    words = [fate for *_, fate in lines["command"]]
    assert len(words) == len(delivered(history, "torque"))
    assert re.fullmatch("w{19,20}u+d{60,}", "".join(word[0] for word in words))


def test_a_sender_that_is_excluded_gets_one_fate_for_each_command_that_it_has_delivered(told):
    lines, history = told("python", "fc-a", fault("link_down", "fc-a", 103, for_ms=50))
    assert [int(words[1]) for words in lines["command"]] == [
        one["pos"] for one in delivered(history, "torque", "fc-a")
    ]
    assert {fate for *_, fate in lines["command"]} == {"written", "uncertain"}


@pytest.mark.parametrize("stream", [TORQUE, STEPS], ids=["torque", "steps"])
@pytest.mark.parametrize("timeout_ms", [2, 100])
def test_one_crash_loses_and_doubles_no_command_whatever_their_timeout(fly, stream, timeout_ms):
    nodes = NODES.replace("gateways =", f"command_timeout_ms = {timeout_ms}, gateways =")
    told = set()
    for step in range(12):
        crash = fault("crash", "gw-a", 100 + step / 4) + ", mid_frame = true" * (step % 2)
        history = fly(stream + "period_ms = 2, burst = 2", crash, duration_s=0.2, nodes=nodes)
        assert data(frames(history, "201", "wheel")) == data(delivered(history, "torque"))
        told |= set(fates(history))
    assert told == {"written", "uncertain"}


def test_a_removal_that_outlasts_the_timeout_loses_no_command(fly):
    nodes = STOCK.replace("gateways =", "command_timeout_ms = 5, gateways =")
    history = fly(TORQUE + "period_ms = 20", fault("crash", "gw-a", 400), duration_s=1, nodes=nodes)
    assert data(frames(history, "201", "wheel")) == data(delivered(history, "torque"))
    assert max(a["t"] - b["t"] for a, b in zip(frames(history, "201"), delivered(history, "torque"))) > 10_000


def test_with_drop_a_crash_may_cost_a_command_and_says_so(fly):
    lost = 0
    for step in range(10):
        history = fly(ONCE + "period_ms = 2", fault("crash", "gw-a", 100 + step / 4), duration_s=0.2)
        assert_once_unless_uncertain(history, most=1)
        lost += 100 - len(set_points(history))
    assert 0 < lost <= 30


def test_a_command_that_a_device_kept_before_its_abort_is_not_told_to_be_dropped(fly):
    nodes = NODES.replace('["gw-a", "gw-b"]', '["gw-a"]')
    error = 'kind = "flip", segment = "wheels", bit = -1, seen_by = ["gw-a"], at_ms = 50'
    stream = TORQUE + "period_ms = 900, offset_ms = 50"
    (first, _) = frames(fly(stream, error, duration_s=0.3, nodes=nodes), "201", "wheel")
    history = fly(stream, error, cut("gw-a", first["t"] / 1000 + 0.03), duration_s=0.3, nodes=nodes)
    assert [line["sent_by"] for line in frames(history, "201", "wheel")] == [[]]
    assert fates(history) == ["uncertain"]


@pytest.mark.parametrize("gateways", ['["gw-a", "gw-b"]', '["fc-c", "gw-b"]'], ids=["sensor", "computer"])
@pytest.mark.parametrize("streams", ["", f"}}, {{{SPEED}period_ms = 100"], ids=["talks", "mute"])
def test_a_gateway_that_babbles_for_good_is_relieved(fly, gateways, streams):
    nodes, taken = NODES.replace('["gw-a", "gw-b"]', gateways), 0
    for at in range(100, 130, 7):
        history = fly(
            f"{TORQUE}period_ms = 50{streams}",
            babble(json.loads(gateways)[0], at),
            duration_s=0.4,
            nodes=nodes,
        )
        assert set_points(history) == list(range(8))
        assert_all_crossed(history)
        taken += any("takes" in report for report in reports(history))
    assert taken


@pytest.mark.parametrize("side", ['["gw-a", "wheel"]', '["gw-b", "wheel"]', '["wheel"]'])
def test_splits_around_a_leave_double_no_command(fly, side):
    for at in range(92, 112, 2):
        splits = [
            f'kind = "split", segment = "wheels", side = {side}, at_ms = {at}, for_ms = 8',
            f'kind = "split", segment = "wheels", side = ["gw-b"], at_ms = {at + 5}, for_ms = 8',
        ]
        for count in 1, 2:
            history = fly(BOTH, *splits[:count], fault("leave", "gw-a", 100), duration_s=0.2)
            assert data(frames(history, "201")) == data(delivered(history, "torque"))
            assert fates(history).count("uncertain") <= 1


@pytest.mark.parametrize("stream", [SPEED, PULSES], ids=["distinct", "equal"])
def test_the_frames_of_a_babbling_device_are_counted_once(fly, stream):
    history = fly(stream + "period_ms = 10", babble("wheel", 100, for_ms=300), duration_s=0.5)
    assert in_gaps(history) == len(frames(history, "181")) - len(delivered(history, "speed")) > 2000


@pytest.mark.parametrize("period", [0.5, 2, 5])
def test_equal_frames_that_the_reader_has_missed_are_counted(fly, period):
    stream = f"{PULSES}period_ms = {period}, offset_ms = 0.2"
    history = fly(stream, cut("gw-a", 100, for_ms=2), fault("crash", "gw-b", 400), duration_s=0.5)
    assert in_gaps(history) == len(frames(history, "181")) - len(delivered(history, "speed")) > 0


@pytest.mark.parametrize("period", [0.25, 0.5, 1.25])
def test_equal_frames_that_outpace_their_deliveries_make_no_gap(fly, period):
    history = fly(
        f"{PULSES}period_ms = {period}", duration_s=2, nodes=NODES.replace("control = 10", "control = 100")
    )
    assert {report["kind"] for report in reports(history)} <= {"audit", "backlog"}
    assert not any("via" in line for line in history)
    assert_all_crossed(history)


def test_a_frame_that_no_later_reading_places_is_told(fly):
    faults = cut("gw-a", 95, for_ms=6), cut("gw-b", 101, for_ms=6), fault("crash", "wheel", 107)
    history = fly(SPEED + "period_ms = 4, offset_ms = 2", *faults, duration_s=0.4)
    assert in_gaps(history) == len(frames(history, "181")) - len(delivered(history, "speed")) == 1


def test_the_analysis_counts_the_wait_for_a_licence(kestrel, fly, tmp_path):
    bounds = {}
    for repeat in "true", "false":
        fly(f"{TORQUE}period_ms = 7, jitter_ms = 3, repeat = {repeat}", duration_s=2)
        printed = kestrel("analyze", tmp_path / "vehicle.toml", "--faults", "crashes", "--json").stdout
        bound = json.loads(printed)["streams"][0]
        (seen,) = summary_of(tmp_path / "run")["crossings"]
        assert (
            seen["written"] == seen["offered"]
            and seen["worst_us"] <= bound["gateway_us"] + bound["segment_us"]
        )
        bounds[repeat] = seen["worst_us"], bound["segment_us"]
    assert bounds["true"][0] < 200 and bounds["false"][0] > bounds["false"][1]


def test_reports_in_an_urgent_class_make_commands_prompt(fly, tmp_path):
    nodes = NODES.replace("control = 10", "urgent = 4, control = 10")
    worst = []
    for key in "", 'report_class = "urgent", ':
        fly(TORQUE + "period_ms = 10", duration_s=0.3, nodes=nodes.replace("gateways =", key + "gateways ="))
        worst.append(summary_of(tmp_path / "run")["crossings"][0]["worst_us"])
    assert worst[1] < 1000 < worst[0]


def test_a_run_of_0_7_0_is_checked_and_resumed_with_more_streams(kestrel, history_of, tmp_path):
    stored = Path(__file__).with_name("old_commands")
    run, vehicle = shutil.copytree(stored / "run", tmp_path / "run"), tmp_path / "vehicle.toml"
    checked = json.loads(kestrel("check", run, "--json").stdout)
    assert checked["promises"] == summary_of(run)["promises"]
    (tmp_path / "history.jsonl").write_text(kestrel("history", run).stdout)
    kestrel("check", "--history", tmp_path / "history.jsonl", "--vehicle", stored / "vehicle.toml")

    log, text = kestrel("log", run).stdout, (stored / "vehicle.toml").read_text()
    for name in "first", "second":
        added = (
            f'stream = [\n{{name = "{name}", sender = "fc", class = "control", bytes = 8, period_ms = 20}},'
        )
        vehicle.write_text(text := text.replace("stream = [", added))
        kestrel("run", vehicle, "--duration", 0.1, "--in-process", "--resume", "--out", run)
        assert kestrel("log", run).stdout.startswith(log)
        log = kestrel("log", run).stdout
    kestrel("check", run)
    (torque,) = [one for one in summary_of(run)["crossings"] if one["name"] == "torque"]
    assert torque["written"] >= 16 and torque["dropped"] == 0
    assert {len(line["data"]) for line in delivered(history_of(run), "added", "fc")} == {2}
    kestrel("replay", run, "--out", tmp_path / "again")


def test_a_long_hand_over_keeps_every_reading(fly):
    stream = SPEED + "period_ms = 0.4, min_gap_ms = 0.2"
    history = fly(
        stream, cut("gw-a", 100), duration_s=0.3, nodes=NODES.replace("control = 10", "control = 100")
    )
    taken_at = next(line["t"] for line in history if line["ev"] == "submit" and "via" in line)
    assert sum(100_000 < line["t"] < taken_at for line in frames(history, "181")) > 32
    assert_all_crossed(history)


def test_a_command_is_not_dropped_if_the_link_fails_just_before_its_acknowledgement(fly):
    nodes, stream = NODES.replace('["gw-a", "gw-b"]', '["gw-a"]'), TORQUE + "period_ms = 900, offset_ms = 50"
    (written,) = frames(fly(stream, duration_s=0.1, nodes=nodes), "201")
    kept = 0
    for bits in range(7, 14):
        history = fly(stream, cut("gw-a", (written["t"] - bits) / 1000), duration_s=0.2, nodes=nodes)
        kept += any(not line["sent_by"] for line in frames(history, "201", "wheel"))
        assert fates(history) != ["dropped"] or not frames(history, "201", "wheel")
    assert kept


@pytest.mark.parametrize(
    "failure", [fault("crash", "gw-a", 100), cut("gw-a", 100)], ids=["crash", "link_down"]
)
def test_the_standby_does_both_jobs_within_two_removal_times(fly, failure):
    history = fly(BOTH, failure, duration_s=0.2)
    assert next(line["t"] for line in frames(history, "201") if line["sent_by"] == ["gw-b"]) < 140_000
    assert next(line["t"] for line in delivered(history, "speed") if "via" in line) < 140_000


def test_fates_that_change_faster_than_reports_go_still_all_come(fly):
    nodes = NODES.replace('gateways = ["gw-a", "gw-b"]', 'command_timeout_ms = 5, gateways = ["gw-a"]')
    flaps = (
        'kind = "bus_down", segment = "wheels", stuck = "dominant", at_ms = 20, for_ms = 18, every_ms = 40'
    )
    history = fly(TORQUE + "period_ms = 10, repeat = true", flaps, duration_s=3, nodes=nodes)
    told = [line for line in history if line.get("node") == "fc-b" and "report" in line]
    for command in delivered(history, "torque"):
        assert (
            next(one["t"] for one in told if one["report"]["through"] >= command["pos"])
            < command["t"] + 300_000
        )

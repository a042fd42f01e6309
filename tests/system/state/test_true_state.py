"""A replica that is in step has the program's true state, or the program is told why it cannot."""

import re
import subprocess

import pytest
from c_programs import compile_c, flags_for
from runs import json_lines, summary_of
from sketches import fault, stream, tables, write_scenario, write_vehicle

COMPUTERS = ["c0", "c1", "c2"]
STATE = {"name": "obc", "replicas": COMPUTERS, "bytes": 200, "inputs": ["command"], "class": "slow"}
COUNTER = """
class State:
    def __init__(self):
        self.count = 0

    def apply(self, message):
        self.count += 1
"""
PYTHON = """#!/usr/bin/python3
import collections, dataclasses, kestrel
{}
class Computer(kestrel.Replicated):
    def on_in_step(self, position):
        print("in step", position, self.state.count)

kestrel.run(Computer("obc", State))
"""
CPP = """
#include <cstdio>
#include <kestrel.hpp>
#include <optional>
#include <variant>
using namespace kestrel::node;
struct State {
  void apply(Position, const Entry&) { ++count; }
  std::uint8_t count = 0;
  %s
};
struct Computer : kestrel::Replicated<State> {
  Computer() : Replicated("obc") {}
  void on_start(Host& given) override { host = &given; }
  Host* host = nullptr;
  %s
};
int main() { return kestrel::run<Computer>(); }
"""


@pytest.fixture
def fly(kestrel, tmp_path, environment):
    def run(*options, programs=COMPUTERS, states=(STATE,), faults=(), seconds=1.5, status=0):
        path = write_vehicle(tmp_path, COMPUTERS, ["radio"], stream("command", "radio", 10))
        text = path.read_text() + tables("state", states)
        for node in programs:
            text = text.replace(f'name = "{node}"\n', f'name = "{node}"\nprogram = ["./program"]\n')
        path.write_text(text)
        files = path, write_scenario(tmp_path, seconds, *faults)
        return kestrel("run", *files, "--out", tmp_path / "run", *options, env=environment, status=status)

    return run


def write_python(folder, state):
    (folder / "program").write_text(PYTHON.format(state))
    (folder / "program").chmod(0o755)


def compile_cpp(binary, folder, state="", computer="", *options):
    (folder / "program.cpp").write_text(CPP % (state, computer))
    command = ["c++", "-std=c++20", *options, "program.cpp", "-o", "program", *flags_for(binary)]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def failures(folder):
    return " ".join(failure["text"] for failure in summary_of(folder / "run")["program_failures"])


def assert_counts_the_log(kestrel, folder):
    log = json_lines(kestrel("log", folder / "run").stdout)
    told = re.findall(r"in step (\d+) (\d+)", (folder / "run/logs/c0.log").read_text())
    position, count = map(int, told[-1])
    assert 100 < count == sum(line.get("stream") == "command" and line["pos"] <= position for line in log)


@pytest.mark.parametrize("first, second", [(COMPUTERS, []), ([], COMPUTERS), (COMPUTERS, ["c1"])])
def test_a_resume_cannot_pass_a_state_between_programs_and_stand_ins(kestrel, fly, tmp_path, first, second):
    write_python(tmp_path, COUNTER)
    fly(programs=first)
    assert "stand-in" in fly("--resume", programs=second, status=2).stderr
    if first:
        fly("--resume", seconds=0.5)
    else:
        write_python(tmp_path, COUNTER + "kestrel.Replicated.machine = lambda self, name: self")
        fly("--resume", states=[STATE | {"name": "real"}], seconds=0.5)
    assert_counts_the_log(kestrel, tmp_path)


def test_a_state_cannot_have_both_programs_and_stand_ins(kestrel, fly, tmp_path):
    write_python(tmp_path, COUNTER)
    words = "c1 keeps the state obc in a program, and c0 has none"
    assert words in fly(programs=["c1", "c2"], status=2).stderr
    assert words in kestrel("campaign", tmp_path / "vehicle.toml", "--out", tmp_path / "c", status=2).stderr


def test_a_program_does_not_load_a_stand_ins_image_whatever_the_file_says(binary, fly, tmp_path):
    """As on a flatsat, whose files do not name the programs."""
    stand_in = "bool is_stand_in() const override { return true; }"
    assert compile_cpp(binary, tmp_path, "", stand_in).stderr == ""
    fly()
    assert compile_cpp(binary, tmp_path).stderr == ""
    fly("--resume", seconds=0.5, status=1)
    assert "a program and a stand-in cannot share a checkpoint" in failures(tmp_path)


@pytest.mark.parametrize(
    "state",
    [
        COUNTER + "        self.load = 12.5",
        COUNTER + "        self.save = self.count % 2",
        COUNTER + "    def load(self, entry):\n        pass",
        COUNTER + "    LIMITS = {'most': [3]}",
        COUNTER + "        self.COST[message.data[0]]\n    COST = collections.defaultdict(int, {1: 5})",
        COUNTER.replace("self.count = 0", "self.count = self.new = 0") + "        vars(self).pop('new', 0)",
        COUNTER.replace("def __init__(self):\n        self.", ""),
        """
@dataclasses.dataclass(frozen=True)
class State:
    cell: list = dataclasses.field(default_factory=lambda: [0])
    count = property(lambda self: self.cell[0])

    def apply(self, message):
        self.cell[0] += 1
""",
    ],
    ids=["load", "save", "method", "constant", "table", "deleted", "default", "frozen"],
)
def test_a_plain_python_state_comes_back_whole(kestrel, fly, tmp_path, state):
    write_python(tmp_path, state)
    fly(faults=[fault("power_cycle", 1300, for_ms=20)], seconds=1.7)
    assert_counts_the_log(kestrel, tmp_path)


SAVES = COUNTER + "    def save(self):\n        return b'%d' % self.count\n"


@pytest.mark.parametrize(
    "state, words",
    [
        (COUNTER + "        self.seen[0] = self.count\n    seen = {}", "State.seen has changed"),
        (COUNTER + "        self.seen.append(1)\n    seen = collections.deque()", "State.seen has changed"),
        (
            COUNTER + "        self.n[0] += 1\n    n = collections.defaultdict(lambda: 0)",
            "State.n has changed",
        ),
        (COUNTER + "        self.Inner.n += 1\n    class Inner:\n        n = 0", "State.Inner has changed"),
        (COUNTER + "        State.total = self.count", "State.total has changed"),
        (COUNTER.replace("State", "State(collections.deque)"), "derives from a built-in type"),
        (SAVES, "needs load(image) too"),
        (SAVES + "    @classmethod\n    def load(cls, image):\n        return cls()", "cannot be restored"),
    ],
    ids=["dict", "deque", "lambda", "nested", "assigned", "derived", "no-load", "idle-load"],
)
def test_a_python_state_that_would_not_come_back_fails_without_a_fault(fly, tmp_path, state, words):
    write_python(tmp_path, state)
    fly(status=1)
    assert words in failures(tmp_path)


def test_a_python_state_that_gains_an_attribute_does_not_come_into_step(kestrel, fly, tmp_path):
    write_python(tmp_path, COUNTER)
    fly()
    write_python(tmp_path, COUNTER.replace("self.count = 0", "self.count = self.peak = 0"))
    fly("--resume", seconds=0.5, status=1)
    assert "needs a new name for a new layout: its checkpoint has no peak" in failures(tmp_path)


def test_a_load_that_forgets_a_member_fails_without_a_fault(binary, fly, tmp_path):
    members = """std::size_t save(std::span<std::uint8_t> image) const { image[0] = count; return 1; }
                 bool load(kestrel::ByteSpan) { return true; }"""
    assert compile_cpp(binary, tmp_path, members).stderr == ""
    fly(status=1)
    assert "cannot be restored" in failures(tmp_path)

    (tmp_path / "program.c").write_text(
        """#include <kestrel.h>
static uint8_t count;
static void apply(void* data, const struct kestrel_event* input) { (void)data, (void)input, ++count; }
static size_t save(const void* data, uint8_t* image, size_t room) {
  return (void)data, (void)room, *image = count, 1;
}
static bool load(void* data, const uint8_t* image, size_t size) {
  return (void)data, (void)image, size;
}
int main(void) {
  const struct kestrel_state state = {"obc", &count, 1, apply, save, load};
  return kestrel_start(NULL) != KESTREL_OK || kestrel_replicate(&state) < 0 || kestrel_finish();
}
"""
    )
    compile_c(binary, tmp_path / "program.c", tmp_path / "program")
    fly(status=1)
    assert "cannot be restored" in failures(tmp_path)


@pytest.mark.parametrize(
    "members, is_refused",
    [
        ("struct { std::optional<double> burn; } plan[2];", True),
        ("std::variant<char, long> mode;", True),
        ("std::string_view name;", True),
        ("bool on : 1; long double x; std::array<kestrel::Nanos, 8000> times; struct {} none;", False),
    ],
    ids=["optional", "variant", "pointer", "plain"],
)
def test_a_struct_whose_value_does_not_settle_its_bytes_does_not_compile(
    binary, tmp_path, members, is_refused
):
    errors = compile_cpp(binary, tmp_path, members, "", "-fsyntax-only").stderr
    assert "holds a pointer or a union" in errors if is_refused else "error" not in errors


def test_a_program_cannot_use_a_states_own_streams_even_once_it_is_removed(binary, fly, tmp_path):
    computer = """
  bool throws(auto call) try { return call(), false; } catch (const std::invalid_argument&) { return true; }
  void on_view(Position position, kestrel::NodeSet) override {
    for (kestrel::StreamId id = 0; const auto& stream : host->vehicle().streams) {
      const std::vector<std::uint8_t> data(stream.bytes);
      host->check(throws([&] { host->submit(id++, data); }), "a submit is taken");
      host->check(throws([&] { (void)host->stream(stream.name); }) != stream.is_declared(), "a name");
    }
    position == 0 || host->self() == 0 ? host->fetch_latest() : host->replay({0, position});
  }
  void on_fetched(Position, const Entry& entry) override {
    host->check(entry.is_view() || entry.stream == 0, "it is given a checkpoint");
  }
  void on_fetch_done() override { std::puts("fetched"); }"""
    assert compile_cpp(binary, tmp_path, "", computer).stderr == ""
    fly()
    assert fly("--resume", states=[], seconds=0.5).stdout.count("fetched") >= 3

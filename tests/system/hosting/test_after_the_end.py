"""What a C or C++ program asks of its host once the run has ended."""

import subprocess

import pytest
from c_programs import compile_c, flags_for
from runs import summary_of
from spread import Spread

VEHICLE = """
bound = {crashes = 0}
classes = {control = 10}
node = [
  {name = "fc", role = "computer"},
  {name = "one", program = ["./node"]},
  {name = "two", program = ["./node"]},
]
stream = [{name = "flow", sender = "fc", class = "control", bytes = 8, period_ms = 10}]
"""
PLANT = 'plant = {program = ["./node", "plant"], step_ms = 1, inputs = ["valve"], outputs = ["level"]}\n'
IN_C = """
#define _POSIX_C_SOURCE 200809L
#include <kestrel.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(void) {
  struct kestrel_event event;
  kestrel_start(NULL);
  const int self = kestrel_self();
  while (kestrel_receive(&event, KESTREL_FOREVER) == KESTREL_OK) continue;
  for (uint64_t position = 0; position < 1000; ++position) {
    const int total = position == 999 && getenv("BUG") != NULL ? self : 0;
    kestrel_check_state("total", position, &total, sizeof total);
  }
  if (getenv("ABRUPT") != NULL) _Exit(kestrel_finish());
  if (getenv("NO_BUS") != NULL) setenv("KESTREL_BUS", ".", 1);
  if (getenv("FORGETFUL") != NULL) unsetenv("KESTREL_BUS");
  if (getenv("NO_SOCKET") != NULL) setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0});
  return 0;
}
"""
IN_CPP = """
#include <cstdlib>
#include <kestrel.hpp>
using namespace kestrel::node;
const std::string_view kBug = std::getenv("BUG");
struct Counter : Application {
  Host* host;
  const kestrel::vehicle::Vehicle* vehicle;
  void on_start(Host& given) override { host = &given; vehicle = &given.vehicle(); }
  void on_deliver(Position, const Entry&) override { if (kBug == "throw") throw std::runtime_error("oops"); }
  ~Counter() override {
    const std::string& name = vehicle->nodes.at(host->self()).name;
    host->check(host->now() > std::chrono::milliseconds(200) && host->stream("flow") == 0, "it forgot");
    host->check(kBug != "assertion" || name == "one", "too few");
    host->check_state("name", 0, std::as_bytes(std::span(name).first(kBug == "state" ? 3 : 0)));
  }
};
struct Tank : Plant {
  PlantHost* host;
  void on_start(PlantHost& given) override { host = &given; }
  void on_step(kestrel::Nanos) override {}
  ~Tank() override { host->check(kBug != "plant" && host->vehicle().nodes.size() == 3, "it leaks"); }
};
int main(int count, char**) { return count > 1 ? kestrel::run<Tank>() : kestrel::run<Counter>(); }
"""


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    def run(vehicle, *options, status, **variables):
        (tmp_path / "vehicle.toml").write_text(vehicle)
        options = *options, "--duration", 0.3, "--out", tmp_path / "run"
        kestrel("run", tmp_path / "vehicle.toml", *options, env=environment | variables, status=status)
        return [failure["error"] for failure in summary_of(tmp_path / "run")["program_failures"]]

    return run


@pytest.mark.parametrize("transport", ["shared", "socket", "tcp"])
def test_a_c_programs_last_states_are_compared(binary, fly, tmp_path, transport):
    (tmp_path / "node.c").write_text(IN_C)
    compile_c(binary, tmp_path / "node.c", tmp_path / "node")
    assert fly(VEHICLE, "--transport", transport, status=0) == []
    (error,) = fly(VEHICLE, "--transport", transport, status=1, BUG="state")
    assert '"total" at position 999 is not the same' in error


@pytest.mark.parametrize(
    "way, words",
    [
        ("ABRUPT", "is not the same"),
        ("NO_BUS", "is not the same"),
        ("FORGETFUL", "is not the same"),
        ("NO_SOCKET", "were not compared"),
    ],
)
def test_last_states_are_never_dropped_in_silence(binary, fly, tmp_path, way, words):
    (tmp_path / "node.c").write_text(IN_C)
    compile_c(binary, tmp_path / "node.c", tmp_path / "node")
    assert words in fly(VEHICLE, status=1, BUG="state", **{way: "1"})[0]


@pytest.fixture
def cpp_program(binary, tmp_path):
    (tmp_path / "node.cpp").write_text(IN_CPP)
    subprocess.run(
        ["c++", "-std=c++20", tmp_path / "node.cpp", "-o", tmp_path / "node", *flags_for(binary)], check=True
    )
    return tmp_path / "node"


def test_a_cpp_program_may_use_its_host_in_its_destructor(cpp_program, fly):
    assert fly(VEHICLE + PLANT, status=0, BUG="") == []
    for bug, words in ("assertion", "too few"), ("state", "is not the same"), ("plant", "it leaks"):
        (error,) = fly(VEHICLE + PLANT, status=1, BUG=bug)
        assert words in error


def test_a_cpp_program_that_fails_does_not_wait_for_the_end(binary, cpp_program, environment, tmp_path):
    (tmp_path / "vehicle.toml").write_text(VEHICLE)
    with Spread(binary, tmp_path, environment | {"BUG": ""}) as spread:
        run, _ = spread.bus(tmp_path / "vehicle.toml", "--wait", 3600)
        spread.start("node", run.folder, "fc", "two")
        by_hand = {"BUG": "throw", "KESTREL_BUS": str(run.folder), "KESTREL_NODE": "one"}
        result = subprocess.run(cpp_program, env=environment | by_hand, capture_output=True, timeout=60)
    assert result.returncode == 2 and b"oops" in result.stderr

"""One seed gives one history, even if a program orders things by their addresses."""

import re
import subprocess
import sys

import pytest
from c_programs import flags_for
from fmus import PYTHONFMU, needs_fmi
from sketches import crash, write_scenario

# Each prints where things lie, from a place of each kind, and again after its node has been busy.
NATIVE_PLACES = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static int global;
static void show(void) {
  int local;
  printf("at %p %p %p", (void*)&global, (void*)&local, (void*)stdout);
  for (size_t size = 8; size < 400000; size += size / 2) printf(" %p", malloc(size));
  printf("\n");
}
"""
PYTHON_PLACES = """
class Thing:
    def show(self):
        pass
def show(kept=[]):
    kept += [Thing(), object(), lambda: 0, Thing().show]
    for number in range(300):
        getattr(kept[0], f"on_{number:04}", None)
    print("at", *map(id, kept), *map(hash, {Thing() for _ in range(50)}))
"""
MADE_WHILE_LOADING = """
import dataclasses, json
print("at", *map(id, [Thing() for _ in range(50)]))
"""
NODES = {
    "c": """#include <kestrel.h>
        int main(void) {
          kestrel_start(NULL);
          for (int step = 1; kestrel_sleep_until(step * 40000000L) == KESTREL_OK; ++step) {
            show();
            for (int i = 0; i < step * 9; ++i) kestrel_check_state("state", (uint64_t)i, "", 0);
          }
          return kestrel_finish();
        }""",
    "c++": """#include <kestrel.hpp>
        struct Node : kestrel::node::Application {
          void on_start(kestrel::node::Host&) override { show(); }
          void on_deliver(kestrel::node::Position at, const kestrel::node::Entry&) override {
            if (at % 16 == 0) show();
          }
        };
        int main() { return kestrel::run<Node>(); }""",
    "python": """class Node(kestrel.Application):
    def on_deliver(self, message):
        if message.position % 16 == 0:
            show()
kestrel.run(Node())""",
}
PLANTS = {
    "c": """#include <kestrel.h>
        int main(void) {
          int64_t span;
          kestrel_plant_start();
          while (kestrel_plant_step(&span) == KESTREL_OK) show();
          return kestrel_finish();
        }""",
    "c++": """#include <kestrel.hpp>
        struct Plant : kestrel::node::Plant {
          void on_start(kestrel::node::PlantHost&) override {}
          void on_step(kestrel::Nanos) override { show(); }
        };
        int main() { return kestrel::run<Plant>(); }""",
    "python": """class Plant(kestrel.Plant):
    def on_step(self, span_ns):
        show()
kestrel.run(Plant())""",
}
FMU = f"""from pythonfmu import Fmi2Slave, Real
{PYTHON_PLACES}
class Model(Fmi2Slave):
    def __init__(self, **options):
        super().__init__(**options)
        self.level = 0.0
        self.register_variable(Real("level"))
    def do_step(self, time, span):
        show()
        return True
"""
# None of these may matter.
MANNERS = [
    ("run", [], {}),
    ("a-run-whose-folder-has-a-much-longer-name" * 2, ["--realtime"], {"ONE_MORE": "variable" * 9}),
    ("third-run", ["--transport", "socket"], {"A": "1", "B": "22"}),
]


def build(binary, language, source, program):
    if language == "python":
        (program.parent / "places.py").write_text(
            PYTHON_PLACES + MADE_WHILE_LOADING
        )  # which only the first run compiles
        program.write_text(f"#!{sys.executable}\nimport kestrel\nfrom places import show\n{source}")
        program.chmod(0o755)
    else:
        compiler = ["cc", "-xc"] if language == "c" else ["c++", "-std=c++20", "-xc++"]
        command = [*compiler, "-", "-o", program, *flags_for(binary)]
        subprocess.run(command, input=NATIVE_PLACES + source, text=True, check=True)


@pytest.fixture
def places(kestrel, environment, tmp_path):
    """places(TEXT, MANNER) gives what each program of that vehicle has shown."""
    scenario = write_scenario(tmp_path, 0.2, crash("fc-b", 70, restart_after_ms=20))
    plain = {name: value for name, value in environment.items() if name != "PYTHONDONTWRITEBYTECODE"}

    def run(text, out, options, variables):
        (tmp_path / "vehicle.toml").write_text(text)
        files = tmp_path / "vehicle.toml", scenario, "--out", tmp_path / out
        kestrel("run", *files, *options, env=plain | variables)
        logs = (tmp_path / out / "logs").glob("*.log")
        return {log.stem: re.findall(r"out: at (.*)", log.read_text()) for log in logs}

    return run


@pytest.mark.parametrize("language", NODES)
def test_addresses_depend_on_the_node_and_on_nothing_around_it(binary, six, places, tmp_path, language):
    build(binary, language, NODES[language], tmp_path / "node")
    build(binary, language, PLANTS[language], tmp_path / "plant")
    text = re.sub(r'name = "fc-[ab]"\n', r'\g<0>program = ["./node"]\n', six.read_text())
    text += '[plant]\nprogram = ["./plant"]\nstep_ms = 50\n'
    first, *others = (places(text, *manner) for manner in MANNERS)
    assert all(len(first[name]) > 2 for name in ("fc-a", "fc-b", "plant"))
    assert others == [first, first]
    # The program's own image is the one place that its nodes share.
    pairs = zip(first["fc-a"][0].split()[1:4], first["fc-b"][0].split()[1:4], strict=True)
    assert all(one != other for one, other in pairs)


@needs_fmi
def test_an_fmus_addresses_are_the_same_in_each_run(six, places, tmp_path):
    (tmp_path / "model.py").write_text(FMU)
    subprocess.run([PYTHONFMU, "build", "-f", "model.py"], cwd=tmp_path, check=True)
    text = six.read_text() + '[plant]\nfmu = "Model.fmu"\nstep_ms = 50\noutputs = ["level"]\n'
    first, *others = (places(text, out, options, {}) for out, options, _ in MANNERS)
    assert len(first["plant"]) > 2 and others == [first, first]


def test_a_program_may_bring_its_own_allocator(binary, six, places, tmp_path):
    command = ["c++", "-std=c++20", "-fsanitize=address", "-xc++", "-", "-o", tmp_path / "node"]
    subprocess.run([*command, *flags_for(binary)], input=NATIVE_PLACES + NODES["c++"], text=True, check=True)
    text = six.read_text().replace('name = "fc-a"\n', 'name = "fc-a"\nprogram = ["./node"]\n')
    assert places(text, "run", [], {"ASAN_OPTIONS": "detect_leaks=0"})["fc-a"]

"""The programs of docs/state.md, and what is said to one that is wrong."""

import re
import shutil
import subprocess

import pytest
from c_programs import compile_c, flags_for
from runs import json_lines, summary_of
from sketches import stream, tables


def blocks(root, language):
    return re.findall(rf"```{language}\n(.*?)```", (root / "docs/state.md").read_text(), re.S)


@pytest.fixture
def example(root, tmp_path):
    shutil.copytree(root / "examples/state", tmp_path, dirs_exist_ok=True)
    return tmp_path


@pytest.fixture
def fly(kestrel, example, environment):
    def run(status=0):
        files = example / "vehicle.toml", example / "faults.toml"
        kestrel("run", *files, "--out", example / "run", env=environment, status=status)
        return summary_of(example / "run")

    return run


def edit(file, old, new):
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))


@pytest.mark.parametrize("language", ["example", "python", "cpp", "c"])
def test_each_language_has_the_totals_of_the_log(kestrel, root, binary, example, fly, language):
    source = example / f"source.{language}"
    if language != "example":
        source.write_text(blocks(root, language)[0])
    if language == "python":
        (example / "totals.py").write_text("#!/usr/bin/python3\n" + source.read_text())
    elif language == "c":
        compile_c(binary, source, example / "totals.py")
    elif language == "cpp":
        subprocess.run(
            ["c++", "-std=c++20", source, "-o", example / "totals.py", *flags_for(binary)], check=True
        )
    (state,) = fly()["states"]

    assert (state["joins_judged"], state["rebuilds"], state["in_step"]) == (1, 1, ["fc-a", "fc-b", "fc-c"])
    log = json_lines(kestrel("log", example / "run").stdout)
    for node, lives in {"fc-a": 2, "fc-b": 3, "fc-c": 2}.items():
        told = re.findall(
            r"at (\d+): (\d+) commands, with a sum of (\d+)", (example / f"run/logs/{node}.log").read_text()
        )
        assert len(told) >= (lives if language in ("example", "python") else 1)
        for position, commands, total in (map(int, line) for line in told):
            data = [
                line["data"]
                for line in log
                if line.get("stream") == "radio.command" and line["pos"] <= position
            ]
            assert (commands, total) == (len(data), sum(int(one[:2], 16) for one in data))
        assert commands > 100


@pytest.mark.parametrize(
    "file, old, new, words",
    [
        ("totals.py", "self.sum += ", "self.sum += id(self) + ", '"obc" at position'),
        (
            "totals.py",
            '"obc"',
            '"other"',
            "is a replica of the state obc, but its program does not keep that",
        ),
        (
            "totals.py",
            "self.sum = 0",
            "self.sum, self.a = 0, [[]] * 2",
            "a[1] is the same object as state.a[0]",
        ),
        ("totals.py", "self.sum = 0", "self.sum, self.a = 0, {1: bytearray()}", "state.a[1] is a bytearray"),
        ("vehicle.toml", "bytes = 64", "bytes = 8", "needs more than the `bytes` of its [[state]]"),
    ],
)
def test_a_programs_mistake_is_named(example, fly, file, old, new, words):
    edit(example / file, old, new)
    assert any(words in failure["text"] for failure in fly(status=1)["program_failures"])


def test_replicas_fly_on_while_their_state_is_too_large_and_then_take_a_joiner(kestrel, example, fly):
    swells = 'self.commands += 1\n        self.ballast = "x" * 99 * (self.commands < 50)'
    edit(example / "totals.py", "self.commands += 1", swells)
    edit(example / "totals.py", "self.sum = 0", 'self.sum, self.ballast = 0, ""')
    edit(example / "vehicle.toml", "bytes = 64", "bytes = 96\nevery_ms = 200")
    (example / "faults.toml").write_text(
        'duration_s = 4\nfault = [{kind = "crash", node = "fc-b", at_ms = 300, restart_after_ms = 10}]'
    )
    failures = fly(status=1)["program_failures"]
    assert {one["cause"] for one in failures} == {"assertion"}
    assert all("needs more than the `bytes`" in one["text"] for one in failures)
    joined = re.findall(r"(\d+) commands", (example / "run/logs/fc-b.log").read_text())
    assert len(joined) == 2 and int(joined[1]) >= 50
    assert '"crash"' not in kestrel("history", example / "run", "--node", "fc-a", "--event", "fault").stdout


def test_firmware_gets_no_tables_that_a_new_stream_would_renumber(kestrel, example):
    vehicle = example / "vehicle.toml"

    def names():
        return re.findall(
            r'"(\S+)"', kestrel("plan", vehicle, "--vehicle").stdout.partition("radio.command")[2]
        )

    before = [name for name in names() if "@" in name]
    stream = '[[stream]]\nname = "radio.mode"\nsender = "radio"\nclass = "bulk"\nbytes = 1\nperiod_ms = 500\n'
    vehicle.write_text(f"{vehicle.read_text()}\n{stream}")
    assert [name for name in names() if "@" in name or name == "radio.mode"] == [*before, "radio.mode"]
    edit(vehicle, 'after = "radio.command"\n', "")
    assert 'give this state after = "radio.mode"' in kestrel("plan", vehicle, "--vehicle", status=2).stderr


def test_a_program_sees_no_checkpoint_and_can_fetch_during_a_rebuild(example, fly):
    edit(
        example / "totals.py",
        "class Computer(kestrel.Replicated[Totals]):\n",
        """class Computer(kestrel.Replicated[Totals]):
    fetching = False

    def on_deliver(self, message):
        self.on_fetched(message)
        self.node.check(self.node.streams == [], "it is offered a state's streams")
        self.node.check(self.node.replay(0, 40) != self.fetching, "only one fetch may be under way")
        self.fetching = True

    def on_fetched(self, entry):
        self.node.check(getattr(entry, "stream", "radio.command") == "radio.command", "a checkpoint")

    def on_fetch_done(self):
        self.node.check(self.fetching, "it is told of a fetch that is not its own")
        self.fetching = False

""",
    )
    edit(example / "faults.toml", 'disk = "empty"\nnodes = ["fc-a"]\n', "")
    assert fly()["states"][0]["in_step"] == ["fc-a", "fc-b", "fc-c"]


def test_a_programs_long_replay_does_not_hold_up_the_rebuild(example, fly):
    edit(example / "faults.toml", 'disk = "empty"\nnodes = ["fc-a"]\n', "")
    edit(example / "vehicle.toml", "period_ms = 20", "period_ms = 0.5")
    alone = fly()["states"][0]["slowest_rebuild_us"]
    edit(
        example / "totals.py",
        "    def on_in_step",
        "    def on_view(self, view):\n        self.node.replay(0, view.position)\n\n"
        "    def on_fetch_done(self):\n        print('fetched')\n\n    def on_in_step",
    )
    assert 0 < fly()["states"][0]["slowest_rebuild_us"] < 1.5 * alone
    assert "life 2 out: fetched" in (example / "run/logs/fc-a.log").read_text()


def test_a_replay_that_is_under_way_gives_way_to_a_rebuild_and_then_goes_on(kestrel, example, fly):
    """The one replica has no disk. It is cut off during its replay, and must rebuild when it is back."""
    edit(example / "vehicle.toml", "period_ms = 20", "period_ms = 0.5")
    edit(
        example / "vehicle.toml",
        'replicas = ["fc-a", "fc-b", "fc-c"]',
        'replicas = ["panel"]\nevery_ms = 100',
    )
    edit(example / "vehicle.toml", 'program = ["./totals.py"]', "")
    with (example / "vehicle.toml").open("a") as file:
        file.write('\n[[node]]\nname = "panel"\nprogram = ["./totals.py"]\n')
    (example / "faults.toml").write_text(
        'duration_s = 4\nfault = [{kind = "link_down", node = "panel", at_ms = 2100, for_ms = 40}]'
    )
    edit(
        example / "totals.py",
        "    def on_in_step",
        """    positions = []

    def on_deliver(self, message):
        if message.position == 4000:
            self.node.replay(0, 4000)

    def on_fetched(self, entry):
        self.positions.append(entry.position)

    def on_provisional(self, position):
        self.node.check(False, "it is provisional")

    def on_fetch_done(self):
        print("fetched", self.positions)

    def on_in_step""",
    )
    assert fly()["states"][0]["rebuilds"] == 1
    *in_step, fetched = (example / "run/logs/panel.log").read_text().splitlines()
    log = json_lines(kestrel("log", example / "run", "--to-pos", 3999).stdout)
    assert len(in_step) == 2 and fetched.endswith(
        f"fetched {[line['pos'] for line in log if not line.get('stream', '').startswith('obc.')]}"
    )


def test_a_program_can_fetch_while_its_replica_waits_for_a_computer_that_is_gone(example, fly):
    edit(example / "vehicle.toml", '"fc-c"]', '"fc-c", "panel"]')
    with (example / "vehicle.toml").open("a") as file:
        file.write('\n[[node]]\nname = "panel"\nprogram = ["./totals.py"]\n')
    edit(example / "faults.toml", 'disk = "empty"\nnodes = ["fc-a"]\n', "")
    with (example / "faults.toml").open("a") as file:
        file.write('\n[[fault]]\nkind = "crash"\nnode = "fc-b"\nat_ms = 2800.5\n')
        file.write('\n[[fault]]\nkind = "disk_corrupt"\nnode = "fc-a"\nat_ms = 2699\n')  # so it is no witness
    edit(
        example / "totals.py",
        "    def on_in_step",
        "    def on_view(self, view):\n        self.node.fetch_latest()\n\n"
        "    def on_fetch_done(self):\n        print('fetched')\n\n    def on_in_step",
    )
    assert fly()["states"][0]["in_step"] == []
    assert "life 2 out: fetched" in (example / "run/logs/panel.log").read_text()


def test_a_programs_replay_does_not_outlast_its_replicas_patience(example, fly):
    edit(example / "vehicle.toml", "disk_retention_s = 5", "")
    edit(example / "vehicle.toml", '["fc-a", "fc-b", "fc-c"]', '["panel"]\npatience_ms = 1000')
    edit(example / "vehicle.toml", 'program = ["./totals.py"]', "")
    with (example / "vehicle.toml").open("a") as file:
        file.write('\n[[node]]\nname = "panel"\nprogram = ["./totals.py"]\n')
        file.write(tables("stream", [stream("radio.data", "radio", 0.5)]))
    (example / "faults.toml").write_text(
        'duration_s = 24\nfault = [{kind = "power_cycle", at_ms = 12100, for_ms = 50}, '
        '{kind = "crash", node = "fc-c", at_ms = 12150.5}, '
        '{kind = "disk_corrupt", node = "fc-a", at_ms = 12099}]'
    )
    alone = fly()["states"][0]["slowest_rebuild_us"]
    edit(
        example / "totals.py",
        "    def on_in_step",
        "    def on_view(self, view):\n        self.node.replay(0, view.position)\n\n"
        "    def on_fetch_done(self):\n        print('fetched')\n\n    def on_in_step",
    )
    assert 0 < fly()["states"][0]["slowest_rebuild_us"] < alone + 5e5
    assert "life 2 out: fetched" in (example / "run/logs/panel.log").read_text()


def test_it_compiles_for_a_cortex_m4_without_a_heap_or_exceptions(kestrel, root, example, monkeypatch):
    monkeypatch.syspath_prepend(root / "port")
    from measure import COMPILE, HEAP_OR_EXCEPTIONS

    program, firmware = blocks(root, "cpp")
    (example / "plan.hpp").write_text(kestrel("plan", example / "vehicle.toml").stdout)
    (example / "tables.hpp").write_text(kestrel("plan", example / "vehicle.toml", "--vehicle").stdout)
    headers = "firmware/runner.hpp", "protocol/core/computer.hpp", "plan.hpp", "tables.hpp"
    (example / "firmware.cpp").write_text(
        "".join(f'#include "{header}"\n' for header in headers)
        + "void operator delete(void*, std::size_t) noexcept { __builtin_trap(); }\n"
        + re.sub(r".*(printf|main|cinttypes|cstdio).*", "", program)
        + f"using namespace kestrel;\n{firmware}"
    )
    includes = "-I.", "-I", root / "src", "-I", root / "src/api"
    subprocess.run([*COMPILE, "-fno-lto", *includes, "-c", "firmware.cpp"], cwd=example, check=True)
    symbols = subprocess.check_output(["arm-none-eabi-nm", example / "firmware.o"], text=True)
    assert "Replicas10on_entries" in symbols
    assert not re.search(r" U \w*kestrel7vehicle", symbols)
    assert re.findall(HEAP_OR_EXCEPTIONS + "|__throw", symbols) == []


def test_replicas_come_into_step_although_a_computer_never_returns(example, fly):
    edit(example / "faults.toml", 'disk = "empty"\nnodes = ["fc-a"]\n', "")
    with (example / "faults.toml").open("a") as file:
        file.write('\n[[fault]]\nkind = "crash"\nnode = "fc-b"\nat_ms = 2800.5\n')
    assert fly()["states"][0]["in_step"] == ["fc-a", "fc-c"]

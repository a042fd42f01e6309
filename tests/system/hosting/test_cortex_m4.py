"""The protocol core on a Cortex-M4: no heap, no exceptions, and the same actions as in the simulator."""

import importlib
import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from inputs import NINE_WITH_LIFE_SIGNS
from known import known_breach
from running import HANG_S
from sketches import crash, fault, write_scenario


def measure(root, binary, vehicle, *nodes):
    path = vehicle if isinstance(vehicle, Path) else root / f"vehicles/{vehicle}.toml"
    command = [root / "port/measure.py", path, *nodes]
    result = subprocess.run(
        [sys.executable, *command, "--build", binary.parent], capture_output=True, text=True, timeout=HANG_S
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.fixture(scope="module")
def costs(root, binary):
    return measure(root, binary, "kestrel-9", "imu-a", "fc-a")


def test_kestrel_9_cross_compiles_and_acts_as_in_the_simulator(costs):
    for cost in costs.values():
        for step in ("urgent data", "other data", "life_sign", "beat"):
            assert cost["instructions_without_faults"][step]["calls"] > 20
        assert {"error", "vouch", "snapshot", "joining"} <= cost["instructions"].keys()
    assert 0 < costs["imu-a"]["processor_share"] < 1


@pytest.fixture(scope="module")
def long_costs(root, binary):
    return measure(root, binary, "long-messages", "imu", "radio", "fc-b")


def test_long_messages_need_no_heap_and_act_as_in_the_simulator(long_costs):
    assert all(cost["instructions"]["other submit"]["calls"] > 5 for cost in long_costs.values())


def test_a_sensor_with_long_messages_fits_33_kib(long_costs):
    assert long_costs["imu"]["ram_bytes"] < 33 * 1024


# Instructions, which the emulator counts exactly, under faults too. 7,000 fit 50 us at 168 MHz.
@pytest.mark.parametrize(
    "node, step",
    [
        ("fc-a", "urgent data"),
        ("fc-a", "urgent submit"),
        ("imu-a", "urgent submit"),
        ("imu-a", "other submit"),
    ],
)
def test_a_reply_takes_at_most_7000_instructions(costs, node, step):
    assert costs[node]["to_the_reply"][step]["most"] <= 7000


@pytest.mark.known_failure("one submit of this run takes about 7,500 instructions")
def test_a_computers_other_submits_take_at_most_7000_instructions_with_life_signs(root, binary):
    cost = measure(root, binary, NINE_WITH_LIFE_SIGNS, "fc-a")["fc-a"]
    most = cost["to_the_reply"]["other submit"]["most"]
    assert most < 8000
    with known_breach():
        assert most <= 7000


@pytest.mark.known_failure("one payload of this run needs a long search for a frame that is not fragile")
def test_a_computers_other_submits_take_at_most_7000_instructions_with_musters(costs):
    most = costs["fc-a"]["to_the_reply"]["other submit"]["most"]
    with known_breach():
        assert most <= 7000


def test_a_computers_other_submits_take_at_most_10500_instructions_with_musters(costs):
    assert costs["fc-a"]["to_the_reply"]["other submit"]["most"] < 10_500


def test_calls_act_as_in_the_simulator(root, binary, tmp_path):
    faults = fault("link_down", 5, node="sun-1", bus="b"), crash("power-1", 20), crash("thruster-3", 28.5)
    measured = measure(
        root, binary, "kestrel-9", "sun-1", "fc-a", "--faults", write_scenario(tmp_path, 0.05, *faults)
    )
    assert all(cost["instructions"]["call"]["calls"] >= 3 for cost in measured.values())
    assert measured["sun-1"]["to_the_reply"]["call"]["most"] <= 7000


@pytest.mark.parametrize(
    "node, step, most",
    [("imu-a", "beat", 7500), ("fc-a", "urgent data", 12_000), ("fc-a", "joining", 200_000)],
)
def test_the_longest_steps_do_not_grow_back(costs, node, step, most):
    assert costs[node]["instructions_without_faults"][step]["most"] < most


def test_the_longest_urgent_step_is_the_longest_of_its_four_kinds(costs):
    for cost in costs.values():
        longest = cost["longest_urgent_step"]
        kinds = ("urgent data", "urgent submit", "vouch", "beat")
        assert longest["instructions"] == max(cost["instructions"][step]["most"] for step in kinds)
        assert longest["instructions"] < longest["with_wait_states"] < 6 * longest["instructions"]


def test_a_sensor_fits_its_flash(costs):
    assert costs["imu-a"]["flash_bytes"] < 76_100


def test_a_sensor_fits_its_memory(costs):
    assert costs["imu-a"]["ram_bytes"] < 33_000


def test_the_manual_prints_the_flags_that_are_measured(root, monkeypatch):
    monkeypatch.syspath_prepend(root / "port")
    port = importlib.import_module("measure")
    script = (root / "docs/porting.md").read_text().partition("```sh\n")[2].partition("```")[0]
    script = script.partition("\n")[2].replace("arm-none-eabi-g++", "echo")
    lines = subprocess.check_output(["sh", "-c", script], cwd=root, text=True).splitlines()
    printed = {}
    for flags, _, sources in (line.partition(" -I. -Isrc -c ") for line in lines[:-1]):
        assert sources == "..." or all((root / source).exists() for source in sources.split())
        printed |= {Path(source).name: flags.split() for source in sources.split()}
    measured = port.TUNED | port.FAST | {"...": port.SMALL}
    assert printed == {name: port.COMMON + more for name, more in measured.items()}
    assert lines[-1].split() == [*port.COMMON, *port.LINKING, "..."]


def test_the_closed_loop_computer_makes_the_same_calls_on_arm(root, binary):
    command = [sys.executable, root / "port/closed_loop.py", "--build", binary.parent]
    result = subprocess.run(command, capture_output=True, text=True, timeout=HANG_S)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["calls"] > 100
    assert 4000 < json.loads(result.stdout)["cross_link_bytes"] < 16_000


def test_a_vehicle_with_programs_is_measured(root, binary):
    command = [root / "port/measure.py", root / "examples/closed_loop/vehicle.toml", "fc-b"]
    options = ["--faults", root / "port/closed_loop.toml", "--build", binary.parent]
    cost = json.loads(subprocess.check_output([sys.executable, *command, *options], timeout=HANG_S))["fc-b"]
    assert cost["flash_bytes"] > 0 and cost["instructions"]["urgent data"]["median"] > 0


def test_the_manuals_application_compiles_for_firmware(root, tmp_path):
    source = tmp_path / "echo.cpp"
    source.write_text((root / "docs/api.md").read_text().partition("```cpp\n")[2].partition("```")[0])
    flags = "-std=c++20 -mcpu=cortex-m4 -mthumb -Os -fno-exceptions -fno-rtti -DKESTREL_FIRMWARE -c".split()
    command = ["arm-none-eabi-g++", *flags, "-I", root / "src", "-I", root / "src/api", source]
    subprocess.run(command, check=True, cwd=tmp_path)
    needs = subprocess.run(
        ["arm-none-eabi-nm", "-uC", tmp_path / "echo.o"], capture_output=True, text=True
    ).stdout
    assert "kestrel::run" in needs and "operator new" not in needs and "throw" not in needs


def test_firmware_links_with_the_files_that_the_manual_names(kestrel, root, tmp_path):
    tables = kestrel("plan", root / "examples/flatsat/vehicle.toml", "--vehicle").stdout
    (main := tmp_path / "main.cpp").write_text(
        tables + 'int main() { return kestrel::plan::kVehicle.find_node("imu").has_value(); }\n'
    )
    step = re.search(
        r"`(-DKESTREL_FIRMWARE [^`]*)`, `(\S+)`, `(\S+)`", (root / "docs/porting.md").read_text()
    )
    flags = "-std=c++20 -mcpu=cortex-m4 -mthumb -Os -fno-exceptions -fno-rtti -Wno-psabi -ffunction-sections"
    flags += f" -Isrc {step[1]} --specs=nano.specs --specs=nosys.specs -Wl,--gc-sections"
    sources = main, *(root / step[2]).glob("*.cpp"), step[3]
    subprocess.run(
        ["arm-none-eabi-g++", *flags.split(), *sources, "-o", tmp_path / "elf"], check=True, cwd=root
    )


def test_plan_prints_a_guardian_table_for_every_node(kestrel, six):
    printed = json.loads(kestrel("plan", six, "--guardians").stdout)
    assert printed["watchdog_ns"] > 0 and len(printed["nodes"]) == 6
    for rules in printed["nodes"].values():
        keys = [key for rule in rules for key in (rule["first_key"], rule["last_key"])]
        assert keys == sorted(keys) and keys[0] > 0

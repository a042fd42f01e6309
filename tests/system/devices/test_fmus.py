"""Plants that are FMUs: one that PythonFMU exports for FMI 2, and one in C for FMI 3."""

import csv
import functools
import os
import re
import resource
import subprocess
import zipfile
from pathlib import Path

import pytest
from fmus import PREFIX, PYTHONFMU, needs_fmi
from runs import summary_of

pytestmark = needs_fmi

PYTHON_TANK = """
import os, subprocess
from pythonfmu import Boolean, Fmi2Slave, Integer, Real, String
from pythonfmu import Fmi2Causality as Is, Fmi2Variability as Varies

class Tank(Fmi2Slave):
    def __init__(self, **options):
        super().__init__(**options)
        self.inflow, self.area, self.level, self.trouble = 7.0, 1.0, 0.0, 0.0
        self.setting, self.negated, self.full, self.label = 0, 0, False, ""
        self.register_variable(Real("inflow", causality=Is.input))
        self.register_variable(Real("area", causality=Is.parameter, variability=Varies.fixed))
        self.register_variable(Real("level", causality=Is.parameter, variability=Varies.tunable))
        self.register_variable(Real("trouble", causality=Is.input))
        self.register_variable(Integer("setting", causality=Is.input, variability=Varies.discrete))
        self.register_variable(Integer("negated", causality=Is.output, variability=Varies.discrete))
        self.register_variable(Boolean("full", causality=Is.output, variability=Varies.discrete))
        self.register_variable(String("label", causality=Is.output, variability=Varies.discrete))
        self.first = 0.0
        self.register_variable(Real("first", causality=Is.output))

    def enter_initialization_mode(self):
        assert self.inflow == 7, "FMI 2 allows no input to be set yet"
        self.first = self.level
        print("it has begun")
        if os.path.exists(solver := self.resources + "/solver"):
            subprocess.run(solver)

    def do_step(self, time, span):
        self.level += self.inflow / self.area * span
        self.negated, self.full = -min(self.setting, 255), self.level > 1.01
        return self.trouble == 0
"""
DESCRIPTION = """<?xml version="1.0" encoding="UTF-8"?>
<fmiModelDescription fmiVersion="3.0" modelName="tank" instantiationToken="tank">
  <CoSimulation modelIdentifier="tank" canHandleVariableCommunicationStepSize="true"/>
  <ModelVariables>
    <Float64 name="time" valueReference="0" causality="independent"/>
    <Float64 name="inflow" valueReference="1" causality="input" start="7"/>
    <Float64 name="area" valueReference="2" causality="parameter" variability="fixed" start="1"/>
    <Float64 name="level" valueReference="3" causality="output" initial="exact" start="0"/>
    <Float64 name="trouble" valueReference="4" causality="input" start="0"/>
    <UInt8 name="setting" valueReference="5" causality="input" start="0"/>
    <Int32 name="negated" valueReference="6"/>
    <Boolean name="full" valueReference="7"/>
    <Float64 name="label" valueReference="8"><Dimension start="3"/></Float64>
    <Int64 name="epoch" valueReference="9" causality="parameter" variability="tunable" start="0"/>
  </ModelVariables>
  <ModelStructure><Output valueReference="3"/></ModelStructure>
</fmiModelDescription>
"""
PLANT = """
[plant]
fmu = "tank.fmu"
step_ms = 10
inputs = ["valve", "setting", "trouble"]
outputs = ["level", "negated", "full"]
variables = { valve = "inflow" }
parameters = { area = 2, level = 1 }
"""
FILLING = """
duration_s = 0.2
force = [{ value = "valve", to = 1, at_ms = 53, for_ms = 42 }, { value = "setting", to = 300.4, at_ms = 100 }]
"""
COUNTING = 'duration_s = 0.2\nforce = [{ value = "trouble", to = 4, at_ms = 0 }]'


@pytest.fixture(scope="module")
def binaries(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fmus")
    (folder / "tank.py").write_text(PYTHON_TANK)
    subprocess.run([PYTHONFMU, "build", "-f", "tank.py"], cwd=folder, check=True)
    source, headers = Path(__file__).with_name("tank.c.in"), PREFIX / "include/FMI3"
    names = set(re.findall(r"FMI3_Export \w+ +(\w+);", (headers / "fmi3Functions.h").read_text()))
    unused = names - set(re.findall(r"(\w+)\(", source.read_text()))
    (folder / "unused.c").write_text(
        "".join(f"void {name}(void) {{ __builtin_trap(); }}\n" for name in unused)
    )
    compile_it = ["cc", "-shared", "-fPIC", "-I", headers, "-xc", source, "unused.c", "-o", "tank.so"]
    subprocess.run(compile_it, cwd=folder, check=True)
    return folder


@pytest.fixture
def fly(kestrel, six, binaries, tmp_path):
    """Each edit is an OLD, NEW pair for the plant's table, FMI 3's description, and its binary's place."""

    def run(version, *edits, scenario=FILLING, status=0, command=("run", "--in-process"), **options):
        def edited(text):
            return functools.reduce(lambda so_far, edit: so_far.replace(*edit), edits, text)

        if version == 2:
            (tmp_path / "tank.fmu").write_bytes((binaries / "Tank.fmu").read_bytes())
        elif version == 3:
            with zipfile.ZipFile(tmp_path / "tank.fmu", "w") as fmu:
                fmu.writestr("modelDescription.xml", edited(DESCRIPTION))
                fmu.write(binaries / "tank.so", edited(f"binaries/{os.uname().machine}-linux/tank.so"))
        (tmp_path / "vehicle.toml").write_text(six.read_text() + edited(PLANT))
        (tmp_path / "scenario.toml").write_text(scenario)
        (tmp_path / "temporary files").mkdir(exist_ok=True)
        files = tmp_path / "vehicle.toml", tmp_path / "scenario.toml", "--out", tmp_path / "run"
        result = kestrel(
            *command,
            *files,
            status=status,
            env=os.environ | {"TMPDIR": tmp_path / "temporary files"},
            **options,
        )
        assert list((tmp_path / "temporary files").iterdir()) == []
        return result

    return run


def rows(folder):
    lines = (folder / "logs/plant.csv").read_text().splitlines()
    return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(lines)]


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("fixed_step, open_s", [("true", 0.04), ("false", 0.042)])
def test_variables_are_mapped(kestrel, fly, tmp_path, version, fixed_step, open_s):
    fly(version, ("step_ms", f"fixed_step = {fixed_step}\nstep_ms"))
    first, *_, last = rows(tmp_path / "run")
    assert (first["level"], first["negated"], first["full"]) == (1, 0, 0)
    assert (last["level"], last["negated"], last["full"]) == (pytest.approx(1 + open_s / 2), -255, 1)
    assert any(given["file"].endswith("tank.fmu") for given in summary_of(tmp_path / "run")["inputs"])
    kestrel("replay", tmp_path / "run", "--out", tmp_path / "again")
    assert rows(tmp_path / "again") == rows(tmp_path / "run")


def test_each_vehicle_of_a_fleet_has_an_instance_that_is_terminated(fly, tmp_path):
    fly(3, command=("fleet", "--vehicles", 2))
    folders = list((tmp_path / "run").glob("vehicle-*"))
    assert [rows(folder)[-1]["level"] for folder in folders] == [pytest.approx(1.02)] * 2
    assert all("terminated" in (folder / "logs/plant.log").read_text() for folder in folders)


@pytest.mark.parametrize(
    "version, old, new, cause",
    [
        (None, "", "", "No such file"),
        (None, "tank.fmu", "scenario.toml", "it is not an FMU of FMI 2 or 3"),
        (2, '"inflow" }', '"influx" }', 'it has no variable "influx"'),
        (2, '"inflow" }', '"area" }', '"area" is no input or tunable parameter'),
        (2, '"full"]', '"label"]', '"label" is not one number'),
        (2, "{ valve =", "{ vlave =", '"vlave" is not among'),
        (2, "step_ms", 'program = ["x"]\nstep_ms', "either a program or an fmu"),
        (3, '"full"]', '"label"]', '"label" is not one number'),
        (3, "{ area =", "{ negated =", '"negated" is no parameter'),
        (3, '"3.0"', '"1.0"', "it is not an FMU of FMI 2 or 3"),
        (3, "</ModelVariables>", "", "its description cannot be read"),
        (
            3,
            'CoSimulation modelIdentifier="tank" canHandleVariableCommunicationStepSize="true"',
            'ModelExchange modelIdentifier="tank"',
            "it is not for co-simulation",
        ),
        (3, "-linux", "-windows", "its binary for this machine cannot be loaded"),
        (3, 'Token="tank"', 'Token="other"', "it cannot be instantiated: the token is wrong"),
        (3, 'Token="tank"', 'Token="crash"', "it crashes as it is loaded"),
    ],
)
def test_a_wrong_fmu_is_refused_before_anything_starts(fly, tmp_path, version, old, new, cause):
    assert cause in fly(version, (old, new), status=2).stderr
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("command", [("campaign", "--seeds", 2), ("fleet", "--vehicles", 2)])
def test_other_commands_refuse_it_too(fly, command):
    assert 'no variable "influx"' in fly(3, ('"inflow" }', '"influx" }'), status=2, command=command).stderr


@pytest.mark.parametrize(
    "version, trouble, error",
    [
        (2, 1, "step failed"),
        (3, 1, "step failed: the tank has burst"),
        (3, 2, "asked to end"),
        (3, 3, "Aborted"),
    ],
)
def test_an_fmu_that_fails_is_a_failure_of_the_plant(fly, tmp_path, version, trouble, error):
    fly(
        version,
        scenario=f'duration_s = 0.2\nforce = [{{value = "trouble", to = {trouble}, at_ms = 100}}]',
        status=1,
    )
    summary = summary_of(tmp_path / "run")
    (failure,) = summary["program_failures"]
    assert (failure["node"], failure["t"], summary["violations"]) == ("plant", 110_000, 0)
    assert error in failure["error"]


TUNABLE_AREA = (('variability="fixed"', 'variability="tunable"'), ('"trouble"]', '"trouble", "area"]'))


@pytest.mark.parametrize("own, edits", [(2, ()), (1, (("area = 2, ", ""),))])
def test_a_parameter_has_its_own_value_before_and_after_a_force(fly, tmp_path, own, edits):
    force = 'duration_s = 0.2\nforce = [{value = "area", to = 5, at_ms = 50, for_ms = 50}]'
    fly(3, *TUNABLE_AREA, *edits, scenario=force)
    assert [row["area"] for row in rows(tmp_path / "run")[2:18:5]] == [own, 5, own, own]


SECOND_NAME = ('start="1"/>', 'start="1"><Alias name="surface"/></Float64>')
AREA_FORCED = 'duration_s = 0.2\nforce = [{value = "area", to = 5, at_ms = 50, for_ms = 50}]'


@pytest.mark.parametrize("edit", [("{ area = 2", "{ surface = 2"), ("{ valve", '{ area = "surface", valve')])
def test_a_parameter_keeps_the_value_that_it_got_by_its_other_name(fly, tmp_path, edit):
    fly(3, *TUNABLE_AREA, SECOND_NAME, edit, scenario=AREA_FORCED)
    assert [row["area"] for row in rows(tmp_path / "run")[2:18:5]] == [2, 5, 2, 2]


@pytest.mark.parametrize(
    "edit", [("{ area = 2", "{ area = 2, surface = 3"), ('"area"]', '"area", "surface"]')]
)
def test_two_names_cannot_set_one_variable(fly, edit):
    assert "set the same variable" in fly(3, *TUNABLE_AREA, SECOND_NAME, edit, status=2).stderr


def test_a_whole_parameter_returns_with_all_its_bits(fly, tmp_path):
    edits = ("{ area", "{ epoch = 1800000000123456789, area"), ('"trouble"]', '"trouble", "epoch"]')
    fly(3, *edits, scenario=AREA_FORCED.replace("area", "epoch"))
    printed = re.findall(r"epoch (\d+)", (tmp_path / "run/logs/plant.log").read_text())
    assert printed == ["1800000000123456789", "5", "1800000000123456789"]


@pytest.mark.parametrize("at_ms", [0, 50])
@pytest.mark.parametrize("to", [0, 3])
def test_a_force_reaches_a_parameter_and_from_time_0_its_initialization(fly, tmp_path, at_ms, to):
    mapped = (
        ('"trouble"]', '"trouble", "start"]'),
        ("{ valve", '{ start = "level", valve'),
        ('"full"]', '"first"]'),
    )
    scenario = f'duration_s = 0.1\nforce = [{{value = "start", to = {to}, at_ms = {at_ms}}}]'
    for command in ["run"], ["run", "--resume"]:
        fly(2, *mapped, scenario=scenario, command=command)
        last = rows(tmp_path / "run")[-1]
        assert (last["first"], last["level"]) == (1 if at_ms else to, to)


@pytest.mark.parametrize("version, line", [(2, "out: it has begun"), (3, "logging is on")])
def test_what_an_fmu_prints_or_logs_is_kept(fly, tmp_path, version, line):
    fly(version)
    assert line in (tmp_path / "run/logs/plant.log").read_text()


def test_a_patch_version_runs_and_a_whole_parameter_keeps_its_bits(fly, tmp_path):
    fly(3, ('"3.0"', '"3.0.1"'), ("{ area", "{ epoch = 1800000000123456789, area"))
    assert "epoch 1800000000123456789" in (tmp_path / "run/logs/plant.log").read_text()


def test_a_structural_parameter_is_refused_as_such(fly):
    assert (
        '"area" is a structural parameter'
        in fly(3, ('"parameter"', '"structuralParameter"'), status=2).stderr
    )


@pytest.fixture
def with_member(fly, tmp_path):
    def add(name, contents):
        fly(2)
        with zipfile.ZipFile(tmp_path / "tank.fmu", "a") as fmu:
            fmu.writestr(name, contents)
        return tmp_path / "tank.fmu"

    return add


def test_a_damaged_member_is_refused(fly, with_member):
    file = with_member("resources/table", "thrust 99.8")
    file.write_bytes(file.read_bytes().replace(b"thrust 99.8", b"thrust 98.8"))
    assert '"resources/table" is damaged' in fly(None, status=2).stderr


def test_a_member_that_cannot_be_written_whole_is_refused(fly, with_member):
    with_member("resources/table", bytes(9 << 20))
    limit = functools.partial(resource.setrlimit, resource.RLIMIT_FSIZE, (8 << 20, 8 << 20))
    assert '"resources/table" cannot be unpacked' in fly(None, status=2, preexec_fn=limit).stderr


@pytest.mark.parametrize("name", ["../outside", "resources/../../outside", "..\\outside", "{}/outside"])
def test_nothing_is_unpacked_outside_its_folder(fly, with_member, tmp_path, name):
    with_member(name.format(tmp_path / "temporary files"), "")
    assert "lies outside it" in fly(None, status=2).stderr


@pytest.mark.parametrize("name", ["resources/solver", "resources\\solver"])
def test_an_fmu_can_run_its_own_program(fly, with_member, tmp_path, name):
    with_member(name, "#!/bin/sh\necho solved")
    fly(None)
    assert "solved" in (tmp_path / "run/logs/plant.log").read_text()


def test_a_link_stays_a_link(fly, with_member, tmp_path):
    link = zipfile.ZipInfo("resources/solver")
    link.external_attr = 0o120777 << 16
    with zipfile.ZipFile(with_member(link, "solver-2"), "a") as fmu:
        fmu.writestr("resources/solver-2", "#!/bin/sh\necho solved")
    fly(None)
    assert "solved" in (tmp_path / "run/logs/plant.log").read_text()


@pytest.mark.parametrize("variable, place", [("HOME", ".local/share/kestrel-fmi"), ("LD_LIBRARY_PATH", "")])
def test_another_user_has_the_library_in_a_place_of_their_own(
    fly, binary, own_mounts, tmp_path, variable, place
):
    fly(3)
    assert bytes(PREFIX) not in binary.read_bytes(), "nobody loads code from the builder's home"
    (own := tmp_path / "user" / place).mkdir(parents=True)
    move = f'mount --bind "{PREFIX}" "{own}" && mount -t tmpfs none "{PREFIX}" && exec "$@"'
    words = (
        *own_mounts,
        "sh",
        "-c",
        move,
        "sh",
        binary,
        "run",
        "vehicle.toml",
        "scenario.toml",
        "--out",
        "again",
    )
    found = {variable: tmp_path / "user" / ("" if place else "lib")}
    subprocess.run(words, cwd=tmp_path, env=os.environ | found, check=True)
    assert rows(tmp_path / "again") == rows(tmp_path / "run")


def test_each_branch_has_its_own_files_of_an_fmu(fly, tmp_path):
    words = "campaign", "--around", "frame:beat", "--kinds", "flip", "--seeds", 3
    fly(3, command=words, scenario=COUNTING, cwd=tmp_path)
    assert summary_of(tmp_path / "run")["replayed_runs"] == {}

"""`pip install` and the Debian package. With KESTREL_TEST_BUILD=1, pip compiles its own build."""

import csv
import json
import os
import re
import shutil
import site
import subprocess
import sys
import tarfile

import can
import canmatrix.formats
import pytest

BARE = {"PATH": "/usr/bin:/bin"}


def succeed(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=1800, **options)
    assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
    return result.stdout


def pip_install(binary, source, venv):
    succeed(sys.executable, "-m", "venv", venv)
    settings = (
        [] if os.environ.get("KESTREL_TEST_BUILD") else ["--config-settings", f"prebuilt={binary.parent}"]
    )
    succeed(venv / "bin/pip", "install", "--no-index", "--no-cache-dir", *settings, source)


def assert_the_manual_is_whole(prefix):
    pages = list((prefix / "share").rglob("*.md"))
    assert {"README.md", "CHANGELOG.md", "api.md"} <= {page.name for page in pages}
    dead = [
        f"{page.name}: {target}"
        for page in pages
        for target in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())
        if not (page.parent / target).exists()
    ]
    assert dead == []


@pytest.mark.parametrize("scheme", ["", "git+file://"], ids=["clone", "url"])
def test_pip_gives_a_command_and_a_package_that_work_without_activation(root, binary, tmp_path, scheme):
    if scheme and not (root / ".git").exists():
        pytest.skip("not a git checkout")
    venv = tmp_path / "venv"
    pip_install(binary, f"{scheme}{root}", venv)
    assert_the_manual_is_whole(venv)

    def kestrel(*arguments):
        return succeed(venv / "bin/kestrel", *arguments, env=BARE, cwd=tmp_path)

    def python(code):
        return succeed(venv / "bin/python", "-c", code, env=BARE, cwd=tmp_path).strip()

    assert (
        python("from importlib.metadata import version; print(version('kestrel'))")
        == kestrel("--version").split()[1]
    )
    assert str(binary.parent) not in python("import kestrel; print(open('/proc/self/maps').read())")

    clone = BARE | {"PYTHONPATH": str(binary.parent / "python")}
    hidden = subprocess.run([venv / "bin/kestrel", "--version"], env=clone, capture_output=True, text=True)
    assert hidden.returncode == 2 and "take it off PYTHONPATH" in hidden.stderr

    example = venv / "share/kestrel/examples/signals"
    vehicle = kestrel("import", example / "coolant.dbc")
    program = f'name = "Valve"\nprogram = ["{example / "valve.py"}"]'
    (tmp_path / "coolant.toml").write_text(vehicle.replace('name = "Valve"', program))
    run = "kestrel.Simulation('coolant.toml', out='run', duration_s=1).wait()"
    assert python(f"import kestrel; print({run}.promises_held)") == "True"

    kestrel("export", "run", "--delivered", "--out", "delivered.log")
    matrix = canmatrix.formats.loadp_flat(str(example / "coolant.dbc"))
    decoded = [
        matrix.decode(canmatrix.ArbitrationId(frame.arbitration_id), frame.data)
        for frame in can.LogReader(tmp_path / "delivered.log")
    ]
    hot = [signals["celsius"].phys_value > 60 for signals in decoded if "celsius" in signals]
    opened = [signals["position"].named_value == "open" for signals in decoded if "position" in signals]
    assert len(opened) >= 19 and opened == hot[: len(opened)] and len(set(opened)) == 2
    assert json.loads((tmp_path / "run/summary.json").read_text())["refused"] == 0

    succeed(venv / "bin/pip", "uninstall", "--yes", "kestrel")
    assert not list(venv.rglob("*kestrel*/*"))


def test_the_manuals_commands_build_and_run_a_cpp_node_from_pip_alone(root, binary, tmp_path):
    pip_install(binary, root, tmp_path / "venv")
    section = (root / "docs/installing.md").read_text().partition("### A C++ node")[2]
    commands = section.partition("```sh\n")[2].partition("```")[0]
    script = f". ~/venv/bin/activate\n{commands}"
    printed = succeed("bash", "-ec", script, env=BARE | {"HOME": str(tmp_path)}, cwd=tmp_path)
    assert "No promise was broken in what was judged. Not judged: Recovery." in printed
    libraries = succeed("ldd", tmp_path / "loop/closed-loop", env=BARE)
    assert f"{tmp_path}/venv/lib/libkestrel.so" in libraries


def run_the_c_example(root, prefix, home):
    commands = (root / "docs/c.md").read_text().partition("```sh\n")[2].partition("```")[0]
    found = {"PATH": f"{prefix}/bin:{BARE['PATH']}", "PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig"}
    folder = shutil.copytree(prefix / "share/kestrel/examples/c", home / "tank")
    succeed("bash", "-ec", commands, env=found, cwd=folder)
    *_, last = csv.DictReader((folder / "run/logs/plant.csv").read_text().splitlines())
    assert float(last["celsius"]) == pytest.approx(20, abs=0.3)


def test_the_manuals_commands_build_and_run_c_programs_from_pip_alone(root, binary, tmp_path):
    pip_install(binary, root, tmp_path / "venv")
    run_the_c_example(root, tmp_path / "venv", tmp_path)


def test_a_source_archive_needs_no_clone_and_is_whole(root, tmp_path):
    def pack(tree):
        code = f"import kestrel_build; print(kestrel_build.build_sdist({str(tmp_path)!r}))"
        environment = {"PYTHONPATH": "python/packaging", "PATH": "/nowhere"}
        name = succeed(sys.executable, "-c", code, cwd=tree, env=environment).strip()
        with tarfile.open(tmp_path / name) as archive:
            archive.extractall(tmp_path / "out")
            return sorted(file.name.partition("/")[2] for file in archive if not file.isdir())

    files = pack(root)
    (unpacked,) = (tmp_path / "out").iterdir()
    copy = shutil.move(unpacked, tmp_path / "copy")
    (copy / "build").mkdir()
    (copy / "build/kestrel").touch()
    assert pack(copy) == files and {"PKG-INFO", "src/api/kestrel.hpp"} <= set(files)
    if (root / ".git").exists():
        assert set(succeed("git", "ls-files", "-z", cwd=root).split("\0")[:-1]) <= set(files)


def test_the_debian_package_runs_python_and_c_programs(root, binary, tmp_path):
    succeed("cpack", "--config", binary.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("kestrel_*.deb")
    succeed("dpkg-deb", "--extract", package, tmp_path / "root")
    usr = tmp_path / "root/usr"
    assert sorted(folder.name for folder in usr.iterdir()) == ["bin", "include", "lib", "share"]
    assert_the_manual_is_whole(usr)
    environment = BARE | {"PYTHONPATH": ":".join(site.getsitepackages([usr]))}
    vehicle = usr / "share/kestrel/examples/python/vehicle.toml"
    succeed(
        usr / "bin/kestrel", "run", vehicle, "--duration", 0.2, "--out", tmp_path / "run", env=environment
    )
    assert '"stream":"heater.state"' in succeed(usr / "bin/kestrel", "log", tmp_path / "run")
    run_the_c_example(root, usr, tmp_path)


def test_debians_python_finds_the_package_after_an_install_for_the_system(binary, tmp_path):
    succeed(
        "cmake",
        "--install",
        binary.parent,
        "--prefix",
        "/usr/local",
        env=os.environ | {"DESTDIR": str(tmp_path)},
    )
    searched = succeed("/usr/bin/python3", "-I", "-c", "import site; print(*site.getsitepackages())").split()
    environment = BARE | {"PYTHONPATH": ":".join(f"{tmp_path}{folder}" for folder in searched)}
    found = succeed(
        "/usr/bin/python3", "-c", "import kestrel; print(kestrel.__file__)", env=environment, cwd="/"
    )
    assert found.startswith(f"{tmp_path}/usr/local/")


def test_setup_installs_what_the_manuals_commands_run(root):
    """`python3 -m venv` and CMake's default generator need these, and no other package depends on them."""
    for_building = (root / "scripts/packages.txt").read_text().partition("\n[test]")[0]
    assert {"make", "python3-venv"} <= set(for_building.splitlines())


def test_a_new_user_goes_from_a_closed_loop_to_a_design_review(kestrel, root, binary, tmp_path):
    pip_install(binary, root, tmp_path / "venv")
    blocks = re.findall(r"```sh\n(.*?)```", (root / "docs/closed-loop.md").read_text(), re.DOTALL)
    script = f". ~/venv/bin/activate\n{''.join(blocks)}"
    succeed("bash", "-ec", script, env=BARE | {"HOME": str(tmp_path)}, cwd=tmp_path)
    loop = tmp_path / "loop"

    assert "body.py" in (loop / "vehicle.toml").read_text()
    *_, last = csv.DictReader((loop / "run/logs/plant.csv").read_text().splitlines())
    assert abs(float(last["angle"]) - 0.1) < 0.01 and float(last["imu-b.angle"]) < 0.02
    assert json.loads((loop / "campaign/summary.json").read_text())["programs_passed"]

    def order(text):
        lines = map(json.loads, text.splitlines())
        return [(line["pos"], line["stream"], line["data"]) for line in lines if line["ev"] == "deliver"]

    delivered = order(kestrel("history", loop / "run", "--node", "thruster-plus").stdout)
    assert len(delivered) > 4000 and order((loop / "decoded.jsonl").read_text()) == delivered

    proved = json.loads(kestrel("analyze", loop / "vehicle.toml", "--proof", "--json").stdout)["chains"]
    seen = json.loads((loop / "run/summary.json").read_text())["chains"]
    assert len(proved) == len(seen) == 3
    for bound, measured in zip(proved, seen):
        assert (
            measured["measured"] > 500 and measured["worst_us"] <= bound["worst_us"] <= bound["deadline_us"]
        )
        for page in "flight.html", "campaign.html":
            entry = f'"name":"{bound["name"]}"[^{{}}]*"worst_us":{int(bound["worst_us"])}'
            assert re.search(entry, (loop / page).read_text()), page


def test_the_manuals_plant_runs_as_it_is_printed(kestrel, root, heater, environment, tmp_path):
    table, program, force, *_ = re.findall(
        r"```\w+\n(.*?)```", (root / "docs/plant.md").read_text(), re.DOTALL
    )
    vehicle = heater('def on_start(self): self.node.actuate("valve", 1)')
    vehicle.write_text(vehicle.read_text() + table)
    (tmp_path / "tank.py").write_text(program)
    (tmp_path / "tank.py").chmod(0o755)
    (tmp_path / "force.toml").write_text(f"duration_s = 1.1\n{force}")
    result = kestrel(
        "run", vehicle, tmp_path / "force.toml", "--out", tmp_path / "run", env=environment, status=1
    )
    assert "the tank overflows" in result.stdout
    assert "\n0.2,1,0.5\n" in (tmp_path / "run/logs/plant.csv").read_text()


def test_an_install_has_all_that_a_firmware_build_needs(root, binary, tmp_path):
    pip_install(binary, root, tmp_path / "venv")
    kestrel, share = tmp_path / "venv/bin/kestrel", tmp_path / "venv/share/kestrel"
    vehicle = share / "examples/closed_loop/vehicle.toml"
    (tmp_path / "plan.hpp").write_text(succeed(kestrel, "plan", vehicle))
    (tmp_path / "vehicle_tables.hpp").write_text(succeed(kestrel, "plan", vehicle, "--vehicle"))
    (tmp_path / "gateway.cpp").write_text('#include "node/gateway.hpp"\n')
    flags = (
        "-std=c++20 -mcpu=cortex-m4 -mthumb -fno-exceptions -fno-rtti -Wno-psabi -DKESTREL_FIRMWARE".split()
    )
    compiler = ["arm-none-eabi-g++", *flags, f"-I{tmp_path}", f"-I{share}/src", f"-I{share}/src/api"]
    sources = {file.relative_to(share) for file in share.glob("src/**/*.cpp")}
    wanted = [
        file for name in ("can", "protocol/core", "firmware") for file in (root / "src" / name).rglob("*.cpp")
    ]
    assert sources == {file.relative_to(root) for file in [*wanted, root / "src/vehicle/vehicle.cpp"]}
    # Other tests compile and run these same files. Here each must find its headers.
    found = succeed(
        *compiler, "-MM", *sources, *share.glob("port/*.cpp"), tmp_path / "gateway.cpp", cwd=share
    )
    assert "port/closed_loop.cpp" in found and "port/firmware.cpp" in found and f" {root}/" not in found

"""`pip install` and the Debian package. With KESTREL_TEST_BUILD=1, pip compiles its own build."""

import json
import os
import subprocess
import sys

import can
import canmatrix.formats
import pytest

BARE = {"PATH": "/usr/bin:/bin"}


def succeed(*command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=1800, **options)
    assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
    return result.stdout


@pytest.mark.parametrize("scheme", ["", "git+file://"], ids=["clone", "url"])
def test_pip_gives_a_command_and_a_package_that_work_without_activation(root, binary, tmp_path, scheme):
    if scheme and not (root / ".git").exists():
        pytest.skip("not a git checkout")
    venv = tmp_path / "venv"
    succeed(sys.executable, "-m", "venv", venv)
    settings = (
        [] if os.environ.get("KESTREL_TEST_BUILD") else ["--config-settings", f"prebuilt={binary.parent}"]
    )
    succeed(venv / "bin/pip", "install", "--no-index", "--no-cache-dir", *settings, f"{scheme}{root}")

    def kestrel(*arguments):
        return succeed(venv / "bin/kestrel", *arguments, env=BARE, cwd=tmp_path)

    def python(code):
        return succeed(venv / "bin/python", "-c", code, env=BARE, cwd=tmp_path).strip()

    assert (
        python("from importlib.metadata import version; print(version('kestrel'))")
        == kestrel("--version").split()[1]
    )
    assert str(binary.parent) not in python("import kestrel; print(open('/proc/self/maps').read())")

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


def test_the_debian_package_runs_a_python_program(binary, tmp_path):
    succeed("cpack", "--config", binary.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("kestrel_*.deb")
    succeed("dpkg-deb", "--extract", package, tmp_path / "root")
    usr = tmp_path / "root/usr"
    assert sorted(folder.name for folder in usr.iterdir()) == ["bin", "include", "lib", "share"]
    environment = BARE | {"PYTHONPATH": str(usr / "lib/python3/dist-packages")}
    vehicle = usr / "share/kestrel/examples/python/vehicle.toml"
    succeed(
        usr / "bin/kestrel", "run", vehicle, "--duration", 0.2, "--out", tmp_path / "run", env=environment
    )
    assert '"stream":"heater.state"' in succeed(usr / "bin/kestrel", "log", tmp_path / "run")

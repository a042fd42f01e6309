"""For tests of what commands do to a run's folder."""

import contextlib
import json
import os
import re
import shutil
import sys

from preload import preload
from running import Running, eventually


TOKEN = {"KESTREL_TOKEN": "for-stored-runs"}
RIGS = {"rig-1": ["fc-a", "imu"], "rig-2": ["fc-b", "thruster"], "rig-3": ["fc-c", "camera"]}


def files_in(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def durability(kestrel, run):
    return json.loads(kestrel("check", run, "--json").stdout)["promises"]["durability"]["verdict"]


def swap(ours, theirs, disk="disks/node-00"):
    shutil.rmtree(ours / disk)
    shutil.copytree(theirs / disk, ours / disk)


def unmark(run):
    """As 0.4.0 left its disks."""
    for mark in list(run.glob("disks/*/*.lineage")):
        mark.unlink()


def changed(vehicle, file, old, new):
    """A copy of the vehicle file, with that replaced."""
    text = vehicle.read_text()
    assert old in text
    file.write_text(text.replace(old, new))
    return file


def with_program(six, file, program):
    return changed(six, file, 'role = "payload"', f'role = "payload"\nprogram = ["{program}"]')


def spread(binary, six, home, *options, out="run", rigs=RIGS, status=0, absent=(), duration_s=0.1):
    """Runs the bus and a launcher for each rig, as docs/machines.md does. Gives all that they print.

    The bus's `--wait` runs out once it lacks only the nodes that are `absent`.
    """
    arguments = [
        "bus",
        six,
        "--duration",
        duration_s,
        "--listen",
        "127.0.0.1:0",
        "--out",
        home / out,
        *options,
    ]
    leap, environment = home / "leap", TOKEN
    if absent:
        leap.unlink(missing_ok=True)
        arguments += ["--wait", 3600]
        environment = TOKEN | preload("leaping_clock", home) | {"LEAP_FILE": str(leap)}
    with contextlib.ExitStack() as stack:
        bus = stack.enter_context(Running(binary, arguments, home / out, home / "bus.log", environment))
        address = eventually(lambda: re.search(r"listening on (\S+)\n", bus.output()), "a port")[1]
        launchers = []
        for rig, names in rigs.items():
            arguments = ["node", address, *names, "--dir", home / rig]
            launchers.append(
                stack.enter_context(Running(binary, arguments, home, home / f"{rig}.log", TOKEN))
            )
        if absent:
            eventually(lambda: bus.awaited() == set(absent), "the other rigs")
            leap.touch()
            os.truncate(leap, 3_600_000)
        bus.wait(status)
        for launcher in launchers if status == 0 else []:
            launcher.wait()
        return "".join(process.output() for process in (bus, *launchers))


def gather(home, out="run"):
    for rig in RIGS:
        shutil.copytree(home / rig / "disks", home / out / "disks", dirs_exist_ok=True)


def with_checking_camera(six, folder, condition):
    """A vehicle whose camera checks that condition at each view."""
    program = folder / "camera.py"
    program.write_text(
        f"#!{sys.executable}\nimport kestrel\nclass Camera(kestrel.Application):\n"
        f"    def on_view(self, view):\n        self.node.check({condition}, 'planted')\n"
        "kestrel.run(Camera())\n"
    )
    program.chmod(0o755)
    return with_program(six, folder / "vehicle.toml", program)

"""For tests of what commands do to a run's folder."""

import contextlib
import ctypes
import json
import os
import re
import shutil
import struct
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


def seal_block(segment, offset):
    """Gives the block at that offset of these bytes the checksum of its contents."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    (size,) = struct.unpack_from("<I", segment, offset + 4)
    covered = bytes(segment[offset + 16 : offset + size])
    struct.pack_into("<Q", segment, offset + 8, xxh3(covered, len(covered), offset))


def unlist_block(file, offset):
    """Takes that block out of the list in a segment's label."""
    label = file.with_suffix(".lineage")
    mark, newline, items = label.read_bytes().partition(b"\n")
    kept = [struct.pack("<3I", *item) for item in struct.iter_unpack("<3I", items) if item[0] != offset]
    label.write_bytes(b"".join([mark, newline, *kept]))


def forge_entry(file):
    """Flips a bit of an early message, as if its computer had written it so. Gives its position."""
    segment, offset = bytearray(file.read_bytes()), 0
    while True:
        size, kind, position, tag = struct.unpack_from("<4xI10xH12xQH", segment, offset)
        if kind == 0 and size > 43 and tag & 0xFFF != 0xFFF:
            break
        offset += size
    segment[offset + 43] ^= 1
    seal_block(segment, offset)
    file.write_bytes(segment)
    unlist_block(file, offset)
    return position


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

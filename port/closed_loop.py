#!/usr/bin/python3
"""Builds the closed-loop example's computer for a Cortex-M4, and plays it a simulated computer's inputs.

It fails unless the application makes the same calls, at the same times and with the same bytes,
and its stack gives the same commands.
"""

import argparse
import json
import re
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from emulator import Processor, output
from measure import COMPILE, FOLDERS, HEAP_OR_EXCEPTIONS, PLACE, PORT, ROOT, compile_one
from unicorn import UcError

VEHICLE, SCENARIO, NODE = ROOT / "examples/closed_loop/vehicle.toml", PORT / "closed_loop.toml", "fc-b"
TAPE, NOTES, END = 0x1000000, 0x3000000, 0x4000000
CALL_BYTES, ANSWER_BYTES = 72, 40


def build(kestrel: Path, scratch: Path) -> Path:
    (scratch / "plan.hpp").write_text(output(kestrel, "plan", VEHICLE))
    (scratch / "vehicle_tables.hpp").write_text(output(kestrel, "plan", VEHICLE, "--vehicle"))
    sources = [source for folder in (*FOLDERS, "src/firmware") for source in (ROOT / folder).rglob("*.cpp")]
    with ThreadPoolExecutor(4) as pool:
        objects = list(
            pool.map(partial(compile_one, scratch), [PORT / "closed_loop.cpp", PORT / "linked.cpp", *sources])
        )
    firmware = scratch / "computer.elf"
    output(*COMPILE, *PLACE, "-Wl,-e,play_tape", *objects, "-o", firmware)
    output("arm-none-eabi-objcopy", "-O", "binary", firmware, firmware.with_suffix(".bin"))
    linked = scratch / "linked.elf"
    output(*COMPILE, *PLACE, "-Wl,-e,play_tape,-u,fly_linked", *objects, "-o", linked)
    if banned := re.findall(
        HEAP_OR_EXCEPTIONS, output("arm-none-eabi-nm", "--defined-only", firmware, linked)
    ):
        raise SystemExit(f"the firmware needs a heap or exceptions: {banned}")
    return firmware


def flash_bytes(firmware: Path) -> int:
    return sum(map(int, output("arm-none-eabi-size", firmware).split()[6:8]))


def record(recorder: Path) -> tuple[bytes, list[bytes]]:
    """The board's inputs, and the calls. The runner submits and acts by itself, but needs those answers."""
    inputs: list[bytes] = []
    calls, input_ns = [], ""
    lines = [line.split("\t") for line in output(recorder, VEHICLE, SCENARIO, NODE).splitlines()]
    # At the end of a run the simulator stops the application's timers.
    last_ns = next(now_ns for step, now_ns, _ in reversed(lines) if step.endswith("submit"))
    while lines[-1][1] != last_ns:
        lines.pop()
    for step, now_ns, text in lines:
        data = bytes.fromhex(text)
        if step.endswith("submit"):  # a long message's bytes follow, and the call's last byte counts them
            data = data[: len(data) - 8 * data[CALL_BYTES - 1]]
        if step == "note":
            calls.append(data)
        elif step.endswith(("submit", "act")) and now_ns == input_ns:
            inputs[-1] = inputs[-1][:-ANSWER_BYTES] + data[CALL_BYTES:]
        else:
            inputs.append(data)
            input_ns = now_ns
    return b"".join(inputs), calls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build/release", help="where kestrel was built")
    built = parser.parse_args().build
    tape, calls = record(built / "record_tape")
    with tempfile.TemporaryDirectory() as scratch:
        firmware = build(built / "kestrel", Path(scratch))
        flash = flash_bytes(firmware)
        sizes = {"flash_bytes": flash, "cross_link_bytes": flash_bytes(firmware.with_stem("linked")) - flash}
        processor = Processor(firmware, counts=False)
    processor.core.mem_map(TAPE, END - TAPE)
    processor.core.mem_write(TAPE, tape)
    node = [table["name"] for table in tomllib.loads(VEHICLE.read_text())["node"]].index(NODE)
    try:
        written = processor.call("play_tape", b"", TAPE, NOTES, node)
    except UcError:  # a trap, as when the tape lacks an answer. The notes show where they first differ.
        written = END - NOTES
    notes = bytes(processor.core.mem_read(NOTES, written))
    at = 0
    for index, call in enumerate(calls):
        if (made := notes[at : at + len(call)]) != call:
            raise SystemExit(f"call {index} is {made.hex()} on Arm, and {call.hex()} simulated")
        at += len(call)
    if at != written:
        raise SystemExit("the application makes more calls on Arm")
    print(json.dumps({"calls": len(calls), "tape_bytes": len(tape)} | sizes))


if __name__ == "__main__":
    main()

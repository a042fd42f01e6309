"""Flips turn a data frame, at every receiver, into the frame that another stream is going to send next."""

import subprocess
from itertools import islice
from typing import NamedTuple

import pytest
from breaches import failures_in
from cases import to_toml

NODES = ["fc-a", "fc-b", "fc-c", "imu", "thruster", "camera"]
AIMS = 20


class Frame(NamedTuple):
    start_us: float
    sender: str
    stream: str
    bits: str


def data_frames(binary, trace):
    rows = [row for row in map(str.split, trace.splitlines()) if row[2:5:2] == ["a", "data"]]
    rows = [row for row in rows if float(row[0]) > 30_000]
    wires = subprocess.check_output([binary, "frame", *(row[3] for row in rows)], text=True).split()
    return [Frame(float(row[0]), row[5], row[6], bits) for row, bits in zip(rows, wires, strict=True)]


def misreadings(frames, same_sender):
    for index, sent in enumerate(frames):
        next_of = {frame.stream: frame for frame in reversed(frames[index:])}
        del next_of[sent.stream]
        for read in next_of.values():
            if (read.sender == sent.sender) == same_sender and len(read.bits) == len(sent.bits):
                yield sent, read


@pytest.mark.parametrize("same_sender", [True, False])
def test_a_frame_that_is_read_as_another_streams_is_not_delivered(
    kestrel, binary, root, tmp_path, same_sender
):
    def run(faults, *options):
        scenario = tmp_path / "scenario.toml"
        scenario.write_text(to_toml({"duration_s": 0.1, "seed": 1} | ({"fault": faults} if faults else {})))
        vehicle = root / "vehicles/six-nodes.toml"
        return kestrel(
            "run", vehicle, scenario, "--in-process", "--out", tmp_path / "run", *options, status=None
        )

    aims = list(islice(misreadings(data_frames(binary, run([], "--trace").stdout), same_sender), AIMS))
    assert aims
    delivered = []
    for sent, read in aims:
        flip = {"kind": "flip", "at_ms": (sent.start_us - 1) / 1000, "bus": "both"}
        flip["seen_by"] = [node for node in NODES if node != sent.sender]
        flips = [flip | {"bit": bit} for bit, level in enumerate(sent.bits) if level != read.bits[bit]]
        assert run(flips).returncode in (0, 1)
        if "agreement/not-submitted" in failures_in(tmp_path / "run"):
            delivered.append(f"{sent.stream} at {sent.start_us} as {read.stream}")
    assert not delivered

"""Flips turn a frame, at most computers, into the frame that another stream is going to send next."""

import subprocess
from itertools import islice
from typing import NamedTuple

import pytest
from breaches import failures_in
from cases import to_toml

NODES = ["fc-a", "fc-b", "fc-c", "imu", "thruster", "camera"]
COMPUTERS = [f"computer-{n}" for n in (1, 2, 3)]
WRONG = {"agreement/not-submitted", "no_silent_failure/refused-delivered"}


class Frame(NamedTuple):
    start_us: float
    sender: str
    stream: str | None
    bits: str


def frames_of(binary, trace):
    rows = [row for row in map(str.split, trace.splitlines()) if row[2:3] == ["a"] and "#" in row[3]]
    rows = [row for row in rows if float(row[0]) > 30_000]
    wires = subprocess.check_output([binary, "frame", *(row[3] for row in rows)], text=True).split()
    return [
        Frame(float(row[0]), row[5], row[6] if row[4] == "data" else None, bits)
        for row, bits in zip(rows, wires, strict=True)
    ]


def is_data(sent, later):
    return sent.stream is not None


def is_control(sent, later):
    return sent.stream is None


def goes_on(sent, later):
    return is_data(sent, later) and sent.stream in [frame.stream for frame in later]


def misreadings(frames, same_sender, chosen):
    for index, sent in enumerate(frames):
        if not chosen(sent, frames[index + 1 : index + 8]):
            continue
        next_of = {frame.stream: frame for frame in reversed(frames[index:])}
        del next_of[sent.stream]
        for read in next_of.values():
            if (read.sender == sent.sender) == same_sender and len(read.bits) == len(sent.bits):
                yield sent, read


@pytest.fixture
def first_delivered(kestrel, binary, root, tmp_path):
    """Tries so many misreadings by those nodes, and names the first that is delivered."""

    def run(vehicle, faults, *options):
        scenario = tmp_path / "scenario.toml"
        scenario.write_text(to_toml({"duration_s": 0.1, "seed": 1} | ({"fault": faults} if faults else {})))
        files = root / f"vehicles/{vehicle}.toml", scenario
        return kestrel("run", *files, "--in-process", "--out", tmp_path / "run", *options, status=None)

    def aim(vehicle, readers, same_sender, count, chosen=is_data):
        frames = frames_of(binary, run(vehicle, [], "--trace").stdout)
        aims = list(islice(misreadings(frames, same_sender, chosen), count))
        assert aims
        for sent, read in aims:
            flip = {"kind": "flip", "at_ms": (sent.start_us - 1) / 1000, "bus": "both"}
            flip["seen_by"] = [node for node in readers if node != sent.sender]
            flips = [flip | {"bit": bit} for bit, level in enumerate(sent.bits) if level != read.bits[bit]]
            assert run(vehicle, flips).returncode in (0, 1)
            if WRONG.intersection(failures_in(tmp_path / "run")):
                return f"{sent.stream} at {sent.start_us} as {read.stream}"
        return None

    return aim


@pytest.mark.parametrize("same_sender", [True, False])
def test_a_frame_that_is_read_as_another_streams_is_not_delivered(first_delivered, same_sender):
    assert not first_delivered("six-nodes", NODES, same_sender, 20)


def test_nor_is_one_that_the_other_streams_node_reads_rightly(first_delivered):
    # Both vouches can come before the objection that tells this node to speak.
    assert not first_delivered("six-nodes", ["fc-a", "fc-c"], False, 60)


def test_nor_one_whose_stream_goes_on_with_frames_that_are_void(first_delivered):
    assert not first_delivered("nodes-3", COMPUTERS, True, 40, goes_on)


def test_nor_one_whose_veto_waits_behind_forty_others(first_delivered):
    assert not first_delivered("hot-senders", COMPUTERS, False, 30)


def test_nor_a_frame_that_carried_no_message(first_delivered):
    assert not first_delivered("nodes-3", COMPUTERS, True, 20, is_control)


def test_nor_one_whose_round_has_little_time_left(first_delivered):
    assert not first_delivered("sporadic", COMPUTERS[:2] + ["computer-5"], False, 30)

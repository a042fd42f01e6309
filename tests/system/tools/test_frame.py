"""`kestrel frame` against frames captured on real wires, and its notation."""

import json

import pytest


def test_bits_equal_those_captured_on_real_wires(kestrel, shared_data):
    frames = json.loads((shared_data / "frames" / "frames.json").read_text())
    lines = kestrel("frame", *(f"{frame['identifier_hex']}#{frame['data']}" for frame in frames)).stdout
    assert len(frames) > 1000
    assert lines.split() == [frame["bits"] for frame in frames]


def test_lengths_of_each_format(kestrel):
    lines = kestrel("frame", "000#", "123#1122334455667788", "123#R", "12345678#" + "00" * 8, "12345678#R")
    assert [len(line) for line in lines.stdout.split()] == [50, 109, 45, 142, 66]


@pytest.mark.parametrize(
    "one, other",
    [("5A1#11.2233.4455", "5a1#1122334455"), ("123#R0", "123#r"), ("1F334455#R3", "1f334455#r3")],
)
def test_spellings_of_one_frame(kestrel, one, other):
    first, second = kestrel("frame", one, other).stdout.split()
    assert first == second


@pytest.mark.parametrize(
    "text, cause",
    [
        ("123", "3 or 8 hex digits"),
        ("1234#00", "3 or 8 hex digits"),
        ("12G#00", "not hex"),
        ("800#", "at most 7FF"),
        ("20000000#", "over 1FFFFFFF"),
        ("123#1", "two hex digits"),
        ("123#-1", "two hex digits"),
        ("123#" + "00" * 9, "more than 8"),
        ("123##1AA", "CAN FD"),
        ("123#R9", "0 to 8"),
        ("123#R1x", "after its end"),
        ("123#00_9", "length 8"),
    ],
)
def test_a_bad_frame_is_refused_with_its_cause(kestrel, text, cause):
    result = kestrel("frame", "123#00", text, status=2)
    assert cause in result.stderr and text in result.stderr
    assert result.stdout == ""

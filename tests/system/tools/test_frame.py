"""`kestrel frame` against frames captured on real wires, and its notation."""

import json
import random

import pytest


def test_bits_equal_those_captured_on_real_wires(kestrel, shared_data):
    frames = json.loads((shared_data / "frames" / "frames.json").read_text())
    lines = kestrel("frame", *(f"{frame['identifier_hex']}#{frame['data']}" for frame in frames)).stdout
    assert len(frames) > 1000
    assert lines.split() == [frame["bits"] for frame in frames]


@pytest.mark.parametrize("name, count", [("fd-ctu", 1000), ("fd-sigrok", 4), ("classic-ctu", 300)])
def test_bits_equal_those_recorded_on_real_fd_buses(kestrel, shared_data, name, count):
    lines = (shared_data / "fd-frames" / f"{name}.txt").read_text().splitlines()
    frames, bits = zip(*(line.split(" -> ") for line in lines))
    assert len(frames) == count
    assert tuple(kestrel("frame", *frames).stdout.split()) == bits


FD_SIZES = [*range(9), 12, 16, 20, 24, 32, 48, 64]


def fd_bits(identifier, flags, data):
    """A second encoder, which works on whole strings and divides polynomials."""
    number = f"{int(identifier, 16):029b}"
    header = number[18:] + "00" if len(identifier) == 3 else number[:11] + "11" + number[11:] + "0"
    plain = f"0{header}10{flags & 1}{flags >> 1}{FD_SIZES.index(len(data)):04b}"
    plain += "".join(f"{byte:08b}" for byte in data)
    bits = ""
    for bit in plain:
        bits += {"00000": "1", "11111": "0"}.get(bits[-5:], "") + bit
    count = ["0000", "0011", "0110", "0101", "1100", "1111", "1010", "1001"][(len(bits) - len(plain)) % 8]
    width, polynomial = (17, 0x3685B) if len(data) <= 16 else (21, 0x302899)
    rest = int("1" + bits[1:] + count, 2) << width
    while rest >> width:
        rest ^= polynomial << rest.bit_length() - width - 1
    checks = f"{count}{rest:0{width}b}"
    for start in range(0, len(checks), 4):
        bits += "10"[int(bits[-1])] + checks[start:][:4]
    return bits + "1011111111"


def test_fd_frames_of_every_size_and_flag_equal_a_second_encoder(kestrel):
    draw = random.Random(1)
    frames = [
        (identifier, flags, bytes(draw.choices(alphabet, k=size)))
        for identifier in ("000", "7EF", "00000000", "1F83E0F8", "12345678")
        for flags in range(4)
        for size in FD_SIZES
        for alphabet in ([0], [255], [0, 255, 0x1F, 0xE0], range(256))
    ]
    lines = kestrel("frame", *(f"{identifier}##{flags}{data.hex()}" for identifier, flags, data in frames))
    assert lines.stdout.split() == [fd_bits(*frame) for frame in frames]


def test_lengths_of_each_format(kestrel):
    lines = kestrel("frame", "000#", "123#1122334455667788", "123#R", "12345678#" + "00" * 8, "12345678#R")
    assert [len(line) for line in lines.stdout.split()] == [50, 109, 45, 142, 66]


@pytest.mark.parametrize(
    "one, other",
    [
        ("5A1#11.2233.4455", "5a1#1122334455"),
        ("123#R0", "123#r"),
        ("1F334455#R3", "1f334455#r3"),
        ("123##1AA.bb", "123##5aabb"),
        ("123##0" + "11" * 9, "123##0" + "11" * 9 + "000000"),
    ],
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
        ("123##", "digit of flags"),
        ("123##R", "digit of flags"),
        ("123##8AA", "from 0 to 7"),
        ("123##1122", "after the digit of flags"),
        ("123##1" + "00" * 65, "more than 64"),
        ("123##1" + "00" * 8 + "_9", "after its end"),
        ("123#R9", "0 to 8"),
        ("123#R1x", "after its end"),
        ("123#00_9", "length 8"),
    ],
)
def test_a_bad_frame_is_refused_with_its_cause(kestrel, text, cause):
    result = kestrel("frame", "123#00", text, status=2)
    assert cause in result.stderr and text in result.stderr
    assert result.stdout == ""

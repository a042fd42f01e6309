"""The code that `kestrel plan --c` generates, held against canmatrix."""

import math
import random
import re
import subprocess
from decimal import Decimal

import canmatrix
import pytest
from c_programs import STRICT, compile_c
from inputs import toml

CHECKED = "-fsanitize=undefined,float-cast-overflow", "-fno-sanitize-recover=all"


@pytest.fixture
def run_c(kestrel, binary, tmp_path):
    """run_c(STREAMS, STATEMENTS) gives the lines that those print, with the header of those streams."""

    def run(streams, statements, name="a"):
        streams = [{"sender": "a", "class": "c", "bytes": 8, "period_ms": 1000} | one for one in streams]
        vehicle = {"name": name, "bound": {"crashes": 0}, "classes": {"c": 500}, "stream": streams}
        vehicle["node"] = [{"name": "a", "role": "computer"}, {"name": "b"}]
        (tmp_path / "v.toml").write_text("".join(f"{key} = {toml(one)}\n" for key, one in vehicle.items()))
        (tmp_path / "streams.h").write_text(kestrel("plan", tmp_path / "v.toml", "--c").stdout)
        includes = "".join(f"#include <{one}.h>\n" for one in ("errno", "kestrel", "math", "stdio"))
        (tmp_path / "main.c").write_text(
            f'{includes}#include "streams.h"\nint main(void) {{\n{statements}\n}}\n'
        )
        for standard in "-std=c++11", "-std=gnu++20":
            subprocess.run(
                ["c++", standard, "-fsyntax-only", *STRICT, "-xc++", tmp_path / "streams.h"], check=True
            )
        program = compile_c(binary, tmp_path / "main.c", tmp_path / "main", *CHECKED)
        return subprocess.check_output([program]).decode().split("\n")[:-1]

    return run


def random_signal(draw, size):
    """As a vehicle file has it, and as canmatrix does."""
    kind = draw.choice(["unsigned", "signed", "float"] if size >= 8 else ["unsigned", "signed"])
    bits = (
        draw.choice([32, 64])
        if kind == "float"
        else min(draw.choice([1, 8, 64, draw.randint(1, 64), 12]), 8 * size)
    )
    scale, offset = draw.choice([(1, 0), (1, -40), (1, 7), (0.1, -40), (-0.25, 3), (10, 0), (1e-4, 0.5)])
    if bits > 40 and kind != "float":
        scale, offset = 1, -40 if bits < 64 else 0
    little, first = draw.random() < 0.5, draw.randint(0, 8 * size - bits)
    ours = {"name": "x", "start_bit": first if little else first ^ 7, "bits": bits, "type": kind}
    ours |= {"byte_order": "little" if little else "big", "scale": scale, "offset": offset}
    theirs = canmatrix.Signal(
        "x",
        start_bit=first,
        size=bits,
        is_little_endian=little,
        is_signed=kind != "unsigned",
        is_float=kind == "float",
        factor=Decimal(str(scale)),
        offset=Decimal(str(offset)),
    )
    return ours, theirs


def test_every_layout_unpacks_and_packs_as_in_canmatrix(run_c):
    draw = random.Random(1)
    streams, statements, expected = [], "", []
    for number in range(200):
        size = draw.choice([1, 3, 8, 8, 20])
        ours, theirs = random_signal(draw, size)
        streams.append({"name": f"s{number}", "bytes": size, "signals": [ours]})
        frame = canmatrix.Frame("f", size=size, signals=[theirs])
        for data in bytes(size), b"\xff" * size, draw.randbytes(size), draw.randbytes(size):
            decoded = frame.decode(data)["x"]
            # The offset swamps a tiny float, which then cannot be packed again as it was.
            if theirs.is_float and not (1 < abs(decoded.raw_value) < 1e300):
                continue
            expected.append((ours, decoded.phys_value, frame, bytes(frame.encode({"x": decoded.raw_value}))))
            statements += f"""{{
                uint8_t data[] = {{{", ".join(map(str, data))}}};
                struct kestrel_signals_s{number} s;
                kestrel_unpack_s{number}(&s, data);
                printf("%.21Lg %d ", (long double)s.x, kestrel_pack_s{number}(data, &s) == NULL);
                for (size_t i = 0; i < sizeof data; ++i) printf("%02x", data[i]);
                puts("");
            }}"""
    lines = run_c(streams, statements)
    assert len(lines) == len(expected) > 600
    for line, (signal, value, frame, data) in zip(lines, expected):
        got, fits, packed = line.split()
        assert fits == "1", signal
        if signal["scale"] == 1 and signal["type"] != "float":
            assert Decimal(got) == value, signal
        assert math.isclose(float(got), value, rel_tol=1e-14), signal
        if signal["type"] == "float" and signal["bits"] == 64:
            raws = (frame.decode(one)["x"].raw_value for one in (data, bytes.fromhex(packed)))
            assert math.isclose(*raws, rel_tol=1e-13), signal
        else:
            assert packed == data.hex(), signal


PAGED = [
    {
        "name": "celsius",
        "start_bit": 16,
        "bits": 8,
        "scale": 0.5,
        "offset": -40,
        "multiplexer": "sub",
        "when": [-1],
    },
    {
        "name": "sub",
        "start_bit": 8,
        "bits": 4,
        "type": "signed",
        "multiplexer": "page",
        "when": [1, [4, 999]],
    },
    {"name": "page", "start_bit": 0, "bits": 3, "labels": {0: "flow", 1: "heat"}},
    {"name": "litres", "start_bit": 8, "bits": 16, "initial_raw": 0xABCD, "multiplexer": "page", "when": [0]},
    {"name": "word", "start_bit": 24, "bits": 8},
    {"name": "nibble", "start_bit": 24, "bits": 4},
    {"name": "gain", "start_bit": 32, "bits": 32, "type": "float", "scale": 0.5},
]
HEAT = "s.page = KESTREL_LABEL_M_PAGE_HEAT, s.sub = -1"
PACKED = {
    "(void)0": "00cdab0000000000",
    "s.celsius = 1e9": "00cdab0000000000",
    "s.page = 2": "0200000000000000",
    "s.page = 7, s.sub = -8": "0708000000000000",
    f"{HEAT}, s.celsius = -39.3": "010f010000000000",
    f"{HEAT}, s.celsius = 87.7": "010fff0000000000",
    f"{HEAT}, s.celsius = 87.8": "celsius",
    f"{HEAT}, s.celsius = -40.3": "celsius",
    f"{HEAT}, s.celsius = NAN": "celsius",
    "s.page = 8": "page",
    "s.page = 1, s.sub = 8": "sub",
    "s.word = 0x35": "00cdab3500000000",
    "s.nibble = 5": "00cdab0500000000",
    "s.word = 0x35, s.nibble = 4": "nibble",
    "s.gain = 3e38": "gain",
    "s.gain = INFINITY": "00cdab000000807f",
}


def test_packing_follows_multiplexers_rounds_and_names_what_does_not_fit(run_c):
    statements = "struct kestrel_signals_m s; uint8_t data[KESTREL_BYTES_M]; const char* misfit;"
    for change in PACKED:
        statements += f"""
            kestrel_init_m(&s), {change}, misfit = kestrel_pack_m(data, &s);
            for (int i = 0; i < 8 && !misfit; ++i) printf("%02x", data[i]);
            puts(misfit ? misfit : "");"""
    assert run_c([{"name": "m", "signals": PAGED}], statements) == list(PACKED.values())


def test_unpacking_says_which_signals_are_selected(run_c):
    statements = """
        for (uint8_t data[8] = {0, 15, 100}; data[0] < 3; ++data[0]) {
          struct kestrel_signals_m s;
          kestrel_unpack_m(&s, data);
          printf("%d %d, %d %g\\n", s.has.litres, s.litres, s.has.celsius, s.celsius);
        }"""
    assert run_c([{"name": "m", "signals": PAGED}], statements) == ["1 25615, 0 0", "0 0, 1 10", "0 0, 0 0"]


def test_a_signal_that_a_double_cannot_hold_keeps_every_bit(run_c):
    signal = {"name": "x", "start_bit": 0, "bits": 64, "scale": 0.001}
    statements = """
        uint8_t data[8] = {255, 255, 255, 255, 255, 255, 255, 255};
        struct kestrel_signals_m s;
        kestrel_unpack_m(&s, data);
        printf("%d\\n", s.x-- == UINT64_MAX && kestrel_pack_m(data, &s) == NULL ? data[0] : -1);"""
    assert run_c([{"name": "m", "signals": [signal]}], statements) == ["254"]


ODD = [
    *"a.b a-b a_b aB A_B int class errno linux has NULL EOF uint8_t 9lives _ __ data signals fixed".split(),
    *["温度", "圧力", "é", "*/ evil(); /*", '"); evil("', "ends in \\", "??/", "%s%n{}", "\u202eright to left"],
]


def test_odd_names_give_distinct_identifiers_and_stay_text(run_c, tmp_path):
    signals = [
        {"name": name, "start_bit": bit, "bits": 1, "unit": f"{name}\n#error", "labels": {0: name, 1: name}}
        for bit, name in enumerate(ODD)
    ]
    streams = [{"name": name, "signals": signals[:5]} for name in ODD]

    def members(some):
        run_c([{"name": "m", "signals": some}, *streams], "", name="*/ ??/ \\")
        structure = (tmp_path / "streams.h").read_text().partition("struct kestrel_signals_m {")[2]
        return re.findall(r"^  uint8_t (\w+);", structure.partition("\n};")[0], re.MULTILINE)

    names = members(signals)
    assert members(signals[::-1]) == names[::-1] and {"a_b", "int_", "n9lives"} <= set(names)
    statements = "struct kestrel_signals_m s; uint8_t data[8];"
    statements += "".join(
        f"kestrel_init_m(&s), s.{name} = 2, puts(kestrel_pack_m(data, &s));" for name in names
    )
    statements += "for (const char* const* row = kestrel_planned_streams(); *row; row += 2) puts(*row);"
    assert run_c([{"name": "m", "signals": signals}, *streams], statements) == [*ODD, "m", *ODD]


def test_a_vehicle_without_streams_has_a_valid_header(run_c):
    assert run_c([], 'puts(*kestrel_planned_streams() ? "some" : "none");') == ["none"]

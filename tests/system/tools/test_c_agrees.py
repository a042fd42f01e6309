"""Generated C, the C++ calls and Python, on random vehicles, with several options and rounding modes."""

import json
import random
import re
import subprocess
import sys
from decimal import Decimal

import pytest
from c_programs import flags_for
from inputs import toml

SCALINGS = (1, 0), (1, -40), (0.1, -40), (-0.25, 3), (1e-4, 0.5), (0.392156862745098, -50), (1 / 3, 0.7)
BUILDS = (
    ("FE_TONEAREST", "-O0"),
    ("FE_TONEAREST", "-O2 -march=native -ffp-contract=fast"),
    ("FE_TOWARDZERO", "-O2 -frounding-math"),
    ("FE_UPWARD", "-O2 -march=native -ffast-math -fsingle-precision-constant"),
)
VEHICLE = """
bound = {crashes = 1}
classes = {slow = 500}
segment = [{name = "plain", gateways = ["a", "b"]}]
node = [
  {name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
  {name = "device", segment = "plain"}, {name = "python", program = ["./python.py"]}, PROGRAMS]
"""
IN_PYTHON = """
import json, kestrel
class Packer(kestrel.Application):
    def on_start(self):
        for stream, values in json.load(open(CASES)):
            try:
                self.node.submit(stream, values)
                print("sent")
            except ValueError:
                print("refused")
kestrel.run(Packer())
"""
IN_C = """
#include <cfenv>
#include <cstdio>
#include <kestrel.hpp>
#include "streams.h"
void show(const char* who, const std::vector<uint8_t>& data) {
  std::printf("%s %s", who, data.empty() ? "refused" : "");
  for (uint8_t byte : data) std::printf("%02x", byte);
  std::puts("");
}
void encode(const kestrel::vehicle::Stream& stream, const kestrel::vehicle::SignalValues& values) try {
  show("C++", kestrel::vehicle::encode(stream.signals, stream.bytes, values));
} catch (const std::invalid_argument&) { show("C++", {}); }
struct Packer : kestrel::node::Application {
  void on_start(kestrel::node::Host& host) override {
    BODY
  }
};
int main() { return std::fesetround(MODE), kestrel::run<Packer>(); }
"""


def random_signals(draw):
    """They crowd into four bytes, and only those that are always there may cover the multiplexer."""
    signals = [{"name": "page", "start_bit": 0, "bits": 1, "initial_raw": draw.randrange(2)}]
    for name in "wxyz":
        bits, paged, (scale, offset) = draw.randint(2, 12), draw.random() < 0.5, draw.choice(SCALINGS)
        signal = {
            "name": name,
            "bits": bits,
            "start_bit": draw.choice([paged * 1, draw.randint(1, 32 - bits)]),
        }
        signal |= {"scale": scale, "offset": offset, "initial_raw": draw.choice([0, draw.getrandbits(bits)])}
        signal |= {"labels": {2**bits - 1: "top"}}
        signals.append(signal | ({"multiplexer": "page", "when": [draw.randrange(2)]} if paged else {}))
    draw.shuffle(signals)
    return [*signals, {"name": "real", "start_bit": 32, "bits": 32, "type": "float", "scale": 0.3}]


def random_values(draw, signals):
    """Half are ties between two steps. None is an initial value, which C cannot tell from one left out."""
    values = {"real": draw.random()}
    for signal in draw.sample(signals[:-1], draw.randrange(3)):
        raw = draw.getrandbits(signal["bits"]) + Decimal(
            draw.choice(["0", "0.5"]) if signal.get("scale", 1) != 1 else 0
        )
        if abs(raw - signal["initial_raw"]) >= 1 and "when" not in signal:
            values[signal["name"]] = float(
                raw * Decimal(str(signal.get("scale", 1))) + Decimal(str(signal.get("offset", 0)))
            )
    return values


def packing(stream, values):
    exact = {name: f"(double){value.hex()}L" for name, value in values.items()}
    return f"""{{
        kestrel_signals_{stream} s;
        kestrel_init_{stream}(&s);
        {"".join(f"s.{name} = {value};" for name, value in exact.items())}
        std::vector<uint8_t> data(8);
        show("C", kestrel_pack_{stream}(data.data(), &s) ? std::vector<uint8_t>() : data);
        encode(host.vehicle().streams[KESTREL_STREAM_{stream.upper()}],
               {{{", ".join(f'{{"{name}", {value}}}' for name, value in exact.items())}}});
    }}"""


def labelling(stream, signal):
    return f"""{{
        kestrel_signals_{stream} s;
        std::vector<uint8_t> data(8, 254 + host.life());
        data[0] -= {signal.get("when") == [0]:d};
        kestrel_unpack_{stream}(&s, data.data());
        host.check(s.{signal["name"]} == KESTREL_LABEL_{stream.upper()}_{signal["name"].upper()}_TOP,
                   "{stream}");
    }}"""


@pytest.mark.parametrize("seed", range(3))
def test_the_three_languages_give_the_same_numbers_bytes_and_labels(
    kestrel, binary, environment, history_of, tmp_path, seed
):
    draw = random.Random(seed)
    layouts = {f"s{number}": random_signals(draw) for number in range(10)}
    streams = [{"name": name, "sender": "python", "signals": signals} for name, signals in layouts.items()]
    streams += [{"name": f"reading{number}", "sender": "device", "can_id": number} for number in (1, 2)]
    draw.shuffle(streams)
    programs = ", ".join(f'{{name = "n{index}", program = ["./n{index}"]}}' for index in range(len(BUILDS)))
    (tmp_path / "v.toml").write_text(
        VEHICLE.replace("PROGRAMS", programs)
        + f"stream = {toml([{'class': 'slow', 'bytes': 8, 'period_ms': 1000} | one for one in streams])}"
    )
    cases = [(name, random_values(draw, signals)) for name, signals in layouts.items() for _ in range(5)]
    (tmp_path / "cases.json").write_text(json.dumps(cases))
    (tmp_path / "python.py").write_text(
        f"#!{sys.executable}" + IN_PYTHON.replace("CASES", f"'{tmp_path}/cases.json'")
    )
    (tmp_path / "python.py").chmod(0o755)
    (tmp_path / "streams.h").write_text(kestrel("plan", tmp_path / "v.toml", "--c").stdout)
    body = [packing(*case) for case in cases]
    body += [labelling(name, one) for name, signals in layouts.items() for one in signals if "labels" in one]
    (tmp_path / "n.cpp").write_text(IN_C.replace("BODY", "".join(body)))
    for index, (mode, options) in enumerate(BUILDS):
        words = ["c++", "-std=c++20", f"-DMODE={mode}", *options.split(), "n.cpp", "-o", f"n{index}"]
        subprocess.run([*words, *flags_for(binary)], cwd=tmp_path, check=True)

    kestrel("run", tmp_path / "v.toml", "--duration", 0.01, "--out", tmp_path / "run", env=environment)
    sent = (line["data"] for line in history_of(tmp_path / "run", "--node", "python", "--event", "submit"))
    outcomes = re.findall(r"out: (\w+)", (tmp_path / "run/logs/python.log").read_text())
    assert len(outcomes) == len(cases) and outcomes.count("sent") > 40
    expected = [next(sent) if outcome == "sent" else outcome for outcome in outcomes]
    for index, build in enumerate(BUILDS):
        log = (tmp_path / f"run/logs/n{index}.log").read_text()
        assert re.findall(r"out: C (\w+)", log) == re.findall(r"out: C\+\+ (\w+)", log) == expected, build


def test_a_cpp_program_can_require_its_headers_numbers(kestrel, binary, tmp_path):
    def write(*names):
        usual = {"sender": "device", "class": "slow", "bytes": 8, "period_ms": 1000}
        streams = toml([usual | {"name": name, "can_id": ord(name)} for name in names])
        (tmp_path / "v.toml").write_text(
            VEHICLE.replace("PROGRAMS", "").replace("python.py", "n") + f"stream = {streams}"
        )
        return "run", tmp_path / "v.toml", "--duration", 0.01, "--out", tmp_path / "run"

    as_planned = write("x", "y")
    (tmp_path / "streams.h").write_text(kestrel("plan", tmp_path / "v.toml", "--c").stdout)
    (tmp_path / "n.cpp").write_text(
        IN_C.replace("BODY", "kestrel::require_streams(host, kestrel_planned_streams());")
    )
    subprocess.run(
        ["c++", "-std=c++20", "-DMODE=FE_DOWNWARD", "n.cpp", "-o", "n", *flags_for(binary)],
        cwd=tmp_path,
        check=True,
    )
    kestrel(*as_planned)
    assert "stream x has another number" in kestrel(*write("y", "x"), status=1).stderr

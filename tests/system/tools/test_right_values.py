"""Inputs at the edge of what the files allow, each with the value that it must give."""

import json
import tomllib

import pytest

CRANE = """VERSION ""

BS_: {timing}

BU_: Winch Panel
BO_ 300 Drum: 1 Winch
 SG_ Ready : 0|8@1+ (1,0) [0|255] "" Panel
 SG_ BrakeReady : 0|1@1+ (1,0) [0|1] "" Panel
BA_ "GenMsgCycleTime" BO_ 300 20;
BA_ "GenSigStartValue" SG_ 300 Ready 255;
BA_ "GenSigStartValue" SG_ 300 BrakeReady 1;
"""


def history(kestrel, run, *filters):
    return [json.loads(line) for line in kestrel("history", run, *filters).stdout.splitlines()]


@pytest.mark.parametrize(
    "timing, more, bitrate, remark",
    [
        ("250000 : 0,0", "", 250_000, None),
        ("500000", "", 500_000, None),
        ("0 : 0,0", "", 1_000_000, None),
        ("500 : 12,34", "", 1_000_000, ":3: BS_ 500 is outside 125 kbit/s to 1 Mbit/s; using 1 Mbit/s"),
        ("250000 : 0,0", 'BA_ "Baudrate" 500000;', 500_000, ":3: BS_ 250000 is not the file's only bit rate"),
        ("250000 : 0,0", 'BA_DEF_DEF_ "Baudrate" 500000;', 250_000, ":12: Baudrate 500000 is not"),
        ("250000 : 0,0", 'BA_ "Baudrate" 250000;', 250_000, None),
    ],
)
def test_import_takes_the_bit_rate_of_the_bit_timing_line(kestrel, tmp_path, timing, more, bitrate, remark):
    (tmp_path / "crane.dbc").write_text(CRANE.format(timing=timing) + more)
    result = kestrel("import", tmp_path / "crane.dbc")
    assert tomllib.loads(result.stdout)["bitrate"] == bitrate
    assert remark in result.stderr if remark else "BS_" not in result.stderr and "Baud" not in result.stderr


def test_a_flag_leaves_the_rest_of_its_byte_at_the_start_value(kestrel, heater, environment, tmp_path):
    (tmp_path / "crane.dbc").write_text(CRANE.format(timing=""))
    vehicle = heater(
        """
        def on_start(self):
            self.node.set_timer(50 * kestrel.MS)
        def on_timer(self):
            self.node.submit("Drum", {"BrakeReady": 0})
        """
    )
    imported = kestrel("import", tmp_path / "crane.dbc").stdout
    vehicle.write_text(imported.replace('name = "Winch"\n', 'name = "Winch"\nprogram = ["./heater.py"]\n'))
    kestrel("run", vehicle, "--duration", 0.2, "--out", tmp_path / "run", env=environment)
    delivered = history(kestrel, tmp_path / "run", "--node", "Panel", "--event", "deliver")
    assert [line["data"] for line in delivered] == ["fe"]


@pytest.mark.parametrize(
    "text",
    [
        ".".join(['","'] * 200_000) + " = 1",
        "[" + ".".join(["'='"] * 200_000) + "]",
        'a = ["""x"""", {' + ".".join(['"#"'] * 200_000) + " = 1}]",
        "a = " + ("[\n{" + ".".join("a" * 400) + " = ") * 120 + "1" + "}]" * 120,
        "a = " + ("{" + ".".join("a" * 16) + " = ") * 255 + "1" + "}" * 255,
        "a = " + "[" * 200_000,
    ],
    ids=["key", "header", "after-a-long-string", "nested-and-long", "nested-to-the-limit", "arrays"],
)
def test_no_depth_of_a_file_crashes_its_reader(kestrel, six, tmp_path, text):
    (tmp_path / "deep.toml").write_text(text)
    assert "deep.toml:" in kestrel("analyze", tmp_path / "deep.toml", status=2).stderr
    refused = kestrel("run", six, tmp_path / "deep.toml", "--out", tmp_path / "run", status=2)
    assert "deep.toml:" in refused.stderr


@pytest.mark.parametrize("quote", ['"', "'", '"""', "'''"])
def test_dots_in_comments_and_strings_are_no_keys(kestrel, six, tmp_path, quote):
    dots = "." * 501
    role = f"role = {quote}{dots}#{dots}{quote}  # it's {dots}\n"
    (tmp_path / "dots.toml").write_text(f'# {dots}\n{six.read_text()}\n[[node]]\nname = "a\\"."\n{role}')
    kestrel("run", tmp_path / "dots.toml", "--duration", 0.05, "--out", tmp_path / "run")


def test_an_address_in_a_replicas_state_is_reported(kestrel, heater, environment, tmp_path):
    vehicle = heater(
        """
        def on_deliver(self, message):
            address = ctypes.cast(ctypes.CDLL(None).strlen, ctypes.c_void_p).value
            self.node.check_state("handler", message.position, str(address).encode())
        """,
        "import ctypes",
    )
    vehicle.write_text(vehicle.read_text().replace('"computer"\n', '"computer"\nprogram = ["./heater.py"]\n'))
    result = kestrel(
        "run", vehicle, "--duration", 0.3, "--out", tmp_path / "run", env=environment, status=None
    )
    randomised = open("/proc/sys/kernel/randomize_va_space").read() != "0\n"
    assert (result.returncode, '"handler" at position' in result.stdout) == (int(randomised), randomised)


@pytest.mark.parametrize(
    "protocol, hardware, options",
    [
        ("kestrel", "", []),
        ("kestrel", "", ["--eager"]),
        ("kestrel", "", ["--in-process"]),
        ("kestrel", "jitter_us = 40\nclock_ppm = 5000", []),
        ("kestrel", 'time_source = "pulse"', []),
        *((name, "", ["--in-process"]) for name in ("edcan", "relcan", "totcan", "native")),
    ],
)
def test_every_node_makes_its_release_at_time_zero(kestrel, tmp_path, protocol, hardware, options):
    nodes = 20
    text = f"[bound]\ncrashes = 1\n[hardware]\n{hardware}\n[classes]\ncontrol = 15\n"
    for n in range(nodes):
        text += f'[[node]]\nname = "n{n}"\nrole = "{"computer" if n < 3 else "sensor"}"\n'
        text += (
            f'[[stream]]\nname = "s{n}"\nsender = "n{n}"\nclass = "control"\nbytes = 8\nperiod_ms = 1000\n'
        )
        text += f"offset_ms = {0 if n % 4 else 0.001}\n"
    text += '[[stream]]\nname = "often"\nsender = "n7"\nclass = "control"\n'
    text += "bytes = 1\nperiod_ms = 5\noffset_ms = 0\n"
    (tmp_path / "vehicle.toml").write_text(text)
    for seed in range(1, 9):
        arguments = "--duration", 0.098, "--seed", seed, "--protocol", protocol, "--out", tmp_path / "run"
        kestrel("run", tmp_path / "vehicle.toml", *arguments, *options)
        submits = history(kestrel, tmp_path / "run", "--event", "submit")
        assert (
            len(submits) == nodes + 20 and max(line["t"] for line in submits if line["n"] == 0) <= 100
        ), seed
        delivered = history(kestrel, tmp_path / "run", "--event", "deliver")
        assert len(delivered) == len(submits) * nodes, seed
        assert not any(line["late"] for line in delivered), seed
        assert json.loads((tmp_path / "run/summary.json").read_text())["max_latency_us"]["control"] <= 15_000
        if protocol == "kestrel":
            assert json.loads((tmp_path / "run/summary.json").read_text())["share_judged"] == 1

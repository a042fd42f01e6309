"""The bit rate and the start values that `kestrel import` takes from a DBC file."""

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


def test_a_flag_leaves_the_rest_of_its_byte_at_the_start_value(
    kestrel, history_of, heater, environment, tmp_path
):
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
    delivered = history_of(tmp_path / "run", "--node", "Panel", "--event", "deliver")
    assert [line["data"] for line in delivered] == ["fe"]

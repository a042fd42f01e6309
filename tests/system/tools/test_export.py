"""`kestrel export`, read back by can-utils, python-can, tshark, sigrok and canmatrix."""

import math
import re
import tomllib

import can
import canmatrix.formats
import pytest
from outside_tools import tool, with_mended_decoder

VEHICLE = """
name = "small"
bitrate = {bitrate}
[bound]
omissions = 2
window_ms = 10
crashes = 0
[classes]
slow = 50
[[node]]
name = "fc"
role = "computer"
[[node]]
name = "imu-a"
role = "sensor"
[[node]]
name = "imu.a"
role = "sensor"
[[stream]]
name = "imu-a.rates"
sender = "imu-a"
class = "slow"
bytes = 8
period_ms = 10
offset_ms = 1
[[stream]]
name = "9.tick"
sender = "imu.a"
class = "slow"
bytes = 0
period_ms = 12.5
offset_ms = 5
"""

# Each hits the next imu-a.rates frame, on which 40 is a data bit.
FAULTS = """
duration_s = 1.6
seed = 1
[[fault]]
kind = "flip"
bus = "a"
bit = 40
at_ms = 100.9
[[fault]]
kind = "flip"
bus = "a"
bit = 40
seen_by = ["fc"]
at_ms = 200.9
[[fault]]
kind = "last_bit"
bus = "a"
rejected_by = ["fc"]
at_ms = 300.9
[[fault]]
kind = "flip"
bus = "a"
bit = -1
seen_by = ["fc"]
at_ms = 400.9
"""
EPOCH = 1_000_000_000
BIT, CRC, FORM, OVERLOAD = "0000010A00000000", "0000000800000000", "0000021A00000000", "0000201200000000"


def make_run(kestrel, folder, protocol, scenario, bitrate=1_000_000):
    (folder / "vehicle.toml").write_text(VEHICLE.format(bitrate=bitrate))
    (folder / "scenario.toml").write_text(scenario)
    files = folder / "vehicle.toml", folder / "scenario.toml"
    result = kestrel("run", *files, "--protocol", protocol, "--out", folder / "run", status=None)
    assert result.returncode in (0, 1), result.stderr  # plain CAN delivers a duplicate
    return folder / "run"


@pytest.fixture(scope="module")
def run(kestrel, tmp_path_factory):
    return make_run(kestrel, tmp_path_factory.mktemp("native"), "native", FAULTS)


@pytest.fixture(scope="module")
def extended_run(kestrel, tmp_path_factory):
    """CANELy uses 29-bit identifiers and remote frames."""
    return make_run(kestrel, tmp_path_factory.mktemp("totcan"), "totcan", "duration_s = 0.2", 250_000)


def candump(kestrel, run, *options):
    """(seconds, interface, identifier, data) for each line."""
    lines = kestrel("export", run, *options).stdout.splitlines()
    fields = [
        re.fullmatch(r"\((\d+\.\d{6})\) (can[01]) (\w{3}|\w{8})#(\w*)", line).groups() for line in lines
    ]
    return [(float(time), *rest) for time, *rest in fields]


def test_candump_has_each_submitted_payload_and_each_error(kestrel, run):
    lines = candump(kestrel, run)
    submitted = re.findall(r'"ev":"submit".*"data":"(\w{16})"', kestrel("history", run).stdout)
    carried = [data.lower() for _, _, identifier, data in lines if len(identifier) == 3 and data]
    assert len(submitted) == 160
    assert carried == submitted[:31] + submitted[30:], "the last-bit error makes the only duplicate"
    errors = [
        (int((time - EPOCH) * 1000), data) for time, _, identifier, data in lines if identifier == "20000088"
    ]
    assert errors == [(101, BIT), (201, CRC), (301, FORM), (401, OVERLOAD)]
    assert [line[0] for line in lines] == sorted(line[0] for line in lines)


@pytest.mark.parametrize("which", ["run", "extended_run"])
def test_python_can_and_can_utils_read_every_line(kestrel, request, which, tmp_path):
    folder = request.getfixturevalue(which)
    kestrel("export", folder, "--out", tmp_path / "run.log")
    lines = candump(kestrel, folder)
    messages = list(can.LogReader(tmp_path / "run.log"))
    assert len(messages) == len(lines) > 50
    for message, (time, _, identifier, data) in zip(messages, lines):
        assert message.timestamp == time
        assert message.is_error_frame == (identifier == "20000088")
        if not message.is_error_frame:
            assert (message.arbitration_id, message.is_extended_id) == (
                int(identifier, 16),
                len(identifier) == 8,
            )
            assert ("R" if message.is_remote_frame else message.data.hex().upper()) == data
    long_form = tool("log2long", input=(tmp_path / "run.log").read_text())
    assert len(long_form.splitlines()) == len(lines)
    assert long_form.count("ERRORFRAME") == sum(message.is_error_frame for message in messages)


def test_python_can_reads_the_default_protocol_without_its_length_codes(kestrel, six, tmp_path):
    run = tmp_path / "run"
    kestrel("run", six, "--duration", 0.1, "--in-process", "--out", run)
    kestrel("export", run, "--format", "candump8", "--out", tmp_path / "run.log")
    lines = candump(kestrel, run)
    assert sum("_" in data for *_, data in lines) > 100
    assert [(one.arbitration_id, one.data.hex().upper()) for one in can.LogReader(tmp_path / "run.log")] == [
        (int(identifier, 16), re.split("[R_]", data)[0]) for _, _, identifier, data in lines
    ]
    assert len(tool("log2long", input=kestrel("export", run).stdout).splitlines()) == len(lines)


def test_log2asc_keeps_the_times_of_the_first_second(kestrel, run):
    text = tool("log2asc", "can0", "can1", input=kestrel("export", run).stdout)
    assert len(re.findall("^date ", text, re.M)) == 1
    times = [time for time, *_ in candump(kestrel, run)]
    converted = [float(time) for time in re.findall(r"^ +(\d+\.\d{6}) ", text, re.M)]
    assert converted == pytest.approx([time - times[0] for time in times], abs=5e-7)
    assert times[0] < EPOCH + 0.01 and times[-1] > EPOCH + 1.5


def tshark(file, *fields):
    columns = [word for field in fields for word in ("-e", field)]
    # That dissector claims identifier 0 by default.
    text = tool("tshark", "--disable-protocol", "autosar-nm", "-r", file, "-T", "fields", *columns)
    return [line.split("\t") for line in text.splitlines()]


@pytest.mark.parametrize("which", ["run", "extended_run"])
def test_tshark_sees_what_candump_has(kestrel, request, which, tmp_path):
    folder = request.getfixturevalue(which)
    kestrel("export", folder, "--out", tmp_path / "run.pcapng")
    fields = (
        "frame.time_epoch frame.interface_name can.id can.flags.xtd can.flags.rtr can.flags.err data.data"
    )
    packets = tshark(tmp_path / "run.pcapng", *fields.split(), "frame.protocols")
    lines = candump(kestrel, folder)
    assert len(packets) == len(lines)
    for (time, interface, number, extended, remote, error, data, protocols), line in zip(packets, lines):
        assert (float(time[:-3]), interface) == line[:2]
        assert protocols.split(":")[0] == "can"
        assert (error == "1") == (line[2] == "20000088")
        if error != "1":
            assert f"{int(number):0{8 if extended == '1' else 3}X}" == line[2]
            assert ("R" if remote == "1" else data.upper()) == line[3]


def test_tshark_names_each_error(kestrel, run, tmp_path):
    kestrel("export", run, "--out", tmp_path / "run.pcapng")
    kinds = ["can.err.prot.type." + kind for kind in ("bit", "form", "overload")]
    rows = tshark(tmp_path / "run.pcapng", *kinds, "can.err.prot.location", "frame.comment")
    errors = [row for row in rows if row[-1]]
    assert [row[:4] for row in errors] == [
        ["1", "0", "0", "10"],
        ["0", "0", "0", "8"],
        ["0", "1", "0", "26"],
        ["0", "0", "1", "18"],
    ]
    assert errors[0][-1].startswith("bit error at bit 40 of 000#")


def sigrok(file, bitrate, environment=None):
    """(identifier, data) for each frame that its CAN decoder finds."""
    decoder = f"can:can_rx=can0:nominal_bitrate={bitrate}"
    text = tool(
        "sigrok-cli", "-I", "vcd", "-i", file, "-P", decoder, "-A", "can=fields:warnings", env=environment
    )
    assert "must" not in text
    frames = []
    for frame in text.split("Start of frame")[1:]:
        assert "ACK slot: ACK" in frame and "End of frame" in frame
        identifier = int(re.findall(r"(?:Full |: )Identifier: (\d+)", frame)[-1])
        frames.append((identifier, "".join(re.findall(r"Data byte \d: 0x(\w\w)", frame)).upper()))
    return frames


@pytest.mark.parametrize("which, bitrate", [("run", 1_000_000), ("extended_run", 250_000)])
def test_sigrok_decodes_a_window(kestrel, request, which, bitrate, tmp_path):
    folder = request.getfixturevalue(which)
    window = "--from-ms", 20, "--to-ms", 90, "--bus", "a"
    kestrel("export", folder, "--out", tmp_path / "run.vcd", *window)
    expected = [(int(line[2], 16), line[3].strip("R")) for line in candump(kestrel, folder, *window)]
    assert len(expected) > 10
    assert sigrok(tmp_path / "run.vcd", bitrate) == expected


@pytest.mark.parametrize("protocol", ["kestrel", "edcan", "relcan", "totcan", "native"])
def test_sigrok_decodes_every_frame_of_a_run(kestrel, root, six, protocol, tmp_path):
    """Only the default protocol uses the length codes that it misreads."""
    # A node leaves and joins, with no error frame, which sigrok does not know.
    (tmp_path / "pause.toml").write_text(
        'duration_s = 0.2\nfault = [{kind = "pause", node = "leader", at_ms = 20, for_ms = 60}]'
    )
    run = tmp_path / "run"
    result = kestrel("run", six, tmp_path / "pause.toml", "--protocol", protocol, "--out", run, status=None)
    assert result.returncode in (0, 1), result.stderr
    kestrel("export", run, "--out", tmp_path / "run.vcd", "--bus", "a")
    lines = candump(kestrel, run, "--bus", "a", "--from-ms", 1e-6)  # as a VCD, which begins at time 0
    expected = [(int(identifier, 16), re.split("[R_]", data)[0]) for _, _, identifier, data in lines]
    assert len(expected) > 50
    environment = with_mended_decoder(root, tmp_path / "decoders") if protocol == "kestrel" else None
    assert sigrok(tmp_path / "run.vcd", 1_000_000, environment) == expected


def test_the_vcd_shows_a_flipped_bit_its_error_frame_and_the_retry(kestrel, run, tmp_path):
    window = "--from-ms", 100, "--to-ms", 102
    kestrel("export", run, "--out", tmp_path / "run.vcd", *window)
    table = tool("sigrok-cli", "-I", "vcd", "-i", tmp_path / "run.vcd", "-O", "csv")
    samples = [line.split(",") for line in table.splitlines() if re.fullmatch("[01,]+", line)]
    levels, errors = ("".join(sample[channel] for sample in samples[5::10]) for channel in (0, 1))
    _, _, identifier, data = candump(kestrel, run, *window)[-1]
    bits = kestrel("frame", f"{identifier}#{data}").stdout.strip()
    flipped = "1" if bits[40] == "0" else "0"
    assert re.fullmatch(f"1{{11}}{bits[:40]}{flipped}0{{6,12}}1{{11}}{bits}1*", levels)
    assert errors.index("1") == 11 + 40


def test_the_vcd_shows_a_bus_that_died_before_the_window(kestrel, tmp_path):
    outage = 'duration_s = 0.1\n[[fault]]\nkind = "bus_down"\nbus = "b"\nstuck = "dominant"\nfor_ms = 50.5'
    run = make_run(kestrel, tmp_path, "native", outage)
    changes = kestrel("export", run, "--format", "vcd", "--bus", "b", "--from-ms", 50, "--to-ms", 51).stdout
    assert changes.split("$end")[-1].split() == ["#500000", "1f", "0b", "#505000", "0f", "1b", "#505220"]


@pytest.mark.parametrize("end", ["repair", "resume"])
def test_the_vcd_shows_a_bus_alive_once_its_fault_is_over(kestrel, six, tmp_path, end):
    faults = '{kind = "bus_down", bus = "a", stuck = "dominant", at_ms = 20}'
    faults += ', {kind = "repair", at_ms = 100}' if end == "repair" else ""
    (tmp_path / "faults.toml").write_text(
        f"duration_s = {0.3 if end == 'repair' else 0.05}\nfault = [{faults}]"
    )
    kestrel("run", six, tmp_path / "faults.toml", "--in-process", "--out", tmp_path / "run")
    if end == "resume":
        kestrel("run", six, "--resume", "--duration", 0.3, "--in-process", "--out", tmp_path / "run")

    def changes(from_ms):
        window = "--from-ms", from_ms, "--to-ms", from_ms + 10
        return kestrel("export", tmp_path / "run", "--format", "vcd", *window).stdout.split()

    assert changes(30).count("0a") == changes(30).count("1e") == 1
    assert changes(250).count("0a") == changes(250).count("0b") > 100 and "1e" not in changes(250)


def test_canmatrix_and_import_read_the_dbc(kestrel, run, tmp_path):
    kestrel("export", run, "--out", tmp_path / "run.dbc")
    matrix = canmatrix.formats.loadp_flat(str(tmp_path / "run.dbc"))
    assert [(frame.name, frame.size, frame.transmitters) for frame in matrix.frames] == [
        ("imu_a_rates", 8, ["imu_a"]),
        ("n9_tick", 0, ["imu_a_2"]),
    ]
    assert matrix.frames[1].comment == "9.tick, class slow, every 12.5 ms"
    assert [frame.cycle_time for frame in matrix.frames] == [10, 0], "it would read 12.5 as 12"
    assert re.findall(r"period_ms = (\S+)", kestrel("import", tmp_path / "run.dbc").stdout) == ["10", "12.5"]


LONG = "a_name_that_is_longer_than_thirty_two_characters"
START = "initial_raw = 9"
SIGNALS = f"""
bound = {{crashes = 0}}
classes = {{slow = 50}}
node = [{{name = "fc", role = "computer"}}, {{name = "panel", role = "display"}}]

[[stream]]
name = "plain"
sender = "fc"
class = "slow"
bytes = 8
period_ms = 2.5
can_id = 0x123
signals = [
  {{name = "heat", start_bit = 3, bits = 13, scale = 0.1, offset = -40, max = 700, unit = "°C", {START}}},
  {{name = "{LONG}_1", start_bit = 23, bits = 8, byte_order = "big", type = "signed"}},
  {{name = "{LONG}_2", start_bit = 24, bits = 8, type = "signed", labels = {{1 = "on", 255 = "broken"}}}},
  {{name = "pressure", start_bit = 32, bits = 32, type = "float"}},
]

[[stream]]
name = "{LONG}"
sender = "fc"
class = "slow"
bytes = 3
period_ms = 2
signals = [
  {{name = "page", start_bit = 0, bits = 1}},
  {{name = "left", start_bit = 8, bits = 16, multiplexer = "page", when = [0]}},
  {{name = "right", start_bit = 8, bits = 9, scale = 1e-3, multiplexer = "page", when = [1]}},
]

[[stream]]
name = "nested"
sender = "fc"
class = "slow"
bytes = 14
period_ms = 2
signals = [
  {{name = "outer", start_bit = 0, bits = 2}},
  {{name = "inner", start_bit = 8, bits = 1, multiplexer = "outer", when = [[1, 3]]}},
  {{name = "deep", start_bit = 100, bits = 12, multiplexer = "inner", when = [1]}},
]
"""


def test_the_dbc_decodes_the_delivered_log_and_imports_as_the_vehicle(kestrel, history_of, tmp_path):
    vehicle, run, dbc, log = (tmp_path / name for name in ("vehicle.toml", "run", "app.dbc", "app.log"))
    vehicle.write_text(SIGNALS)
    kestrel("run", vehicle, "--duration", 0.2, "--in-process", "--out", run)
    for file in dbc, log:
        kestrel("export", run, "--delivered", "--out", file)
    matrix, history = canmatrix.formats.loadp_flat(str(dbc)), history_of(
        run, "--event", "deliver", "--node", "panel"
    )
    frames = list(can.LogReader(log))
    assert len(frames) == len(history) > 250 and any("deep" in line["signals"] for line in history)
    for frame, line in zip(frames, history):
        layout = matrix.frame_by_id(canmatrix.ArbitrationId(frame.arbitration_id, frame.is_extended_id))
        theirs = {name: float(each.phys_value) for name, each in layout.decode(frame.data).items()}
        finite = {name: value if math.isfinite(value) else None for name, value in theirs.items()}
        assert (layout.name, layout.is_fd) == (line["stream"], frame.is_fd)
        assert line["signals"] == pytest.approx(finite, rel=1e-12, abs=0)
    assert matrix.frames[0].signals[0].unit == "°C"

    def essence(stream):
        return stream["name"], stream["period_ms"], stream["signals"]

    original = tomllib.loads(SIGNALS.replace("255 =", "-1 ="))["stream"]
    again = tomllib.loads(kestrel("import", dbc).stdout)["stream"]
    assert list(map(essence, again)) == list(map(essence, original))


@pytest.mark.parametrize(
    "options, cause",
    [
        (["--format", "asc"], "unknown format"),
        (["--out", "run.txt"], "give --format"),
        (["--bus", "c"], "unknown bus"),
        (["--from-ms", "5", "--to-ms", "5"], "later than"),
        (["--from-ms", "-1"], "from 0"),
        (["--out", "no/such/folder.log"], "cannot write"),
        (["--format", "candump", "--out", "/dev/full"], "No space left"),
        (["--format", "candump", "--out", "record.kr"], "own record"),
    ],
)
def test_bad_options_are_refused(kestrel, run, options, cause):
    assert cause in kestrel("export", run, *options, status=2, cwd=run).stderr

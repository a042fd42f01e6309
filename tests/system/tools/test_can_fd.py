"""CAN FD frames arrive whole at every kind of node, in the record, and in other tools."""

import json
import re

import can
import pytest
from outside_tools import tool, with_mended_decoder
from runs import json_lines, summary_of

FAULTS = """
duration_s = 0.5
fault = [
  {kind = "flip", bus = "both", bit = 120, class = "attitude", at_ms = 30},
  {kind = "pause", node = "imu-a", at_ms = 60, for_ms = 1},
  {kind = "crash", node = "fc-b", at_ms = 100, mid_frame = true, restart_after_ms = 30, disk = "empty"},
  {kind = "babble", node = "imu-b", own_frames = true, any_recent = true, at_ms = 300, for_ms = 40},
]
"""
CALM = "--from-ms", 5, "--to-ms", 25, "--bus", "a"


@pytest.fixture(scope="module")
def files(root, tmp_path_factory):
    scenario = tmp_path_factory.mktemp("fd") / "faults.toml"
    scenario.write_text(FAULTS)
    return root / "vehicles/lander.toml", scenario


@pytest.fixture(scope="module")
def run(kestrel, files):
    folder = files[1].with_name("run")
    kestrel("run", *files, "--in-process", "--out", folder)
    return folder


def fd_frames(log):
    """(identifier, data) of each, from a candump log or a trace."""
    return [(int(name, 16), bytes.fromhex(data)) for name, data in re.findall(r"(\w+)##[13](\w*)", log)]


@pytest.mark.parametrize("way", ["--transport shared", "--transport tcp", "--eager", "--every-bit"])
def test_every_way_to_run_gives_the_same_frames_and_history(kestrel, files, run, tmp_path, way):
    kestrel("run", *files, *way.split(), "--out", tmp_path / "run")
    for reader in "export", "history":
        lines, expected = (
            sorted(kestrel(reader, one).stdout.splitlines()) for one in (tmp_path / "run", run)
        )
        assert lines == expected


def test_the_record_has_every_byte_that_the_wire_carried(kestrel, files, run, tmp_path):
    traced = kestrel("run", *files, "--in-process", "--trace", "--out", tmp_path / "run")
    lines = (traced.stdout + traced.stderr).partition("vehicle time 0")[2].splitlines()
    on_wire = {frame for line in lines if "ERROR" not in line for frame in fd_frames(line)}
    assert {8, 24, 32} <= {len(data) for _, data in on_wire}
    assert on_wire <= set(fd_frames(kestrel("export", run).stdout))


def test_a_babbler_repeats_whole_frames(kestrel, files, tmp_path):
    vehicle, run = tmp_path / "unguarded.toml", tmp_path / "run"
    vehicle.write_text(files[0].read_text() + "\n[hardware]\nguardian = false\n")
    kestrel("run", vehicle, files[1], "--in-process", "--out", run, status=None)
    assert summary_of(run)["promises"]["agreement"]["verdict"] == "held"
    before, during = (
        set(fd_frames(kestrel("export", run, "--from-ms", start, "--to-ms", end).stdout))
        for start, end in ((200, 299), (302, 340))
    )
    assert any(len(data) > 8 for _, data in before & during)


def test_python_can_and_tshark_read_the_frames(kestrel, run, tmp_path):
    for name in "run.log", "run.pcapng":
        kestrel("export", run, *CALM, "--out", tmp_path / name)
    expected = fd_frames((tmp_path / "run.log").read_text())
    assert len(expected) > 50
    read = [one for one in can.LogReader(tmp_path / "run.log") if one.is_fd and one.bitrate_switch]
    assert [(one.arbitration_id, bytes(one.data)) for one in read] == expected
    fields = "-Y", "canfd.flags.brs == 1", "-T", "fields", "-e", "can.id", "-e", "data.data"
    rows = map(str.split, tool("tshark", "-r", tmp_path / "run.pcapng", *fields).splitlines())
    assert [(int(name, 0), bytes.fromhex(data)) for name, data in rows] == expected


def test_an_error_in_the_data_phase_is_placed_in_the_data(kestrel, run):
    log = kestrel("export", run, "--from-ms", 30, "--to-ms", 35, "--bus", "a").stdout
    assert re.findall(r"20000088#(\w+)", log) == ["0000010A00000000"]


def test_sigrok_decodes_both_rates(kestrel, root, run, tmp_path):
    kestrel("export", run, *CALM, "--out", tmp_path / "run.vcd")
    decoder = "can:can_rx=can0:nominal_bitrate=1000000:fast_bitrate=4000000:sample_point=75"
    mended = with_mended_decoder(root, tmp_path / "decoders")
    text = tool(
        "sigrok-cli", "-I", "vcd", "-i", tmp_path / "run.vcd", "-P", decoder, "-A", "can=fields", env=mended
    )
    decoded = [
        (
            int(re.findall(r"(?:Full |: )Identifier: (\d+)", frame)[-1]),
            bytes.fromhex("".join(re.findall(r"Data byte \d+: 0x(\w\w)", frame))),
        )
        for frame in text.split("Start of frame")
        if "Bit rate switch: 1" in frame
    ]
    assert decoded == fd_frames(kestrel("export", run, *CALM).stdout)


def test_a_listener_decodes_and_judges_the_capture(kestrel, files, run, history_of, tmp_path):
    kestrel("export", run, "--out", tmp_path / "run.log")
    heard = json_lines(kestrel("decode", files[0], tmp_path / "run.log").stdout)
    told = [line for line in history_of(run) if line.get("node") == "fc-a"]
    heard, told = (
        [(line["pos"], line["stream"], line["data"]) for line in lines if line["ev"] == "deliver"]
        for lines in (heard, told)
    )
    assert heard == told and len(told) > 1000
    kestrel("check", files[0], "--capture", tmp_path / "run.log")


def test_a_campaign_draws_the_rates(kestrel, tmp_path):
    drawn = [kestrel("generate", "--shape", "fd", "--seed", seed).stdout for seed in range(1, 13)]
    assert len({re.search(r"data_bitrate = (\d+)", text)[1] for text in drawn}) > 2
    options = "--fd", "--seeds", 8, "--kinds", "crash,flip", "--no-shrink"
    printed = kestrel("campaign", *options, "--out", tmp_path / "out").stdout
    summary = summary_of(tmp_path / "out")
    assert "random vehicles with CAN FD" in printed and summary["runs"] == 8


@pytest.fixture
def vehicle_at(root, tmp_path):
    def write(name, megabits):
        text = re.sub(r"(?m)^data_bitrate.*", "", (root / f"vehicles/{name}.toml").read_text())
        (tmp_path / "fd.toml").write_text(f"data_bitrate = {megabits}_000_000\n{text}")
        return tmp_path / "fd.toml"

    return write


@pytest.mark.parametrize(
    "name, megabits, most_us", [("kestrel-9", 2, 850), ("kestrel-9", 4, 600), ("lander", 4, 1000)]
)
def test_attitude_is_quicker(simulate, vehicle_at, name, megabits, most_us):
    assert simulate(vehicle_at(name, megabits), "--duration", 1)["max_latency_us"]["attitude"] <= most_us


@pytest.mark.parametrize("name", ["kestrel-9", "lander"])
def test_every_class_is_proved_at_four_megabits(kestrel, vehicle_at, name):
    printed = kestrel("analyze", vehicle_at(name, 4), "--faults", "crashes", "--json").stdout
    assert json.loads(printed)["schedulable"]


def test_a_second_of_log_is_refilled_in_half_a_second(kestrel, vehicle_at, tmp_path):
    scenario = tmp_path / "swap.toml"
    scenario.write_text(
        "duration_s = 2\n"
        'fault = [{kind = "crash", node = "fc-b", at_ms = 990, restart_after_ms = 10, disk = "empty"}]'
    )
    options = "--in-process", "--trace", "--out", tmp_path / "run"
    trace = kestrel("run", vehicle_at("kestrel-9", 4), scenario, *options).stdout
    assert 1.1e6 < float(re.findall(r"(?m)^ *([\d.]+) .* refill  ", trace)[-1]) < 1.5e6

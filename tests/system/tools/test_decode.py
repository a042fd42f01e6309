"""`kestrel decode` on exported captures, and on ones altered as a test bench would have them."""

import re

import pytest
from runs import json_lines

FAULTS = """duration_s = 0.6
fault = [
  {kind = "noise", frame_error_rate = 0.005, last_bit_share = 0.5},
  {kind = "bus_down", bus = "a", at_ms = 50, for_ms = 60},
  {kind = "crash", node = "leader", at_ms = 200, restart_after_ms = 50},
  {kind = "bus_down", bus = "b", at_ms = 300, for_ms = 60},
  {kind = "power_cycle", at_ms = 450, for_ms = 10},
]"""
EPOCH = 1_000_000_000


def contents(lines):
    fields = "stream", "data", "members"
    return {line["pos"]: [line.get(field) for field in fields] for line in lines if "pos" in line}


class Flight:
    def __init__(self, kestrel, vehicle, folder, scenario):
        self.kestrel, self.vehicle, self.file = kestrel, vehicle, folder / "capture.log"
        (folder / "faults.toml").write_text(scenario)
        kestrel("run", vehicle, folder / "faults.toml", "--in-process", "--out", folder / "run", status=None)
        self.lines = kestrel("export", folder / "run").stdout.splitlines()
        self.history = contents(
            json_lines(kestrel("history", folder / "run", "--event", "deliver,view").stdout)
        )

    def decode(self, lines, *options, status=0, end="\n"):
        self.file.write_text("".join(line + end for line in lines), newline="")
        result = self.kestrel("decode", self.vehicle, self.file, *options, status=status)
        return json_lines(result.stdout), result.stderr


def ms_of(line):
    return (float(line[1 : line.index(")")]) - EPOCH) * 1000


@pytest.fixture(scope="module")
def flight(kestrel, six, tmp_path_factory):
    return Flight(kestrel, six, tmp_path_factory.mktemp("flight"), FAULTS)


def test_a_capture_gives_the_deliveries_and_views_of_the_history(flight):
    heard, remarks = flight.decode(flight.lines)
    assert contents(heard) == flight.history and len(flight.history) > 3000
    assert [line["t"] // 1000 in range(460, 530) for line in heard if line["ev"] == "excluded"] == [True]
    assert "the group has restarted" in remarks and "gap" not in remarks
    assert not any(line.get("late") for line in heard if line["t"] < 190_000)


@pytest.mark.parametrize("name", ["kestrel-9", "long-messages", "slow-bus"])
def test_other_vehicles_decode_too(kestrel, root, tmp_path, name):
    other = Flight(kestrel, root / f"vehicles/{name}.toml", tmp_path, "duration_s = 0.3")
    heard, remarks = other.decode(other.lines)
    assert (contents(heard), remarks) == (other.history, "") and len(heard) > 100


def test_a_gap_is_named_and_the_next_snapshot_ends_it(flight):
    heard, remarks = flight.decode([line for line in flight.lines if not 150 < ms_of(line) < 151])
    got = contents(heard)
    missing = sorted(flight.history.keys() - got.keys())
    assert got.items() <= flight.history.items() and missing == list(range(missing[0], missing[-1] + 1))
    assert re.search(
        rf"gap after line \d+; position {missing[0] - 1} is followed by {missing[-1] + 1}", remarks
    )
    resumed = next(line for line in heard if line.get("pos") == missing[-1] + 1)
    assert 250_000 < resumed["t"] < 290_000


def test_a_gap_that_nothing_ends_is_named(flight):
    heard, remarks = flight.decode(
        [line for line in flight.lines if ms_of(line) < 150 or 151 < ms_of(line) < 190]
    )
    assert heard[-1]["ev"] == "excluded"
    assert f"gap from position {heard[-2]['pos'] + 1}," in remarks and "no snapshot follows" in remarks


def test_no_frame_of_the_founding_is_lost_in_silence(kestrel, six, tmp_path):
    fault = '{kind = "crash", node = "fc-c", at_ms = 20, restart_after_ms = 2}'
    short = Flight(kestrel, six, tmp_path, f"duration_s = 0.08\nfault = [{fault}]")
    one_bus = [line for line in short.lines if " can0 " in line]
    gaps = 0
    for lost in range(sum(ms_of(line) < 1 for line in one_bus)):
        lines = one_bus[:lost] + one_bus[lost + 1 :]
        heard, remarks = short.decode(lines)
        if heard[0]["pos"] > 0:
            gaps += 1
            assert f"it begins at position {heard[0]['pos']}, with a snapshot" in remarks
            refusal = short.decode([line for line in lines if ms_of(line) < 19], status=2)[1]
            assert "no snapshot" in refusal and "another plan" not in refusal
    assert gaps > 0


def test_a_capture_that_begins_late_waits_for_a_snapshot(flight):
    heard, remarks = flight.decode([line for line in flight.lines if ms_of(line) > 100])
    assert f"it begins at position {heard[0]['pos']}" in remarks
    assert contents(heard) == {pos: what for pos, what in flight.history.items() if pos >= heard[0]["pos"]}
    assert (
        "no snapshot"
        in flight.decode([line for line in flight.lines if 100 < ms_of(line) < 190], status=2)[1]
    )


def test_a_bench_has_its_own_clock_names_and_delays_and_sees_rejected_frames(flight):
    lines = []
    for index, line in enumerate(flight.lines):
        _, interface, frame = line.split()
        at_ms = ms_of(line) + (0.4 if interface == "can1" else 0)
        if index % 301 == 0 and "#" in frame[:4] and 120 < at_ms < 290:
            lines += [
                (at_ms - 0.002, interface, frame),
                (at_ms - 0.001, interface, "20000088#0000201200000000"),
            ]
        lines += [(at_ms, interface, frame), (at_ms, "other", "123##1FF")]
    lines.sort(key=lambda line: line[0])
    text = [
        f"({1_700_000_001 + at_ms / 1000:.6f})  v{interface} {frame.lower()} R"
        for at_ms, interface, frame in lines
    ]
    assert "--interface" in flight.decode(text, status=2)[1]
    heard, _ = flight.decode(["\ufeff# bench 3", "", *text], "--interface", "vcan0,vcan1", end="\r\n")
    assert contents(heard) == flight.history
    assert abs(heard[0]["t"] - 1_700_000_001_000_000) < 10


@pytest.mark.parametrize("skew_ms", [-0.9, 0, 0.4])
def test_each_interface_makes_up_for_frames_that_the_other_lost(flight, skew_ms):
    lines = []
    for line in flight.lines:
        _, interface, frame = line.split()
        if 120 < ms_of(line) < 290 and int(ms_of(line)) % 10 == (0 if interface == "can0" else 5):
            continue
        lines.append((ms_of(line) + (skew_ms if interface == "can1" else 0), interface, frame))
    lines.sort(key=lambda line: line[0])
    heard, remarks = flight.decode([f"({EPOCH + at / 1000:.6f}) {' '.join(rest)}" for at, *rest in lines])
    assert contents(heard) == flight.history and "gap" not in remarks


@pytest.mark.parametrize("stuck", ["recessive", "dominant"])
def test_silence_on_both_buses_is_no_gap(kestrel, six, tmp_path, stuck):
    """They die in the last bits of a frame, which the nodes may still keep."""
    calm = Flight(kestrel, six, tmp_path, "duration_s = 0.06")
    at_ms = next(ms_of(line) for line in calm.lines if ms_of(line) > 50 and "_" in line) - 0.003
    fault = f'{{kind = "bus_down", bus = "both", stuck = "{stuck}", at_ms = {at_ms}, for_ms = 150}}'
    silent = Flight(kestrel, six, tmp_path, f"duration_s = 0.3\nfault = [{fault}]")
    heard, remarks = silent.decode(silent.lines)
    assert (contents(heard), remarks) == (silent.history, "") and heard[-1]["t"] > 290_000


def test_a_tool_that_drops_the_length_codes_is_named(flight):
    stripped = [line.partition("_")[0] for line in flight.lines if ms_of(line) < 190]
    assert "cc-len8-dlc" in flight.decode(stripped)[1]


def test_a_capture_of_another_vehicle_is_refused(kestrel, flight, root):
    flight.decode(flight.lines)
    result = kestrel("decode", root / "vehicles/nodes-3.toml", flight.file, status=2)
    assert result.stdout == "" and "another plan, as under any other release" in result.stderr


@pytest.mark.parametrize(
    "line, cause",
    [
        ("  can0  123   [2]  01 02", ":2: this is not a line as `candump -L`"),
        ("(1.5) can0 123#010", ":2: bad frame"),
        ("(1.5) can0 123#" + "0" * 5000, ":2: no line feed"),
        ("(99999999999999999999.0) can0 123#", ":2: this is not a line"),
    ],
)
def test_a_bad_line_is_named(flight, line, cause):
    assert cause in flight.decode([flight.lines[0], line, flight.lines[1]], status=2)[1]

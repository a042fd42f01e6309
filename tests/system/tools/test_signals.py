"""Signals from a DBC file to programs, the history and the delivered log, with canmatrix as the witness."""

import json
import math
import os
import sys
import textwrap
import tomllib
from decimal import Decimal

import can
import canmatrix.formats
import pytest

EPOCH = 1_000_000_000
DBC = """
BU_: Pump Valve
BO_ 291 Flow: 8 Pump
 SG_ litres : 3|13@1+ (0.1,-40) [0|700] "l/s" Valve
 SG_ celsius : 21|12@0- (0.25,0) [0|0] "" Valve
 SG_ pressure : 32|32@1- (1,0) [0|0] "" Valve
BO_ 2147483939 Pages: 6 Pump
 SG_ page M : 0|1@1+ (1,0) [0|0] "" Valve
 SG_ left m0 : 8|40@1- (-3,7) [0|0] "" Valve
 SG_ right m1 : 15|33@0+ (1e-3,0) [0|0] "" Valve
BO_ 5 Count: 8 Valve
 SG_ count : 7|64@0+ (1,0) [0|0] "" Pump
BO_ 6 State: 2 Valve
 SG_ mode : 0|8@1- (1,0) [0|0] "" Pump
 SG_ level : 8|8@1+ (0.5,0) [0|100] "%" Pump
BO_ 7 Tick: 0 Pump
BA_DEF_ SG_ "GenSigStartValue" INT 0 255;
BA_ "GenSigStartValue" SG_ 6 level 9;
SIG_VALTYPE_ 291 pressure : 1;
VAL_ 6 mode 1 "on" 255 "broken";
"""
FAULTS = """
duration_s = 1.2
fault = [
  {kind = "crash", node = "leader", at_ms = 100, restart_after_ms = 100},
  {kind = "pause", node = "Valve", at_ms = 350, for_ms = 80},
  {kind = "power_cycle", at_ms = 700, for_ms = 20},
  {kind = "noise", frame_error_rate = 0.01, last_bit_share = 0.5},
]
"""


def lines(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def delivered(kestrel, run, *options):
    kestrel("export", run, "--delivered", "--out", run / "delivered.log", *options)
    return list(can.LogReader(run / "delivered.log"))


def assert_canmatrix_agrees(dbc, frames, history):
    """Each frame, decoded by the user's own file, is that line of the history."""
    matrix = canmatrix.formats.loadp_flat(str(dbc))
    assert len(frames) == len(history) > 100
    for frame, line in zip(frames, history):
        layout = matrix.frame_by_name(line["stream"])
        identifier = layout.arbitration_id.id, layout.arbitration_id.extended
        assert (frame.arbitration_id, frame.is_extended_id, frame.data.hex()) == (*identifier, line["data"])
        if "signals" not in line:
            assert not layout.signals
            continue
        theirs = {name: float(each.phys_value) for name, each in layout.decode(frame.data).items()}
        finite = {name: value if math.isfinite(value) else None for name, value in theirs.items()}
        assert line["signals"] == pytest.approx(finite, rel=1e-12, abs=0), line


@pytest.fixture(scope="module")
def folder(kestrel, tmp_path_factory):
    """Holds the DBC file, its vehicle and a run with random payloads."""
    folder = tmp_path_factory.mktemp("signals")
    (folder / "in.dbc").write_text(DBC)
    (folder / "faults.toml").write_text(FAULTS)
    (folder / "vehicle.toml").write_text(kestrel("import", folder / "in.dbc", "--default-period", 10).stdout)
    # The exports must be right whatever the verdict.
    run = kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", cwd=folder, status=None)
    assert run.returncode in (0, 1), run.stderr
    return folder


def test_the_delivered_log_is_the_agreed_order_and_decodes_as_the_history_says(kestrel, folder):
    first = {}
    for line in lines(kestrel("history", folder / "run", "--event", "deliver")):
        first.setdefault(line["pos"], line)
    agreed = [first[position] for position in sorted(first)]
    assert agreed[-1]["pos"] - agreed[0]["pos"] > 2 * len(agreed), "the power cycle makes positions jump"
    frames = delivered(kestrel, folder / "run")
    assert_canmatrix_agrees(folder / "in.dbc", frames, agreed)
    assert [round((frame.timestamp - EPOCH) * 1e6) for frame in frames] == [line["t"] for line in agreed]

    window = delivered(kestrel, folder / "run", "--from-ms", 300, "--to-ms", 600)
    assert [f.data for f in window] == [f.data for f in frames if 0.3 <= f.timestamp - EPOCH < 0.6]


def test_one_nodes_log_has_only_what_it_got(kestrel, folder):
    history = lines(kestrel("history", folder / "run", "--event", "deliver", "--node", "Valve"))
    frames = delivered(kestrel, folder / "run", "--node", "Valve")
    assert_canmatrix_agrees(folder / "in.dbc", frames, history)
    assert len(frames) < len(delivered(kestrel, folder / "run"))


def test_can_fd_messages_go_whole_from_the_file_to_the_delivered_log(kestrel, tmp_path):
    sizes = 12, 16, 20, 24, 32, 48, 64, 256
    dbc = tmp_path / "fd.dbc"
    dbc.write_text(
        "BU_: Pump\n"
        + "".join(
            f'BO_ {size} M{size}: {size} Pump\n SG_ tail : {8 * size - 20}|20@1- (0.5,1) [0|0] "" Pump\n'
            for size in (*sizes, 257)
        )
    )
    imported = kestrel("import", dbc, "--default-period", 50)
    assert [stream["bytes"] for stream in tomllib.loads(imported.stdout)["stream"]] == list(sizes)
    assert "M257" in imported.stderr and "over 256 bytes" in imported.stderr
    (tmp_path / "fd.toml").write_text(imported.stdout)
    run = tmp_path / "run"
    kestrel("run", tmp_path / "fd.toml", "--duration", 1, "--in-process", "--out", run)
    history = lines(kestrel("history", run, "--event", "deliver", "--node", "Pump", "--signal", "tail"))
    fitting = [line for line in history if line["stream"] != "M256"]
    assert_canmatrix_agrees(dbc, delivered(kestrel, run), fitting)
    assert f"{len(history) - len(fitting)} " in kestrel("export", run, "--delivered").stderr


def test_a_stream_without_a_can_id_goes_by_its_place_in_the_file(kestrel, six, tmp_path):
    kestrel("run", six, "--duration", 0.2, "--protocol", "totcan", "--in-process", "--out", tmp_path)
    assert "give --node" in kestrel("export", tmp_path, "--delivered", status=2).stderr
    vehicle = tomllib.loads(six.read_text())
    node, streams = vehicle["node"][0]["name"], [stream["name"] for stream in vehicle["stream"]]
    history = lines(kestrel("history", tmp_path, "--event", "deliver", "--node", node))
    expected = [0x1F000000 + streams.index(line["stream"]) for line in history]
    assert [frame.arbitration_id for frame in delivered(kestrel, tmp_path, "--node", node)] == expected != []


def test_a_real_cars_own_file_decodes_what_was_delivered(kestrel, shared_data, tmp_path):
    dbc = shared_data / "dbc/opendbc_vw_mqb.dbc"
    (tmp_path / "car.toml").write_text(kestrel("import", dbc, "--default-period", 100).stdout)
    kestrel("run", tmp_path / "car.toml", "--duration", 0.5, "--in-process", "--out", tmp_path / "run")
    history = lines(kestrel("history", tmp_path / "run", "--event", "deliver", "--node", "computer-1"))
    assert_canmatrix_agrees(dbc, delivered(kestrel, tmp_path / "run"), history)


@pytest.mark.parametrize(
    "options, wanted",
    [
        ("--node Valve,Pump", lambda line: line.get("node") in ("Valve", "Pump")),
        ("--stream Flow --stream Count", lambda line: line.get("stream") in ("Flow", "Count")),
        ("--event view,excluded,fault", lambda line: line["ev"] in ("view", "excluded", "fault")),
        ("--signal left", lambda line: "left" in line.get("signals", {})),
        ("--from-ms 900", lambda line: line["t"] >= 900_000),
        ("--to-ms 250.5", lambda line: line["t"] < 250_500),
        (
            "--node Pump --stream Tick --event accept --from-ms 200 --to-ms 600",
            lambda line: 200_000 <= line["t"] < 600_000
            and (line["ev"], line.get("stream")) == ("accept", "Tick"),
        ),
    ],
)
def test_a_filter_leaves_exactly_those_lines_of_the_history(kestrel, folder, options, wanted):
    whole = lines(kestrel("history", folder / "run"))
    filtered = lines(kestrel("history", folder / "run", *options.split()))
    assert filtered == list(filter(wanted, whole)) and 0 < len(filtered) < len(whole)


@pytest.mark.parametrize(
    "command, cause",
    [
        ("history --node Pomp", '--node: the run\'s vehicle has no node "Pomp"'),
        ("history --stream Flaw", 'no stream "Flaw"'),
        ("history --signal liters", 'no signal "liters"'),
        ("history --event crash", '--event: "crash" is not one of submit'),
        ("history --from-ms 5 --to-ms 4", "later than"),
        ("export --node Pump", "needs --delivered"),
        ("export --delivered --node Pomp", 'no node "Pomp"'),
        ("export --delivered --format vcd", "candump log"),
    ],
)
def test_a_wrong_name_or_option_is_refused(kestrel, folder, command, cause):
    assert cause in kestrel(*command.split(), folder / "run", status=2).stderr


@pytest.fixture
def with_valve(kestrel, binary, folder, tmp_path):
    """Runs this class body on Valve, and returns what it passed to note()."""

    def run(body, vehicle=None):
        (tmp_path / "valve.py").write_text(
            f"import json, kestrel\nnotes = open({str(tmp_path / 'notes')!r}, 'w', buffering=1)\n"
            "def note(value): print(json.dumps(value), file=notes)\n"
            f"class Valve(kestrel.Application):{textwrap.indent(textwrap.dedent(body), '    ')}\n"
            "kestrel.run(Valve())\n"
        )
        vehicle = vehicle or (folder / "vehicle.toml").read_text()
        (tmp_path / "vehicle.toml").write_text(
            vehicle.replace('e = "Valve"', 'e = "Valve"\nprogram = ["valve.py"]')
        )
        environment = os.environ | {
            "PYTHONPATH": str(binary.parent / "python"),
            "KESTREL_PYTHON": sys.executable,
        }
        kestrel("run", "vehicle.toml", "--duration", 0.5, "--out", "run", cwd=tmp_path, env=environment)
        return [json.loads(line) for line in (tmp_path / "notes").read_text().splitlines()]

    return run


def test_a_program_reads_what_the_history_shows(kestrel, with_valve, tmp_path):
    notes = with_valve(
        """
        def on_deliver(self, message):
            values = self.node.decode(message).items()
            note({name: value if value - value == 0 else None for name, value in values})
        """
    )
    history = lines(kestrel("history", tmp_path / "run", "--event", "deliver", "--node", "Valve"))
    assert repr(notes) == repr([line.get("signals", {}) for line in history]) and len(notes) > 100


def test_a_program_sends_by_name_and_is_told_what_does_not_fit(kestrel, folder, with_valve, tmp_path):
    notes = with_valve(
        """
        def on_start(self):
            self.node.set_timer(100 * kestrel.MS)
        def on_timer(self):
            note(self.node.signals("State"))
            self.node.submit("Count", {"count": 2**64 - 3})
            self.node.submit("State", {"mode": "broken"})
            for values in {"level": 128}, {"mode": "off"}, {"mood": 1}, {"level": None}, {"mode": 10**400}:
                try:
                    self.node.submit("State", values)
                except (ValueError, TypeError) as error:
                    note(str(error))
        """
    )
    assert notes == [
        {"mode": ["", 1, 0, 0, {"-1": "broken", "1": "on"}], "level": ["%", 0.5, 0, 100, {}]},
        "State: signal level holds 0 to 127.5, not 128",
        'State: signal mode has no label "off"',
        "State: there is no signal mood",
        "State: signal level takes a number or a label, not None",
        "State: signal mode holds -128 to 127, not inf",
    ]
    matrix = canmatrix.formats.loadp_flat(str(folder / "in.dbc"))
    sent = {
        name: each.phys_value
        for frame in delivered(kestrel, tmp_path / "run")
        if frame.arbitration_id in (5, 6)
        for name, each in matrix.decode(canmatrix.ArbitrationId(frame.arbitration_id), frame.data).items()
    }
    assert sent == {"count": 2**64 - 3, "mode": -1, "level": 4.5}


def sent_and_decoded(kestrel, with_valve, tmp_path, dbc, values):
    """Valve submits each of `values`, and then what it decoded from them. Gives the history's deliveries."""
    (tmp_path / "own.dbc").write_text("BU_: Valve\nBO_ 1 Own: 8 Valve\n" + dbc)
    notes = with_valve(
        f"""
        def on_start(self):
            from decimal import Decimal
            self.waiting = {values}
            self.echoes = len(self.waiting)
            self.node.set_timer(20 * kestrel.MS)
        def on_timer(self):
            self.node.submit("Own", self.waiting.pop(0))
            if self.waiting:
                self.node.set_timer(self.node.now_ns + 20 * kestrel.MS)
        def on_deliver(self, message):
            note(self.node.decode(message))
            self.echoes -= 1
            if self.echoes >= 0:
                self.waiting.append(self.node.decode(message))
        """,
        kestrel("import", tmp_path / "own.dbc", "--default-period", 10).stdout,
    )
    history = kestrel("history", tmp_path / "run", "--event", "deliver", "--node", "Valve")
    assert notes == [line["signals"] for line in lines(history)]
    exact = [json.loads(line, parse_float=Decimal) for line in history.stdout.splitlines()]
    return [(int.from_bytes(bytes.fromhex(line["data"]), "little"), line["signals"]) for line in exact]


def test_a_signed_multiplexers_upper_half_is_sent_and_decoded(kestrel, with_valve, tmp_path):
    dbc = ' SG_ page M : 0|2@1- (1,0) [0|0] "" Valve\n SG_ cell m2 : 8|16@1+ (0.001,0) [0|0] "V" Valve\n'
    values = [{"page": "third", "cell": 3.3}, {"page": -2, "cell": 3.3}]
    got = sent_and_decoded(kestrel, with_valve, tmp_path, dbc + 'VAL_ 1 page 2 "third";', values)
    assert got == [(0x0CE402, {"page": -2, "cell": Decimal("3.3")})] * 4


@pytest.mark.parametrize("scale, offset", [("1", "0"), ("3", "-9007199254740993"), ("0.001", "-40.5")])
def test_all_64_bits_survive_a_program_and_the_history(kestrel, with_valve, tmp_path, scale, offset):
    raws = [2**64 - 1, 2**64 - 3, 2**63 + 1, 2**53 + 1, 7]
    values = [raw * Decimal(scale) + Decimal(offset) for raw in raws]
    dbc = f' SG_ n : 0|64@1+ ({scale},{offset}) [0|0] "" Valve\n'
    dbc += f'BA_ "GenSigStartValue" SG_ 1 n {raws[0]};\nVAL_ 1 n {raws[1]} "label";'
    given = [{}, {"n": "label"}, *({"n": value} for value in values[2:])]
    got = sent_and_decoded(kestrel, with_valve, tmp_path, dbc, given)
    assert got == [(raw, {"n": value}) for raw, value in zip(raws, values)] * 2

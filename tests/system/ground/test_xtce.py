"""`kestrel export --format xtce` describes the packets of `kestrel link`."""

import random
import subprocess

import pytest
from ground_station import Ground
from inputs import toml
from running import Running, eventually
from xtce_reader import Xtce

HEAD = {
    "name": "odd: [name]/1.0",
    "bound": {"crashes": 1},
    "classes": {"control": 100},
    "node": [{"name": name, "role": "computer"} for name in "abc"],
}
PAGES = [
    dict(name="page", start_bit=0, bits=2, labels={0: "idle", 1: 'a<b & "c"', 2: "turn"}),
    dict(name="speed", start_bit=4, bits=12, scale=0.1, offset=-40, unit="°/s", multiplexer="page", when=[2]),
    dict(name="inner", start_bit=23, bits=2, byte_order="big", multiplexer="page", when=[[0, 1], 3]),
    dict(name="deep", start_bit=24, bits=32, type="float", multiplexer="inner", when=[[1, 2]]),
    dict(name="level", start_bit=56, bits=2, scale=-2, unit="V", labels={3: "invalid"}),
    dict(name="kept", start_bit=60, bits=4, initial_raw=9, multiplexer="page", when=[0]),
]


def stream(name, size, signals=(), **more):
    return (
        dict(name=name, sender="a", bytes=size, period_ms=20, signals=list(signals))
        | {"class": "control"}
        | more
    )


def drawn_signals(draw):
    """Up to 16 bytes of them, of every order and size, with gaps and overlaps."""
    for number in range(draw.randint(1, 6)):
        kind = draw.choice(["unsigned", "signed", "signed", "float"])
        bits = draw.choice([32, 64] if kind == "float" else [1, 3, 8, 12, 16, 24, 33, 64])
        first = draw.randrange(0, 129 - bits, draw.choice([1, 8]))
        order = draw.choice(["little", "big"])
        scaling = draw.choice([{}, {"scale": 0.25, "offset": -3}]) if bits < 40 else {}
        start = first ^ 7 if order == "big" else first
        yield dict(name=f"s.{number}", start_bit=start, bits=bits, byte_order=order, type=kind) | scaling


@pytest.fixture
def linked(kestrel, binary, tmp_path):
    """linked(STREAMS, COMMAND) flies them for 0.4 s. COMMAND gets the XTCE, and gives packets to send."""

    def fly(streams, command=lambda xtce: [], **more):
        (vehicle := tmp_path / "vehicle.toml").write_text(
            "".join(f"{key} = {toml(value)}\n" for key, value in (HEAD | {"stream": streams} | more).items())
        )
        out = tmp_path / "run"
        words = ["run", vehicle, "--duration", 0.4, "--stop-at", 0, "--in-process", "--out", out]
        with Ground() as ground, Running(binary, words, out, tmp_path / "log") as run:
            eventually(run.status, "an answer")
            remarks = kestrel("export", out, "--out", tmp_path / "link.xml").stderr
            subprocess.run(["xmllint", "--noout", tmp_path / "link.xml"], check=True)
            xtce = Xtce(tmp_path / "link.xml")
            with ground.link(binary, out, node="b") as link:
                for packet in [*command(xtce), b""]:
                    ground.send(packet)
                eventually(lambda: any(one.apid == 2047 for one in ground.outcomes()), "the last answer")
                kestrel("continue", out)
                run.wait()
                link.wait()
        return xtce, [xtce.decode(packet) for packet in ground.packets[0]], remarks

    return fly


def test_telemetry_decodes_to_the_historys_signals(linked, history_of, tmp_path):
    draw = random.Random(1)
    streams = [stream(f"drawn {number}", 16, drawn_signals(draw), period_ms=100) for number in range(30)]
    streams += [stream("pa.ges", 8, PAGES, period_ms=4, apid=3), stream("pa_ges", 5), stream("outcome", 0)]
    xtce, packets, remarks = linked(streams)
    delivered = history_of(tmp_path / "run", "--node", "b", "--event", "deliver")
    packets = [one for one in packets if one[1]["PKT_APID"] != 2046]
    assert len(packets) == len(delivered) and {name for name, _ in packets} == {
        one["name"] for one in streams
    }
    pages = {int(raw): label for raw, label in PAGES[0]["labels"].items()}
    for (name, values), line in zip(packets, delivered):
        assert (name, values["VEHICLE_TIME"], values["POSITION"]) == (line["stream"], line["t"], line["pos"])
        expected = {
            key: float("nan") if value is None else value for key, value in line.get("signals", {}).items()
        }
        if name == "pa.ges":
            expected["page"] = pages.get(expected["page"], "raw 3")
        elif name == "pa_ges":
            expected["data"] = bytes.fromhex(line["data"])
        got = {key: value for key, value in values.items() if key.islower() and key != "spare"}
        assert got.keys() == expected.keys()
        for key, value in expected.items():
            if isinstance(value, float) and value != value:
                assert got[key] - got[key] != 0  # the history has no infinity
            else:
                assert got[key] == (pytest.approx(value) if isinstance(value, float) else value)
    assert any("deep" in values for _, values in packets)
    apids = {name: values["PKT_APID"] for name, values in packets}
    assert (apids["pa.ges"], apids["drawn 3"], apids["drawn 4"]) == (3, 30, 4)
    assert (xtce.unit("pa_ges_speed"), xtce.unit("VEHICLE_TIME")) == ("°/s", "us")
    assert "other readers of XTCE may get them wrong" in remarks


def test_commands_encode_to_what_the_vehicle_gets(linked, history_of, tmp_path):
    many = [
        dict(name="code", start_bit=0, bits=16),
        dict(name="x", start_bit=16, bits=8, multiplexer="code", when=[[0, 999]]),
    ]
    streams = [
        stream("set", 8, PAGES, ground=True),
        stream("ping", 0, ground=True),
        stream("many", 3, many, ground=True),
    ]

    def command(xtce):
        with pytest.raises(ValueError):
            xtce.encode("set_turn", speed=369.6, level=0)
        return [
            xtce.encode("set_turn", speed=-12.3, level=-4),
            xtce.encode("set_idle_2", deep=1.5, level=0, kept=7),
            xtce.encode("set_bytes", data=bytes([3]) + bytes(7)),
            xtce.encode("ping"),
            xtce.encode("many", data=b"abc"),
        ]

    _, packets, remarks = linked(streams, command)
    submits = history_of(tmp_path / "run", "--event", "submit")
    assert [line["signals"] for line in submits if line["stream"] == "set"] == [
        {"page": 2, "speed": -12.3, "level": -4},
        {"page": 0, "inner": 2, "deep": 1.5, "level": 0, "kept": 7},
        {"page": 3, "inner": 0, "level": 0},
    ]
    assert sorted(line["data"] for line in submits if line["stream"] != "set") == ["", "616263"]
    outcomes = [
        (values["verdict"], values["reason"], values["rejected"])
        for name, values in packets
        if name == "outcome"
    ]
    assert outcomes == [("rejected", "bad_length", 1)] + 5 * [("accepted", "none", 1)]
    assert "its command takes only bytes" in remarks


def test_a_number_with_a_label_is_read_in_sequence_at_any_value(linked, history_of, tmp_path):
    signals = [
        dict(name="stars", start_bit=0, bits=8, labels={255: "invalid"}),
        dict(name="celsius", start_bit=8, bits=8, offset=-40, labels={255: "invalid"}),
        dict(name="mode", start_bit=16, bits=8, labels={0: "off", 1: "on"}),
    ]
    xtce, packets, _ = linked([stream("status", 3, signals)])
    assert not xtce.root.findall(".//LocationInContainerInBits")
    assert xtce.types["status_stars_Type"].findtext("LongDescription") == "Raw values: 255 is invalid"
    sent = [line["signals"] for line in history_of(tmp_path / "run", "--node", "b", "--event", "deliver")]
    names = {0: "off", 1: "on"}
    assert [(one["stars"], one["celsius"], one["mode"]) for name, one in packets if name == "status"] == [
        (one["stars"], one["celsius"], names.get(one["mode"], f"raw {one['mode']}")) for one in sent
    ] and len(sent) > 10


def test_an_argument_with_states_takes_only_those(linked):
    signals = [
        dict(name="key", start_bit=0, bits=8, labels={85: "safe", 170: "armed"}),
        dict(name="count", start_bit=8, bits=8, labels={254: "error", 255: "invalid"}),
    ]
    xtce, _, _ = linked([stream("arm", 2, signals, ground=True)])
    assert [one.get("label") for one in xtce.types["arm_key_Argument"].iter("Enumeration")] == [
        "safe",
        "armed",
    ]
    assert xtce.encode("arm", key="armed", count=7)[6:] == bytes([170, 7])


def test_special_values_lie_at_the_ends_of_a_wide_range(linked):
    signals = [
        dict(name="celsius", start_bit=0, bits=8, type="signed", labels={-128: "invalid", -127: "error"}),
        dict(name="gear", start_bit=8, bits=3, labels={1: "low", 3: "high", 4: "park"}),
    ]
    xtce, _, _ = linked([stream("set", 2, signals, ground=True)])
    names = "celsius_Type", "celsius_Argument", "gear_Argument"
    assert [len(list(xtce.types[f"set_{name}"].iter("Enumeration"))) for name in names] == [0, 0, 3]


def test_a_command_keeps_its_opcode_after_a_little_endian_argument(linked, history_of, tmp_path):
    signals = [
        dict(name="target", start_bit=0, bits=16, multiplexer="opcode", when=[1]),
        dict(name="valve", start_bit=16, bits=4),
        dict(name="opcode", start_bit=20, bits=4, labels={0: "close", 1: "move"}),
    ]
    streams = [stream("order", 3, signals, ground=True)]
    linked(streams, lambda xtce: [xtce.encode("order_move", target=1000, valve=3)])
    assert [line["data"] for line in history_of(tmp_path / "run", "--event", "submit")] == ["e80313"]


def test_a_plain_device_is_commanded_and_heard_through_either_gateway(linked, history_of, tmp_path):
    streams = [
        stream("speed", 2, sender="wheel", can_id=1, apid=7),
        stream("torque", 2, to="wheels", can_id=2, ground=True),
    ]
    xtce, packets, _ = linked(
        streams,
        lambda xtce: [xtce.encode("torque", data=b"up")],
        node=[*HEAD["node"], {"name": "wheel", "segment": "wheels"}],
        segment=[{"name": "wheels", "bitrate": 500_000, "gateways": ["b", "c"]}],
    )
    assert list(xtce.containers) == ["CCSDSPacket", "outcome", "speed", "torque"]
    assert [values["PKT_APID"] for name, values in packets if name == "torque"] == [1]
    readings = history_of(tmp_path / "run", "--node", "b", "--event", "deliver", "--stream", "speed")
    assert [(values["PKT_APID"], values["data"].hex()) for name, values in packets if name == "speed"] == [
        (7, line["data"]) for line in readings
    ] and len(readings) > 10
    frames = [
        line for line in history_of(tmp_path / "run", "--event", "frame") if line["frame"] == "002#7570"
    ]
    assert len(frames) == 1

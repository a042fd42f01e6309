"""kestrel import, on cases from public bug reports and on real DBC files."""

import json
import tomllib

import canmatrix.formats
import pytest

HEAD = 'VERSION ""\nNS_ :\n\tCM_\n\tBA_\n\tBO_TX_BU_\nBS_:\nBU_: Engine Dash\n'
CYCLE = 'BA_DEF_ BO_ "GenMsgCycleTime" INT 0 1000;\nBA_DEF_DEF_ "GenMsgCycleTime" 200;\n'


@pytest.fixture
def imported(kestrel, tmp_path):
    def run(body, *options, status=0):
        file = tmp_path / "in.dbc"
        file.write_bytes(body if isinstance(body, bytes) else (HEAD + body).encode())
        result = kestrel("import", file, *options, status=status)
        return tomllib.loads(result.stdout), result.stderr

    return run


def signal(name, bits="0|8@1+"):
    return f' SG_ {name} : {bits} (1,0) [0|0] "" Dash'


def periods(vehicle):
    return {stream["name"]: stream["period_ms"] for stream in vehicle.get("stream", [])}


@pytest.mark.parametrize("identifier", [3221225472, 1073741824])
def test_pseudo_message_adds_nothing(imported, identifier):
    assert imported(f"BO_ {identifier} VECTOR__INDEPENDENT_SIG_MSG: 0 Vector__XXX\n{CYCLE}") == imported(
        CYCLE
    )


def test_missing_extended_flag_is_explained(imported):
    vehicle, remarks = imported("BO_ 419358976 EEC1: 8 Engine\n" + CYCLE)
    assert "in.dbc:8: EEC1" in remarks and "2566842624" in remarks
    assert periods(vehicle) == {"EEC1": 200}


def test_default_cycle_time_skips_event_messages(imported):
    body = "".join(f"BO_ {n} {name}: 8 Engine\n" for n, name in enumerate(["Set", "Zero", "Unset", "Event"]))
    body += CYCLE + 'BA_DEF_ BO_ "GenMsgSendType" ENUM "Cyclic",\n"Spontaneous";\n'
    body += 'BA_ "GenMsgCycleTime" BO_ 0 10; BA_ "GenMsgCycleTime" BO_ 1 0;\nBA_ "GenMsgSendType" BO_ 3 1;\n'
    vehicle, remarks = imported(body)
    assert periods(vehicle) == {"Set": 10, "Unset": 200}
    assert "Zero is left out: no cycle time" in remarks
    assert "Event is left out" in remarks and "Spontaneous" in remarks
    assert periods(imported(body, "--default-period", 70)[0]) == {
        "Set": 10,
        "Zero": 70,
        "Unset": 200,
        "Event": 70,
    }


@pytest.mark.parametrize("ending", ["\r\n", "\r"])
def test_encoding_and_line_ends_do_not_matter(imported, ending):
    text = HEAD + 'BO_ 1 T: 1 Engine\n SG_ t : 0|8@1+ (1,0) [0|0] "°C" Dash\nBO_ 2 Long: 64 Dash\n' + CYCLE
    vehicle, remarks = imported(text.replace("\n", ending).encode("cp1252"))
    (assumed,) = [line for line in remarks.splitlines(keepends=True) if "Windows-1252 is assumed" in line]
    assert "in.dbc:9: " in assumed and "--encoding" in assumed
    assert (vehicle, remarks.replace(assumed, "")) == imported(text.encode("utf-8-sig"))
    assert vehicle["stream"][0]["signals"][0]["unit"] == "°C"


def labelled(labels):
    pairs = " ".join(f'{raw} "{label}"' for raw, label in enumerate(labels.split()))
    return f"{HEAD}BO_ 1 Door: 1 Engine\n{signal('state')}\n{CYCLE}VAL_ 1 state {pairs};\n"


@pytest.mark.parametrize(
    "encoding, labels",
    [
        ("gbk", "关闭 打开 故障"),
        ("shift_jis", "停止 可能 異常"),  # the last byte of 能 is a backslash
        ("cp932", "停止 可能 ①"),
        ("big5", "許 功"),
        ("cp1251", "вкл выкл"),
        ("utf-16", "关闭 été"),
    ],
)
def test_a_named_encoding_gives_the_same_as_utf_8(imported, encoding, labels):
    vehicle, remarks = imported(labelled(labels).encode(encoding), "--encoding", encoding)
    assert (vehicle, remarks) == imported(labelled(labels).encode())
    assert list(vehicle["stream"][0]["signals"][0]["labels"].values()) == labels.split()


@pytest.mark.parametrize(
    "encoding, options, status, cause",
    [
        ("gbk", [], 0, ":12: this is not UTF-8, so the encoding Windows-1252 is assumed; name another with"),
        ("shift_jis", [], 2, ":12: the file is not UTF-8, and cannot be read in the assumed encoding"),
        ("shift_jis", ["--encoding", "utf-8"], 2, ":12: this line is not in the encoding utf-8"),
        ("shift_jis", ["--encoding", "klingon"], 2, 'unknown encoding "klingon"'),
    ],
)
def test_a_wrong_encoding_is_named_as_the_cause(imported, encoding, options, status, cause):
    assert cause in imported(labelled("停止 可能 異常").encode(encoding), *options, status=status)[1]


@pytest.mark.parametrize(
    "mark, ranges, when",
    [
        ("m1", "", [1]),
        ("m2", "", [-2]),
        ("m-1", "", [-1]),
        ("m1", "1-3", [1, [-2, -1]]),
        ("m3", "3-9, 0-0", [-1, 0]),
        ("m0", "-2--1", [[-2, -1]]),
    ],
)
def test_a_signed_multiplexer_selects_by_bit_pattern(imported, mark, ranges, when):
    body = f"BO_ 1 Cells: 2 Engine\n{signal('page M', '0|2@1-')}\n{signal(f'cell {mark}', '8|8@1+')}\n{CYCLE}"
    vehicle, _ = imported(body + (f"SG_MUL_VAL_ 1 cell page {ranges};" if ranges else ""))
    assert vehicle["stream"][0]["signals"][1]["when"] == when


@pytest.mark.parametrize(
    "sign, written, raw",
    [
        *(("+", raw, raw) for raw in (2**53 + 1, 2**63 - 1, 2**63 + 1, 2**64 - 1)),
        ("-", 1 - 2**63, 1 - 2**63),
        ("-", 2**63 + 1, 1 - 2**63),
        ("-", 2**64 - 1, -1),
    ],
)
def test_raw_values_of_64_bits_are_exact(imported, sign, written, raw):
    body = f'BO_ 1 Wide: 9 Engine\n SG_ key M : 0|64@1{sign} (1,{raw}) [{raw}|{raw}] "" Dash\n'
    body += f'{signal(f"tail m{written}", "64|8@1+")}\n{CYCLE}'
    body += f'BA_ "GenSigStartValue" SG_ 1 key {written};\nVAL_ 1 key {written} "it";'
    key, tail = imported(body)[0]["stream"][0]["signals"]
    numbers = *(key[name] for name in ("initial_raw", "offset", "min", "max")), *key["labels"], *tail["when"]
    assert [str(number) for number in numbers] == [str(raw)] * 6


@pytest.mark.parametrize(
    "comment", ['"a\nBO_ 9 Ghost: 8 Dash\nb";', '"a 5" dial";', r'"C:\";', r'"\"x\"";', '"x"']
)
def test_comments_hide_and_invent_nothing(imported, comment):
    vehicle, _ = imported(f'CM_ {comment}\nBO_ 1 Real: 8 Engine\n{CYCLE}CM_ "end";\n')
    assert periods(vehicle) == {"Real": 200}


def test_options_supply_classes_and_computers(imported):
    options = ["--classes", "slow=150,fast=5", "--computers", "Engine,Dash,Extra", "--bitrate", 250000]
    vehicle, _ = imported("BO_ 1 A: 8 Vector__XXX\nBO_TX_BU_ 1 : Dash,Engine;\n" + CYCLE, *options)
    assert [(node["name"], node["role"]) for node in vehicle["node"]] == [
        (name, "computer") for name in ("Engine", "Dash", "Extra")
    ]
    assert (vehicle["bitrate"], vehicle["bound"]["crashes"]) == (250000, 1)
    assert (vehicle["stream"][0]["class"], vehicle["stream"][0]["sender"]) == ("slow", "Dash")


@pytest.mark.parametrize(
    "body, cause",
    [
        ("BO_ 0x12 A: 8 Dash\n", ':8: the identifier "0x12"'),
        ("BO_ 1 A\n", ":8: expected BO_"),
        ('CM_ "never ends\nBO_ 1 A: 8 Dash\n', ":8: this comment has no closing quote"),
        ('BO_ 1 A: 8 Dash\nBA_ "GenMsgCycleTime" BO_ 1 fast;', ':9: GenMsgCycleTime is "fast"'),
        (b"time,id\n1,2\n", "not a DBC file"),
        (HEAD.encode("utf-16"), "UTF-16"),
        ("".join(f"BO_ {n} M{n}: 1 N{n}\n" for n in range(70)) + CYCLE, "more than 64"),
        ("\ncoolant loop frames follow\n", ':9: "coolant" is no DBC keyword'),
        ("coolant loop frames follow\n", ':8: "coolant" is no DBC keyword'),
        ("; coolant loop\n", ':8: "coolant" is no DBC keyword'),
        (" -- coolant loop\n", '"--" cannot name a node'),
        ("BO_ 1 A: 8 Dash\nB0_ 2 B: 8 Dash\n", ':9: "B0_" is no DBC keyword'),
        (CYCLE + 'CM_ "no semicolon"\nbo_ 2 B: 8 Dash\n', ':11: "bo_" is no DBC keyword'),
        ("/* never ends\nBO_ 1 A: 8 Dash\n", ":8: this comment has no closing */"),
        ('BA_ "DBName" "car;\nBO_ 1 A: 8 Dash\n' + CYCLE, ":8: this string has no closing quote"),
        ('BO_ 1 A: 8 Dash\nBA_ "GenMsgCycleTime" BO_ 1 2,5;', ':9: expected BA_ "GenMsgCycleTime" BO_ IDENT'),
        (' SG_ s : 0|8@1+ (1,0) [0|0] "" Dash\n', ":8: expected a BO_ line"),
        ('BA_ "SystemNodeLongSymbol" BU_ Dash "Engine";', ":8: a second node is named Engine"),
        (f"BO_ 1 {'A' * 201}: 8 Dash\n", ":8: the message is"),
    ],
    ids=range(19),
)
def test_bad_files_are_refused(imported, body, cause):
    assert cause in imported(body, status=2)[1]


@pytest.mark.parametrize("option", [["--name", ""], ["--default-sender", "a\tb"], ["--classes", "a=1,a=2"]])
def test_a_bad_option_is_named(imported, option):
    assert f"kestrel: {option[0]}" in imported("", *option, status=2)[1]


@pytest.mark.parametrize("note", ["# coolant loop", "// coolant loop", "/* coolant\nBO_ 9 Old: 8 Dash */"])
def test_a_note_by_hand_changes_nothing_wherever_it_stands(imported, note):
    lines = [
        *HEAD.splitlines()[-2:],
        "BO_ 1 Flow: 8 Engine",
        signal("litres"),
        'CM_ "x"',
        *CYCLE.splitlines(),
    ]
    clean, _ = imported("\n".join(lines).encode())
    assert periods(clean) == {"Flow": 200}
    for between in f"\n\n{note}\n", f" {note}\n":
        assert imported((between.lstrip() + between.join(lines) + between).encode())[0] == clean


def test_lists_may_wrap(imported):
    body = "\tPump\n\tValve\nBO_ 1 Flow: 8 Pump\n" + signal("litres") + ",\nValve\n" + CYCLE
    vehicle, _ = imported(body, "--computers", "Engine,Dash,Pump")
    assert [node["name"] for node in vehicle["node"]] == ["Engine", "Dash", "Pump", "Valve"]


def test_statements_may_share_a_line(imported):
    lines = ["BU_: Pump Dash", "BO_ 1 Flow: 8 Pump", signal("litres"), *CYCLE.splitlines()]
    assert imported(" ".join(lines).encode())[0] == imported("\n".join(lines).encode())[0]


def flow(imported, send_type, *attributes, options=()):
    """The stream and the remarks for a message of that send type, in a file that defaults to 200 ms."""
    body = f"BO_ 1 Flow: 8 Engine\n{signal('litres')}\n{signal('heat', '8|8@1+')}\n{CYCLE}"
    body += f'BA_DEF_ BO_ "GenMsgSendType" ENUM "Cyclic","{send_type}";\nBA_ "GenMsgSendType" BO_ 1 1;\n'
    vehicle, remarks = imported(body + "".join(f"BA_ {attribute};\n" for attribute in attributes), *options)
    return vehicle.get("stream", [None])[0], remarks


@pytest.mark.parametrize(
    "send_type", ["NonCyclic", "not_cyclic", "Acyclic", "Aperiodic", "non-periodic", "IfActive", "Type7"]
)
def test_the_default_cycle_skips_every_type_that_is_not_cyclic(imported, send_type):
    stream, remarks = flow(imported, send_type)
    assert stream is None and "Flow is left out" in remarks and send_type in remarks


@pytest.mark.parametrize("send_type", ["cyclicX", "FixedPeriodic", "CyclicIfActive", "NoMsgSendType"])
def test_a_delay_time_does_not_make_a_cyclic_message_sporadic(imported, send_type):
    stream, remarks = flow(imported, send_type, '"GenMsgDelayTime" BO_ 1 5')
    assert stream["period_ms"] == 200 and "min_gap_ms" not in stream and "Flow" not in remarks


@pytest.mark.parametrize(
    "send_type, attributes",
    [
        ("EventPeriodic", []),
        ("cyclicAndSpontanWithDelay", []),
        ("Event", ['"GenMsgCycleTime" BO_ 1 200']),
        ("Cyclic", ['"GenSigSendType" SG_ 1 heat "OnChange"']),
    ],
)
def test_events_make_a_stream_sporadic_or_get_a_remark(imported, send_type, attributes):
    stream, _ = flow(imported, send_type, *attributes, '"GenMsgDelayTime" BO_ 1 5')
    assert (stream["period_ms"], stream["min_gap_ms"]) == (200, 5)
    stream, remarks = flow(imported, send_type, *attributes)
    assert stream["period_ms"] == 200 and "may send it more often" in remarks


def test_a_fast_cycle_is_the_least_gap(imported):
    assert flow(imported, "CyclicIfActiveFast", '"GenMsgCycleTimeFast" BO_ 1 20')[0]["min_gap_ms"] == 20


@pytest.mark.parametrize("own", [[], ['"GenMsgCycleTime" BO_ 1 0'], ['"GenMsgCycleTime" BO_ 1 50']])
def test_a_message_is_as_fast_as_its_fastest_signal(imported, tmp_path, own):
    cycles = '"GenSigCycleTime" SG_ 1 litres 20', '"GenSigCycleTime" SG_ 1 heat 10'
    stream, _ = flow(imported, "Cyclic", *cycles, *own)
    assert stream["period_ms"] == 10
    assert canmatrix.formats.loadp_flat(str(tmp_path / "in.dbc")).frames[0].effective_cycle_time == 10


@pytest.mark.parametrize("computer", ["Engine", "Main_engine"])
def test_long_names_replace_short_ones_everywhere(imported, computer):
    body = f"BO_ 1 Flow: 8 Engine\n{signal('page M')}\n{signal('heat m1', '8|8@1+')}\n{CYCLE}"
    body += 'BA_ "SystemNodeLongSymbol" BU_ Engine "Main_engine";\n'
    body += f'BA_ "SystemMessageLongSymbol" BO_ 1 "{"Flüsse" * 25}";\n'
    body += 'BA_ "SystemSignalLongSymbol" SG_ 1 page "Page_number";\n'
    vehicle, remarks = imported(body, "--computers", f"{computer},Dash,Extra")
    assert [node["name"] for node in vehicle["node"]] == ["Main_engine", "Dash", "Extra"]
    (stream,) = vehicle["stream"]
    assert (stream["name"], stream["sender"]) == ("Flüsse" * 25, "Main_engine")
    assert stream["signals"][0]["name"] == stream["signals"][1]["multiplexer"] == "Page_number"
    assert remarks.count("added the computer") == 1


@pytest.mark.parametrize(
    "extra, remark",
    [
        (signal("far", "60|8@1+"), ":9: Flow loses the signal far: it does not lie within"),
        (signal("comma").replace("(1,0)", "(0,5,0)"), ":9: Flow loses the signal comma: expected SG_"),
        (signal("orphan m1"), "Flow loses the signal orphan: the file does not say which"),
        (signal("page M", "0|0@1+") + "\n" + signal("heat m1"), "heat: its multiplexer page is missing"),
        (signal("page M", "0|2@1-") + "\n" + signal("heat m4"), "heat: its multiplexer page can never be 4"),
        (signal("s") + '\nVAL_ 1 s 256 "big";', "s has labels for raw values that it cannot hold: 256"),
        (signal("twin") + "\n" + signal("twin"), ":10: Flow loses the signal twin"),
        (signal("s").replace("Dash", "Radio"), 'the receiver "Radio" is not in BU_'),
        (signal("s") + '\nBA_ "GenSigStartValue" SG_ 1 s 256;', "s cannot hold its GenSigStartValue"),
        (signal("s") + '\nVAL_ 1 s 0.5 "half";', 's loses the label at "0.5"'),
        ('VAL_ 1 gone 0 "off";', "the file has no signal gone in Flow"),
        ('BA_ "GenMsgCycleTime" BO_ 2147483649 5;', ":9: the file has no message 2147483649"),
        ('BA_ "CycleTime" BO_ 1 5;\nEV_ x: 0 [0|1] "" 0 1 DUMMY_NODE_VECTOR0 Dash;', "over: CycleTime, EV_"),
        ('BA_ "GenMsgCycleTime" BO_ 1 5;\nBA_ "GenMsgCycleTime" BO_ 1 6;', "replaces that of line 9"),
        (
            'CM_ "unclosed;\nBO_ 2 Hidden: 8 Dash\nCM_ "next";',
            ":9: this comment runs to line 11 and hides a BO_",
        ),
        ("BO_ 2 Flow: 8 Dash", "a second message is named Flow, and becomes Flow-2"),
        ('BA_ "SystemNodeLongSymbol" BU_ Gone "Long";', ":9: the file has no node Gone"),
        ("BS_: 500 : 12,34", ":9: BS_ 500 is outside 125 kbit"),
        ('VAL_ "" 0 "off";', 'not carried over: VAL_ of ""'),
        ("BO_ 2 B: 8 bus", "node bus becomes node-bus"),
        ("BO_ 2048 B: 8 Dash\nBO_ 2147485696 C: 8 Dash", "C is left out: line 9 has the same identifier"),
    ],
    ids=range(21),
)
def test_whatever_is_lost_or_changed_is_named(imported, extra, remark):
    vehicle, remarks = imported(f"BO_ 1 Flow: 8 Engine\n{extra}\n{CYCLE}")
    assert "Flow" in periods(vehicle) and remark in remarks


def test_every_message_of_real_files_is_accounted_for(kestrel, shared_data):
    for name, expected in json.loads((shared_data / "dbc/expected.json").read_text()).items():
        counts = expected["text_scan"]
        result = kestrel("import", shared_data / "dbc" / name)
        streams = len(periods(tomllib.loads(result.stdout)))
        assert streams + result.stderr.count(" is left out: ") == counts["messages"], name
        assert streams == counts["messages_with_cycle_time_or_default"], name
        assert (
            result.stderr.count("without the extended flag") == counts["over_11_bits_without_extended_flag"]
        )
        result = kestrel("import", shared_data / "dbc" / name, "--default-period", 500)
        assert len(periods(tomllib.loads(result.stdout))) == counts["messages"], name


def test_the_signals_of_real_files_are_as_canmatrix_reads_them(kestrel, shared_data):
    compared = 0
    for file in (shared_data / "dbc").glob("*.dbc"):
        result = kestrel("import", file, "--default-period", 500)
        streams = {s["can_id"]: s for s in tomllib.loads(result.stdout).get("stream", [])}
        for frame in canmatrix.formats.loadp_flat(str(file)).frames:
            if f"{frame.name} is left out" in result.stderr or frame.name.startswith("VECTOR__"):
                continue
            stream = streams[frame.arbitration_id.id]
            assert (stream["name"], stream["bytes"]) == (frame.name, frame.size)
            assert stream.get("extended_id", False) == frame.arbitration_id.extended
            kept = [
                s for s in frame.signals if f"{frame.name} loses the signal {s.name}:" not in result.stderr
            ]
            assert [s["name"] for s in stream.get("signals", [])] == [s.name for s in kept]
            for ours, theirs in zip(stream.get("signals", []), kept):
                assert (ours["start_bit"], ours["bits"]) == (
                    theirs.get_startbit(bit_numbering=1),
                    theirs.size,
                )
                assert ("byte_order" not in ours) == theirs.is_little_endian
                assert ours.get("type") == (
                    "float" if theirs.is_float else "signed" if theirs.is_signed else None
                )
                assert (ours.get("scale", 1), ours.get("offset", 0)) == (
                    float(theirs.factor),
                    float(theirs.offset),
                )
                patterns = 2**theirs.size
                assert {int(raw) % patterns for raw in ours.get("labels", {})} == {
                    raw % patterns for raw in theirs.values
                }
                assert ours.get("unit", "") == theirs.unit or not theirs.unit.isascii()
                assert ("when" in ours) == (theirs.mux_val is not None)
                compared += 1
    assert compared > 4000


def test_a_real_car_runs(kestrel, shared_data, tmp_path):
    vehicle = tmp_path / "car.toml"
    vehicle.write_text(kestrel("import", shared_data / "dbc/model3dbc_Model3CAN.dbc").stdout)
    kestrel("run", vehicle, "--duration", 1, "--in-process", "--out", tmp_path / "run")
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert summary["accepted"] == summary["submitted"] > 500


FD = CYCLE + 'BO_ 1 Big: 48 Engine\nBA_DEF_ BO_ "VFrameFormat" ENUM "StandardCAN","StandardCAN_FD";\n'
MARKED = FD + 'BA_ "VFrameFormat" BO_ 1 1;\n'
RATE = 'BA_DEF_ "BaudrateCANFD" INT 0 16000000;\nBA_ "BaudrateCANFD" {};\n'


@pytest.mark.parametrize(
    "body, options, rate, remarked",
    [
        (MARKED + RATE.format(4_000_000), [], 4_000_000, False),
        (MARKED, [], 2_000_000, True),
        (MARKED + RATE.format(2_500_000), [], 2_000_000, True),
        (MARKED + RATE.format(4_000_000), ["--data-bitrate", 0], None, False),
        (FD + RATE.format(4_000_000), [], None, False),
        (FD, ["--data-bitrate", 5_000_000], 5_000_000, False),
    ],
    ids=["stated", "unstated", "no multiple", "declined", "no FD message", "asked for"],
)
def test_fd_messages_make_an_fd_vehicle(imported, body, options, rate, remarked):
    vehicle, remarks = imported(body, *options)
    assert (vehicle.get("data_bitrate"), "--data-bitrate" in remarks) == (rate, remarked)
    assert [stream["bytes"] for stream in vehicle["stream"]] == [48]


def test_a_data_bitrate_that_is_no_multiple_is_refused(imported):
    assert "--data-bitrate must be" in imported(FD, "--data-bitrate", 2_500_000, status=2)[1]

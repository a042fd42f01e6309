"""Rarer forms of DBC, in `kestrel import` and in `kestrel export`."""

import tomllib

import canmatrix.formats
import pytest

LAMP = 'BO_ 100 Lamp: 1 Body\n SG_ mode : 0|8@1+ (1,0) [0|0] "" Dash\n'
EVERY_20 = 'BA_ "GenMsgCycleTime" BO_ 100 20;\n'


@pytest.fixture
def imported(kestrel, tmp_path):
    def run(text, *options):
        (tmp_path / "in.dbc").write_text(text)
        result = kestrel("import", tmp_path / "in.dbc", *options)
        (tmp_path / "imported.toml").write_text(result.stdout)
        return tomllib.loads(result.stdout), result.stderr

    return run


@pytest.mark.parametrize(
    "setting, period_ms, doubtful",
    [
        ('BA_DEF_DEF_ "GenMsgCycleTime" "5";', 5, False),
        ('BA_DEF_DEF_ "GenMsgCycleTime" "4";', 4, True),
        ('BA_DEF_DEF_ "GenMsgCycleTime" 5;', 5, True),
        ('BA_DEF_DEF_ "GenMsgCycleTime" 4;', 10, False),
        ('BA_ "GenMsgCycleTime" BO_ 100 "5";', 5, False),
        ('BA_ "GenMsgCycleTime" BO_ 100 5;', 1000, False),
    ],
)
def test_a_number_in_quotes_is_a_label_and_no_index(imported, setting, period_ms, doubtful):
    choices = 'BA_DEF_ BO_ "GenMsgCycleTime" ENUM "0","1","2","5","10","1000";\n'
    vehicle, remarks = imported(f"BU_: Body Dash\n{LAMP}{choices}{setting}\n")
    assert (vehicle["stream"][0]["period_ms"], "not as the index" in remarks) == (period_ms, doubtful)


@pytest.mark.parametrize(
    "comment",
    ['0 is \\"off\\";\n1 is \\"on\\";\nthe rest are spare', '\\"off\\";\n\n# and \\"on\\";\n', "C:\\logs\\"],
)
def test_a_comment_ends_only_at_its_last_quote(imported, comment):
    def with_comment(text):
        return imported(f'BU_: Body Dash\n{LAMP}CM_ SG_ 100 mode "{text}";\n{EVERY_20}')

    assert with_comment(comment) == with_comment("plain")


@pytest.mark.parametrize("nodes", ["\nBody\nDash", " Body\n\n\tDash"])
def test_nodes_may_follow_on_any_lines(imported, nodes):
    vehicle, remarks = imported(f"BU_:{nodes}\n\n{LAMP}{EVERY_20}")
    assert vehicle == imported(f"BU_: Body Dash\n{LAMP}{EVERY_20}")[0]
    assert '"Dash" starts a line that is read as more nodes' in remarks


@pytest.mark.parametrize("bitrate, removal_ms", [(125_000, 160), (300_000, 66)])
def test_a_slow_bus_is_not_filled_with_life_signs(imported, simulate, tmp_path, bitrate, removal_ms):
    messages = "".join(f"BO_ {n} M{n}: 8 Ecu{n}\n" for n in range(16))
    text = f'BU_:\n{messages}BA_DEF_DEF_ "GenMsgCycleTime" 500;\nBA_ "Baudrate" {bitrate};\n'
    vehicle, remarks = imported(text)
    assert vehicle["bound"].get("removal_ms") == removal_ms and f"removal_ms is {removal_ms}" in remarks
    assert simulate(tmp_path / "imported.toml", "--duration", 2)["bus_load"]["a"] < 0.5


@pytest.fixture
def exported(kestrel, tmp_path):
    """exported(SIGNALS) gives the stream as canmatrix reads it, and the remarks."""

    def run(*signals):
        placed = ", ".join(
            f"{{{one}, start_bit = {8 * index}, bits = 8}}" for index, one in enumerate(signals)
        )
        (tmp_path / "vehicle.toml").write_text(
            """bound = {crashes = 0}
            classes = {slow = 50}
            node = [{name = "fc", role = "computer"}, {name = "panel"}]
            [[stream]]
            name = "fc.power"
            sender = "fc"
            class = "slow"
            bytes = 8
            period_ms = 50
            """
            f"signals = [{placed}]"
        )
        kestrel(
            "run", tmp_path / "vehicle.toml", "--duration", 0.1, "--in-process", "--out", tmp_path / "run"
        )
        remarks = kestrel("export", tmp_path / "run", "--out", tmp_path / "out.dbc").stderr
        kestrel("import", tmp_path / "out.dbc")
        matrix = canmatrix.formats.loadp_flat(str(tmp_path / "out.dbc"), dbcImportCommentEncoding="utf-8")
        return matrix.frames[0], remarks

    return run


def test_no_signal_takes_anothers_name_and_every_change_is_told(exported):
    full = "n" * 32
    names = ["bus-voltage", "bus_voltage", f"{full}_longer", full, "温度", "VERSION"]
    frame, remarks = exported(*(f'name = "{name}"' for name in names), 'name = "s", labels = {1 = "a; b"}')
    by_place = sorted(frame.signals, key=lambda signal: signal.start_bit)
    assert [signal.comment or signal.name for signal in by_place] == [*names, "s"]
    assert [signal.name for signal in by_place[1:4]] == names[1:4]
    for told in (
        '"bus-voltage" is bus_voltage_2',
        '"温度" is',
        '"VERSION" is VERSION_2',
        '"a; b" is "a_ b"',
        "fc_power",
    ):
        assert told in remarks


def test_a_signal_that_canmatrix_cannot_select_is_named(exported):
    page = 'name = "page", type = "signed"'
    _, remarks = exported(page, *(f'name = "at{n + 2}", multiplexer = "page", when = [{n}]' for n in (-2, 2)))
    assert '"at0" is under negative values of "page"' in remarks and "at4" not in remarks


def test_a_signed_initial_value_may_be_its_bit_pattern(exported):
    frame, _ = exported('name = "heat", type = "signed", initial_raw = 128')
    assert frame.signals[0].initial_value == -128


def test_a_node_or_signal_may_be_named_filter(kestrel, tmp_path):
    (tmp_path / "air.dbc").write_text(
        'BU_: A FILTER C\nBO_ 1 Air: 8 FILTER\n SG_ FILTER : 0|8@1+ (1,0) [0|1] "" A\n'
    )
    assert (
        kestrel(
            "import", tmp_path / "air.dbc", "--computers", "A,FILTER,C", "--default-period", 100
        ).stdout.count('name = "FILTER"')
        == 2
    )

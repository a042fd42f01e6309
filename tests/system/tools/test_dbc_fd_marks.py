"""The ways in which a DBC file marks CAN FD."""

import tomllib

import pytest

RADAR = """
BU_: A B C
BO_ 1 Track: 8 A
BA_DEF_ "BaudrateCANFD" INT 0 10000000;
BA_ "BaudrateCANFD" 4000000;
"""


@pytest.fixture
def imported(kestrel, tmp_path):
    def run(lines):
        (tmp_path / "radar.dbc").write_text(RADAR + lines)
        return kestrel("import", tmp_path / "radar.dbc", "--computers", "A,B,C")

    return run


@pytest.mark.parametrize("declared", ["", "INT 0 15", 'ENUM "StandardCAN","ExtendedCAN"'])
@pytest.mark.parametrize("mark, rate", [(0, None), (14, 4_000_000), (15, 4_000_000)])
def test_a_frame_format_may_be_a_number(imported, declared, mark, rate):
    definition = declared and f'BA_DEF_ BO_ "VFrameFormat" {declared};\n'
    assert (
        tomllib.loads(imported(f'{definition}BA_ "VFrameFormat" BO_ 1 {mark};\n').stdout).get("data_bitrate")
        == rate
    )


def test_a_bit_rate_switch_that_is_off_by_default_gets_a_remark(imported):
    assert (
        "CANFD_BRS"
        in imported('BA_DEF_ BO_ "CANFD_BRS" ENUM "0","1";\nBA_DEF_DEF_ "CANFD_BRS" "0";\n').stderr
    )

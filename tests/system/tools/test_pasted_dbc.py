"""A DBC file pasted from a web page gives the same vehicle, or a message that names the character."""

import pytest

DBC = """VERSION ""
BU_: Panel Città Valve
BO_ 256 Level: 2 Città
 SG_ depth : 0|16@1- (1,0) [-5|5] "UNIT" Panel,Valve
CM_ BO_ 256 "deep" ;
BA_ "GenMsgCycleTime" BO_ 256 10;
"""


@pytest.fixture
def imported(kestrel, tmp_path):
    def run(text, encoding="utf-8", status=0):
        (tmp_path / "pasted.dbc").write_text(text.replace("UNIT", "N\u00a0m"), encoding=encoding)
        return kestrel("import", tmp_path / "pasted.dbc", status=status)

    return run


@pytest.mark.parametrize(
    "space, encoding", [("\u00a0", "utf-8"), ("\u00a0", "cp1252"), ("\u202f", "utf-8"), ("\u3000 ", "utf-8")]
)
def test_any_space_parts_words_and_stays_as_it_is_in_quotes(imported, space, encoding):
    vehicle = imported(DBC.replace(" ", space), encoding).stdout
    assert vehicle == imported(DBC).stdout and '"Città"' in vehicle and "N m" not in vehicle


@pytest.mark.parametrize(
    "old, new, named",
    [
        ("Panel ", "Pa\u200bnel ", "U+200B"),
        ("[-5", "[\u22125", "U+2212"),
        ('"deep"', "\u201cdeep\u201d", "U+201C"),
    ],
)
def test_a_character_that_cannot_be_told_by_eye_is_named(imported, old, new, named):
    assert named in imported(DBC.replace(old, new), status=2).stderr

"""A number on the command line means what it says, or is refused."""

import pytest
from runs import summary_of


def test_leading_zeros_change_nothing(kestrel, six, tmp_path):
    numbers = "--vehicles", "010", "--seed", "012", "--at-once", "08", "--duration", "00.010"
    kestrel("fleet", six, "--in-process", *numbers, "--out", tmp_path / "out")
    assert [run["seed"] for run in summary_of(tmp_path / "out")["runs"]] == list(range(12, 22))


@pytest.mark.parametrize(
    "option, value",
    [
        ("--min-judged", ""),
        ("--duration", ""),
        ("--socketcand", ""),
        ("--seed", "0x10"),
        ("--listen", "127.0.0.010:0"),
    ],
)
def test_what_could_be_misread_is_refused(kestrel, six, tmp_path, option, value):
    result = kestrel("run", six, option, value, "--out", tmp_path / "run", status=2)
    assert option in result.stderr or "leading zeros" in result.stderr

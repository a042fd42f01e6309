"""`kestrel analyze --fix` changes only offsets, and what it prints is proved."""

import re
import tomllib

import pytest

MODEL = "--faults", "crashes"
HEAD = """# Gr\u00f6\u00dfe
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"}]
bound = {omissions = 1, crashes = 1}
classes = {attitude = 2, control = 10}
"""


def tables(count, more=""):
    stream = 'name = "s{}"\nsender = "{}"\nclass = "attitude"\nbytes = 8\n{}period_ms = 10  # the loop'
    return HEAD + "\n".join("[[stream]]\n" + stream.format(i, "abc"[i % 3], more) for i in range(count))


def inline(count):
    stream = '{{name = "\u00e4{}", sender = "{}", class = "attitude", period_ms = 10, bytes = 8}}'
    return HEAD + f"stream = [{', '.join(stream.format(i, 'abc'[i % 3]) for i in range(count))}]\n"


CHAINED = """stream = [
  {name = "sensed", sender = "a", class = "attitude", period_ms = 20, bytes = 8, offset_ms = 5},
  {name = "answer", sender = "b", class = "control", period_ms = 20, bytes = 8},
]
chain = [{name = "loop", streams = ["sensed", "answer"], deadline_ms = 12}]
"""


def without_offsets(text):
    vehicle = tomllib.loads(text)
    return vehicle | {"stream": [stream | {"offset_ms": None} for stream in vehicle["stream"]]}


@pytest.mark.parametrize(
    "text",
    [tables(12), tables(12).replace("\n", "\r\n"), tables(12, "offset_ms = 0\n"), inline(12), HEAD + CHAINED],
    ids=["unknown", "crlf", "piled-up", "inline", "chain"],
)
def test_the_printed_vehicle_is_proved_and_differs_only_in_offsets(kestrel, simulate, tmp_path, text):
    given, fixed = tmp_path / "given.toml", tmp_path / "fixed.toml"
    given.write_text(text, newline="")
    kestrel("analyze", given, *MODEL, status=1)
    printed = kestrel("analyze", given, *MODEL, "--fix").stdout
    assert without_offsets(printed) == without_offsets(text) and printed.count("#") == text.count("#")
    assert "sensed" not in text or "offset_ms = 5}" in printed
    fixed.write_text(printed)
    kestrel("analyze", fixed, *MODEL)
    assert kestrel("analyze", fixed, *MODEL, "--fix").stdout == printed
    assert not any(chain["past_deadline"] for chain in simulate(fixed, "--duration", 0.1)["chains"])


def test_it_finds_offsets_for_kestrel_9(kestrel, root, tmp_path):
    text = (root / "vehicles/kestrel-9.toml").read_text()
    (tmp_path / "given.toml").write_text(re.sub(r"offset_ms = .*", "", text))
    (tmp_path / "fixed.toml").write_text(
        kestrel("analyze", tmp_path / "given.toml", "--proof", "--fix").stdout
    )
    kestrel("analyze", tmp_path / "fixed.toml", "--proof")


def test_nothing_is_printed_if_no_offsets_help(kestrel, tmp_path):
    (tmp_path / "given.toml").write_text(tables(2).replace("attitude = 2", "attitude = 0.6"))
    result = kestrel("analyze", tmp_path / "given.toml", *MODEL, "--fix", status=1)
    assert result.stdout == "" and "no offsets" in result.stderr
    kestrel("analyze", tmp_path / "given.toml", "--fix", "--json", status=2)

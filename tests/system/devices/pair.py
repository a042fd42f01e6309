"""The vehicle that these tests share, and ways to read its histories."""

from pathlib import Path

PAIR = Path(__file__).with_name("pair.toml")


def changed(folder, *replacements):
    """The vehicle, with each OLD, NEW pair replaced."""
    text = PAIR.read_text()
    for old, new in zip(replacements[::2], replacements[1::2]):
        assert old in text
        text = text.replace(old, new, 1)
    (folder / "vehicle.toml").write_text(text)
    return folder / "vehicle.toml"


def scenario(folder, *faults, duration_s=1):
    tables = ", ".join(f"{{{fault}}}" for fault in faults)
    (folder / "scenario.toml").write_text(f"duration_s = {duration_s}\nfault = [{tables}]\n")
    return folder / "scenario.toml"


def delivered(history, stream, node="fc-b"):
    return [
        line
        for line in history
        if (line["ev"], line.get("stream"), line.get("node")) == ("deliver", stream, node)
    ]


def frames(history, can_id, heard_by=None, segment="wheels"):
    """Those that their sender saw succeed, or else those that one station kept."""
    return [
        line | {"data": line["frame"].split("#")[1].lower()}
        for line in history
        if (line["ev"], line.get("segment")) == ("frame", segment) and line["frame"].startswith(can_id + "#")
        if (heard_by in line["heard_by"] if heard_by else line["sent_by"])
    ]


def data(lines):
    return [line["data"] for line in lines]

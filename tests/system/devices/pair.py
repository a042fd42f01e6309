"""The vehicles that these tests share, and ways to read their histories."""

from pathlib import Path

PAIR = Path(__file__).with_name("pair.toml")
# A smaller one, to which each test adds its streams.
NODES = """
bound = {crashes = 1}
classes = {control = 10}
segment = [{name = "wheels", bitrate = 1_000_000, gateways = ["gw-a", "gw-b"]}]
node = [
  {name = "fc-a", role = "computer"},
  {name = "fc-b", role = "computer"},
  {name = "fc-c", role = "computer"},
  {name = "gw-a"},
  {name = "gw-b"},
  {name = "wheel", segment = "wheels"},
]
"""
SPEED = 'name = "speed", sender = "wheel", class = "control", bytes = 8, can_id = 0x181, '
TORQUE = 'name = "torque", sender = "fc-a", class = "control", bytes = 8, can_id = 0x201, to = "wheel", '
ONCE = TORQUE + 'if_uncertain = "drop", '
STEPS = TORQUE.replace("bytes = 8", "bytes = 0")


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


def fault(kind, node, at_ms, **more):
    return ", ".join(
        f"{key} = {value!r}" for key, value in dict(kind=kind, node=node, at_ms=at_ms, **more).items()
    )


def assert_all_crossed(history):
    assert data(delivered(history, "speed")) == data(frames(history, "181"))


def set_points(history):
    """The number of each that the wheel got."""
    number = {line["data"]: line["n"] for line in history if line["ev"] == "submit"}
    return [number[one] for one in data(frames(history, "201", "wheel"))]


def reports(history, node="fc-b"):
    return [line["report"] for line in history if "report" in line and line["node"] == node]


def fates(history, stream="torque", node="fc-b"):
    """Of each command, as the gateways have told them."""
    told = [report for report in reports(history, node) if "through" in report]
    return [
        next("uncertain" if "takes" in one else one["kind"] for one in told if one["through"] >= line["pos"])
        for line in delivered(history, stream, node)
    ]


def in_gaps(history):
    return sum(report.get("count", 0) for report in reports(history) if report["kind"] == "gap")


def assert_once_unless_uncertain(history, most=2):
    """No command is lost or doubled untold, and those that are written keep their order."""
    got, told = set_points(history), fates(history)
    assert [n for n in got if told[n] != "uncertain"] == [
        n for n, fate in enumerate(told) if fate == "written"
    ]
    assert max(map(got.count, got)) <= most

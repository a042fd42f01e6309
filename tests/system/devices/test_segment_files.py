"""Declaring segments by hand, and from a DBC file."""

import re
import tomllib

import pytest
from pair import PAIR, changed, scenario

DBC = """VERSION ""
BU_: Obc Wheel Tracker Radio
BO_ 385 Speed: 8 Wheel
 SG_ Rpm : 0|16@1- (1,0) [0|0] "rpm" Obc
BO_ 513 Torque: 4 Obc
 SG_ Demand : 0|16@1- (1,0) [0|0] "" Wheel
BO_ 769 Beacon: 2 Obc
 SG_ Mode : 0|8@1+ (1,0) [0|0] "" Radio
BO_ 1025 Image: 16 Tracker
BA_DEF_ BO_ "GenMsgCycleTime" INT 0 10000;
BA_DEF_ "Baudrate" INT 0 1000000;
BA_DEF_DEF_ "GenMsgCycleTime" 50;
BA_ "Baudrate" 100000;
"""


@pytest.mark.parametrize(
    "old, new, cause",
    [
        ("bitrate = 500_000", "baud = 500_000", 'unknown key "baud"'),
        ('["gw-a", "gw-b"]', '["gw-a", "gw-c"]', 'unknown node "gw-c"'),
        ('["gw-a", "gw-b"]', '["gw-a", "gw-a"]', "named twice"),
        ('["gw-a", "gw-b"]', '["gw-a", "gw-b", "fc-a"]', "one gateway or two"),
        ('["gw-a", "gw-b"]', "[]", "one gateway or two"),
        ('name = "power"', 'name = "wheels"', "a second segment"),
        ('name = "power"', 'name = "can0"', "stands for the main buses"),
        ('name = "power"', 'name = "the power bus"', "also names a CAN interface"),
        ('segment = "power"', 'segment = "pumps"', 'unknown segment "pumps"'),
        ('segment = "power"', 'segment = "power"\nrole = "computer"', "cannot be a computer"),
        ('segment = "power"', 'segment = "power"\nprogram = ["x"]', 'unknown key "program"'),
        ('name = "tracker"', 'name = "gw-a"', "a second node"),
        ("can_id = 0x18FF0001", "", "can_id"),
        ("can_id = 0x18FF0001", "can_id = 0x181", 'the same can_id on segment "wheels"'),
        ("can_id = 0x18FF0001", "can_id = 0x20000000", "can_id"),
        ("can_id = 0x201", "can_id = 0x181", 'the same can_id on segment "wheels"'),
        ("bytes = 6", "bytes = 9", "at most 8"),
        ("bytes = 6", "bytes = 6\nburst = 2", "burst must be 1"),
        ("bytes = 6", 'bytes = 6\nto = "power"', "to is for a command"),
        ('counter = "count"', 'counter = "tally"', "one of the stream's signals"),
        ('to = "wheels"', 'to = "fc-b"', 'unknown segment "fc-b"'),
        ("repeat = true", 'repeat = true\nif_uncertain = "drop"', "is written again at a takeover"),
        ("repeat = true", 'if_uncertain = "ask"', "if_uncertain"),
        ("bytes = 6", 'bytes = 6\nif_uncertain = "drop"', "if_uncertain is for a command"),
        ("bitrate = 500_000", 'report_class = "swift"', 'unknown report_class "swift"'),
        ('to = "wheels"', "", "repeat is for a stream that"),
        ('to = "wheels"', 'to = "wheels"\nplant = { x = "y" }', "no [plant]"),
    ],
)
def test_a_wrong_vehicle_is_refused_before_anything_starts(kestrel, tmp_path, old, new, cause):
    result = kestrel("run", changed(tmp_path, old, new), "--out", tmp_path / "run", status=2)
    assert "vehicle.toml:" in result.stderr and cause in result.stderr
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    "fault, cause",
    [
        ('kind = "bus_down", segment = "pumps"', 'unknown segment "pumps"'),
        ('kind = "bus_down", segment = "wheels", bus = "a"', 'unknown key "bus"'),
        ('kind = "leave", node = "wheel"', "cannot strike a segment or a plain device"),
        ('kind = "crash", node = "gw-a", segment = "wheels"', "strikes the whole gateway"),
        ('kind = "link_down", node = "battery", segment = "wheels"', 'is not on segment "wheels"'),
        ('kind = "split", side = ["wheel"]', "is a plain device"),
    ],
)
def test_a_wrong_fault_is_refused(kestrel, tmp_path, fault, cause):
    assert (
        cause in kestrel("run", PAIR, scenario(tmp_path, fault), "--out", tmp_path / "run", status=2).stderr
    )


@pytest.fixture
def imported(kestrel, tmp_path):
    def run(*options, status=0):
        (tmp_path / "wheel.dbc").write_text(DBC)
        result = kestrel("import", tmp_path / "wheel.dbc", *options, status=status)
        (tmp_path / "imported.toml").write_text(result.stdout)
        return tomllib.loads(result.stdout), result.stderr

    return run


def test_import_puts_chosen_nodes_on_a_segment(imported, simulate, tmp_path):
    vehicle, remarks = imported("--segment", "adcs", "--plain", "Wheel,Tracker", "--gateways", "gw-a,gw-b")
    (segment,) = vehicle["segment"]
    assert (vehicle["bitrate"], segment["bitrate"], segment["gateways"]) == (
        10**6,
        10**5,
        ["gw-a", "gw-b"],
    )
    assert [node["name"] for node in vehicle["node"] if "segment" in node] == ["Wheel", "Tracker"]
    routes = [(stream["name"], stream["sender"], stream.get("to")) for stream in vehicle["stream"]]
    assert routes == [("Speed", "Wheel", None), ("Torque", "Obc", "adcs"), ("Beacon", "Obc", None)]
    assert "Image is left out: it is no classic frame" in remarks
    crossings = simulate(tmp_path / "imported.toml", "--duration", 1)["crossings"]
    assert [(one["kind"], one["crossed"]) for one in crossings] == [("reading", 20), ("command", 20)]


def test_import_can_put_every_node_on_a_segment(imported):
    vehicle, _ = imported("--segment", "all", "--computers", "Obc,b,c")
    assert vehicle["segment"][0]["gateways"] == ["Obc", "b"]
    assert [node["name"] for node in vehicle["node"] if "segment" in node] == ["Wheel", "Tracker", "Radio"]
    assert "has no node Weel" in imported("--plain", "Weel", status=2)[1]
    assert "need --segment" in imported("--gateways", "Obc", status=2)[1]


def test_the_manuals_vehicle_and_faults_run_as_they_are_printed(root, simulate, tmp_path):
    vehicle, faults = re.findall(r"```toml\n(.*?)```", (root / "docs/devices.md").read_text(), re.DOTALL)
    (tmp_path / "sat.toml").write_text(vehicle)
    (tmp_path / "faults.toml").write_text(faults)
    calm = simulate(tmp_path / "sat.toml", "--duration", 1)
    assert [one["crossed"] for one in calm["crossings"]] == [100, 100]
    faulty = simulate(tmp_path / "sat.toml", tmp_path / "faults.toml", "--duration", 1)
    assert faulty["crossings"][1]["crossed"] == 0

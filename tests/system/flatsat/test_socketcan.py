"""`kestrel node --can` on Debian's kernel. guest/script.sh says what happens to the nodes."""

import json
import platform
import subprocess
from pathlib import Path

import pytest
from c_programs import compile_c
from guests import Guest

GUEST = Path(__file__).parent / "guest"
NODES = {"fc-a", "fc-b", "fc-c", "imu", "tracker"}
REFUSALS = {
    "missing": 'there is no network interface "can9"',
    "not-can": "lo is not a CAN interface",
    "down": "vcan0 is down",
    "no-echo": "reports a frame as sent before it has been on the bus",
    "bitrate": "can0 runs at 500000 bit/s, but the vehicle at 1000000",
    "no-restart": "restart-ms 10",
    "listen-only": "listen-only off",
    "one-shot": "one-shot off",
    "twice": "imu is running in cards",
    "other-vehicle": "another vehicle file",
}


def boot(root, binary, folder):
    guest = Guest(folder)
    guest.add_program(binary, "/usr/local/bin/kestrel")
    guest.add(root / "examples/flatsat/vehicle.toml", "/in/vcan.toml")
    for name in "cards.toml", "adder.py":
        guest.add(GUEST / name, f"/in/{name}")
    guest.add_program(compile_c(binary, GUEST / "counter.c", folder / "counter"), "/in/counter")
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", binary.parent / "kestrel.pc"], text=True
    )
    command = ["c++", "-std=c++20", f"-I{root}/src", GUEST / "doubler.cpp", "-o", folder / "doubler"]
    subprocess.run([*command, *flags.split()], check=True)
    guest.add_program(folder / "doubler", "/in/doubler")
    guest.add_python(binary.parent / "python")
    (guest.root / "in/pythonpath").write_text(str(binary.parent / "python"))
    return guest.run(GUEST / "script.sh", cards=5)


def check_one_order_and_no_loss(kestrel, folder, history):
    """Apart from the product's own checker."""
    held = {}
    for line in history:
        if line["ev"] in ("deliver", "view"):
            content = line.get("members") or (line["stream"], line["data"])
            assert held.setdefault(line["pos"], content) == content
    logged = [json.loads(line) for line in kestrel("log", folder).stdout.splitlines()]
    logged = {line["pos"]: (line["stream"], line["data"]) for line in logged if "data" in line}
    sent = {
        (line["stream"], line["life"], line["n"]): line["data"] for line in history if line["ev"] == "submit"
    }
    accepts = [line for line in history if line["ev"] == "accept"]
    for line in accepts:
        assert logged[line["pos"]] == (line["stream"], sent[line["stream"], line["life"], line["n"]])
    lives = {(node, life) for node in NODES for life in (1, 2)} | {("imu", 3), ("fc-a", 3)}
    assert {(line["node"], line["life"]) for line in accepts} == lives


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest runs this machine's programs")
def test_five_nodes_keep_one_order_and_every_accepted_message(root, binary, kestrel, history_of, tmp_path):
    out = boot(root, binary, tmp_path)

    for name, cause in REFUSALS.items():
        complaint = (out / "attempts" / name).read_text()
        assert cause in complaint and complaint.endswith("\n2\n"), name
    assert not (out / "refused").exists()

    for case in "vcan", "cards":
        summary = json.loads(kestrel("check", out / case, "--json").stdout)
        assert {promise["verdict"] for promise in summary["promises"].values()} == {"held"}
        assert summary["group_restarts"] == 1
        history = history_of(out / case)
        check_one_order_and_no_loss(kestrel, out / case, history)
        assert any(line.get("kind") == "pause" and line["node"] == "fc-c" for line in history)

    def values(stream):
        lines = [line for line in history if line["ev"] == "submit" and line["stream"] == stream]
        return [int.from_bytes(bytes.fromhex(line["data"]), "little") for line in lines]

    assert values("added") and set(values("added")) <= {2 * count + 1 for count in values("count")}
    assert values("count") == sorted(values("count")), "vehicle time goes on after a restart of all"
    assert any(line.get("disk") == "empty" and line["node"] == "fc-a" for line in history)

    complaint = (out / "attempts/misuse").read_text()
    assert "fc-b does not send stream count" in complaint and complaint.endswith("\n1\n")
    assert "its program exited with status 2" in kestrel("check", out / "failed", status=1).stdout

    # The checker does look at the disks and at every node.
    tracker = out / "vcan/nodes/tracker/life-1.jsonl"
    lines = tracker.read_text().splitlines(keepends=True)
    lines.remove(next(line for line in lines if '"deliver"' in line))
    tracker.write_text("".join(lines))
    for segment in (out / "cards/disks").rglob("*.klog"):
        segment.unlink()
    for case, promise in ("vcan", "agreement"), ("cards", "durability"):
        summary = json.loads(kestrel("check", out / case, "--json", status=1).stdout)
        assert summary["promises"][promise]["verdict"] == "broken"


@pytest.mark.parametrize(
    "vehicle, node, cause",
    [
        ("examples/flatsat/vehicle.toml", "imu", 'there is no network interface "no-such-can"'),
        ("examples/flatsat/vehicle.toml", "gyro", 'flatsat has no node "gyro"'),
        ("vehicles/kestrel-9.toml", "imu-a", 'set adapter = "stock"'),
        ("tests/system/flatsat/guest/cards.toml", "imu", "counter: No such file"),
    ],
)
def test_a_mistake_is_refused_before_anything_starts(root, kestrel, tmp_path, vehicle, node, cause):
    result = kestrel(
        "node", "--can", "no-such-can", root / vehicle, node, "--dir", tmp_path / "out", status=2
    )
    assert cause in result.stderr and not (tmp_path / "out").exists()

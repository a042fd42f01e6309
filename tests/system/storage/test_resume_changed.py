"""`--resume` after the vehicle file has changed."""

import json
import random
import shutil
import tomllib

import pytest
from cases import to_toml
from runs import summary_of

FAULTS = """duration_s = 0.5
fault = [
  {kind = "crash", node = "leader", at_ms = 100, restart_after_ms = 40, disk = "empty"},
  {kind = "burst", class = "control", frames = 1, at_ms = 50},
  {kind = "leave", node = "any", at_ms = 200, restart_after_ms = 30},
]"""
GYRO = {"name": "gyro.rate", "sender": "gyro", "class": "fine", "bytes": 6, "period_ms": 20}


@pytest.fixture
def fly(kestrel, tmp_path):
    def run(vehicle, *options, **more):
        (tmp_path / "vehicle.toml").write_text(to_toml(vehicle))
        (tmp_path / "faults.toml").write_text(FAULTS)
        files = tmp_path / "vehicle.toml", tmp_path / "faults.toml"
        return kestrel("run", *files, "--out", tmp_path / "run", *options, **more)

    return run


def without_node(vehicle, name):
    nodes = [node for node in vehicle["node"] if node["name"] != name]
    streams = [one for one in vehicle["stream"] if one["sender"] != name]
    return {key: vehicle[key] for key in vehicle.keys() - {"chain"}} | {"node": nodes, "stream": streams}


def with_gyro(vehicle):
    return vehicle | {
        "classes": vehicle["classes"] | {"fine": 7},
        "node": [{"name": "gyro"}, *vehicle["node"]],
        "stream": [GYRO, *vehicle["stream"]],
    }


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_old_entries_keep_their_meaning_as_nodes_and_streams_come_and_go(fly, kestrel, six, tmp_path, seed):
    first, draw, run = tomllib.loads(six.read_text()), random.Random(seed), tmp_path / "run"
    second = with_gyro(without_node(first, "imu"))
    draw.shuffle(second["stream"])
    del second["stream"][next(i for i, one in enumerate(second["stream"]) if one != GYRO)]
    log = history = ""
    for part, vehicle in enumerate([first, second, first]):
        fly(vehicle, "--seed", seed, *(["--resume"] if part else []))
        before, log = log, kestrel("log", run).stdout
        earlier, history = history, kestrel("history", run).stdout
        assert log.startswith(before) and history.startswith(earlier)
        added = [json.loads(line) for line in log[len(before) :].splitlines()]
        often = {one["name"] for one in vehicle["stream"] if one["period_ms"] <= 100}
        assert (
            often
            <= {line.get("stream") for line in added}
            <= {one["name"] for one in vehicle["stream"]} | {None}
        )
        members = {name for line in added for name in line.get("members", [])}
        assert members == {node["name"] for node in vehicle["node"]}
        kestrel("check", run)
    assert (
        json.loads(kestrel("history", run, "--node", "gyro", "--event", "view").stdout.splitlines()[0])[
            "life"
        ]
        == 1
    )
    kestrel("report", run)


def with_first_stream(**fields):
    return lambda vehicle: vehicle | {"stream": [vehicle["stream"][0] | fields, *vehicle["stream"][1:]]}


@pytest.mark.parametrize(
    "change, reason",
    [
        (with_first_stream(bytes=1), "the size of stream"),
        (with_first_stream(period_ms=33), "class or timing"),
        (lambda v: v | {"node": [*v["node"], {"name": "fc-d", "role": "computer"}]}, "now a computer"),
        (lambda v: v | {"classes": v["classes"] | {"control": 11}}, "deadline of class"),
        (lambda v: v | {"bound": v["bound"] | {"crashes": 0}}, "[bound]"),
        (lambda v: v | {"name": "x"}, "another vehicle"),
    ],
)
def test_a_change_that_cannot_be_carried_over_touches_nothing(fly, six, tmp_path, change, reason):
    def contents():
        return {path: path.read_bytes() for path in (tmp_path / "run").rglob("*") if path.is_file()}

    vehicle = tomllib.loads(six.read_text())
    fly(vehicle, "--in-process")
    before = contents()
    assert reason in fly(change(vehicle), "--resume", status=2).stderr
    assert contents() == before


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"])
def test_the_disks_of_a_release_resume_with_a_node_added(kestrel, root, tmp_path, release):
    released, run = root / "tests/released" / release, tmp_path / "run"
    shutil.copytree(released / "run", run)
    (tmp_path / "vehicle.toml").write_text(
        to_toml(with_gyro(tomllib.loads((released / "vehicle.toml").read_text())))
    )
    kestrel("run", tmp_path / "vehicle.toml", "--duration", 0.2, "--out", run, "--resume")
    log = kestrel("log", run).stdout
    assert log.startswith((released / "log.jsonl").read_text()) and "gyro.rate" in log


def test_a_refill_is_not_held_to_a_link_that_the_resume_has_removed(kestrel, six, tmp_path):
    (linked := tmp_path / "linked.toml").write_text(
        six.read_text() + "\n[hardware]\ncross_link_mbit_s = 100\n"
    )
    kestrel("run", linked, "--duration", 8, "--in-process", "--out", tmp_path / "run")
    shutil.rmtree(tmp_path / "run/disks/node-00")
    kestrel("run", six, "--duration", 6, "--in-process", "--resume", "--out", tmp_path / "run")
    assert summary_of(tmp_path / "run")["refills"]["replaced"] == 1

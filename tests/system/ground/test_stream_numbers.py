"""A stream's numbers follow from its vehicle file, and a resume never sends a command astray."""

import json
import re

import pytest
from ground_station import Ground
from running import Running, eventually
from runs import json_lines
from sketches import stream, tables, write_vehicle

COMPUTERS = ["c0", "c1", "c2"]
STATE = {"name": "obc", "replicas": COMPUTERS, "bytes": 16, "inputs": ["a"], "class": "slow"}


def command(name, **more):
    return stream(name, "radio", 10, ground=True, **more)


def reading(name, **more):
    return stream(name, "radio", 10, **more)


@pytest.fixture
def fly(kestrel, tmp_path):
    def run(*streams, states=(), out="run", status=0, seconds=0.1):
        path = write_vehicle(tmp_path, COMPUTERS, ["radio"], *streams)
        path.write_text(path.read_text() + tables("state", states))
        options = ["--resume"] * (tmp_path / out).exists()
        words = "run", path, "--duration", seconds, "--in-process", "--out", tmp_path / out, *options
        return kestrel(*words, status=status).stderr

    return run


@pytest.fixture
def numbers(kestrel, tmp_path):
    """The XTCE, and each stream's identifier."""

    def export(out):
        dbc = kestrel("export", tmp_path / out, "--delivered", "--format", "dbc").stdout
        ids = {name: int(number) & 0xFFFFFF for number, name in re.findall(r"^BO_ (\d+) (\w+):", dbc, re.M)}
        return sorted(kestrel("export", tmp_path / out, "--format", "xtce").stdout.splitlines()), ids

    return export


@pytest.mark.parametrize(
    "streams, words",
    [
        ([command("fire"), command("safe")], '"fire" would change from 1 to 0; give it apid = 1'),
        ([reading("new"), reading("a"), command("fire"), command("safe")], "would change from 1 to 2"),
        ([reading("a"), command("safe"), command("fire")], "would change from 1 to 2"),
        ([reading("a"), command("fire"), command("abort")], '"abort" would get APID 2, which "safe" had'),
        ([reading("a", apid=1), command("fire"), command("safe")], "would change from 1 to 0"),
    ],
    ids=["removed", "added", "swapped", "replaced", "displaced"],
)
def test_a_resume_that_would_send_a_command_astray_is_refused(fly, streams, words):
    fly(reading("a"), command("fire"), command("safe"))
    assert words in fly(*streams, status=2)
    assert "moved" not in fly(reading("a", retired=True), command("fire"), command("safe"), command("abort"))


def test_a_removed_commands_apid_is_not_handed_on_by_a_later_resume(fly):
    fly(reading("a"), command("safe"))
    fly(reading("a"))
    assert 'would get APID 1, which "safe" had' in fly(reading("a"), command("fire"), status=2)
    assert "would change from 1 to 2" in fly(reading("a"), reading("b"), command("safe"), status=2)
    fly(reading("a"), command("safe"))


def test_a_resumed_run_has_the_numbers_of_a_fresh_one(fly, numbers):
    fly(reading("a"), reading("b"), reading("c"), command("fire"), states=[STATE])
    second = reading("b"), reading("new"), reading("c"), command("fire", apid=0), reading("last")
    assert '"b" has moved' in fly(*second)
    assert "moved" not in fly(*second)
    fly(*second, out="fresh")
    (xtce, ids), (fresh_xtce, fresh_ids) = numbers("run"), numbers("fresh")
    assert fresh_ids == {"b": 0, "new": 1, "c": 2, "fire": 3, "last": 4}
    assert ids == fresh_ids | {"a": 5} and xtce == fresh_xtce


def test_disks_are_read_by_the_file_alone_once_it_pins_its_states(kestrel, fly, tmp_path):
    added = reading("a"), reading("b", bytes=1), reading("c")
    second = STATE | {"name": "second", "inputs": ["b"]}
    fly(added[0], states=[STATE], seconds=1.2)
    fly(*added[:2], states=[STATE | {"after": "a"}, second], seconds=0.5)
    assert "would renumber" in fly(*added, states=[STATE, second | {"after": "b"}], status=2)
    fly(*added, states=[STATE | {"after": "a"}, second | {"after": "b"}], seconds=0.5)
    log = kestrel("log", tmp_path / "run").stdout
    assert {"c", "obc.part@c0"} < {line.get("stream") for line in json_lines(log)}
    file = tmp_path / "vehicle.toml"
    assert kestrel("log", tmp_path / "run", "--vehicle", file).stdout == log
    file.write_text(re.sub("after = .*", "", file.read_text()))
    assert (
        "numbers the streams otherwise"
        in kestrel("log", tmp_path / "run", "--vehicle", file, status=2).stderr
    )


def test_a_retired_first_replica_changes_no_figure(kestrel, tmp_path):
    def figures(retired):
        path = write_vehicle(tmp_path, COMPUTERS, ["radio"], reading("a"))
        node = tables("node", [{"name": "gone", "retired": retired}])
        state = tables("state", [STATE | {"replicas": ["gone", "c0"], "bytes": 4000}])
        path.write_text(path.read_text().replace("[[node]]", node + "[[node]]", 1) + state)
        return json.loads(kestrel("analyze", path, "--json", status=None).stdout)["states"][0] | {
            "proved": None
        }

    assert figures(True) == figures(False)


def test_a_link_refuses_a_name_that_has_no_packets(kestrel, binary, root, tmp_path):
    text = (root / "tests/system/devices/pair.toml").read_text()
    (tmp_path / "v.toml").write_text(text + tables("node", [{"name": "gone", "retired": True}]))
    out = tmp_path / "run"
    words = ["run", tmp_path / "v.toml", "--duration", 0.1, "--stop-at", 0, "--out", out]
    with Running(binary, words, out, tmp_path / "log") as run, Ground() as ground:
        eventually(lambda: (run.status() or {}).get("stopped"), "the stop")
        link = (
            "link",
            out,
            "--commands",
            ground.commands,
            "--telemetry",
            f"127.0.0.1:{ground.telemetry}",
            "--as",
        )
        assert "is retired" in kestrel(*link, "gone", status=2, timeout=20).stderr
        copy = "fc-a", "--stream", "wheel.speed@gw-b"
        assert "has no packets" in kestrel(*link, *copy, status=2, timeout=20).stderr

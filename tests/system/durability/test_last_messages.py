"""A retention limit keeps each stream's last message, although its segment is long gone."""

import json
import shutil
import struct
import sys
from pathlib import Path

import pytest
from runs import json_lines
from sketches import stream, write_vehicle
from test_fetching import PANEL, crash, power_cycle

# It seals a segment every 3.2 s.
VEHICLE = """
data_bitrate = 8_000_000
bound = {crashes = 1}
hardware = {disk_retention_s = 0.1%s}
classes = {control = 20}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "camera"}, {name = "panel", program = ["./panel.py"]}]
stream = [{name = "image", sender = "camera", class = "control", bytes = 256, period_ms = 0.8},
          {name = "limit", sender = "panel", class = "control", bytes = 1, period_ms = 1000, min_gap_ms = 10}]
"""
LINK = ", cross_link_mbit_s = 100"


def swaps(first_ms, gap_ms):
    return [crash(node, first_ms + i * gap_ms, 10, "empty") for i, node in enumerate("abc")]


CASES = {
    "no fault": ("", []),
    "power cycles": ("", [power_cycle(at_ms) for at_ms in (3300, 6600, 7000, 9900)]),
    "every disk is replaced": ("", swaps(7000, 1200)),
    "every disk is replaced beside a cross-link": (LINK, swaps(7000, 200)),
    "two are replaced while the third has missed it": (
        "",
        [
            crash("c", 0.5, 7000),
            crash("a", 8000, 10, "empty"),
            power_cycle(8020),
            crash("b", 9200, 10, "empty"),
        ],
    ),
}


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    def run(hardware, faults, ask_ms=5):
        answer, program = tmp_path / "answer.json", tmp_path / "panel.py"
        program.write_text(
            PANEL.format(python=sys.executable, call="fetch_latest()", answer=answer, ask_ms=ask_ms)
        )
        program.chmod(0o755)
        (tmp_path / "vehicle.toml").write_text(VEHICLE % hardware)
        faults = [*faults, crash("panel", 10_600, 10)]
        (tmp_path / "faults.toml").write_text(f"duration_s = 11\nfault = [{', '.join(faults)}]")
        kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", cwd=tmp_path, env=environment)
        return json.loads(answer.read_text())

    return run


@pytest.mark.parametrize("name", CASES)
def test_a_setting_from_the_first_second_outlives_the_log_around_it(fly, kestrel, history_of, tmp_path, name):
    answer = fly(*CASES[name])
    accepts = history_of(tmp_path / "run", "--node", "panel", "--event", "accept")
    setting = [accepts[-1]["pos"], b"2".hex()]
    assert setting in answer["entries"] and answer["provisional"] is None
    printed = kestrel("log", tmp_path / "run")
    first, second = json_lines(printed.stdout)[:2]
    assert [first["pos"], first["data"]] == setting and second["pos"] > 3000
    assert "gap" not in printed.stderr or CASES[name][1]
    assert all(len(list(disk.glob("*.klog"))) <= 3 for disk in (tmp_path / "run/disks").iterdir())


def lose_setting(history_of, run):
    position = history_of(run, "--node", "panel", "--event", "accept")[-1]["pos"]
    for segment in (run / "disks").glob("*/*.klog"):
        # A run's block has its first position, and this one has no other entry.
        segment.write_bytes(
            segment.read_bytes().replace(struct.pack("<Q", position), struct.pack("<Q", position ^ 1))
        )


def test_the_checker_notices_that_no_disk_has_a_last_message(fly, kestrel, history_of, tmp_path):
    fly("", [])
    lose_setting(history_of, tmp_path / "run")
    assert "the disks lack a stream's last message" in kestrel("check", tmp_path / "run", status=1).stdout
    assert "the disks lack a stream's last message" in kestrel("log", tmp_path / "run", status=1).stderr


@pytest.mark.parametrize("ask_ms", [0, 2, 10, 40])
@pytest.mark.parametrize("hardware", ["", LINK])
def test_a_new_disk_does_not_answer_without_the_last_messages(fly, hardware, ask_ms):
    """The first computer is the one that is asked, unless another lacks less."""
    answer = fly(hardware, [crash("a", 10_600, 10, "empty")], ask_ms)
    assert b"2".hex() in [data for _, data in answer["entries"]] and answer["provisional"] is None


def test_the_checker_notices_a_last_message_that_a_limit_has_passed_and_no_answer_gives(
    fly, kestrel, history_of, environment, tmp_path
):
    fly("", [])
    lose_setting(history_of, tmp_path / "run")
    options = "--resume", "--duration", 0.5, "--out", "run"
    kestrel("run", "vehicle.toml", *options, cwd=tmp_path, env=environment, status=1)
    verdict = json.loads(kestrel("check", tmp_path / "run", "--json", status=1).stdout)
    assert "latest-stale" in [one["check"] for one in verdict["promises"]["durability"]["first"]]


@pytest.mark.parametrize("link, most_s", [("", 3), ("cross_link_mbit_s = 100", 0.2)])
def test_a_new_disk_gets_many_last_messages_in_time(kestrel, tmp_path, link, most_s):
    """They would take the whole bus for 1.3 s, which the checker must allow for."""
    once = [stream(f"s{n}", "sensor", 100_000, "slow", bytes=256, offset_ms=10 * n) for n in range(350)]
    head = f"[hardware]\ndisk_retention_s = 0.2\n{link}"
    vehicle = write_vehicle(
        tmp_path, ["a", "b", "c"], ["sensor"], stream("hot", "sensor", 1), *once, head=head
    )
    swaps = [crash("a", 5000, 10, "empty"), crash("b", 8000, 10, "empty")]
    (tmp_path / "faults.toml").write_text(f"duration_s = {8 + most_s}\nfault = [{', '.join(swaps)}]")
    kestrel("run", vehicle, tmp_path / "faults.toml", "--in-process", "--out", tmp_path / "run")
    for other in "node-00", "node-02":
        shutil.rmtree(tmp_path / "run/disks" / other)
    log = json_lines(kestrel("log", tmp_path / "run", status=None).stdout)
    assert {line.get("stream") for line in log} >= {one["name"] for one in once}
    assert next(line["pos"] for line in log if line.get("stream") == "hot") > 4000


def test_an_answer_is_provisional_if_0_7_0_may_have_dropped_a_last_message(kestrel, environment, tmp_path):
    stored = shutil.copytree(Path(__file__).with_name("old_limit"), tmp_path / "stored")
    answer, program, vehicle = stored / "answer.json", stored / "panel.py", stored / "vehicle.toml"
    vehicle.write_text(
        vehicle.read_text().replace('{name = "panel"', '{program = ["./panel.py"], name = "panel"')
    )

    def resume(call):
        program.write_text(PANEL.format(python=sys.executable, call=call, answer=answer, ask_ms=300))
        program.chmod(0o755)
        options = "--resume", "--duration", 2, "--out", "run"
        kestrel("run", "vehicle.toml", *options, cwd=stored, env=environment)
        return json.loads(answer.read_text())

    for _ in range(2):
        given = resume("fetch_latest()")
        assert len(given["entries"]) == 1 and given["provisional"] == 0
    # Once it is sent again, no older message matters.
    resume("submit('limit', b'3') >= 0 and self.node.fetch_latest()")
    (stored / "swap.toml").write_text(f"duration_s = 2\nfault = [{crash('a', 1500, 10, 'empty')}]")
    kestrel("run", "vehicle.toml", "swap.toml", "--resume", "--out", "run", cwd=stored, env=environment)
    given = resume("fetch_latest()")
    assert b"3".hex() in [data for _, data in given["entries"]] and given["provisional"] is None

"""`history` and `check` on real runs: the same verdict from every source, and doctored histories caught."""

import json
import os
import shutil
import signal

import pytest
from running import Running

SCENARIO = """
duration_s = 0.6
payload = "{payload}"
[[fault]]
kind = "crash"
node = "imu"
at_ms = 201.1
restart_after_ms = 50
"""


@pytest.fixture(scope="module", params=["random", "zeros"])
def run(request, kestrel, root, tmp_path_factory):
    folder = tmp_path_factory.mktemp("check")
    (folder / "scenario.toml").write_text(SCENARIO.format(payload=request.param))
    kestrel("run", root / "examples/canely/vehicle.toml", folder / "scenario.toml", "--out", folder / "run")
    return folder / "run"


@pytest.fixture
def history(kestrel, run):
    return [json.loads(line) for line in kestrel("history", run).stdout.splitlines()]


@pytest.fixture
def check(kestrel, run, tmp_path):
    def judge(lines, *options, status):
        (tmp_path / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        return kestrel("check", run, "--history", tmp_path / "history.jsonl", *options, status=status).stdout

    return judge


def nth(history, index, **fields):
    return [line for line in history if fields.items() <= line.items()][index]


def test_the_record_gives_the_verdict_of_the_live_check(kestrel, run):
    again = json.loads(kestrel("check", run, "--json").stdout)
    live = json.loads((run / "summary.json").read_text())
    del again["wall_s"], live["wall_s"]  # the run's own includes its check of the disks
    assert again == live


def test_a_history_passes_with_its_nodes_in_any_interleaving(run, history, check):
    summary = json.loads(check(sorted(history, key=lambda line: line.get("node", "")), "--json", status=0))
    assert summary["accepted"] == sum(line["ev"] == "accept" for line in history) > 50
    assert 0 < summary["max_removal_us"] <= 20_000


def test_a_violation_shows_the_line_and_the_replay_command(history, check):
    line = nth(history, 20, ev="deliver", node="tank")
    line["data"] = "ff"
    text = check(history, status=1)
    assert "Agreement          BROKEN" in text and '"data":"ff"' in text
    assert "Replay with: kestrel run " in text


@pytest.mark.parametrize(
    "fields, name", [({"ev": "deliver", "node": "tank"}, "gap"), ({"ev": "accept"}, "no-outcome")]
)
def test_a_dropped_line_is_caught(history, check, fields, name):
    history.remove(nth(history, -10, **fields))
    assert f'"check": "{name}"' in check(history, "--json", status=1)


def test_lost_disks_are_caught(kestrel, run, tmp_path):
    shutil.copy(run / "record.kr", tmp_path)
    assert "Durability         BROKEN" in kestrel("check", tmp_path, status=1).stdout


@pytest.mark.parametrize("command", ["check", "history", "report"])
def test_bad_input_is_named(kestrel, run, tmp_path, command):
    assert "not the folder of a run" in kestrel(command, tmp_path, status=2).stderr
    data = bytearray((run / "record.kr").read_bytes())
    data[200] ^= 1
    (tmp_path / "record.kr").write_bytes(data)
    assert "checksum" in kestrel(command, tmp_path, status=2).stderr
    data[12] = 2
    (tmp_path / "record.kr").write_bytes(data)
    assert "version 2" in kestrel(command, tmp_path, status=2).stderr


def test_a_misspelt_protocol_is_refused(kestrel, root, tmp_path):
    (tmp_path / "history.jsonl").touch()
    files = "--history", tmp_path / "history.jsonl", "--vehicle", root / "vehicles/six-nodes.toml"
    assert "unknown protocol" in kestrel("check", *files, "--protocol", "totcn", status=2).stderr


def last_line(result):
    return result.stdout.splitlines()[-1]


def test_the_last_line_is_plain_only_if_everything_was_judged(kestrel, six, tmp_path):
    result = kestrel("run", six, "--duration", 0.2, "--in-process", "--out", tmp_path)
    assert last_line(result) == "No promise was broken in what was judged. Not judged: Recovery."
    restart = '{kind = "crash", node = "fc-c", at_ms = 100, restart_after_ms = 50}'
    whole = kestrel(
        "run", six, "--inject", restart, "--duration", 0.3, "--out", tmp_path.with_suffix(".whole")
    )
    assert last_line(whole).startswith("All promises held.") and "Not judged" not in whole.stdout
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["share_judged"], summary["not_judged"]) == (1, [])


def test_the_last_line_says_that_the_record_is_cut_short(kestrel, run, tmp_path):
    cut = shutil.copytree(run, tmp_path / "run")
    os.truncate(cut / "record.kr", (cut / "record.kr").stat().st_size * 2 // 3)
    line = last_line(kestrel("check", cut))
    assert "All promises held" not in line and "the record is cut short" in line


def test_the_last_line_says_that_the_run_was_stopped_early(binary, kestrel, six, tmp_path):
    arguments = ["run", six, "--duration", 3600, "--realtime", "--out", tmp_path / "run"]
    with Running(binary, arguments, tmp_path / "run", tmp_path / "log") as running:
        running.run_on(0.1)
        running.process.send_signal(signal.SIGINT)
        running.process.wait()
    line = last_line(kestrel("check", tmp_path / "run"))
    assert "All promises held" not in line and "the run was stopped early" in line
    assert line in (tmp_path / "log").read_text()


def test_the_last_line_says_that_the_quorum_never_came_back(kestrel, six, tmp_path):
    crashes = [f'[[fault]]\nkind = "crash"\nnode = "{node}"\nat_ms = 100\n' for node in ("fc-a", "fc-b")]
    (tmp_path / "scenario.toml").write_text("duration_s = 0.3\n" + "".join(crashes))
    line = last_line(
        kestrel("run", six, tmp_path / "scenario.toml", "--in-process", "--out", tmp_path / "run")
    )
    assert "All promises held" not in line
    assert "from 0.100 s, when the quorum was lost and never came back" in line
    assert 0.2 < json.loads((tmp_path / "run/summary.json").read_text())["share_judged"] < 1


VIEW = {"ev": "view", "t": 0, "node": "fc-a", "life": 1, "pos": 0, "members": ["fc-a"]}


@pytest.mark.parametrize(
    "line, message",
    [
        (VIEW | {"ev": "Deliver"}, "one of submit, accept, refuse, unknown, excluded, deliver, view, fault"),
        (VIEW | {"t": "0"}, '"t" is "0", but must be a number'),
        (VIEW | {"pos": -1}, '"pos" is -1, but must be a whole number'),
        (VIEW | {"life": 2**32}, '"life" is too large'),
        (VIEW | {"members": [1]}, '"members" must be a list of names'),
        (VIEW | {"ev": "deliver"}, 'the field "stream" is missing'),
        (VIEW | {"t": float("nan")}, "not JSON: at column 21"),
        (VIEW | {"pos": 2**64}, '"pos" is too large'),
        ([VIEW], "not a JSON object"),
    ],
)
def test_a_bad_history_line_is_explained(kestrel, six, tmp_path, line, message):
    (tmp_path / "h.jsonl").write_text(f"{json.dumps(VIEW | {'pos': 0.0})}\n{json.dumps(line)}\n")
    error = kestrel("check", "--history", tmp_path / "h.jsonl", "--vehicle", six, status=2).stderr
    assert "h.jsonl:2: " in error and message in error


@pytest.mark.parametrize("line", [b"[" * 1000, b"[" * 10**6, b'{"ev": "\xff"}', b'{"t": 1e999}'], ids=len)
def test_a_history_line_that_is_no_json_is_refused(kestrel, six, tmp_path, line):
    (tmp_path / "h.jsonl").write_bytes(json.dumps(VIEW).encode("utf-8-sig") + b"\r\n" + line)
    error = kestrel("check", "--history", tmp_path / "h.jsonl", "--vehicle", six, status=2).stderr
    assert "h.jsonl:2: not JSON" in error

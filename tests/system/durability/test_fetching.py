"""What a node learns from the disks under faults: replays, latest values and the outcomes of an ended era."""

import json
import sys
import tomllib

import cases
import pytest
from known import known_breach
from runs import json_lines
from stored import forge_entry

VEHICLE = """
bound = {crashes = 1}
hardware = {%s}
classes = {control = 20}
node = [{name = "a", role = "computer"}, {name = "b", role = "computer"}, {name = "c", role = "computer"},
        {name = "sonar"}, {name = "panel", program = ["./panel.py"]}]
stream = [{name = "ping", sender = "sonar", class = "control", bytes = 100, period_ms = 3},
          {name = "limit", sender = "panel", class = "control", bytes = 1, period_ms = 1000, min_gap_ms = 10}]
"""
# In its first life it sets the limit twice. In a later one it fetches once, ASK_MS after it has joined.
PANEL = """#!{python}
import json, kestrel

class Panel(kestrel.Application):
    joined, last, left, answer = False, 0, [b"1", b"2"], {{"entries": [], "provisional": None}}

    def on_view(self, view):
        if not self.joined:
            self.joined = True
            self.node.set_timer(self.node.now_ns + {ask_ms} * kestrel.MS)
        self.last = view.position
    def on_deliver(self, message):
        self.last = message.position
    def on_timer(self):
        if self.node.life > 1:
            self.answer["end"] = end = self.last + 1
            assert self.node.{call}
        elif self.left:
            self.node.submit("limit", self.left.pop(0))
            self.node.set_timer(self.node.now_ns + 20 * kestrel.MS)
    def on_fetched(self, entry):
        self.answer["entries"].append([entry.position, getattr(entry, "data", b"").hex()])
    def on_provisional(self, position):
        self.answer["provisional"] = position
    def on_fetch_done(self):
        json.dump(self.answer, open("{answer}", "w"))

kestrel.run(Panel())
"""


def crash(node, at_ms, away_ms=None, disk="kept"):
    back = "" if away_ms is None else f', restart_after_ms = {away_ms}, disk = "{disk}"'
    return f'{{kind = "crash", node = "{node}", at_ms = {at_ms}{back}}}'


def power_cycle(at_ms):
    return f'{{kind = "power_cycle", at_ms = {at_ms}, for_ms = 5}}'


@pytest.fixture
def fetch(kestrel, environment, tmp_path):
    """fetch(CALL, SECONDS, FAULTS...) gives the panel's answer, and the log as [position, data, stream]."""

    def run(call, seconds, *faults, hardware="", ask_ms=5):
        answer, program = tmp_path / "answer.json", tmp_path / "panel.py"
        program.write_text(PANEL.format(python=sys.executable, call=call, answer=answer, ask_ms=ask_ms))
        program.chmod(0o755)
        (tmp_path / "vehicle.toml").write_text(VEHICLE % hardware)
        (tmp_path / "faults.toml").write_text(f"duration_s = {seconds}\nfault = [{', '.join(faults)}]")
        kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", cwd=tmp_path, env=environment)
        log = json_lines(kestrel("log", tmp_path / "run").stdout)
        return json.loads(answer.read_text()), [[line["pos"], line.get("data", "")] for line in log]

    return run


def before(log, end):
    return [entry for entry in log if entry[0] < end]


@pytest.mark.parametrize(
    "faults",
    [
        [crash("panel", 200, 10)],
        [power_cycle(200)],
        [power_cycle(200), crash("a", 260, 10, "empty")],
        [crash("a", 190, 5, "empty"), crash("panel", 200, 10), crash("b", 260, 30)],
        [crash("panel", 200, 10), '{kind = "noise", frame_error_rate = 0.02, last_bit_share = 0.5}'],
    ],
    ids=["in one era", "across a restart", "its source is replaced", "from a disk with holes", "in noise"],
)
def test_a_final_replay_is_the_log(fetch, faults):
    answer, log = fetch("replay(0, end)", 1, *faults)
    assert (answer["entries"], answer["provisional"]) == (before(log, answer["end"]), None)
    assert len(answer["entries"]) > 60


@pytest.mark.parametrize("call, wrong", [("replay(0, end)", True), ("replay(40, end)", False)])
def test_the_checker_judges_what_was_fetched(fetch, kestrel, failures_of, environment, tmp_path, call, wrong):
    fetch(call, 0.8, crash("panel", 200, 10))
    for segment in tmp_path.glob("run/disks/*/00000000.klog"):
        position = forge_entry(segment)
    resume = "run", "vehicle.toml", "--resume", "--duration", 1, "--out", "run"
    failed = failures_of(kestrel(*resume, cwd=tmp_path, env=environment, status=1), tmp_path / "run")
    assert ("agreement/fetch-differs" in failed) == wrong
    said = kestrel("check", tmp_path / "run", status=1).stdout
    assert (f"panel fetched something other than what the log has at position {position}" in said) == wrong


def test_a_replay_across_a_restart_is_provisional_while_a_computer_is_missing(fetch):
    answer, log = fetch("replay(0, end)", 1, power_cycle(200), crash("c", 206))
    assert answer["entries"] == before(log, answer["end"])
    assert answer["provisional"] == len(before(log, 1 << 30))


def test_a_replay_becomes_final_although_a_computer_never_returns(fetch):
    into_the_second_era = "replay(0, (end >> 30 << 30) + 9)"
    answer, log = fetch(into_the_second_era, 6, power_cycle(200), crash("c", 206), ask_ms=4500)
    assert answer["entries"] == before(log, (answer["end"] >> 30 << 30) + 9)
    assert answer["provisional"] is None


@pytest.mark.known_failure("era-stays-open")
def test_a_replay_becomes_final_although_a_computer_dies_as_the_group_restarts(fetch):
    answer, _ = fetch("replay(0, end)", 2, power_cycle(200), crash("c", 229), ask_ms=1000)
    with known_breach():
        assert answer["provisional"] is None


def test_a_replay_is_provisional_from_what_was_not_yet_ordered(fetch):
    answer, log = fetch("replay(0, end + 50)", 0.8, crash("panel", 200, 10))
    assert (answer["entries"], answer["provisional"]) == (before(log, answer["end"]), answer["end"])


def test_a_replay_is_provisional_from_what_too_few_disks_have_synced(fetch):
    failing = [f'{{kind = "sync_fail", node = "{node}", at_ms = 150, for_ms = 600}}' for node in "ab"]
    answer, log = fetch("replay(0, end)", 0.8, crash("panel", 200, 10), *failing)
    assert answer["entries"] == before(log, answer["end"])
    assert 45 <= answer["provisional"] <= 53  # a ping every 3 ms, a view and two limits


def test_the_latest_values_do_not_come_from_a_disk_that_is_being_refilled(fetch):
    answer, log = fetch("fetch_latest()", 1.2, crash("a", 900, 5, "empty"), crash("panel", 905, 10))
    (ping, limit), provisional = answer["entries"], answer["provisional"]
    assert (limit[1], provisional) == (b"2".hex(), None)
    assert limit in log and ping in log and ping[0] >= answer["end"] - 1


def test_a_fetch_does_not_wait_for_the_end_of_a_refill(fetch):
    """The refill outlasts the run, and leaves no lull for the rest of a page."""
    answer, log = fetch("replay(end - 4, end)", 3.5, crash("a", 3000, 5, "empty"), crash("panel", 3200, 10))
    assert answer["entries"] == before(log, answer["end"])[-4:]


def test_a_replay_is_provisional_where_retention_has_dropped_a_part(fetch):
    """The disks keep the last 5.7 s, which filled 58% of the channel. The other 42% replay that in 8 s."""
    answer, log = fetch("replay(0, end)", 40, crash("panel", 32_000, 10), hardware="disk_retention_s = 0.1")
    assert answer["provisional"] == 0 and b"2".hex() not in [data for _, data in answer["entries"]]
    assert log[0][1] == b"2".hex() and answer["entries"] == before(log[1:], answer["end"])


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_new_era_accepts_what_the_disks_hold_of_the_last(
    kestrel, simulate, history_of, six, tmp_path, disk, seed
):
    """Two of three computers crash. The third alone has the newest entries, which must first be copied."""
    faults = crash("fc-a", 200 + seed, 30, disk), crash("fc-b", 200 + seed, 30)
    (tmp_path / "faults.toml").write_text(f"duration_s = 0.9\nseed = {seed}\nfault = [{', '.join(faults)}]")
    assert simulate(six, tmp_path / "faults.toml")["group_restarts"] == 1
    logged = {
        (line.get("stream"), line.get("data")) for line in json_lines(kestrel("log", tmp_path / "run").stdout)
    }
    history = history_of(tmp_path / "run", "--event", "submit,accept,unknown", "--node", "fc-c,imu,camera")
    data = {(line["stream"], line["n"]): line["data"] for line in history if line["ev"] == "submit"}
    settled = [
        line for line in history if line["ev"] == "accept" and line["pos"] < 1 << 30 and line["t"] > 240_000
    ]
    unknown = [
        (line["stream"], data[line["stream"], line["n"]]) for line in history if line["ev"] == "unknown"
    ]
    assert len(settled) > 20 and unknown and not logged.intersection(unknown)


@pytest.mark.parametrize("name", ["nodes-64", "sporadic"])
def test_the_asks_of_many_excluded_senders_leave_room_for_the_replies(simulate, root, tmp_path, name):
    vehicle = root / f"vehicles/{name}.toml"
    nodes = tomllib.loads(vehicle.read_text())["node"]
    side = json.dumps([node["name"] for node in nodes if node.get("role") != "computer"])
    cut = f'{{kind = "split", bus = "both", side = {side}, at_ms = 100, for_ms = 40}}'
    (tmp_path / "cut.toml").write_text(f"duration_s = 1\nfault = [{cut}]")
    assert simulate(vehicle, tmp_path / "cut.toml")["exclusions"] > 40


CROWD_MEMBER = """#!{python}
import kestrel

class Member(kestrel.Application):
    asked = None

    def on_view(self, view):
        self.node.set_timer(self.node.now_ns + 20 * kestrel.MS)
    def on_timer(self):
        if not self.asked and self.node.fetch_latest():
            self.asked = self.node.now_ns
    def on_fetch_done(self):
        print((self.node.now_ns - self.asked) // kestrel.MS, file=open("answers", "a"))

kestrel.run(Member())
"""


def test_a_crowd_that_fetches_at_once_on_a_busy_channel_is_answered(kestrel, environment, tmp_path):
    (tmp_path / "member.py").write_text(CROWD_MEMBER.format(python=sys.executable))
    (tmp_path / "member.py").chmod(0o755)
    nodes = [{"name": name, "role": "computer"} for name in "abc"]
    nodes += [{"name": f"m{i}", "program": ["./member.py"]} for i in range(40)]
    streams = [{"name": n, "sender": n, "class": "control", "bytes": 8, "period_ms": 0.49} for n in "abc"]
    vehicle = {"bound": {"crashes": 1}, "classes": {"control": 10}, "node": nodes, "stream": streams}
    (tmp_path / "vehicle.toml").write_text(cases.to_toml(vehicle))
    kestrel("run", "vehicle.toml", "--duration", 1, "--out", "run", cwd=tmp_path, env=environment)
    waits_ms = [int(line) for line in (tmp_path / "answers").read_text().split()]
    assert len(waits_ms) == 40 and max(waits_ms) < 300  # and not only once the traffic has stopped


@pytest.mark.parametrize("node", ["a", "c"])
@pytest.mark.parametrize("every_ms", [20, 25])
def test_fetch_latest_ends_while_one_computer_keeps_restarting(fetch, node, every_ms):
    flaps = [crash(node, at_ms, 1) for at_ms in range(100, 1000, every_ms)]
    answer, log = fetch("fetch_latest()", 1, crash("panel", 200, 10), *flaps)
    assert answer["entries"][-1][1] == b"2".hex() and answer["provisional"] is None
    assert answer["entries"][0][0] < log[len(log) * 3 // 4][0]


@pytest.mark.parametrize("ask_ms", range(0, 6))
def test_fetch_latest_ends_although_a_steward_is_switched_off(fetch, ask_ms):
    leaves = (
        '{kind = "leave", node = "c", at_ms = 100, restart_after_ms = 200}',
        '{kind = "leave", node = "a", at_ms = 100.01}',
    )
    cut = '{kind = "link_down", node = "a", at_ms = 170, for_ms = 25}'
    answer, _ = fetch("fetch_latest()", 0.7, *leaves, cut, crash("panel", 250, 20), ask_ms=30 + 5 * ask_ms)
    assert answer["entries"][-1][1] == b"2".hex()


def test_the_checker_notices_a_latest_message_that_is_not_given(kestrel, environment, fetch, tmp_path):
    fetch("fetch_latest()", 0.5, power_cycle(200))
    all_lost = power_cycle(200).replace("}", ', disk = "empty", nodes = ["a", "b", "c"]}')
    (tmp_path / "faults.toml").write_text(f"duration_s = 1\nfault = [{all_lost}]")
    kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", cwd=tmp_path, env=environment, status=1)
    breaches = json.loads(kestrel("check", tmp_path / "run", "--json", status=1).stdout)["promises"][
        "durability"
    ]
    assert any(one["check"] == "latest-stale" and "of limit" in one["what"] for one in breaches["first"])


@pytest.mark.known_failure("fetch-behind-a-busy-adapter")
def test_a_fetch_ends_while_one_computers_adapter_is_never_idle(kestrel, environment, tmp_path):
    answer, program = tmp_path / "answer.json", tmp_path / "panel.py"
    text = PANEL.format(python=sys.executable, call="fetch_latest()", answer=answer, ask_ms=5)
    program.write_text(text.replace("json.dump(self.answer,", "json.dump(self.node.now_ns,"))
    program.chmod(0o755)
    vehicle = VEHICLE.replace("control = 20", "control = 140, bulk = 6000").replace(
        '{name = "ping", sender = "sonar", class = "control", bytes = 100, period_ms = 3}',
        '{name = "ping", sender = "c", class = "control", bytes = 1, period_ms = 5},'
        '{name = "samples", sender = "c", class = "bulk", bytes = 6, period_ms = 1.75}',
    )
    (tmp_path / "vehicle.toml").write_text(
        "bitrate = 500_000" + vehicle % 'adapter = "stock", reaction_us = 1000'
    )
    (tmp_path / "faults.toml").write_text(f"duration_s = 4\nfault = [{crash('panel', 300, 10)}]")
    kestrel("run", "vehicle.toml", "faults.toml", "--out", "run", cwd=tmp_path, env=environment)
    with known_breach():
        assert answer.exists() and json.loads(answer.read_text()) < 3e9

"""A vehicle changes over its life: nodes leave on purpose, and nodes come with the wrong plan."""

import json
import re
import tomllib

import pytest
from known import known_breach


@pytest.fixture
def fly(kestrel, root, tmp_path):
    """Runs Kestrel-9, or another vehicle, and returns the summary and a way to read the history."""

    def run(faults, *options, vehicle=root / "vehicles/kestrel-9.toml", out="run", **more):
        (tmp_path / "scenario.toml").write_text(f"duration_s = 1\nfault = [{faults}]")
        result = kestrel(
            "run", vehicle, tmp_path / "scenario.toml", "--out", tmp_path / out, *options, **more
        )
        lines = kestrel(
            "history", tmp_path / out, "--event", "submit,accept,refuse,unknown,view,fault"
        ).stdout
        history = [json.loads(line) for line in lines.splitlines()]
        return json.loads((tmp_path / out / "summary.json").read_text()), history, result

    return run


def kinds(history, node):
    faults = (line for line in history if line["ev"] == "fault" and line.get("node") == node)
    return [line["kind"] for line in faults if line["kind"] != "omission"]


def views(history, node, life):
    return [line for line in history if line["ev"] == "view" and (line["node"], line["life"]) == (node, life)]


@pytest.mark.parametrize("node", ["imu-a", "payload-1", "fc-a", "fc-b"])
def test_a_node_leaves_a_loaded_vehicle_at_no_cost_and_comes_back(fly, node):
    summary, history, _ = fly(f'{{kind = "leave", node = "{node}", at_ms = 200, restart_after_ms = 300}}')
    assert kinds(history, node) == ["leave", "left", "crash", "restart"]
    assert summary["accepted"] == summary["submitted"] > 5000
    assert summary["late"] == 0 and summary["share_judged"] > 0.999
    left = next(line["t"] for line in history if line.get("kind") == "left")
    seen = views(history, "dh-a", 1)
    assert [node in view["members"] for view in seen] == [True, False, True]
    assert seen[1]["t"] < left + 200 and left < 450_000


def test_leaving_gives_the_same_history_however_nodes_are_woken(fly):
    faults = '{kind = "leave", node = "leader", at_ms = 50, every_ms = 170, restart_after_ms = 20}'
    options = ("--duration", 0.5, "--in-process")
    assert fly(faults, *options)[1] == fly(faults, *options, "--eager", out="eager")[1]


def test_a_computer_that_a_majority_needs_stays(fly, six):
    faults = '{kind = "leave", node = "fc-a", at_ms = 50}, {kind = "leave", node = "fc-b", at_ms = 300}'
    summary, history, result = fly(faults, vehicle=six)
    assert "fc-b cannot be spared" in result.stderr
    assert kinds(history, "fc-b") == [] and summary["accepted"] == summary["submitted"]


def test_of_two_computers_that_leave_together_one_stays_for_the_majority(fly, six):
    faults = '{kind = "leave", node = "fc-a", at_ms = 50}, {kind = "leave", node = "fc-b", at_ms = 50}'
    _, history, _ = fly(faults, vehicle=six)
    assert sorted([kinds(history, "fc-a"), kinds(history, "fc-b")]) == [["leave"], ["leave", "left", "crash"]]
    assert [line for line in history if line["ev"] == "accept"][-1]["t"] > 900_000


def test_a_program_leaves_and_is_powered_on_later(fly, heater, environment, tmp_path):
    vehicle = heater(
        """
        def on_view(self, view):
            if self.node.life == 1 and view.position == 0:
                self.node.submit("heater.state", b"1")
                print("may leave", self.node.leave())
        def on_leaving(self):
            self.node.submit("heater.state", b"2")
        def on_refuse(self, stream, n, reason):
            print("refused", n, reason)
        def on_accept(self, stream, n, position, late):
            print("accepted", n)
        def on_left(self):
            print("left")
        """
    )
    _, history, _ = fly('{kind = "restart", node = "heater", at_ms = 500}', vehicle=vehicle, env=environment)
    told = [
        line.partition("out: ")[2] for line in (tmp_path / "run/logs/heater.log").read_text().splitlines()
    ]
    assert told == ["may leave True", "refused 1 not_member", "accepted 0", "left"]
    assert views(history, "heater", 2)


def sent_by(nodes, after_us, trace):
    """The frames of those nodes, each with its kind in their own plan."""
    lines = re.findall(r"^ *([\d.]+) +[\d.]+ [ab] (\S+) +(\S+) +(\S+)", trace, re.M)
    return {
        (frame, kind)
        for start, frame, kind, senders in lines
        if float(start) > after_us and set(nodes) & set(senders.split(","))
    }


VEILED = {
    *"objection vouch veto hold beat life_sign warning summary".split(),
    *"testimony stand probe print question release".split(),
}


def expect_greetings(frames, missed_founding=False):
    """A node that missed the founding goes on with its own group's frames, under one of the 2,048 veils."""
    greetings = {frame for frame in frames if re.match(r"[0-9A-F]{3}[37BF]F55[46]#", frame[0])}
    assert greetings
    for frame, kind in frames - greetings:
        identifier = frame.partition("#")[0]
        assert missed_founding and kind in VEILED, frames
        assert len(identifier) == 8 and 0 <= int(identifier, 16) % 2**18 - 0x3F557 < 2048, frames


@pytest.mark.parametrize("node", ["imu-a", "fc-a"])
@pytest.mark.parametrize("guardian", ["true", "false"])
def test_a_node_with_another_plan_is_refused_and_harms_nobody(fly, root, tmp_path, node, guardian):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text(
        (root / "vehicles/kestrel-9.toml").read_text() + f"\n[hardware]\nguardian = {guardian}\n"
    )
    faults = f'{{kind = "wrong_plan", node = "{node}", at_ms = 100, for_ms = 600}}'
    summary, history, result = fly(faults, vehicle=vehicle)
    assert kinds(history, node) == ["crash", "restart", "wrong_plan", "plan_refused", "crash", "restart"]
    assert summary["plans_refused"] == [node] and f"REFUSED: {node}" in result.stdout
    assert not views(history, node, 2) and views(history, node, 3)
    assert summary["late_between_correct"] == 0


ASKS = pytest.mark.known_failure("refused-computer-asks")


@pytest.mark.parametrize("absence", [pytest.param(None, marks=ASKS), "pause", "link_down", "split"])
def test_nodes_that_stay_on_while_the_computers_get_a_new_plan_only_greet(fly, root, tmp_path, absence):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text((root / "vehicles/kestrel-9.toml").read_text() + "\n[hardware]\nguardian = false\n")
    nodes = tomllib.loads(vehicle.read_text())["node"]
    computers = [node["name"] for node in nodes if node["role"] == "computer"]
    reflashed, absent = computers[:3], [*computers[3:], "imu-a"]
    faults = [f'{{kind = "wrong_plan", node = "{node}", at_ms = 100}}' for node in reflashed]
    meanwhile = "at_ms = 99, for_ms = 150"
    if absence == "split":
        faults.append(f'{{kind = "split", bus = "both", side = {absent}, {meanwhile}}}')
    elif absence:
        buses = 'bus = "both", ' if absence == "link_down" else ""
        faults += [f'{{kind = "{absence}", node = "{node}", {buses}{meanwhile}}}' for node in absent]
    summary, history, result = fly(", ".join(faults), "--trace", "--duration", 0.5, vehicle=vehicle)

    founded = views(history, reflashed[0], 2)[0]["t"]
    left_on = {node["name"] for node in nodes} - set(reflashed)
    # Beyond a cut, the new group does not hear them.
    frames = sent_by(left_on, 249_000 if absence else founded, result.stdout)
    asks = set() if absence else {frame for frame in frames if frame[1] == "ask"}
    expect_greetings(frames - asks, bool(absence))
    assert set(summary["plans_refused"]) == left_on
    if not absence:
        assert len(asks) <= 2
        with known_breach():
            assert not asks


@pytest.mark.parametrize("away_ms", [8, 16, 25, 45, 70])
@pytest.mark.parametrize("absence", ["link_down", "pause", "split"])
@pytest.mark.parametrize("absent", [["camera"], ["fc-c", "imu"]], ids="+".join)
def test_a_member_that_misses_the_greetings_of_a_new_plan_only_greets_it(
    fly, six, tmp_path, absent, absence, away_ms
):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text(six.read_text() + "\n[hardware]\nguardian = false\n")
    faults = [f'{{kind = "wrong_plan", node = "{node}", at_ms = 100}}' for node in ("fc-a", "fc-b")]
    meanwhile = f"at_ms = 100, for_ms = {away_ms}"
    if absence == "split":
        faults.append(f'{{kind = "split", bus = "both", side = {absent}, {meanwhile}}}')
    else:
        buses = 'bus = "both", ' if absence == "link_down" else ""
        faults += [f'{{kind = "{absence}", node = "{node}", {buses}{meanwhile}}}' for node in absent]
    summary, history, result = fly(", ".join(faults), "--trace", "--duration", 0.2, vehicle=vehicle)
    assert set(absent) <= set(summary["plans_refused"])
    founded = views(history, "fc-a", 2)[0]["t"]
    # One plea serves all who hear it, so the absent need not be the ones who greet.
    frames = sent_by(["fc-c", "imu", "thruster", "camera"], founded, result.stdout)
    expect_greetings(frames, missed_founding="fc-c" in absent and away_ms == 70)


def test_members_send_no_message_once_all_the_computers_have_founded_a_group_with_a_new_plan(
    fly, root, tmp_path
):
    vehicle = tmp_path / "vehicle.toml"
    vehicle.write_text((root / "vehicles/kestrel-9.toml").read_text() + "\n[hardware]\nguardian = false\n")
    nodes = tomllib.loads(vehicle.read_text())["node"]
    computers = {node["name"] for node in nodes if node["role"] == "computer"}
    faults = [f'{{kind = "wrong_plan", node = "{node}", at_ms = 100}}' for node in sorted(computers)]
    summary, history, result = fly(", ".join(faults), "--trace", "--duration", 0.3, vehicle=vehicle)
    left_on = {node["name"] for node in nodes} - computers
    expect_greetings(sent_by(left_on, views(history, "fc-a", 2)[0]["t"], result.stdout))
    assert set(summary["plans_refused"]) == left_on


def test_a_node_that_cannot_send_does_not_blame_its_plan(fly, six):
    faults = '{kind = "bus_off", node = "imu", bus = "both", at_ms = 100, for_ms = 500},'
    faults += '{kind = "crash", node = "imu", at_ms = 110, restart_after_ms = 10}'
    summary, history, _ = fly(faults, vehicle=six)
    assert summary["plans_refused"] == [] and views(history, "imu", 2)


def test_the_group_starts_without_a_computer_that_has_another_plan(fly, six):
    summary, history, _ = fly('{kind = "wrong_plan", node = "fc-a", at_power_on = true}', vehicle=six)
    assert summary["plans_refused"] == ["fc-a"] and summary["accepted"] == summary["submitted"] > 0
    assert all("fc-a" not in line["members"] for line in history if line["ev"] == "view")


@pytest.mark.parametrize(
    "old, new",
    [
        ('"imu.', '"gyro.'),
        ("period_ms = 10\n", "period_ms = 10.001\n"),
        ("omissions = 2", "omissions = 3"),
        *(
            ("[classes]", f"[hardware]\n{key}\n[classes]")
            for key in ("disk_sync_ms = 5.5", "clock_ppm = 90", "reaction_us = 21", "tx_mailboxes = 4")
        ),
    ],
)
def test_any_change_of_meaning_changes_the_fingerprint(kestrel, six, tmp_path, old, new):
    (tmp_path / "other.toml").write_text(six.read_text().replace(old, new))
    plans = [kestrel("plan", file).stdout for file in (six, tmp_path / "other.toml")]
    assert len({plan.partition("kPlan{")[2].split(",")[0] for plan in plans}) == 2


def test_a_leaver_that_loses_its_group_is_told_before_its_replay_ends(
    fly, kestrel, heater, environment, tmp_path
):
    vehicle = heater(
        """
        def on_deliver(self, message): self.node.replay(0, 1)
        def on_fetch_done(self, *_): self.node.replay(0, 1)
        """
    )
    computers = [
        node["name"] for node in tomllib.loads(vehicle.read_text())["node"] if node["role"] == "computer"
    ]
    faults = [f'{{kind = "crash", node = "{name}", at_ms = 199}}' for name in computers]
    fly(
        ", ".join([*faults, '{kind = "leave", node = "heater", at_ms = 200}']),
        vehicle=vehicle,
        env=environment,
    )
    (told,) = kestrel(
        "history", tmp_path / "run", "--event", "excluded", "--node", "heater"
    ).stdout.splitlines()
    assert 200_000 <= json.loads(told)["t"] < 260_000

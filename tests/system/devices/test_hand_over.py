"""Sweeps over a gateway's pace and a pair's hand-over, judged by what the device sent and received."""

import re
from pathlib import Path

import pytest
from known import known_breach
from pair import (
    NODES,
    ONCE,
    SPEED,
    STEPS,
    TORQUE,
    assert_all_crossed,
    assert_once_unless_uncertain,
    data,
    delivered,
    fault,
    frames,
    scenario,
    set_points,
)

# Many of its frames wait for their gap, some for several deadlines.
UNEVEN = SPEED + "period_ms = 200, jitter_ms = 100"


def waits(history, least_ms):
    """When each reading that waited so long was heard and submitted, in ms."""
    submitted = {line["data"]: line["t"] for line in history if line["ev"] == "submit"}
    times = [(line["t"] / 1000, submitted[line["data"]] / 1000) for line in frames(history, "181")[:-1]]
    found = [(heard, passed) for heard, passed in times if passed > heard + least_ms]
    assert len(found) >= 3
    return found[:3]


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_gateway_keeps_up_with_a_device_that_sends_in_every_gap(fly, seed):
    history = fly(SPEED + "min_gap_ms = 2", duration_s=4, seed=seed)
    assert_all_crossed(history)
    submits = [line for line in history if line["ev"] == "submit"]
    assert max(submit["t"] - frame["t"] for submit, frame in zip(submits, frames(history, "181"))) < 30


def test_a_reading_that_waits_as_the_run_ends_is_delivered(fly):
    for heard, passed in waits(fly(UNEVEN, duration_s=8), 20):
        for end in heard - 0.05, passed - 10:
            history = fly(UNEVEN, duration_s=end / 1000)
            assert frames(history, "181")[-1]["t"] / 1000 == heard
            assert_all_crossed(history)


def test_a_reading_whose_gap_outlasts_the_run_is_delivered(fly):
    slow = SPEED + "period_ms = 5000, jitter_ms = 3000"
    heard, _ = waits(fly(slow, duration_s=200), 1100)[0]
    assert_all_crossed(fly(slow, duration_s=(heard + 1) / 1000))


@pytest.mark.parametrize("kind", ["crash", "leave", "link_down"])
def test_the_standby_passes_on_a_reading_that_was_waiting(fly, kind):
    burst = fault("babble", "wheel", 100, own_frames=True, for_ms=0.2).replace("True", "true")
    for length in "0.2", "3":
        history = fly(
            SPEED + "period_ms = 5000, offset_ms = 4000",
            burst.replace("0.2", length),
            fault(kind, "gw-a", 300),
            duration_s=0.5,
        )
        first, *_, last = data(frames(history, "181"))
        assert data(delivered(history, "speed")) == [first, last]


def test_a_reading_that_waits_as_the_first_gateway_returns_is_delivered(fly):
    for heard, passed in waits(fly(UNEVEN, fault("crash", "gw-a", 0), duration_s=8), 30):
        history = fly(
            UNEVEN, fault("crash", "gw-a", 0, restart_after_ms=heard), duration_s=passed / 1000 + 0.3
        )
        back = [line["t"] for line in history if line["ev"] == "view"][-1]
        assert heard < back / 1000 < passed
        assert_all_crossed(history)


OVERFLOWS = pytest.mark.known_failure("the other gateway's snapshot overflows the stalled one's queue")


@pytest.mark.parametrize(
    "stall_ms, hardware",
    [(6, ""), (8, ""), pytest.param(10, "", marks=OVERFLOWS)]
    + [(stall_ms, "hardware = {rx_queue = 80}") for stall_ms in (6, 8, 10)],
)
def test_a_standby_that_stalls_at_the_takeover_repeats_nothing(fly, stall_ms, hardware):
    nodes, took_over = hardware + NODES, 0
    for at in range(101, 125, 2):
        faults = fault("crash", "gw-a", at, restart_after_ms=1), fault(
            "pause", "gw-b", at - 3, for_ms=stall_ms
        )
        history = fly(SPEED + "period_ms = 2, offset_ms = 0", *faults, duration_s=0.2, nodes=nodes)
        sent, got = data(frames(history, "181")), delivered(history, "speed")
        places = [sent.index(one) for one in data(got)]
        assert places == sorted(set(places))
        took_over += any("via" in line for line in got)
    with known_breach():
        assert took_over


@pytest.mark.parametrize("stalled", ["gw-a", "gw-b"])
def test_a_frame_near_the_view_of_a_return_is_passed_on_once_though_a_gateway_stalls(fly, stalled):
    crash = fault("crash", "gw-a", 50, restart_after_ms=50)
    history = fly(SPEED + "period_ms = 100, offset_ms = 40", crash, duration_s=0.14)
    back = [line["t"] for line in history if line["ev"] == "view"][-1] / 1000
    struck = 0
    for step in range(-8, 4):
        for lead in 0.15, 0.3, 0.6:
            stream = SPEED + f"period_ms = 20, offset_ms = {(back + 0.08 * step) % 20:.3f}"
            history = fly(stream, crash, fault("pause", stalled, back - lead, for_ms=3), duration_s=0.14)
            sent = data(line for line in frames(history, "181") if line["t"] > 70_000)
            assert [one for one in data(delivered(history, "speed")) if one in sent] == sent
            views = {line["node"]: line["t"] for line in history if line["ev"] == "view"}
            struck += views[stalled] > views["fc-b"] + 2000
    assert struck


def test_a_first_gateway_that_stalls_at_its_return_passes_each_reading_once(fly):
    stream, crash = SPEED + "period_ms = 1", fault("crash", "gw-a", 50, restart_after_ms=50)
    back = [line["t"] for line in fly(stream, crash, duration_s=0.2) if line["ev"] == "view"][-1]
    history = fly(stream, crash, fault("pause", "gw-a", back / 1000 - 0.05, for_ms=4), duration_s=0.2)
    sent = data(line for line in frames(history, "181") if line["t"] > 90_000)
    assert [one for one in data(delivered(history, "speed")) if one in sent] == sent


@pytest.mark.parametrize(
    "keeps_it",
    [
        [fault("crash", "fc-c", 99, restart_after_ms=600)],
        [fault("crash", "fc-c", 101, restart_after_ms=600)],
        [fault("disk_full", node, 80, for_ms=600) for node in ("fc-b", "fc-c")],
    ],
)
def test_a_leaver_passes_readings_on_for_as_long_as_it_must_stay(fly, keeps_it):
    nodes = NODES.replace('["gw-a", "gw-b"]', '["fc-a", "fc-b"]')
    history = fly(
        SPEED + "period_ms = 5", fault("leave", "fc-a", 100), *keeps_it, duration_s=1.2, nodes=nodes
    )
    (left,) = [line["t"] for line in history if line.get("kind") == "left"]
    got = set(data(delivered(history, "speed")))
    lost = [line["t"] for line in frames(history, "181") if line["data"] not in got]
    assert left > 680_000 and not [at for at in lost if 150_000 < at < 680_000] and len(lost) < 20


@pytest.mark.parametrize("cut", ["link_down", "split"])
def test_a_gateway_that_is_cut_off_does_not_answer_a_new_command_with_its_old_one(fly, cut):
    for back in range(494, 510, 2):
        split = f'kind = "split", side = ["gw-b", "fc-c"], at_ms = {back - 20}'
        history = fly(
            TORQUE + "period_ms = 200, offset_ms = 125, repeat = true",
            fault("crash", "gw-a", 200, restart_after_ms=back - 200),
            split if cut == "split" else fault(cut, "gw-b", back + 4),
            duration_s=0.8,
        )
        assert any(line["ev"] == "excluded" and line["node"] == "gw-b" for line in history)
        assert set_points(history) == sorted(set_points(history)) and set_points(history)[-1] == 3


def test_a_cut_off_computer_with_a_pulse_does_not_restore_its_set_point(fly):
    nodes = 'hardware = {time_source = "pulse"}' + NODES.replace('["gw-a", "gw-b"]', '["fc-b", "fc-c"]')
    stream = TORQUE + "period_ms = 1000, offset_ms = 100, repeat = true"
    history = fly(stream, fault("link_down", "fc-b", 500), duration_s=3, nodes=nodes)
    assert set_points(history) == [0, 0, 1, 2]


def test_a_standby_that_must_stay_keeps_its_set_point(fly):
    own = 'name = "own", sender = "fc-b", class = "control", bytes = 1, period_ms = 10, offset_ms = 9'
    history = fly(
        TORQUE + "period_ms = 1000, offset_ms = 100, repeat = true}, {" + own,
        *[fault("leave", "fc-b", 50), fault("crash", "fc-c", 52), fault("crash", "gw-a", 500)],
        duration_s=1,
        nodes=NODES.replace('["gw-a", "gw-b"]', '["gw-a", "fc-b"]'),
    )
    assert [line["sent_by"] for line in frames(history, "201")] == [["gw-a"], ["fc-b"]]


def test_a_standby_forgets_what_it_delivered_before_an_absence(fly):
    alike = SPEED.replace("bytes = 8", "bytes = 0") + "period_ms = 500, offset_ms = 100"
    history = fly(
        alike, fault("pause", "gw-b", 550, for_ms=100), fault("crash", "gw-a", 1098), duration_s=1.3
    )
    assert [line.get("via") for line in delivered(history, "speed")] == [None, None, "gw-b"]


def test_a_leaver_that_stalls_writes_nothing_after_its_heir(fly):
    for at in range(210, 222):
        faults = fault("leave", "gw-a", at), fault("pause", "gw-a", at + 0.3, for_ms=15)
        history = fly(TORQUE + "period_ms = 3, repeat = true", *faults, duration_s=0.3)
        assert frames(history, "201")[-1]["sent_by"] == ["gw-b"]
        assert set_points(history) == sorted(set_points(history))


def test_an_overwritten_set_point_is_restored_on_a_vehicle_with_no_other_traffic(fly):
    history = fly(
        TORQUE + "period_ms = 1000, offset_ms = 100, repeat = true",
        fault("link_down", "gw-a", 50, segment="wheels", for_ms=1100),
        fault("pause", "gw-a", 110),
        duration_s=2,
    )
    assert set_points(history) == [0, 1, 0, 1]


def test_a_gateways_program_gets_no_outcome_of_a_reading(kestrel, environment, history_of, tmp_path):
    program = tmp_path / "idle.py"
    program.write_text(
        "#!/usr/bin/python3\nimport kestrel\n"
        "class Idle(kestrel.Application):\n"
        "    def on_accept(self, *outcome): raise AssertionError(outcome)\n"
        "kestrel.run(Idle())\n"
    )
    program.chmod(0o755)
    nodes = NODES.replace('{name = "gw-b"', '{name = "gw-b", program = ["./idle.py"]')
    (tmp_path / "vehicle.toml").write_text(f"{nodes}stream = [{{{SPEED}period_ms = 10}}]\n")
    faults = scenario(tmp_path, fault("crash", "gw-a", 50), duration_s=0.2)
    kestrel("run", tmp_path / "vehicle.toml", faults, "--out", tmp_path / "run", env=environment)
    assert any(line["ev"] == "accept" and "via" in line for line in history_of(tmp_path / "run"))


def test_the_checker_sees_a_frame_dropped_within_a_timers_slack(fly, checks_failed_by):
    history = fly(SPEED + "period_ms = 10, min_gap_ms = 2", duration_s=0.2)
    frame = frames(history, "181")[10]
    history.append(frame | {"t": frame["t"] - 150, "queued": frame["t"] - 300, "frame": "181#" + "00" * 8})
    assert checks_failed_by(history) == {"reading-lost"}


def test_the_checker_sees_a_frame_that_came_between_a_submit_and_its_delivery_lost(fly, checks_failed_by):
    history = fly(SPEED + "period_ms = 5000, offset_ms = 100", fault("crash", "gw-a", 300), duration_s=0.5)
    (frame,) = frames(history, "181")
    history.append(frame | {"t": frame["t"] + 120, "frame": "181#" + "00" * 8})
    assert checks_failed_by(history) == {"reading-lost"}


def test_the_checker_sees_a_cut_off_gateway_answer_a_newer_command(fly, checks_failed_by):
    history = fly(
        TORQUE + "period_ms = 200, offset_ms = 140, repeat = true",
        fault("crash", "gw-a", 200, restart_after_ms=300),
        'kind = "split", side = ["gw-b", "fc-c"], at_ms = 490',
        duration_s=0.7,
    )
    *_, old, new = frames(history, "201")
    history.append(old | {"t": new["t"] + 200})
    assert checks_failed_by(history) == {"command-stale"}


def test_the_standby_serves_a_segment_that_the_active_gateway_has_lost(fly):
    history = fly(SPEED + "period_ms = 10", fault("link_down", "gw-a", 100, segment="wheels"), duration_s=1)
    assert delivered(history, "speed")[-1]["t"] > 900_000


def test_no_command_is_lost_at_a_takeover(fly):
    history = fly(TORQUE + "period_ms = 2", fault("crash", "gw-a", 100), duration_s=0.2)
    assert set_points(history) == list(range(100))


# Each burst takes the segment 5 ms, and a command that waits out a stall is still on time.
BURSTS = TORQUE + "period_ms = 8, burst = 5"
SLOW = NODES.replace("1_000_000", "125_000").replace("control = 10", "control = 100")


@pytest.mark.parametrize("kind", ["crash", "link_down", "leave", "pause"])
@pytest.mark.parametrize("standby_stalls", [False, True])
def test_each_command_is_written_once_and_in_order_at_a_takeover(fly, kind, standby_stalls):
    for step in range(12):
        at = 96 + 0.7 * step
        faults = [fault(kind, "gw-a", at, **({"for_ms": 15 + 5 * step} if kind == "pause" else {}))]
        faults += [fault("pause", "gw-b", 100 + step, for_ms=2)] * standby_stalls
        history = fly(BURSTS, *faults, duration_s=0.24, nodes=SLOW)
        assert any(line["sent_by"] == ["gw-b"] for line in frames(history, "201"))
        got = set_points(history)
        # Once the first gateway is back, a newer command may displace those that wait at the second.
        assert got[:70] == list(range(70)) and got == sorted(set(got)), at
        assert kind == "pause" or len(got) == 150


def test_a_gateway_that_was_cut_off_in_a_stall_writes_no_old_command(fly):
    nodes = re.sub(r'  {name = "fc-[bc]".*\n', "", SLOW).replace("crashes = 1", "crashes = 0")
    for cut in range(102, 112):
        faults = fault("pause", "gw-a", 100, for_ms=50), fault("link_down", "gw-a", cut, for_ms=100)
        history = fly(TORQUE + "period_ms = 40, offset_ms = 21", *faults, duration_s=0.28, nodes=nodes)
        assert set_points(history) == list(range(7))


def test_a_command_whose_delivery_a_burst_holds_up_is_written(simulate, history_of, tmp_path):
    case = Path(__file__).with_name("held_up")
    simulate(case / "vehicle.toml", case / "scenario.toml")
    history = history_of(tmp_path / "run")
    assert len(frames(history, "201", segment="w")) == len(delivered(history, "t", "gw-a")) > 0


def test_frequent_readings_do_not_put_off_the_inherited_commands(fly):
    streams = TORQUE + "period_ms = 3}, {" + SPEED + "period_ms = 2"
    assert set_points(fly(streams, fault("crash", "gw-a", 99), duration_s=0.3, nodes=SLOW)) == list(
        range(100)
    )


def test_commands_with_the_same_bytes_are_counted_at_a_takeover(fly):
    for at in range(100, 108):
        steps = BURSTS.replace("bytes = 8", "bytes = 0")
        history = fly(steps, fault("crash", "gw-a", at), duration_s=0.24, nodes=SLOW)
        assert len(frames(history, "201", "wheel")) == 150


@pytest.mark.parametrize("pace", ["period_ms = 5", "period_ms = 8, burst = 4", "period_ms = 1.5"])
def test_steps_that_the_standby_missed_long_before_are_not_taken_twice(fly, pace):
    for at in range(300, 308, 2):
        deaf = fault("link_down", "gw-b", at - 200, segment="wheels", for_ms=12)
        history = fly(STEPS + pace, deaf, fault("crash", "gw-a", at), duration_s=0.4, nodes=SLOW)
        assert any(
            line["sent_by"] == ["gw-a"] and line["heard_by"] == ["wheel"] for line in frames(history, "201")
        )
        assert len(frames(history, "201", "wheel")) == len(delivered(history, "torque"))


@pytest.mark.parametrize("stream", [TORQUE, STEPS], ids=["torque", "steps"])
@pytest.mark.parametrize("node, stall_ms", [("gw-b", 30), ("gw-a", 3)])
def test_a_standby_inherits_again_some_time_after_its_doubts(fly, stream, node, stall_ms):
    for at in range(400, 405):
        faults = fault("pause", node, at - 300, for_ms=stall_ms), fault("crash", "gw-a", at)
        history = fly(stream + "period_ms = 2.5", *faults, duration_s=0.45, nodes=SLOW)
        assert len(frames(history, "201", "wheel")) == 180


def test_an_heir_does_not_repeat_what_a_stalled_controller_writes_after_all(fly):
    set_point = TORQUE.replace("torque", "rate").replace("0x201", "0x101") + "period_ms = 900, offset_ms = 10"
    streams = f"{TORQUE}period_ms = 50, offset_ms = 1}}, {{{set_point}, repeat = true"
    for length in range(20, 50, 5):
        stuck = f'kind = "bus_down", segment = "wheels", stuck = "dominant", at_ms = 100, for_ms = {length}'
        history = fly(streams, stuck, fault("pause", "gw-a", 107, for_ms=100), duration_s=0.2, nodes=SLOW)
        assert set_points(history) == [0, 1, 2, 3] and "gw-a" in frames(history, "201")[2]["sent_by"]


def test_the_checker_sees_an_heir_lose_a_command(fly, checks_failed_by):
    history = fly(TORQUE + "period_ms = 2", fault("crash", "gw-a", 100), duration_s=0.2)
    history.remove(next(line for line in history if line.get("sent_by") == ["gw-b"]))
    assert checks_failed_by(history) == {"command-lost"}


def test_a_deaf_standby_passes_on_no_old_reading(fly):
    fast = fault("babble", "wheel", 90, own_frames=True, for_ms=12).replace("True", "true")
    deaf = fault("link_down", "gw-b", 100, segment="wheels")
    stream = SPEED + "period_ms = 10, offset_ms = 5"
    history = fly(stream, fast, deaf, fault("crash", "gw-a", 160), duration_s=0.3, nodes=SLOW)
    sent = data(frames(history, "181"))
    places = [sent.index(one) for one in data(delivered(history, "speed"))]
    assert places == sorted(places)


def test_the_checker_sees_such_a_step_taken_twice(fly, checks_failed_by):
    deaf = fault("link_down", "gw-b", 100, segment="wheels", for_ms=15)
    history = fly(STEPS + "period_ms = 10", deaf, fault("crash", "gw-a", 300), duration_s=0.4)
    last = next(line for line in frames(history, "201") if line["sent_by"] == ["gw-b"])
    history.append(last | {"t": last["t"] + 500})
    assert checks_failed_by(history) == {"command-repeated"}


def test_a_standby_that_has_lost_its_segment_does_not_write_old_commands_again(fly):
    for back in range(96, 140, 4):
        deaf = fault("link_down", "gw-b", 50, segment="wheels", for_ms=back - 50)
        got = set_points(fly(ONCE + "period_ms = 2", deaf, fault("crash", "gw-a", 100), duration_s=0.2))
        assert got == sorted(set(got)) and got[-1] == 99
        history = fly(TORQUE + "period_ms = 2", deaf, fault("crash", "gw-a", 100), duration_s=0.2)
        assert set(set_points(history)) == set(range(100)) and len(set_points(history)) <= 103
        assert_once_unless_uncertain(history)


def test_the_checker_sees_an_heir_write_a_command_that_it_had_heard(fly, checks_failed_by):
    history = fly(TORQUE + "period_ms = 50, offset_ms = 45", fault("crash", "gw-a", 100), duration_s=0.14)
    history.append(frames(history, "201")[-1] | {"t": 125_000, "sent_by": ["gw-b"], "heard_by": ["wheel"]})
    assert checks_failed_by(history) == {"command-repeated"}


def test_a_command_that_the_standby_missed_just_before_a_takeover_acts_once_or_is_uncertain(fly):
    deaf = fault("link_down", "gw-b", 97, segment="wheels", for_ms=4)
    history = fly(ONCE + "period_ms = 2", deaf, fault("crash", "gw-a", 100), duration_s=0.2)
    assert_once_unless_uncertain(history, most=1)
    history = fly(TORQUE + "period_ms = 2", deaf, fault("crash", "gw-a", 100), duration_s=0.2)
    assert set(set_points(history)) == set(range(100)) and len(set_points(history)) > 100
    assert_once_unless_uncertain(history)


def test_the_checker_sees_a_leaver_that_stays_for_its_readings(fly, checks_failed_by):
    history = fly(SPEED + "period_ms = 1", duration_s=0.5)
    history.append({"ev": "fault", "t": 100_000, "kind": "leave", "node": "gw-a"})
    assert checks_failed_by(history) == {"leave-stayed"}


TWO_SEGMENTS = NODES.replace(
    "}]\nnode = [",
    """}, {name = "stars", gateways = ["gw-a", "gw-b"]}]
node = [{name = "tracker", segment = "stars"},""",
)
STARS = 'name = "stars", sender = "tracker", class = "control", bytes = 8, can_id = 0x181, period_ms = 5'
HEALTH = 'name = "health", sender = "gw-a", class = "control", bytes = 1, period_ms = 30'


def test_one_pair_serves_two_segments_through_a_takeover(fly):
    streams = f"{STARS}}}, {{{TORQUE}period_ms = 2"
    history = fly(streams, fault("crash", "gw-a", 100), duration_s=0.2, nodes=TWO_SEGMENTS)
    assert set_points(history) == list(range(100)) and len(delivered(history, "stars")) >= 38


@pytest.mark.parametrize(
    "nodes, more", [(NODES, HEALTH), (TWO_SEGMENTS, f"{HEALTH}}}, {{{STARS}")], ids=["one", "two"]
)
def test_a_gateway_with_a_stream_of_its_own_leaves(fly, nodes, more):
    for at in range(100, 130, 6):
        history = fly(
            f"{SPEED}period_ms = 2}}, {{{more}", fault("leave", "gw-a", at), duration_s=0.6, nodes=nodes
        )
        (left,) = [line["t"] / 1000 for line in history if line.get("kind") == "left"]
        assert left < at + 150


@pytest.mark.parametrize(
    "old, new", [("0x201", "0x202"), ('"gw-a", "gw-b"', '"gw-b", "gw-a"'), ("true", "false")]
)
def test_another_table_of_a_segment_is_another_plan(kestrel, tmp_path, old, new):
    text = f"{NODES}stream = [{{{TORQUE}period_ms = 10, repeat = true}}]"
    plans = set()
    for vehicle in text, text.replace(old, new):
        (tmp_path / "vehicle.toml").write_text(vehicle)
        plans.add(re.search(r"fingerprint = \w+", kestrel("plan", tmp_path / "vehicle.toml").stdout)[0])
    assert len(plans) == 2


@pytest.mark.parametrize("more", [2, 5])
def test_a_gateway_of_many_segments_leaves_as_quickly(fly, more):
    segments = "".join(f', {{name = "s{n}", gateways = ["gw-a", "gw-b"]}}' for n in range(more))
    devices = "".join(f'{{name = "d{n}", segment = "s{n}"}}, ' for n in range(more))
    streams = "".join(
        "}, {" + STARS.replace("stars", f"r{n}").replace("tracker", f"d{n}") for n in range(more)
    )
    nodes = NODES.replace("]\nnode = [", f"{segments}]\nnode = [{devices}")
    for at in range(100, 130, 6):
        history = fly(
            f"{SPEED}period_ms = 5{streams}", fault("leave", "gw-a", at), duration_s=0.5, nodes=nodes
        )
        (left,) = [line["t"] / 1000 for line in history if line.get("kind") == "left"]
        assert left < at + 60


def test_a_gateway_leaves_after_its_programs_submit_was_rejected(kestrel, environment, history_of, tmp_path):
    (tmp_path / "wrong.py").write_text(
        "import contextlib, kestrel\n"
        "class Wrong(kestrel.Application):\n"
        "    def on_start(self):\n"
        "        with contextlib.suppress(ValueError): self.node.submit('health', bytes(5))\n"
        "kestrel.run(Wrong())\n"
    )
    nodes = NODES.replace('{name = "gw-a"', '{name = "gw-a", program = ["/usr/bin/python3", "wrong.py"]')
    (tmp_path / "vehicle.toml").write_text(f"{nodes}stream = [{{{SPEED}period_ms = 2}}, {{{HEALTH}}}]\n")
    faults = scenario(tmp_path, fault("leave", "gw-a", 50), duration_s=0.4)
    kestrel(
        "run", tmp_path / "vehicle.toml", faults, "--out", tmp_path / "run", env=environment, cwd=tmp_path
    )
    assert [line["t"] < 200_000 for line in history_of(tmp_path / "run") if line.get("kind") == "left"] == [
        True
    ]


def test_a_killed_gateways_controller_may_send_one_command_that_was_due(fly, checks_failed_by):
    history = fly(
        TORQUE + "period_ms = 900, offset_ms = 95", fault("crash", "gw-a", 100), duration_s=0.14, nodes=SLOW
    )
    (written,) = frames(history, "201")
    (crash,) = [line for line in history if line.get("kind") == "crash"]
    crash["t"] = delivered(history, "torque", "gw-a")[0]["t"] + 1
    assert checks_failed_by(history, status=0) == set()
    history.append(written | {"t": written["t"] + 1100})
    assert checks_failed_by(history) == {"command-repeated"}

"""What comes while a gateway stalls, fails or returns still crosses, once and in order."""

import pytest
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
    fates,
    fault,
    frames,
    in_gaps,
    reports,
    set_points,
)

PATIENT = NODES.replace("control = 10", "control = 100")


def views(history):
    return [line["t"] / 1000 for line in history if line["ev"] == "view" and line["node"] == "fc-b"]


@pytest.mark.parametrize("kind", ["pause", "link_down", "crash"])
def test_every_frame_of_a_gateways_absence_crosses(fly, kind):
    for length in 3, 5, 9, 14, 30:
        away = fault(kind, "gw-a", 104, **{"restart_after_ms" if kind == "crash" else "for_ms": length})
        history = fly(SPEED + "period_ms = 1", away, duration_s=0.5)
        assert_all_crossed(history)
        submits = {line["data"]: line["t"] for line in history if line["ev"] == "submit"}
        waits = [submits[line["data"]] - line["t"] for line in frames(history, "181")]
        assert max(waits) > 2000 and waits[-1] < 30


def test_a_gateway_does_not_stay_behind_a_device_that_leaves_it_no_room(fly):
    history = fly(SPEED + "min_gap_ms = 1", fault("pause", "gw-a", 104, for_ms=4), duration_s=0.8)
    sent, submits = frames(history, "181"), [
        line for line in history if (line["ev"], line.get("stream")) == ("submit", "speed")
    ]
    assert in_gaps(history) == len(sent) - len(submits)
    assert 1 <= len(sent) - len(submits) <= 4 and data(submits[:550]) == data(sent[:550])
    assert submits[-1]["data"] == sent[-1]["data"] and submits[-1]["t"] < sent[-1]["t"] + 1100


def lone_computer(hardware):
    """The reader is the only computer, so no pause removes it."""
    nodes = NODES.replace(', role = "computer"', "").replace("crashes = 1", "crashes = 0")
    nodes = nodes.replace('{name = "gw-a"}', '{name = "gw-a", role = "computer"}')
    return f"hardware = {{{hardware}}}" + nodes.replace("control = 10", "control = 80")


def gaps_of(history, stream):
    told = reports(history, "gw-a")
    return sum(one["count"] for one in told if (one["kind"], one.get("stream")) == ("gap", stream))


@pytest.mark.parametrize("adapter", ["", 'adapter = "stock", reaction_us = 500, '], ids=["own", "stock"])
def test_a_backlog_that_outlasts_the_run_is_told(fly, adapter):
    ids = {f"speed{n}": 0x181 + n for n in range(6)}
    streams = "}, {".join(
        SPEED.replace("speed", name).replace("0x181", str(can_id)) + "period_ms = 40"
        for name, can_id in ids.items()
    )
    nodes = lone_computer(adapter + "rx_queue = 1024")
    history = fly(streams, fault("pause", "gw-a", 300, for_ms=1200), duration_s=1.6, nodes=nodes)
    for name, can_id in ids.items():
        sent, got = data(frames(history, f"{can_id:X}")), data(delivered(history, name, "gw-a"))
        assert got[-15:] == sent[-15:] and 0 < len(sent) - len(got) <= gaps_of(history, name)


def test_a_babble_behind_a_full_queue_is_counted(fly):
    nodes = lone_computer("rx_queue = 8").replace('["gw-a", "gw-b"]', '["gw-a"]')
    babble = 'kind = "babble", node = "wheel", own_frames = true, at_ms = 210, for_ms = 30'
    history = fly(
        SPEED + "period_ms = 10", fault("pause", "gw-a", 100, for_ms=150), babble, duration_s=0.5, nodes=nodes
    )
    missing = len(frames(history, "181")) - len(delivered(history, "speed", "gw-a"))
    assert missing > 200 and gaps_of(history, "speed") == missing


def stall_beside_slow_streams(fly, *faults):
    """Each stream's missing frames, and the sum of its gaps."""
    paces = {"speed": (0x181, 2), "temp": (0x182, 400), "volt": (0x183, 50)}
    streams = "}, {".join(
        SPEED.replace("speed", name).replace("0x181", str(can_id)) + f"period_ms = {period}, offset_ms = 1"
        for name, (can_id, period) in paces.items()
    )
    nodes = lone_computer("rx_queue = 8").replace('["gw-a", "gw-b"]', '["gw-a"]')
    history = fly(streams, *faults, duration_s=1, nodes=nodes)
    return {
        name: (
            len(frames(history, f"{can_id:X}")) - len(delivered(history, name, "gw-a")),
            gaps_of(history, name),
        )
        for name, (can_id, _) in paces.items()
    }


@pytest.mark.parametrize("at_ms, slow_lost", [(110, 0), (310, 1)])
def test_a_full_queue_tells_each_stream_its_own_loss(fly, at_ms, slow_lost):
    counts = stall_beside_slow_streams(fly, fault("pause", "gw-a", at_ms, for_ms=160))
    assert counts["temp"] == (slow_lost, slow_lost) and counts["volt"] == (3, 3)
    missing, told = counts["speed"]
    assert 60 < missing <= told <= missing + 3 + slow_lost  # min_gap_ms allows it the frames of the others


def test_a_babble_that_starves_other_streams_behind_a_full_queue_is_counted(fly):
    babble = 'kind = "babble", node = "wheel", own_frames = true, at_ms = 140, for_ms = 120'
    counts = stall_beside_slow_streams(fly, fault("pause", "gw-a", 110, for_ms=160), babble)
    assert max(counts.values())[0] > 200 and all(missing <= told for missing, told in counts.values())


def test_a_writer_with_slow_reports_yields_in_its_first(fly):
    """Its set points then have three fates, and a report has one."""
    streams = TORQUE.replace("control", "bulk") + "period_ms = 3, repeat = true"
    nodes = NODES.replace("control = 10", "bulk = 200").replace(
        "1_000_000", "1_000_000, command_timeout_ms = 30"
    )
    for at in range(200, 300, 13):
        deaf = fault("link_down", "gw-a", at, segment="wheels", for_ms=27)
        history = fly(
            f"{streams}}}, {{{SPEED.replace('control', 'bulk')}period_ms = 20",
            deaf,
            duration_s=0.5,
            nodes=nodes,
        )
        times = [line["t"] / 1000 for line in frames(history, "201")]
        assert max(later - one for one, later in zip(times, times[1:])) < 35


def test_commands_that_would_outlast_the_run_are_dropped(fly):
    nodes = NODES.replace("1_000_000", "20_000, command_timeout_ms = 5000")
    history = fly(TORQUE + "period_ms = 2", duration_s=0.5, nodes=nodes)
    told = fates(history)
    assert len(told) == 250 and told.count("written") > 150 and told[-1] == "dropped"


def test_a_writer_that_is_cut_off_keeps_the_commands_that_a_joiner_lacks(fly):
    away = fault("crash", "gw-b", 20, restart_after_ms=110)
    for length in 45, 70, 400:
        deaf = fault("link_down", "gw-a", 104, segment="wheels", for_ms=length)
        history = fly(TORQUE + "period_ms = 5", away, deaf, duration_s=0.6)
        back, got = views(history)[-1], set_points(history)
        assert 120 < back < 145 and got == sorted(set(got))
        lost = [line["t"] / 1000 for n, line in enumerate(delivered(history, "torque")) if n not in got]
        assert all(100 < t < back for t in lost) if length == 400 else not lost


@pytest.mark.parametrize("node", ["gw-a", "gw-b"])
def test_a_gateway_that_misses_frames_at_a_return_costs_no_reading(fly, node):
    stream, crash = SPEED + "period_ms = 1", fault("crash", "gw-a", 0, restart_after_ms=300)
    back = views(fly(stream, crash, duration_s=0.35))[-1]
    for step in range(8):
        history = fly(
            stream, crash, fault("link_down", node, back - 0.05 * step, for_ms=0.1), duration_s=0.35
        )
        assert_all_crossed(history)


def test_the_last_frame_of_a_burst_crosses_at_a_return(fly):
    stream, crash = SPEED + "period_ms = 900, min_gap_ms = 10, offset_ms = 800", fault(
        "crash", "gw-a", 0, restart_after_ms=100
    )
    back = views(fly(stream, crash, duration_s=0.2))[-1]
    for lead in 10.2, 11, 12:
        burst = f'kind = "babble", node = "wheel", own_frames = true, at_ms = {back - lead}, for_ms = 10.5'
        history = fly(stream, crash, burst, duration_s=0.2)
        assert data(delivered(history, "speed"))[-1] == data(frames(history, "181"))[-1]


@pytest.mark.parametrize("stream", [TORQUE, STEPS], ids=["torque", "steps"])
def test_a_standby_that_has_just_joined_inherits(fly, stream):
    stream, away = stream + "period_ms = 2", fault("crash", "gw-b", 20, restart_after_ms=80)
    back = views(fly(stream, away, duration_s=0.2, nodes=PATIENT))[-1]
    for after in 1, 3, 8, 20:
        history = fly(stream, away, fault("crash", "gw-a", back + after), duration_s=0.2, nodes=PATIENT)
        assert data(frames(history, "201", "wheel")) == data(delivered(history, "torque"))


def test_a_standby_that_missed_a_command_inherits_the_later_ones(fly):
    streams = f"{TORQUE}period_ms = 50, offset_ms = 1}}, {{{SPEED}period_ms = 5"
    deaf = fault("link_down", "gw-b", 45, segment="wheels", for_ms=20)
    for at in range(94, 101, 2):
        history = fly(streams, deaf, fault("crash", "gw-a", at), duration_s=0.2)
        assert "gw-b" not in frames(history, "201")[1]["heard_by"] and set_points(history) == [0, 1, 2, 3]


def test_a_standby_that_missed_a_reading_repeats_no_command_of_that_time(fly):
    deaf = fault("link_down", "gw-b", 94, segment="wheels", for_ms=7)
    streams = f"{ONCE}period_ms = 2}}, {{{SPEED}period_ms = 2"
    history = fly(streams, deaf, fault("crash", "gw-a", 100), duration_s=0.2)
    got = set_points(history)
    assert got == sorted(set(got)) and len(got) >= 98
    assert_once_unless_uncertain(history, most=1)
    history = fly(streams.replace(ONCE, TORQUE), deaf, fault("crash", "gw-a", 100), duration_s=0.2)
    assert set(set_points(history)) == set(range(100))
    assert_once_unless_uncertain(history)


def test_a_set_point_that_shares_an_identifier_costs_no_command(fly):
    set_point = TORQUE.replace("torque", "rate").replace("0x201", "0x101") + "period_ms = 3, repeat = true"
    reset = TORQUE.replace("torque", "reset").replace("0x201", "0x101") + "period_ms = 900, offset_ms = 800"
    streams = f"{TORQUE}period_ms = 2}}, {{{set_point}}}, {{{reset}"
    assert set_points(fly(streams, fault("crash", "gw-a", 104), duration_s=0.2)) == list(range(100))


def test_steps_are_counted_when_a_stalled_gateway_writes_only_the_first(fly):
    for length in 5.5, 6, 6.5:
        faults = fault("pause", "gw-a", 104, for_ms=length), fault("crash", "gw-a", 104.1 + length)
        history = fly(STEPS + "period_ms = 1", *faults, duration_s=0.2, nodes=PATIENT)
        assert any(line["sent_by"] == ["gw-a"] and line["t"] > 105_000 for line in frames(history, "201"))
        assert len(frames(history, "201", "wheel")) == 200


def test_the_checker_sees_a_frame_of_a_stall_dropped(fly, checks_failed_by):
    stream = SPEED + "period_ms = 10, min_gap_ms = 2, offset_ms = 8"
    history = fly(stream, fault("pause", "gw-a", 104, for_ms=5), duration_s=0.2)
    history.append(frames(history, "181")[0] | {"t": 105_000, "queued": 104_800, "frame": "181#" + "00" * 8})
    assert checks_failed_by(history) == {"reading-lost"}


def test_a_command_in_a_stalled_controller_that_is_off_the_segment_acts_once(fly):
    faults = fault("link_down", "gw-a", 95, segment="wheels", for_ms=45), fault("pause", "gw-a", 107)
    assert set_points(fly(ONCE + "period_ms = 50, offset_ms = 1", *faults, duration_s=0.2)) == [0, 1, 2, 3]
    history = fly(TORQUE + "period_ms = 50, offset_ms = 1", *faults, duration_s=0.2)
    assert set_points(history) == [0, 1, 2, 2, 3] and fates(history)[2] == "uncertain"


def test_the_checker_sees_an_heir_write_a_command_that_it_had_missed(fly, checks_failed_by):
    history = fly(TORQUE + "period_ms = 50, offset_ms = 42", fault("crash", "gw-a", 100), duration_s=0.14)
    last = [line for line in history if line["ev"] == "frame"][-1]
    assert last["sent_by"] == ["gw-a"]
    last["heard_by"].remove("gw-b")
    history.append(last | {"t": round(views(history)[-1] * 1000) + 600, "sent_by": ["gw-b"]})
    assert checks_failed_by(history) == {"command-repeated"}

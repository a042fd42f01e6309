"""What a takeover must neither lose nor double: equal frames, a long backlog, and waiting commands."""

from pathlib import Path

import pytest
from known import known_breach
from pair import (
    NODES,
    ONCE,
    PAIR,
    SPEED,
    STEPS,
    TORQUE,
    assert_all_crossed,
    data,
    delivered,
    fates,
    fault,
    frames,
    scenario,
    set_points,
)

PULSES = SPEED.replace("bytes = 8", "bytes = 0")
PATIENT = NODES.replace("control = 10", "control = 100")
WITH_VALVE = NODES.replace("node = [", 'node = [{name = "valve", segment = "wheels"},')


def cut(node, at_ms, **more):
    return fault("link_down", node, at_ms, segment="wheels", **more)


def assert_taken_over(history):
    assert "via" in delivered(history, "speed")[-1]


@pytest.mark.parametrize("period", [1, 2])
def test_frames_with_the_same_bytes_are_counted_at_a_takeover(fly, period):
    for step in range(8):
        crash = fault("crash", "gw-a", 100 + 0.4 * step)
        history = fly(f"{PULSES}period_ms = {period}", crash, duration_s=0.3, nodes=PATIENT)
        assert_taken_over(history)
        assert_all_crossed(history)


def test_a_standby_that_joined_and_stalled_passes_on_no_equal_frame_twice(fly):
    # A frame comes while it joins, and in its stall another comes and is delivered.
    for back in range(146, 152):
        faults = fault("crash", "gw-b", 50, restart_after_ms=back - 50), fault("pause", "gw-b", 300, for_ms=5)
        stream = PULSES + "period_ms = 10, offset_ms = 1"
        history = fly(stream, *faults, fault("crash", "gw-a", 400), duration_s=0.6)
        assert_taken_over(history)
        assert_all_crossed(history)


@pytest.mark.parametrize("pace", ["period_ms = 38, min_gap_ms = 5", "period_ms = 500"])
@pytest.mark.parametrize("crashes", [False, True])
def test_a_retransmission_that_only_the_standby_hears_twice_is_passed_on_once(fly, pace, crashes):
    error = 'kind = "last_bit", segment = "wheels", rejected_by = ["gw-a"], at_ms = 99.9'
    faults = [error] + [fault("crash", "gw-a", 110)] * crashes
    history = fly(
        f"{SPEED}{pace}, offset_ms = {100 % int(pace.split()[2].rstrip(','))}", *faults, duration_s=0.7
    )
    heard = data(frames(history, "181", "gw-b"))
    assert len(heard) == len(set(heard)) + 1
    assert_all_crossed(history)
    assert any("via" in line for line in history) == crashes


def test_an_equal_frame_that_the_active_gateway_missed_is_passed_on_once(fly):
    for missed in 102, 104, 106:
        stream = f"{PULSES}period_ms = 4, offset_ms = {missed % 4}"
        history = fly(stream, cut("gw-a", missed - 1, for_ms=2), fault("crash", "wheel", 120), duration_s=0.3)
        assert any(line["heard_by"] == ["gw-b"] for line in frames(history, "181"))
        assert_all_crossed(history)


def test_equal_frames_that_outpace_a_delivery_are_counted_at_a_late_takeover(fly):
    lost = []
    for step in range(3):
        crash = fault("crash", "gw-a", 1500 + 0.4 * step)
        history = fly(PULSES + "period_ms = 0.25", crash, duration_s=1.8, nodes=PATIENT)
        lost.append(len(frames(history, "181")) - len(delivered(history, "speed")))
    assert not any(lost)


@pytest.mark.parametrize("deadline", [30, 100, 300])
def test_a_hand_over_in_a_slow_class_keeps_every_reading(fly, deadline):
    own = 'name = "own", sender = "gw-a", class = "control", bytes = 1, period_ms = 500'
    nodes = NODES.replace("control = 10", f"control = {deadline}")
    history = fly(
        f"{SPEED}period_ms = 1, min_gap_ms = 0.7}}, {{{own}", cut("gw-a", 100), duration_s=1.5, nodes=nodes
    )
    assert next(line["t"] for line in delivered(history, "speed") if "via" in line) < 135_000
    assert_all_crossed(history)


def test_a_claim_is_not_overtaken_by_a_frame_that_comes_with_it(fly):
    # The second gateway's readings outrank the first's claim, which is due just two periods after a frame.
    nodes = NODES.replace("control = 10", "control = 10, slow = 100")
    faults = fault("crash", "gw-a", 20, restart_after_ms=20), cut("gw-b", 100, for_ms=20)
    for step in range(25):
        stream = SPEED.replace("control", "slow") + f"period_ms = 10, offset_ms = {5 + step / 10}"
        history = fly(stream, *faults, duration_s=0.2, nodes=nodes)
        sent = data(frames(history, "181"))
        places = [sent.index(one) for one in data(delivered(history, "speed"))]
        assert places == sorted(set(places))
        assert sum(line["heard_by"] == ["gw-a"] for line in frames(history, "181")) == 2


def test_equal_frames_that_the_active_gateway_missed_are_not_passed_on_once_too_often(fly):
    for crash in 112, 120, 200, 900:
        faults = cut("gw-a", 100, for_ms=6), fault("crash", "gw-a", crash)
        history = fly(PULSES + "period_ms = 4", *faults, duration_s=1)
        assert_taken_over(history)
        assert 0 <= len(frames(history, "181")) - len(delivered(history, "speed")) <= 2


@pytest.mark.parametrize("period", [2, 23])
def test_a_leaver_that_is_claimed_from_costs_no_command(fly, period):
    streams = f"{SPEED}period_ms = 4}}, {{{TORQUE.replace('wheel', 'valve')}period_ms = {period}"
    nodes, claims = WITH_VALVE.replace("control = 10", "control = 20"), 0
    for seed in range(1, 25):
        history = fly(streams, fault("leave", "gw-a", 100 + seed), duration_s=0.2, seed=seed, nodes=nodes)
        assert data(frames(history, "201", "valve")) == data(delivered(history, "torque"))
        gone = [line["t"] for line in history if line["ev"] == "view"][-1]
        claims += any(line["ev"] == "submit" and "via" in line and line["t"] < gone - 100 for line in history)
    assert claims


@pytest.mark.parametrize(
    "readings", ["", f"}}, {{{SPEED}period_ms = 10, offset_ms = 7"], ids=["mute", "talks"]
)
@pytest.mark.parametrize("period", [30, 80])
def test_a_step_that_the_standby_missed_does_not_stand_for_the_next(fly, readings, period):
    streams = f"{STEPS}period_ms = {period}, offset_ms = {100 % period}{readings}"
    for after in 5, 10, 15:
        faults = cut("gw-b", 98, for_ms=10), fault("crash", "gw-a", 100 + period + after)
        history = fly(streams, *faults, duration_s=0.3)
        assert any(
            line["heard_by"] == ["wheel"] and line["sent_by"] == ["gw-a"] for line in frames(history, "201")
        )
        assert len(frames(history, "201", "wheel")) == len(delivered(history, "torque"))


@pytest.mark.parametrize("period", [10, 70])
def test_the_commands_of_a_babble_are_inherited(fly, period):
    for length in 25, 35, 60, 80:
        babble = f'kind = "babble", node = "gw-a", own_frames = true, at_ms = 139, for_ms = {length}'
        history = fly(f"{TORQUE}period_ms = {period}, offset_ms = 1", babble, duration_s=0.3)
        assert frames(history, "201")[-1]["sent_by"] == ["gw-b"]
        assert set_points(history) == list(range(len(delivered(history, "torque"))))


def test_steps_that_a_returning_link_makes_up_are_counted_at_the_claim(fly):
    nodes, streams, shared = NODES.replace("1_000_000", "125_000"), f"{SPEED}period_ms = 10, offset_ms = 5", 0
    for step in range(16):
        away = cut("gw-a", 100, for_ms=10 + step / 2)
        history = fly(f"{streams}}}, {{{STEPS}period_ms = 3", away, duration_s=0.2, nodes=nodes)
        written = frames(history, "201", "wheel")
        assert len(written) == len(delivered(history, "torque"))
        shared += len({line["sent_by"][0] for line in written if line["t"] > 105_000}) == 2
    assert shared


@pytest.mark.parametrize("deadline", [800, 4000])
def test_a_gateway_on_a_stock_adapter_is_not_claimed_from_after_a_jam(fly, deadline):
    nodes = 'hardware = {adapter = "stock", reaction_us = 500}' + NODES.replace(
        "control = 10", f"urgent = 80, control = {deadline}"
    ).replace('["gw-a", "gw-b"]', '["fc-b", "fc-c"]')
    streams = f"{SPEED}period_ms = 40}}, {{{TORQUE.replace('control', 'urgent')}period_ms = 160"
    for length in 60, 200, 380:
        babble = f'kind = "babble", node = "gw-a", own_frames = true, at_ms = 400, for_ms = {length}'
        history = fly(streams, babble, duration_s=2, nodes=nodes)
        assert not any("via" in line for line in history)
        assert_all_crossed(history)


@pytest.mark.parametrize("kind", ["leave", "crash"])
def test_a_mended_cut_doubles_no_command_although_the_active_gateway_goes(fly, kind):
    command = (TORQUE if kind == "leave" else ONCE).replace("wheel", "valve")
    streams = f"{SPEED}period_ms = 10, offset_ms = 1}}, {{{command}period_ms = 5"
    split = 'kind = "split", segment = "wheels", side = ["gw-a", "valve"], at_ms = 100, for_ms = 25'
    for at in range(103, 125, 4):
        history = fly(streams, split, fault(kind, "gw-a", at), duration_s=0.25, nodes=WITH_VALVE)
        got = frames(history, "201", "valve")
        assert any(line["heard_by"] == ["valve"] for line in got) and got[-1]["sent_by"] == ["gw-b"]
        assert len(set(data(got))) == len(got)


def test_by_default_a_mended_cut_and_a_crash_double_only_a_command_that_is_told_as_uncertain(fly):
    streams = f"{SPEED}period_ms = 10, offset_ms = 1}}, {{{TORQUE.replace('wheel', 'valve')}period_ms = 5"
    split = 'kind = "split", segment = "wheels", side = ["gw-a", "valve"], at_ms = 100, for_ms = 25'
    for at in range(103, 125, 4):
        history = fly(streams, split, fault("crash", "gw-a", at), duration_s=0.25, nodes=WITH_VALVE)
        got = frames(history, "201", "valve")
        assert any(line["heard_by"] == ["valve"] for line in got) and got[-1]["sent_by"] == ["gw-b"]
        for command, fate in zip(data(delivered(history, "torque")), fates(history)):
            assert data(got).count(command) <= (2 if fate == "uncertain" else 1)


def fly_beside_a_burst(fly, reading, **more):
    nodes = NODES.replace("control = 10", "control = 10, bulk = 800, slow = 4000")
    dump = 'name = "dump", sender = "fc-c", class = "bulk", bytes = 256, burst = 32, '
    dump += "period_ms = 2000, offset_ms = 500"
    stream = f"{SPEED.replace('control', reading)}period_ms = 100, offset_ms = 10}}, {{{dump}"
    history = fly(stream, cut("gw-a", 450), duration_s=1.5, nodes=nodes, **more)
    assert_all_crossed(history)
    return next(line["t"] for line in delivered(history, "speed") if "via" in line)


def test_the_checker_demands_no_claim_while_a_third_node_fills_the_bus(fly):
    assert fly_beside_a_burst(fly, "slow") > 500_000


def test_a_burst_of_a_slower_class_does_not_put_a_claim_off(fly):
    claimed_at = fly_beside_a_burst(fly, "control")
    assert claimed_at < 560_000


def test_the_checker_demands_no_claim_while_a_reading_waits_behind_a_burst(fly):
    nodes = "hardware = {tx_mailboxes = 1, reaction_us = 190}" + NODES.replace(
        "control = 10", "own = 800, control = 4000"
    )
    dump = 'name = "dump", sender = "gw-a", class = "own", bytes = 256, burst = 16, '
    dump += "period_ms = 2000, offset_ms = 500"
    history = fly(f"{SPEED}period_ms = 100, offset_ms = 10}}, {{{dump}", duration_s=1.5, nodes=nodes)
    assert delivered(history, "speed")[5]["t"] > 600_000
    assert_all_crossed(history)


def test_the_printed_history_of_a_return_under_0_6_0_passes(kestrel, history_of, tmp_path):
    stored = Path(__file__).with_name("old_return")
    via = ["via" in line for line in delivered(history_of(stored), "speed")]
    assert any(via) and not via[-1], "the first gateway took over again"
    (tmp_path / "history.jsonl").write_text(kestrel("history", stored).stdout)
    kestrel("check", "--history", tmp_path / "history.jsonl", "--vehicle", stored / "vehicle.toml")


def fly_native(kestrel, history_of, folder, **more):
    crash = scenario(folder, fault("crash", "gw-a", 303, **more))
    kestrel("run", PAIR, crash, "--protocol", "native", "--in-process", "--out", folder / "run")
    history = history_of(folder / "run")
    return data(delivered(history, "wheel.speed")), data(frames(history, "181"))


def test_a_standby_takes_over_under_native(kestrel, history_of, tmp_path):
    got, sent = fly_native(kestrel, history_of, tmp_path)
    assert got == sent


def test_a_gateway_that_returns_under_native_doubles_no_reading(kestrel, history_of, tmp_path):
    got, sent = fly_native(kestrel, history_of, tmp_path, restart_after_ms=300)
    assert got == sent


@pytest.mark.known_failure("the checker believes a gateway that says that it has stalled")
def test_a_stall_in_which_a_gateway_went_on_working_excuses_no_lost_reading(fly, checks_failed_by):
    history = fly(
        f"{SPEED}period_ms = 5000, offset_ms = 50, min_gap_ms = 5}}, {{{TORQUE}period_ms = 10", duration_s=0.4
    )
    history.append(
        frames(history, "181")[0] | {"t": 100_000, "frame": "181#" + "00" * 8, "heard_by": ["gw-a"]}
    )
    assert checks_failed_by(history) == {"reading-lost"}
    # As a flatsat records it, although the gateway wrote each command of that time at once.
    history.append(
        {"ev": "fault", "t": 99_000, "kind": "pause", "node": "gw-a", "segment": "wheels", "until": 900_000}
    )
    failed = checks_failed_by(history, status=None)
    with known_breach():
        assert failed

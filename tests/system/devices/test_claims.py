"""A standby takes over from a gateway that has lost only its segment."""

from pair import (
    NODES,
    PAIR,
    SPEED,
    TORQUE,
    assert_all_crossed,
    data,
    delivered,
    fault,
    frames,
    in_gaps,
    scenario,
    set_points,
)

BOTH = f"{SPEED}period_ms = 10, offset_ms = 8.4}}, {{{TORQUE}period_ms = 5"
TWO_DEVICES = NODES.replace("node = [", 'node = [{name = "valve", segment = "wheels"},')


def cut(node, at_ms, **more):
    return fault("link_down", node, at_ms, segment="wheels", **more)


def places(history):
    sent = data(frames(history, "181"))
    return [sent.index(one) for one in data(delivered(history, "speed"))]


def test_nothing_is_lost_when_the_gateways_lose_the_segment_in_turn(fly):
    for at in range(100, 110, 2):
        history = fly(BOTH, cut("gw-a", at, for_ms=100), cut("gw-b", at + 600), duration_s=1)
        assert [frames(history, "201")[n]["sent_by"] for n in (0, 100, -1)] == [["gw-a"], ["gw-b"], ["gw-a"]]
        assert_all_crossed(history)
        assert set_points(history) == list(range(200))


def test_a_link_that_returns_around_the_claim_repeats_and_reorders_nothing(fly):
    claimed = set()
    for length in range(16, 60, 2):
        history = fly(BOTH, cut("gw-a", 112, for_ms=length), duration_s=0.25)
        assert places(history) == sorted(set(places(history))) and set_points(history) == list(range(50))
        claimed.add("via" in delivered(history, "speed")[-1])
    assert claimed == {False, True}


def test_a_reading_that_waits_behind_the_gateways_own_messages_is_not_claimed(fly):
    nodes = 'hardware = {adapter = "stock", reaction_us = 1000}' + NODES.replace(
        "control = 10", "own = 800, control = 2000"
    )
    dump = 'name = "dump", sender = "gw-a", class = "own", bytes = 256, burst = 8, '
    dump += "period_ms = 2000, offset_ms = 500"
    history = fly(f"{SPEED}period_ms = 100, offset_ms = 10}}, {{{dump}", duration_s=1.5, nodes=nodes)
    assert delivered(history, "speed")[5]["t"] > 700_000
    assert_all_crossed(history)


def test_a_mute_gateway_is_relieved_though_commands_and_readings_are_rare(fly):
    for offset in 10, 40, 70:
        streams = f"{SPEED}period_ms = 150, offset_ms = {offset}}}, {{{TORQUE}period_ms = 500"
        history = fly(streams, fault("bus_off", "gw-a", 100, segment="wheels"), duration_s=10)
        assert set_points(history)[-1:] == [19] and places(history) == sorted(set(places(history)))


def test_a_gateway_that_returns_becomes_the_standby_under_totcan(simulate, history_of, tmp_path):
    simulate(
        PAIR, scenario(tmp_path, fault("crash", "gw-a", 303, restart_after_ms=300)), "--protocol", "totcan"
    )
    assert "via" in delivered(history_of(tmp_path / "run"), "wheel.speed")[-1]


def test_a_gateway_that_hears_and_cannot_write_is_relieved(fly):
    for at in range(100, 110, 2):
        streams = BOTH.replace("period_ms = 10, offset_ms = 8.4", "period_ms = 3")
        history = fly(streams, fault("bus_off", "gw-a", at, segment="wheels"), duration_s=0.4)
        assert frames(history, "201")[-1]["sent_by"] == ["gw-b"] and set_points(history) == list(range(80))


def test_a_babbler_does_not_put_the_claim_off(fly):
    babble = 'kind = "babble", node = "wheel", own_frames = true, at_ms = 90, for_ms = 200'
    history = fly(BOTH, babble, cut("gw-a", 100), duration_s=0.3)
    assert any("via" in line and line["t"] < 170_000 for line in delivered(history, "speed"))


def test_a_reading_that_an_outage_holds_up_is_not_claimed(fly):
    nodes = NODES.replace('["gw-a", "gw-b"]', '["fc-a", "fc-c"]')
    for length in range(20, 100, 15):
        outage = f'kind = "bus_down", bus = "both", at_ms = 105, for_ms = {length}'
        history = fly(SPEED + "period_ms = 200, offset_ms = 106", outage, duration_s=0.4, nodes=nodes)
        assert [(line["late"], "via" in line) for line in delivered(history, "speed")] == [(1, 0), (0, 0)]


def test_a_device_beyond_a_cut_in_the_cable_gets_no_command_twice(fly):
    streams = BOTH.replace('sender = "wheel"', 'sender = "valve"')
    for length in range(30, 46, 2):
        split = (
            f'kind = "split", segment = "wheels", side = ["gw-b", "valve"], at_ms = 100, for_ms = {length}'
        )
        history = fly(streams, split, duration_s=0.2, nodes=TWO_DEVICES)
        assert "via" in delivered(history, "speed")[-1]
        assert set_points(history) == sorted(set(set_points(history)))


def test_the_checker_sees_a_standby_that_does_not_claim(fly, checks_failed_by):
    history = fly(SPEED + "period_ms = 5000, min_gap_ms = 5, offset_ms = 50", duration_s=0.4)
    (frame,) = frames(history, "181")
    history.append(frame | {"t": 100_000, "frame": "181#" + "00" * 8, "heard_by": ["gw-b"]})
    assert checks_failed_by(history) == {"reading-lost"}


def test_a_standby_relieves_the_gateway_of_devices_that_send_nothing(fly):
    history = fly(TORQUE + "period_ms = 10", cut("gw-a", 100), duration_s=1)
    assert set_points(history) == list(range(100))


def test_a_frame_that_only_the_standby_hears_in_a_short_cut_is_told(fly):
    history = fly(BOTH, cut("gw-a", 105, for_ms=5), duration_s=0.2)
    heard_by_both = [line for line in frames(history, "181") if "gw-a" in line["heard_by"]]
    assert data(delivered(history, "speed")) == data(heard_by_both)
    assert in_gaps(history) == len(frames(history, "181")) - len(heard_by_both) == 1

"""A quorum always gets a group, and a healthy group keeps its members."""

import re

import pytest
from inputs import VEHICLES
from sketches import crash, fault, stream, tables, write_scenario, write_vehicle


COMPUTERS = ["fc-a", "fc-b", "fc-c"]


def changed(vehicle, folder, old, new):
    path = folder / "vehicle.toml"
    path.write_text(vehicle.read_text().replace(old, new, 1))
    return path


@pytest.mark.parametrize("source", ["bus", "pulse"])
def test_pleas_do_not_keep_a_carry_waiting_for_a_dead_heir(simulate, six, tmp_path, source):
    """The heir dies at each step of the carry, and the camera pleads out of step with it."""
    vehicle = changed(six, tmp_path, "[classes]", f'[hardware]\ntime_source = "{source}"\n[classes]')
    restarts_after_a_carry = 0
    for at_ms in range(305, 311):
        for camera_ms in (10, 14, 18):
            faults = [
                crash("fc-c", 100),
                fault("link_down", 300, node="fc-b", for_ms=2),
                crash("fc-b", at_ms, restart_after_ms=20),
                crash("camera", 300, restart_after_ms=camera_ms),
            ]
            summary = simulate(vehicle, write_scenario(tmp_path, 0.7, *faults))
            restarts_after_a_carry += summary["marks"]["carry"] > 0 and summary["group_restarts"] == 1
    assert restarts_after_a_carry > 0


@pytest.mark.parametrize("rate", [0.7, 0.85])
@pytest.mark.parametrize("vehicle", ["six-nodes", "kestrel-9"])
def test_heavy_noise_alone_does_not_restart_the_group(simulate, root, tmp_path, vehicle, rate):
    noise = fault("noise", 50, bus="both", frame_error_rate=rate, last_bit_share=0, for_ms=300)
    for seed in range(1, 7):
        summary = simulate(root / f"vehicles/{vehicle}.toml", write_scenario(tmp_path, 0.6, noise, seed=seed))
        assert (summary["group_restarts"], summary["unknown"]) == (0, 0)


def test_one_senders_failures_are_no_jam_that_puts_off_a_new_era(simulate, tmp_path):
    """On the idle bus most attempts are fc-c's, and fail."""
    vehicle = write_vehicle(tmp_path, COMPUTERS, [])
    for at_ms in (60, 118.2):
        faults = fault("bus_off", at_ms, node="fc-c", bus="both"), crash(
            "fc-a", at_ms + 0.07, restart_after_ms=50
        )
        assert simulate(vehicle, write_scenario(tmp_path, 0.6, *faults))["group_restarts"] == 1


def test_long_urgent_messages_exclude_nobody(simulate, six, tmp_path):
    """They hold the bus for 7 ms, so the second is late."""
    vehicle = changed(six, tmp_path, "\ncontrol = 10\n", "\nimage = 4.9\ncontrol = 10\n")
    patches = [stream(f"patch-{n}", "camera", 501, "image", bytes=256, offset_ms=100) for n in range(2)]
    vehicle.write_text(vehicle.read_text() + tables("stream", patches))
    summary = simulate(vehicle, write_scenario(tmp_path, 3), judged=False)
    assert summary["late"] > 0 and summary["exclusions"] == 0


@pytest.mark.parametrize("every_ms, up_ms, sync_ms", [(10, 4, 5), (15, 6, 5), (25, 23, 5), (62, 60, 45)])
def test_a_first_computer_that_keeps_resetting_holds_up_no_founding(
    simulate, history_of, tmp_path, every_ms, up_ms, sync_ms
):
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], bound=f"[hardware]\ndisk_sync_ms = {sync_ms}")
    loop = crash("fc-a", 220 + up_ms, every_ms=every_ms, restart_after_ms=every_ms - up_ms)
    simulate(vehicle, write_scenario(tmp_path, 1, fault("power_cycle", 200, for_ms=20), loop), judged=False)
    views = history_of(tmp_path / "run", "--event", "view", "--node", "fc-b")
    assert any(view["life"] == 2 and view["t"] < 420_000 for view in views)


def test_calls_that_nobody_can_back_use_up_no_eras(simulate, history_of, tmp_path):
    """Beside a blank disk a call skips some of the 2^23."""
    replaced = fault("power_cycle", 200, for_ms=10, disk="empty", nodes=["fc-c"])
    mute = fault("bus_off", 205, node="fc-a", for_ms=3000)
    simulate(write_vehicle(tmp_path, COMPUTERS, ["imu"]), write_scenario(tmp_path, 3.5, replaced, mute))
    last = history_of(tmp_path / "run", "--event", "view")[-1]
    assert last["t"] > 3_000_000 and 0 < last["pos"] >> 30 < 4 * 768


def test_a_lone_computer_goes_on_without_its_last_peer_and_takes_it_back(simulate, history_of, tmp_path):
    """Nobody is left to acknowledge its frames."""
    vehicle = write_vehicle(tmp_path, ["fc"], ["imu"], stream("rate", "imu", 10), stream("command", "fc", 10))
    for gone in crash("imu", 200, restart_after_ms=300), fault("link_down", 200.9, node="imu", for_ms=300):
        simulate(vehicle, write_scenario(tmp_path, 1, gone))
        own = history_of(tmp_path / "run", "--node", "fc", "--event", "view,accept")
        views = [line["members"] for line in own if line["ev"] == "view"]
        assert views == [["fc", "imu"], ["fc"], ["fc", "imu"]]
        assert sum(line["ev"] == "accept" and 250_000 < line["t"] < 500_000 for line in own) > 20


def test_a_lone_computers_beats_leave_time_for_a_life_sign_after_a_burst(simulate, tmp_path):
    streams = stream("state", "fc", 50, "slow"), stream("rate", "imu", 10)
    vehicle = write_vehicle(tmp_path, ["fc"], ["quiet", "imu"], *streams)
    for seed in range(1, 81):
        scenario = write_scenario(tmp_path, 0.12, fault("burst", 59.78, frames=50), seed=seed)
        assert simulate(vehicle, scenario)["exclusions"] == 0


def test_a_vehicle_whose_life_signs_fill_the_bus_is_told_what_would_work(kestrel, simulate, tmp_path):
    def vehicle(bound):
        names = [f"n{n}" for n in range(40)]
        streams = [stream(f"{name}.state", name, 1000, "slow") for name in names]
        return write_vehicle(tmp_path, names[:5], names[5:], *streams, head="bitrate = 250_000", bound=bound)

    scenario = write_scenario(tmp_path, 2, crash("n0", 500, restart_after_ms=100))
    said = kestrel("run", vehicle(""), scenario, "--in-process", "--out", tmp_path / "run", status=2).stderr
    summary = simulate(vehicle(re.search(r"removal_ms = \d+", said)[0]), scenario)
    assert summary["accepted"] >= summary["submitted"] - 1 > 70


def test_a_slow_stream_on_its_schedule_is_not_refused_for_an_old_surge(simulate, history_of, tmp_path):
    health = stream("health", "imu", 1000, "slow", offset_ms=0, jitter_ms=100)
    vehicle = write_vehicle(tmp_path, COMPUTERS, ["imu"], health)
    surge = fault("surge", 1272, factor=2, for_ms=1983) | {"class": "slow"}
    refusals = []
    for seed in range(30, 50):
        simulate(vehicle, write_scenario(tmp_path, 8, surge, seed=seed))
        refusals += [line["t"] for line in history_of(tmp_path / "run", "--event", "refuse")]
    # The first release after the surge may still be too close to its last.
    assert refusals and max(refusals) < 4_300_000


@pytest.mark.parametrize("period_ms, jitter_ms, burst", [(500, 450, 16), (500, 150, 16), (10, 500, 1)])
def test_a_surge_gets_no_more_than_its_jitter_allows(
    simulate, history_of, tmp_path, period_ms, jitter_ms, burst
):
    events = stream("event", "imu", period_ms, jitter_ms=jitter_ms, burst=burst)
    surge = fault("surge", 300, factor=50, for_ms=300) | {"class": "control"}
    simulate(
        write_vehicle(tmp_path, COMPUTERS, ["imu"], events),
        write_scenario(tmp_path, 0.6, surge),
        judged=False,
    )
    history = history_of(tmp_path / "run", "--event", "submit,refuse")
    refused = {line["n"] for line in history if line.get("reason") == "over_rate"}
    admitted = sum(line["ev"] == "submit" and line["n"] not in refused for line in history)
    assert refused and admitted <= burst * (1 + (600 + jitter_ms + 1) / period_ms) / 0.99


def test_a_computer_that_returns_in_a_jam_soon_reports_its_removal(simulate, history_of, six, tmp_path):
    faults = fault("link_down", 100, node="fc-c", for_ms=40), fault("burst", 138, frames=400)
    simulate(six, write_scenario(tmp_path, 0.5, *faults), judged=False)
    assert history_of(tmp_path / "run", "--event", "excluded", "--node", "fc-c")[0]["t"] < 160_000


def test_a_computer_rejoins_a_full_slow_bus_in_time(simulate, tmp_path):
    late = []
    for at_ms in range(1000, 1200, 20):
        scenario = write_scenario(tmp_path, 1.6, crash("c6", at_ms, restart_after_ms=8))
        recovery = simulate(VEHICLES / "full-slow-bus.toml", scenario, judged=False)["promises"]["recovery"]
        late += [breach for breach in recovery["first"] if breach["check"] == "rejoin-time"]
    assert not late


def test_a_slow_bus_is_back_in_time_when_a_computer_fails_just_after_power_on(simulate, tmp_path):
    computers = [f"c{n}" for n in range(7)]
    vehicle = write_vehicle(tmp_path, computers, ["imu"], head="bitrate = 125_000", bound="removal_ms = 160")
    verdicts = set()
    for at_ms in (225, 255):
        faults = fault("power_cycle", 179, for_ms=6), crash("c0", at_ms, restart_after_ms=74)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.6, *faults), judged=False)
        verdicts.add(summary["promises"]["recovery"]["verdict"])
    assert verdicts == {"held"}


@pytest.fixture
def too_many_urgent(kestrel, tmp_path):
    alarms = [stream(f"s{n}", "fc-a", 10_000, bytes=1, offset_ms=30 * n) for n in range(256)]
    vehicle = write_vehicle(tmp_path, COMPUTERS, [], *alarms, head="bitrate = 250_000")
    return kestrel("run", vehicle, "--out", tmp_path / "run", status=2).stderr


def test_the_limit_on_urgent_streams_is_explained(too_many_urgent):
    assert re.search(r"256 streams .* under 20 ms.* at most 255 .* s255", too_many_urgent)


def test_the_limit_on_urgent_streams_names_the_line(too_many_urgent):
    assert re.search(r"vehicle.toml:\d+: ", too_many_urgent)


def test_a_lone_computers_equal_messages_are_not_held_by_its_guardian(simulate, tmp_path):
    """Nothing gets through once its peer is gone, so the guardian forgets none of the frames from before."""
    vehicle = write_vehicle(tmp_path, ["fc"], ["imu"], stream("tick", "fc", 10, bytes=0, offset_ms=5))
    for deadline_ms in 2, 10:
        text = vehicle.read_text().replace("control = 10", f"control = {deadline_ms}")
        (tmp_path / "lone.toml").write_text(text)
        summary = simulate(
            tmp_path / "lone.toml", write_scenario(tmp_path, 1.3, crash("imu", 400)), judged=False
        )
        late = summary["promises"]["timeliness"]["first"]
        assert summary["refused"] == 0 and not late


def test_a_slow_bus_with_short_beats_starts_without_a_stall(simulate, tmp_path):
    """Its joins take longer than a stall, and no beat confirms them meanwhile."""
    vehicle = write_vehicle(tmp_path, COMPUTERS, [f"s{n}" for n in range(9)], head="bitrate = 125_000")
    scenario = write_scenario(tmp_path, 0.5, fault("power_cycle", 100, for_ms=10))
    assert simulate(vehicle, scenario, judged=False)["promises"]["recovery"]["verdict"] == "held"

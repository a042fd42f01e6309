"""Every late delivery is flagged, counted from the application's own call, and no other is."""

import json
import re

import pytest
from cases import to_toml
from inputs import VEHICLES
from judge import failed_by_summary
from known import known_breach
from runs import TIMED, summary_of
from sketches import with_consent


def with_hardware(vehicle, tmp_path, hardware):
    changed = tmp_path / "changed.toml"
    changed.write_text(f"{vehicle.read_text()}\n[hardware]\n{hardware}\n")
    return changed


def urgent(vehicle, **timing):
    """The heater's stream gets a deadline of 2 ms, and that timing."""
    text = vehicle.read_text().replace("control = 10", "attitude = 2\ncontrol = 10")
    text = text[: text.rindex('class = "control"')] + 'class = "attitude"\nbytes = 1\n'
    vehicle.write_text(text + "".join(f"{key} = {value}\n" for key, value in timing.items()))
    return vehicle


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    def run(vehicle, duration_s, faults=()):
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": duration_s, "fault": list(faults)}))
        out = tmp_path / "run"
        kestrel("run", vehicle, tmp_path / "faults.toml", "--out", out, env=environment, status=None)
        return summary_of(out)

    return run


def wrong_answers(summary):
    return [check for check in failed_by_summary(summary) if not check.startswith(TIMED)]


def test_a_message_far_into_its_jitter_is_flagged_just_when_it_is_late(fly, heater):
    """A stamp of this stream comes round after 64 ms."""
    program = """
        def on_start(self):
            self.n = 0
            self.node.set_timer(100 * kestrel.MS)
        def on_timer(self):
            self.node.submit("heater.state", bytes([self.n]))
            self.n += 1
            self.node.set_timer((100 + 100 * self.n + 61) * kestrel.MS)
        """
    vehicle = urgent(heater(program), period_ms=100, jitter_ms=70)
    assert fly(vehicle, 0.8)["late"] == 0
    burst = {"kind": "burst", "frames": 40, "class": "attitude", "at_ms": 250, "every_ms": 100}
    summary = fly(vehicle, 0.8, [burst])
    assert wrong_answers(summary) == [] and summary["late"] == 6


@pytest.mark.parametrize("outage_ms", [63.6, 64, 64.4, 128])
def test_a_babblers_frame_is_flagged_after_an_outage_of_a_whole_wrap(fly, six, tmp_path, outage_ms):
    """The buses die in imu's frame, and it cannot take the stamp off."""
    faults = [
        {"kind": "bus_down", "bus": "both", "at_ms": 50.07, "for_ms": outage_ms},
        {"kind": "babble", "node": "imu", "own_frames": True, "at_ms": 50.5, "for_ms": outage_ms + 10},
    ]
    summary = fly(with_hardware(six, tmp_path, 'time_source = "pulse"'), 0.3, faults)
    assert summary["max_latency_anywhere_us"]["attitude"] > 1000 * outage_ms
    assert wrong_answers(summary) == []


def a_wrap_late(simulate, tmp_path, runs, vehicle=VEHICLES / "wrapped-stamp.toml"):
    """The summaries of those `runs`, a seed and faults, in which the alarm is as old as its stamp's round."""
    for seed, faults in runs:
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.45, "seed": seed, "fault": faults}))
        summary = simulate(vehicle, tmp_path / "faults.toml", judged=False)
        if 41_000 < (summary["max_latency_anywhere_us"]["alarm"] or 0) < 45_000:
            yield summary


REPEATS = {"kind": "babble", "node": "valve", "own_frames": True, "any_recent": True, "for_ms": 90}


def test_a_babbler_that_stays_in_the_view_for_a_whole_wrap_is_flagged(simulate, tmp_path):
    """It must draw life-signs in time, and the alarm only then. These seeds are three of 8,000 that do."""
    faults = [{"kind": "burst", "frames": 2, "class": "alarm", "at_ms": 399}, REPEATS | {"at_ms": 400.1}]
    found = list(a_wrap_late(simulate, tmp_path, [(seed, faults) for seed in (5740, 5785, 2993)]))
    assert found and all(wrong_answers(summary) == [] for summary in found)


@pytest.mark.parametrize("consent", [False, True])
def test_a_frame_that_fails_for_a_whole_wrap_is_flagged_if_its_sender_then_babbles(
    simulate, tmp_path, consent
):
    """The sender has long taken the stamp off, but its earlier tries are among its last frames."""
    flip = {"kind": "flip", "bit": 50, "class": "alarm", "at_ms": 399}
    first = 1 if consent else 0  # a consent has the stamp, so the bytes before it pass
    runs = [
        (seed, [flip | {"skip": n} for n in range(first, 135 + seed % 40)] + [REPEATS | {"at_ms": 439.5}])
        for seed in range(120)
    ]
    vehicle = VEHICLES / "wrapped-stamp.toml"
    found = list(
        a_wrap_late(simulate, tmp_path, runs, with_consent(vehicle, tmp_path) if consent else vehicle)
    )
    assert len(found) >= 5 and all(wrong_answers(summary) == [] for summary in found)


def outage(at_ms, for_ms, stuck="recessive"):
    return {"kind": "bus_down", "bus": "both", "stuck": stuck, "at_ms": at_ms, "for_ms": for_ms}


def rejoin(after_ms):
    return {"kind": "crash", "node": "imu", "at_ms": 30, "restart_after_ms": after_ms}


@pytest.mark.parametrize(
    "deadline_ms, seed, flips, other, babble_ms",
    [
        (7, 104, 188, outage(128.9873, 8.0337, "dominant"), 157.2437),
        (8, 125, 211, outage(132.8699, 8.9068), 163.9451),
        (7, 160, 238, rejoin(114.7201), 156.5086),
        (5, 1047, 65, outage(117.7775, 21.7866), 136.2874),
        (8, 1070, 137, outage(139.023, 26.3071), 164.9404),
        (7, 1064, 242, rejoin(115.6723), 156.7492),
        (9, 2271, 132, outage(137.4065, 32.5677), 165.3453),
    ],
)
def test_a_wrapped_stamp_is_flagged_after_an_outage_or_a_rejoin(
    simulate, tmp_path, deadline_ms, seed, flips, other, babble_ms
):
    """The alarm fails until its sender babbles, and a receiver misses the warning or the babble's start."""
    vehicle = (VEHICLES / "wrapped-stamp.toml").read_text()
    for old, new in [
        ("alarm = 5", f"alarm = {deadline_ms}"),
        ("offset_ms = 400", "offset_ms = 100"),
        ("]\nstream", '{name = "imu"},\n]\nstream'),
    ]:
        vehicle = vehicle.replace(old, new)
    (tmp_path / "vehicle.toml").write_text(vehicle)
    faults = [{"kind": "flip", "bit": 50, "class": "alarm", "at_ms": 99, "skip": n} for n in range(flips)]
    faults += [other, REPEATS | {"at_ms": babble_ms, "for_ms": 35}]
    wrapped = 0
    # Which frames the babbler draws moves with the protocol, so it goes on until five seeds have hit.
    for one in range(seed, seed + 300):
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.22, "seed": one, "fault": faults}))
        summary = simulate(tmp_path / "vehicle.toml", tmp_path / "faults.toml", judged=False)
        assert wrong_answers(summary) == []
        wrapped += (
            8000 * deadline_ms < (summary["max_latency_anywhere_us"]["alarm"] or 0) < 9000 * deadline_ms
        )
        if wrapped == 5:
            return
    pytest.fail("the alarm no longer arrives a round of its stamp late")


@pytest.mark.known_failure("a babbler is under suspicion for a while after", "timeliness/flagged-late")
def test_a_timely_message_between_two_babbles_is_not_flagged(simulate, tmp_path):
    babbles = REPEATS | {"node": "s1", "at_ms": 65.9179, "for_ms": 1.6573, "every_ms": 6.6629}
    (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.6, "seed": 36, "fault": [babbles]}))
    summary = simulate(VEHICLES / "ex-babbler.toml", tmp_path / "faults.toml", judged=False)
    with known_breach():
        assert not failed_by_summary(summary)


ANSWERS = """
    reacts = {reacts}
    def on_start(self):
        self.node.set_timer(20 * kestrel.MS)
    def on_timer(self):
        self.node.submit("heater.question", b"q")
        self.node.set_timer(self.node.now_ns + 101 * kestrel.MS)
    def on_accept(self, stream, n, position, late):
        if stream == "heater.question":
            self.node.submit("heater.state", b"a")
    """


def answering(heater, tmp_path, reacts):
    vehicle = urgent(heater(ANSWERS.format(reacts=reacts)), period_ms=50, min_gap_ms=5)
    question = 'name = "heater.question"\nsender = "heater"\nclass = "control"\nbytes = 1\nperiod_ms = 100\n'
    vehicle.write_text(f"{vehicle.read_text()}[[stream]]\n{question}")
    return with_hardware(vehicle, tmp_path, "disk_sync_ms = 20")


def test_no_command_waits_for_a_wake_if_the_program_reacts(fly, heater, tmp_path):
    assert "held_commands" not in fly(answering(heater, tmp_path, True), 4)["counters"]


@pytest.mark.parametrize("reacts", [True, False])
def test_a_submit_from_on_accept_is_dated_from_its_call(fly, heater, history_of, tmp_path, reacts):
    vehicle = answering(heater, tmp_path, reacts)
    vehicle.write_text("consent = false\n" + vehicle.read_text())  # the limit below counts the veto's frames
    summary = fly(vehicle, 4)
    lines = history_of(tmp_path / "run", "--node", "heater", "--event", "submit,accept")
    answers = [line["t"] for line in lines if line.get("data") == b"a".hex()]
    assert len(answers) > 30 and set(answers) <= {line["t"] for line in lines if line["ev"] == "accept"}
    assert wrong_answers(summary) == []
    if reacts:
        # A frame and its round, behind one other frame, and 60 us for an objection. A wake would add to that.
        assert summary["max_latency_us"]["attitude"] < 500 + 60 and summary["violations"] == 0


@pytest.mark.known_failure("consent-slows-a-lone-message")
def test_a_submit_from_on_accept_is_as_quick_with_consent(fly, heater, tmp_path):
    summary = fly(answering(heater, tmp_path, True), 4)
    slowest_us = summary["max_latency_us"]["attitude"]
    assert summary["violations"] == 0 and slowest_us <= 624, slowest_us
    with known_breach():
        assert slowest_us < 500 + 60


def test_with_a_pulse_a_submit_from_the_first_view_is_on_time(fly, heater, tmp_path):
    program = """
        def on_view(self, view):
            self.node.submit("heater.state", b"1")
        """
    summary = fly(with_hardware(heater(program), tmp_path, 'time_source = "pulse"'), 0.05)
    assert (summary["accepted"], summary["late"], summary["violations"]) == (1, 0, 0)


def markers(trace):
    """Their starts and ends, in milliseconds."""
    found = re.findall(r"(?m)^ *([\d.]+) +([\d.]+) a \w+#\w\w +time", trace)
    return [(float(start) / 1000, float(end) / 1000) for start, end in found]


def test_a_node_that_keeps_failed_markers_keeps_its_clock(kestrel, tmp_path):
    """Twice running it is cut off through the error flag and the retry, which leaves its log right."""
    faults, out = [], tmp_path / "run"

    def run():
        (tmp_path / "faults.toml").write_text(to_toml({"duration_s": 0.25, "fault": faults}))
        files = VEHICLES / "clocks.toml", tmp_path / "faults.toml"
        return kestrel("run", *files, "--in-process", "--trace", "--out", out, status=None).stdout

    for after_ms in 50, 80:
        start, end = next(marker for marker in markers(run()) if marker[0] > after_ms)
        faults.append({"kind": "last_bit", "rejected_by": ["fc-b", "fc-c"], "at_ms": start - 0.002})
        faults.append({"kind": "link_down", "node": "imu", "at_ms": end + 0.001, "for_ms": 0.075})
    run()
    summary = json.loads((out / "summary.json").read_text())
    assert summary["omissions"] >= 4 and summary["max_clock_error_us"] <= 30


@pytest.mark.parametrize("seed", range(1, 25))
def test_a_node_whose_frames_fail_from_power_on_costs_the_others_no_flags(simulate, root, tmp_path, seed):
    (tmp_path / "broken.toml").write_text(
        'fault = [{kind = "bus_off", node = "payload-3", at_power_on = true}]'
    )
    options = "--duration", 0.1, "--seed", seed
    assert (
        simulate(root / "vehicles/kestrel-9.toml", tmp_path / "broken.toml", *options, judged=False)["late"]
        == 0
    )


def test_an_error_in_the_beat_that_makes_the_first_view_costs_no_flags(simulate, root, tmp_path):
    (tmp_path / "noise.toml").write_text(
        'fault = [{kind = "noise", frame_error_rate = 0.01, at_power_on = true}]'
    )
    for seed in range(1, 61):
        options = "--duration", 0.01, "--seed", seed
        assert (
            simulate(root / "vehicles/kestrel-9.toml", tmp_path / "noise.toml", *options, judged=False)[
                "late"
            ]
            == 0
        )

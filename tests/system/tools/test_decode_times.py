"""`kestrel decode` on captures with a host's timestamps, and on runs that restart."""

import random
import re

import pytest
from known import known_breach
from runs import json_lines

BENCH_US = 700_000_000 * 10**6  # from an export's timestamps to a bench's
PULSE = '\n[hardware]\ntime_source = "pulse"\n'


def essence(lines):
    return [
        [line.get(key) for key in ("pos", "stream", "data", "members")] for line in lines if "pos" in line
    ]


def flags(lines):
    return [line["late"] for line in lines if line["ev"] == "deliver"]


def is_vouch(frame):
    return re.fullmatch(r"10[012]#.{10}", frame[2])


class Capture:
    """A run, and its frames as (microseconds, interface, frame)."""

    def __init__(self, kestrel, folder, vehicle, faults="", duration_s=0.6):
        self.kestrel, self.vehicle, self.folder = kestrel, folder / "vehicle.toml", folder
        self.vehicle.write_text(vehicle)
        (folder / "faults.toml").write_text(f"duration_s = {duration_s}\nfault = [{faults}]")
        kestrel(
            "run", self.vehicle, folder / "faults.toml", "--in-process", "--out", folder / "run", status=None
        )
        self.history = json_lines(
            kestrel("history", folder / "run", "--node", "fc-a", "--event", "deliver,view").stdout
        )
        words = map(str.split, kestrel("export", folder / "run").stdout.splitlines())
        self.exported = [(int(at[1:-1].replace(".", "")), *rest) for at, *rest in words]
        self.bench = [(at + BENCH_US, *rest) for at, *rest in self.exported]
        self.one_bus = [frame for frame in self.bench if frame[1] == "can0"]

    def decode(self, frames, *options):
        lines = [
            one if isinstance(one, str) else f"({one[0] // 10**6}.{one[0] % 10**6:06}) {one[1]} {one[2]}"
            for one in frames
        ]
        (self.folder / "capture.log").write_text("\n".join(lines) + "\n")
        result = self.kestrel("decode", self.vehicle, self.folder / "capture.log", *options)
        return json_lines(result.stdout), result.stderr


@pytest.fixture(scope="module")
def calm(kestrel, six, tmp_path_factory):
    return Capture(kestrel, tmp_path_factory.mktemp("calm"), six.read_text())


def restamped(frames, stamp):
    """Each interface keeps its order, and the file is in the order of the new timestamps."""
    last, stamped = {}, []
    for at, interface, frame in frames:
        last[interface] = max(last.get(interface, 0) + 2, stamp(at, interface == "can1"))
        stamped.append((last[interface], interface, frame))
    return sorted(stamped, key=lambda one: one[0])


@pytest.mark.parametrize("source", ["", PULSE], ids=["bus", "pulse"])
def test_an_export_is_late_just_where_the_history_is(kestrel, six, tmp_path, source):
    outage = '{kind = "bus_down", bus = "both", at_ms = 100, for_ms = 8}'
    capture = Capture(kestrel, tmp_path, six.read_text() + source, outage, 0.3)
    heard, remarks = capture.decode(capture.exported)
    ours, theirs = flags(heard), flags(capture.history)
    assert remarks == "" and 0 < sum(theirs) < len(theirs) / 10
    assert ours[:500] == theirs[:500] and ours[-500:] == theirs[-500:]
    assert sum(ours) == pytest.approx(sum(theirs), abs=3), "the listener has no reaction time"


def test_a_lost_vouch_makes_no_message_late_on_a_bench(calm):
    vouches = [i for i, frame in enumerate(calm.one_bus) if is_vouch(frame)]
    unsettled = 0
    for step in 2, 3, 5:
        lost = set(vouches[::step])
        heard, remarks = calm.decode([frame for i, frame in enumerate(calm.one_bus) if i not in lost])
        assert essence(heard)[:2000] == essence(calm.history)[:2000] and True not in flags(heard)
        assert (None in flags(heard)) == ("`late` is null" in remarks)
        unsettled += flags(heard).count(None)
    assert unsettled > 0


def test_an_export_that_lacks_a_vouch_for_the_first_view_has_no_late_message(calm):
    frames = [frame for frame in calm.exported if frame[1] == "can0"]
    remarks = ""
    for lost in [frame for frame in frames if is_vouch(frame) and abs(frame[0] - 10**15) < 1000]:
        heard, remark = calm.decode([frame for frame in frames if frame != lost])
        assert essence(heard) == essence(calm.history) and True not in flags(heard) and False in flags(heard)
        remarks += remark
    assert "may have lost a vouch" in remarks


@pytest.mark.known_failure("an export is presumed whole, and nothing shows that this one is not")
def test_an_export_that_lacks_whole_rounds_of_vouches_has_no_late_message(calm):
    frames = [frame for frame in calm.exported if frame[0] < 10**15 + 300 or not is_vouch(frame)]
    with known_breach():
        assert True not in flags(calm.decode(frames)[0])


def test_a_bench_does_not_have_the_pulse_line(kestrel, six, tmp_path):
    capture = Capture(kestrel, tmp_path, six.read_text() + PULSE, duration_s=0.1)
    heard, remarks = capture.decode(capture.bench)
    assert essence(heard) == essence(capture.history) and set(flags(heard)) == {None}
    assert "`late` is null" in remarks and "pulse line" in remarks


def test_a_bench_with_true_timestamps_has_every_flag(calm):
    drifting = [(at + (at - calm.bench[0][0]) // 20_000, *rest) for at, *rest in calm.bench]
    heard, remarks = calm.decode(drifting)
    assert (flags(heard), remarks) == (flags(calm.history), "")


@pytest.mark.parametrize(
    "frames, step_us, cause",
    [
        (1, 6_000_000, "contradicts its neighbours"),
        (1, -6_000_000, "contradicts its neighbours"),
        (None, -1_000_000, "was set back"),
        (None, -1_500, "closer than the bus allows"),
        (None, 5_000, "`late` is null"),
    ],
)
def test_a_wrong_timestamp_makes_no_message_late_and_time_goes_on(calm, frames, step_us, cause):
    first = len(calm.one_bus) // 4
    wrong = range(first, first + (frames or len(calm.one_bus)))
    heard, remarks = calm.decode(
        [(at + step_us * (index in wrong), *rest) for index, (at, *rest) in enumerate(calm.one_bus)]
    )
    assert essence(heard) == essence(calm.history) and cause in remarks
    assert not any(flags(heard)) and flags(heard)[-100:] == [False] * 100
    took = [lines[-1]["t"] - lines[0]["t"] for lines in (heard, calm.history)]
    assert took[0] == pytest.approx(took[1], abs=6_000)


def test_timestamps_in_whole_milliseconds_settle_no_flag(calm):
    heard, remarks = calm.decode([(at // 1000 * 1000, *rest) for at, *rest in calm.one_bus])
    assert essence(heard) == essence(calm.history) and set(flags(heard)) == {None}
    assert "closer than the bus allows" in remarks


def test_a_snapshot_makes_no_message_late(kestrel, six, tmp_path):
    crash = '{kind = "crash", node = "imu", at_ms = 100, restart_after_ms = 50}'
    capture = Capture(kestrel, tmp_path, six.read_text(), crash)
    heard, remarks = capture.decode([one for one in capture.exported if one[0] > 10**15 + 120_000])
    assert not any(flags(capture.history)) and not any(flags(heard)) and flags(heard)[-1] is False
    assert "a snapshot does not tell the time" in remarks


@pytest.mark.parametrize(
    "stamp",
    [
        lambda at, second: (at + 200 * second) // 1000 * 1000 - 200 * second,
        lambda at, second: at + random.Random(2 * at + second).randrange(1000),
        lambda at, second: at + 2100 * second,
        lambda at, second: at - 8000 * second,
    ],
    ids=["polled", "delayed", "later", "earlier"],
)
def test_two_adapters_give_the_whole_run(calm, stamp):
    assert essence(calm.decode(restamped(calm.bench, stamp))[0]) == essence(calm.history)


def test_adapters_with_unrelated_clocks_make_up_for_each_others_losses(calm):
    frames = [
        (at + 10**9 * (interface == "can1"), interface, frame)
        for index, (at, interface, frame) in enumerate(calm.bench)
        if index % 101 != 100
    ]
    heard, remarks = calm.decode(frames)
    assert (essence(heard), flags(heard), remarks) == (essence(calm.history), flags(calm.history), "")


def times(lines):
    return [line["t"] for line in lines if line["ev"] == "deliver"]


def with_hellos(kestrel, six, folder, outages):
    """fc-c is the only computer for 150 ms, and repeats one frame."""
    faults = [
        '{kind = "power_cycle", at_ms = 60, for_ms = 5}',
        *(f'{{kind = "crash", node = "{n}", at_ms = 66, restart_after_ms = 150}}' for n in ("fc-a", "fc-b")),
        *(f'{{kind = "bus_down", bus = "{bus}", at_ms = {at}, for_ms = {ms}}}' for bus, at, ms in outages),
    ]
    return Capture(kestrel, folder, six.read_text(), ", ".join(faults), 0.35)


@pytest.mark.parametrize(
    "outages",
    [
        [("a", 100, 20)],
        [("a", 100, 20), ("a", 180, 1000)],
        [("b", 100, 20), ("b", 180, 1000)],
        [("a", 100, 20), ("b", 120, 40)],
        [("b", 85, 20), ("a", 105, 20), ("b", 125, 27), ("a", 168, 1000)],
    ],
    ids=["brief", "then a dies", "then b dies", "in turn", "in turn, and a dies"],
)
def test_hellos_that_one_bus_misses_move_no_time(kestrel, six, tmp_path, outages):
    capture = with_hellos(kestrel, six, tmp_path, outages)
    heard, remarks = capture.decode(capture.exported)
    assert essence(heard)[-400:] == essence(capture.history)[-400:] and "null" not in remarks
    assert times(heard)[-400:] == pytest.approx(times(capture.history)[-400:], abs=100)
    assert flags(heard)[-400:] == flags(capture.history)[-400:]
    apart = [
        (at + 10**9 * (interface == "can1"), interface, frame) for at, interface, frame in capture.bench
    ]
    assert [t - BENCH_US - 10**15 for t in times(capture.decode(apart)[0])] == times(heard)


@pytest.mark.parametrize("first", ["can0", "can1"])
@pytest.mark.parametrize("apart_us", [-(10**9), -20_000, 20_000, 10**9])
def test_unrelated_clocks_that_share_no_frame_are_not_set_back(calm, first, apart_us):
    def shows(at_us, interface):
        return (at_us < 100_000) == (interface == first)

    frames = [one for one in calm.bench if shows(one[0] - calm.bench[0][0], one[1])]
    heard, remarks = calm.decode([(at + apart_us * (bus != first), bus, frame) for at, bus, frame in frames])
    assert "set back" not in remarks
    assert (
        essence(heard) == essence(calm.history) and True not in flags(heard) and False in flags(heard)[-100:]
    )


def test_a_series_that_is_sent_once_on_each_bus_moves_no_time(calm):
    def without(interface, from_us, to_us, frames):
        return [one for one in frames if one[1] != interface or not from_us <= one[0] - 10**15 < to_us]

    frames = without("can1", 80_000, 100_000, without("can0", 100_000, 10**6, calm.exported))
    for at_us, interface in (90_000, "can0"), (110_000, "can1"):
        frames += [(10**15 + at_us, interface, f"7E{index}#01") for index in range(10)]
    assert calm.decode(sorted(frames, key=lambda one: one[0])) == calm.decode(calm.exported)


@pytest.mark.parametrize("step_us, sort", [(20_000, True), (20_000, False), (-(10**9), False)])
def test_a_step_of_the_second_adapters_clock_moves_no_time(calm, step_us, sort):
    middle = calm.bench[len(calm.bench) // 2][0]
    frames = [(at + step_us * (bus == "can1" and at > middle), bus, frame) for at, bus, frame in calm.bench]
    assert calm.decode(sorted(frames, key=lambda one: one[0] * sort)) == calm.decode(calm.bench)


@pytest.mark.parametrize("ppm", [50, -50, 150])
def test_clocks_that_drift_while_the_vehicle_is_off_cost_no_delivery(kestrel, six, tmp_path, ppm):
    """can0 is whole, and can1 loses one frame soon after the restart."""
    fault = '{kind = "power_cycle", at_ms = 100, for_ms = 60000}'
    capture = Capture(kestrel, tmp_path, six.read_text(), fault, 60.25)
    start = capture.bench[0][0]
    frames = [(at + (at - start) * ppm // 10**6 * (bus == "can1"), bus, f) for at, bus, f in capture.bench]
    whole = essence(capture.decode([one for one in frames if one[1] == "can0"])[0])
    assert len(whole) > 1000
    for lost in [one for one in frames if one[1] == "can1" and one[0] - start > 10**7][:120:5]:
        merged = sorted((one for one in frames if one is not lost), key=lambda one: one[0])
        assert essence(capture.decode(merged)[0]) == whole


@pytest.mark.parametrize("skew_us", [5000, -(10**9)])
def test_a_lossy_adapter_that_begins_amid_the_hellos_costs_no_delivery(calm, skew_us):
    """can0 is whole. can1 never shows six frames in a row."""
    frames = [one for one in calm.bench if one[0] < calm.bench[0][0] + 50_000]
    whole = essence(calm.decode([one for one in frames if one[1] == "can0"])[0])
    assert len(whole) > 100
    for first in range(20):
        shown = {one for n, one in enumerate([f for f in frames if f[1] == "can1"][first:]) if n % 6 != 5}
        kept = [one for one in frames if one[1] == "can0" or one in shown]
        heard, _ = calm.decode([(at + skew_us * (bus == "can1"), bus, frame) for at, bus, frame in kept])
        assert essence(heard) == whole


def test_candumps_notice_of_a_drop_is_a_remark(calm):
    notice = "DROPCOUNT: dropped 1 CAN frame on 'can1' socket (total drops 1)"
    lost = next(index for index, one in enumerate(calm.bench) if index > 1000 and one[1] == "can1")
    frames = [*calm.bench[:lost], notice, *calm.bench[lost + 1 :]]
    heard, remarks = calm.decode(frames)
    assert essence(heard) == essence(calm.history) and f":{lost + 1}: candump says that it dropped" in remarks
    assert calm.decode(frames, "--interface", "can0")[1] == ""


def test_a_restart_does_not_claim_that_the_old_era_ended_where_the_listener_stood(kestrel, six, tmp_path):
    capture = Capture(
        kestrel, tmp_path, six.read_text(), '{kind = "power_cycle", at_ms = 100, for_ms = 10}', 0.3
    )
    heard, remarks = capture.decode(capture.exported)
    (out,) = [index for index, line in enumerate(heard) if line["ev"] == "excluded"]
    doubt = f"positions from {heard[out - 1]['pos'] + 1} on may have been used"
    assert doubt in remarks
    before_its_view = [one for one in capture.exported if one[0] <= 10**15 + heard[out]["t"]]
    assert doubt in capture.decode(before_its_view)[1]


@pytest.mark.parametrize("at_ms", [50.05, 50.1, 50.15, 50.2])
def test_a_vouch_that_comes_after_the_members_gave_up_delivers_nothing(
    kestrel, six, history_of, tmp_path, at_ms
):
    """fc-a is away, and fc-c misses fc-b's last vouch. Its own comes when the cut is over."""
    faults = (
        '{kind = "crash", node = "fc-a", at_ms = 30, restart_after_ms = 20},'
        f'{{kind = "link_down", node = "fc-c", at_ms = {at_ms}, for_ms = 25}}'
    )
    capture = Capture(kestrel, tmp_path, six.read_text(), faults, 0.15)
    heard, remarks = capture.decode(capture.exported)
    made = {line["pos"] for line in history_of(tmp_path / "run", "--event", "deliver,view")}
    assert {line["pos"] for line in heard if "pos" in line} <= made
    (out,) = [index for index, line in enumerate(heard) if line["ev"] == "excluded"]
    assert f"positions from {heard[out - 1]['pos'] + 1} on may have been used" in remarks
    for cut_us in range(75_000, 80_000, 250):
        heard, _ = capture.decode([one for one in capture.exported if one[0] < 10**15 + cut_us])
        assert {line["pos"] for line in heard if "pos" in line} <= made


def test_what_is_confirmed_after_a_long_outage_is_delivered_if_the_group_goes_on(kestrel, six, tmp_path):
    outage = '{kind = "bus_down", bus = "both", at_ms = 50.2, for_ms = 40}'
    capture = Capture(kestrel, tmp_path, six.read_text(), outage, 0.15)
    assert essence(capture.decode(capture.exported)[0]) == essence(capture.history)


def test_a_changed_resume_is_decoded_by_its_folder(kestrel, six, history_of, tmp_path):
    added = '[[stream]]\nname = "imu.heat"\nsender = "imu"\nclass = "bulk"\nbytes = 2\nperiod_ms = 50\n'
    changed, run, log = tmp_path / "changed.toml", tmp_path / "run", tmp_path / "run.log"
    changed.write_text(six.read_text().replace("[[stream]]\n", added + "[[stream]]\n", 1))
    kestrel("run", six, "--duration", 0.1, "--in-process", "--out", run)
    kestrel("run", changed, "--resume", "--duration", 0.3, "--in-process", "--out", run)
    kestrel("export", run, "--out", log)
    assert "the run's folder" in kestrel("decode", changed, log, status=2).stderr
    assert "the run's folder" in kestrel("decode", six, log).stderr
    result = kestrel("decode", run, log)
    resumed = [line for line in history_of(run, "--node", "fc-a", "--event", "deliver") if line["life"] == 2]
    heard = [line for line in json_lines(result.stdout) if line["ev"] == "deliver"]
    assert essence(heard)[-len(resumed) :] == essence(resumed) and "imu.heat" in result.stdout
    assert "earlier messages" in result.stderr


def test_a_cut_through_both_cables_leaves_no_gap(kestrel, six, tmp_path):
    cut = '{kind = "split", bus = "both", side = ["fc-c", "imu"], at_ms = 100, for_ms = 60}'
    capture = Capture(kestrel, tmp_path, six.read_text(), cut, 0.3)
    assert essence(capture.decode(capture.exported)[0]) == essence(capture.history)
    assert {interface for _, interface, _ in capture.exported} == {"can0", "can1", "behind0", "behind1"}


def test_a_frame_whose_sender_is_cut_off_in_its_last_bits_leaves_no_gap(kestrel, six, calm, tmp_path):
    """Most of the frames are the camera's."""
    ends_us = [at % 10**6 for at, interface, _ in calm.exported if interface == "can0"]
    for end_us in [at for at in ends_us if 100_000 < at < 200_000][:40:5]:
        cut = (
            f'{{kind = "split", bus = "both", side = ["camera"], at_ms = {(end_us - 4) / 1000}, for_ms = 2}}'
        )
        capture = Capture(kestrel, tmp_path, six.read_text(), cut, 0.15)
        assert essence(capture.decode(capture.exported)[0]) == essence(capture.history), cut


def test_a_stamp_that_has_come_round_is_flagged_as_at_the_members(kestrel, six, tmp_path):
    """The buses die in imu's frame for a whole wrap, and it babbles until after they are back."""
    outage = '{kind = "bus_down", bus = "both", at_ms = 50.07, for_ms = 64}'
    babble = '{kind = "babble", node = "imu", own_frames = true, at_ms = 50.5, for_ms = 74}'
    capture = Capture(kestrel, tmp_path, six.read_text() + PULSE, f"{outage}, {babble}", 0.3)
    assert flags(capture.decode(capture.exported)[0]) == flags(capture.history)


def test_a_message_that_error_frames_have_held_up_is_not_called_punctual(kestrel, root, history_of, tmp_path):
    stock, held_up = (root / "tests/system/flatsat/old_history/vehicle.toml").read_text(), 0
    for step in range(40):
        burst = f'{{kind = "burst", bus = "both", frames = 30, at_ms = {25 + step / 2}}}'
        capture = Capture(kestrel, tmp_path, stock, burst, 0.1)
        first = {line["pos"]: line for line in reversed(history_of(tmp_path / "run", "--event", "deliver"))}
        for line in capture.decode(capture.exported)[0]:
            member = first.get(line.get("pos"))
            if member and line["t"] < member["t"] - 1500:
                held_up += 1
                assert line["late"] is not False, burst
    assert held_up > 0


@pytest.mark.parametrize("hardware", ["reaction_us = 50", "reaction_us = 100", "tx_mailboxes = 1"])
def test_rounds_that_wait_for_a_veto_together_are_each_on_time(kestrel, tmp_path, hardware):
    vehicle = f"hardware = {{{hardware}}}\nbound = {{crashes = 1}}\nclasses = {{attitude = 2}}\n"
    vehicle += "".join(f'[[node]]\nname = "fc-{letter}"\nrole = "computer"\n' for letter in "abc")
    for name, period_ms in ("imu", 10), ("gyro", 10.01):
        vehicle += f'[[node]]\nname = "{name}"\n[[stream]]\nname = "{name}.rate"\nsender = "{name}"\n'
        vehicle += f'class = "attitude"\nbytes = 8\nperiod_ms = {period_ms}\noffset_ms = 1\n'
    capture = Capture(kestrel, tmp_path, vehicle, duration_s=2)
    assert set(flags(capture.history)) == set(flags(capture.decode(capture.exported)[0])) == {False}


def test_a_cut_through_a_stock_vehicles_only_cable_leaves_no_gap(kestrel, root, tmp_path):
    vehicle = (root / "tests/system/flatsat/two_runs/vehicle.toml").read_text()
    cut = '{kind = "split", bus = "a", side = ["fc-b", "imu"], at_ms = 104.7, for_ms = 100}'
    capture = Capture(kestrel, tmp_path, vehicle.replace("node = [", 'node = [{name = "imu"},'), cut)
    assert essence(capture.decode(capture.exported)[0]) == essence(capture.history)
    assert {interface for _, interface, _ in capture.exported} == {"can0", "behind0"}


def test_the_export_of_an_old_vehicle_with_a_pulse_line_is_not_late(kestrel, six, tmp_path):
    capture = Capture(kestrel, tmp_path, six.read_text() + PULSE, duration_s="0.3\nage_s = 4_294_965")
    assert set(flags(capture.history)) == {False}
    heard, _ = capture.decode(capture.exported)
    assert set(flags(heard)) == {False}

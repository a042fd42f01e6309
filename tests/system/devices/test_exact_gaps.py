"""A stream is told of the frames that it has lost, once, and a sender of its commands' true fates."""

import re
import sys

import pytest
from known import known_breach
from pair import NODES, SPEED, TORQUE, fault, frames, reports, scenario
from runs import summary_of
from test_gateway_checks import KINDS, resubmit

PAIR = NODES.replace("control = 10", "control = 20")
COMPUTERS = PAIR.replace('["gw-a", "gw-b"]', '["fc-a", "fc-c"]')
SMALL_QUEUE = "hardware = {rx_queue = 8}" + PAIR
EVENT = SPEED.replace("speed", "event").replace("0x181", "0x182")
TWO = f"{SPEED}period_ms = 2}}, {{{EVENT}period_ms = 7, offset_ms = 10"
FAST_AND_RARE = f"{SPEED}period_ms = 0.5}}, {{{EVENT}period_ms = 400, min_gap_ms = 3, offset_ms = 10"


def cut(node, at_ms, for_ms):
    return fault("link_down", node, at_ms, for_ms=for_ms)


def outage(at_ms, for_ms):
    return f'kind = "bus_down", bus = "both", at_ms = {at_ms}, for_ms = {for_ms}'


@pytest.fixture
def counts(fly, tmp_path):
    """For each stream of readings, the sum of its gaps. Then how many of its frames were not delivered."""

    def run(*words, **options):
        fly(*words, **options)
        readings = [one for one in summary_of(tmp_path / "run")["crossings"] if one["kind"] == "reading"]
        return [one["in_gaps"] for one in readings], [one["offered"] - one["crossed"] for one in readings]

    return run


@pytest.mark.parametrize("for_ms", [150, 400])
def test_a_computer_that_was_cut_off_counts_nothing_that_the_other_gateway_passed_on(counts, for_ms):
    assert counts(TWO, cut("fc-a", 100, for_ms), duration_s=1, nodes=COMPUTERS) == ([0, 0], [0, 0])


def test_a_lone_gateway_counts_no_reading_that_was_delivered_in_its_absence(counts):
    nodes = PAIR.replace('["gw-a", "gw-b"]', '["gw-a"]')
    for step in range(6):
        told, lost = counts(TWO, cut("gw-a", 100 + step / 2, 15), duration_s=0.2, nodes=nodes)
        assert told == lost and lost[0]


@pytest.mark.parametrize(
    "faults",
    [
        [cut("gw-b", 100.55, 1.14), cut("gw-a", 103.22, 3.24)],
        [cut("gw-b", 50, 200), cut("gw-a", 150, 200)],
        [cut("gw-a", 50, 200), cut("gw-b", 150, 200)],
        [cut("gw-a", 50, 300), cut("gw-b", 150, 50)],
        [cut("gw-a", 100, 100), cut("gw-b", 100, 100)],
    ],
    ids=["briefly", "standby first", "reader first", "nested", "together"],
)
def test_when_both_gateways_were_out_each_frame_is_counted_once(counts, faults):
    told, lost = counts(TWO, *faults, duration_s=0.5)
    assert told == lost and all(lost)


@pytest.mark.parametrize("for_ms", [40, 150])
def test_frames_that_are_refused_in_an_outage_are_counted_once(counts, for_ms):
    told, lost = counts(TWO, outage(105, for_ms), duration_s=0.5, nodes=COMPUTERS)
    assert told == lost and all(lost)


def test_an_outage_that_outlasts_the_standbys_room_is_not_counted_twice(counts):
    streams = f"{SPEED}period_ms = 5}}, {{{EVENT}period_ms = 50"
    for at_ms in range(160, 200, 8):
        told, lost = counts(streams, outage(at_ms, 600), duration_s=1, nodes=COMPUTERS)
        assert lost[0] <= told[0] <= lost[0] + 5


@pytest.mark.parametrize("commands", ["", f"}}, {{{TORQUE}period_ms = 2"], ids=["readings", "commands too"])
@pytest.mark.parametrize("node", ["gw-a", "gw-b"])
def test_a_full_queue_at_one_gateway_is_counted_by_the_other(counts, node, commands):
    for for_ms in 5, 7, 9:
        stall = fault("pause", node, 100, for_ms=for_ms)
        told, lost = counts(FAST_AND_RARE + commands, stall, duration_s=0.3, nodes=SMALL_QUEUE)
        assert told == lost and lost[1] == 0


@pytest.mark.parametrize(
    "other",
    [fault("link_down", "gw-b", 90, segment="wheels", for_ms=30), fault("pause", "gw-b", 100, for_ms=7)],
    ids=["deaf", "stalled"],
)
def test_a_full_queue_is_still_told_if_the_other_gateway_has_missed_those_frames(counts, other):
    stall = fault("pause", "gw-a", 100, for_ms=7)
    told, lost = counts(FAST_AND_RARE, stall, other, duration_s=0.3, nodes=SMALL_QUEUE)
    assert told[0] >= lost[0] > 0


def test_a_frame_whose_counter_has_come_round_is_counted(fly, checks_failed_by, tmp_path):
    stream = SPEED.replace("bytes = 8", "bytes = 1") + "period_ms = 1, offset_ms = 0.5, "
    stream += 'counter = "n", signals = [{name = "n", start_bit = 0, bits = 8}]'
    dead = 'kind = "bus_down", segment = "wheels", at_ms = 100, for_ms = 256'
    history = fly(stream, dead, duration_s=0.4)
    heard = [line["data"] for line in frames(history, "181", "gw-a")]
    assert sum(one == other for one, other in zip(heard, heard[1:])) == 1
    (crossing,) = summary_of(tmp_path / "run")["crossings"]
    assert (crossing["crossed"], crossing["in_gaps"]) == (len(heard) - 1, 1)
    resubmit(history, dict(next(line for line in history if "report" in line)), "07" + "00" * 7)
    assert checks_failed_by(history) == {"reading-lost"}


def test_the_gaps_of_hundreds_of_streams_are_told_before_a_run_ends(fly, tmp_path):
    nodes = COMPUTERS.replace("control = 20", "control = 2000")
    streams = "}, {".join(
        SPEED.replace("speed", f"r{n}").replace("0x181", str(0x300 + n)) + f"period_ms = {200 + n % 7 * 10}"
        for n in range(400)
    )
    history = fly(streams, outage(200, 3000), duration_s=3.3, nodes=nodes, judged=False)
    crossings = summary_of(tmp_path / "run")["crossings"]
    assert sum(one["offered"] > one["crossed"] for one in crossings) > 350
    assert all(one["in_gaps"] >= one["offered"] - one["crossed"] for one in crossings)
    shared = [one["counts"] for one in reports(history) if one["kind"] == "gaps"]
    assert max(map(len, shared)) == 6


def deaf(node, at_ms, for_ms=200):
    return fault("link_down", node, at_ms, segment="wheels", for_ms=for_ms)


def test_a_report_of_many_streams_hides_no_frame_that_only_the_other_gateway_heard(counts):
    nodes = COMPUTERS.replace("control = 20", "control = 100")
    streams = "}, {".join(
        SPEED.replace("speed", f"r{n}").replace("0x181", str(0x300 + n)) + "period_ms = 30" for n in range(30)
    )
    faults = outage(100, 600), deaf("fc-a", 150), deaf("fc-c", 400)
    told, lost = counts(streams, *faults, duration_s=1.6, nodes=nodes)
    assert all(0 < one <= count <= 2 * one for count, one in zip(told, lost))


@pytest.mark.parametrize("for_ms", [15, 40])
def test_a_brief_outage_hides_no_refused_reading_of_many_streams(counts, for_ms):
    streams = "}, {".join(
        SPEED.replace("speed", f"r{n}").replace("0x181", str(0x300 + n)) + f"period_ms = {20 + n * 13 % 37}"
        for n in range(30)
    )
    nodes = PAIR.replace("control = 20", "control = 300")
    runs = [counts(streams, outage(at_ms, for_ms), duration_s=1.6, nodes=nodes) for at_ms in range(120, 130)]
    assert sum(any(lost) for _, lost in runs) > 4
    assert all(count >= one for told, lost in runs for count, one in zip(told, lost))


@pytest.mark.parametrize("later", [fault("leave", "gw-a", 200), deaf("gw-a", 200, 50)], ids=["leave", "deaf"])
def test_the_gap_of_a_full_queue_outlasts_a_later_fault(counts, later):
    faults = fault("pause", "gw-a", 100, for_ms=8), deaf("gw-b", 95, 15), later
    told, lost = counts(f"{SPEED}period_ms = 0.7", *faults, duration_s=1.6, nodes=SMALL_QUEUE)
    assert told[0] >= lost[0] > 0


def test_the_gap_of_a_full_queue_is_not_cancelled_by_a_later_gap(counts):
    faults = fault("pause", "gw-a", 100, for_ms=8), deaf("gw-b", 95, 15), deaf("gw-a", 200, 7)
    told, lost = counts(f"{SPEED}period_ms = 0.7", *faults, duration_s=1.6, nodes=SMALL_QUEUE)
    assert told[0] >= lost[0] > 0


def test_two_gateways_that_were_out_and_deaf_in_turn_tell_of_every_frame(counts):
    faults = outage(100, 600), deaf("gw-a", 150), deaf("gw-b", 450)
    told, lost = counts(f"{SPEED}period_ms = 5", *faults, duration_s=1.6, nodes=PAIR)
    assert told[0] >= lost[0] > 0


@pytest.mark.parametrize("nodes", [PAIR, COMPUTERS], ids=["sensors", "computers"])
def test_a_second_outage_erases_no_gap_of_the_first(counts, nodes):
    for between_ms in range(6, 126, 6):
        faults = outage(100, 40), outage(140 + between_ms, 15)
        told, lost = counts(TWO, *faults, duration_s=1, nodes=nodes)
        assert all(count >= one > 0 for count, one in zip(told, lost)), between_ms


@pytest.mark.parametrize("kind", ["link_down", "pause"])
def test_a_gateway_that_was_out_tells_of_the_frames_that_the_other_has_missed(counts, kind):
    faults = fault(kind, "gw-a", 100, for_ms=400), deaf("gw-b", 200, 30), deaf("gw-b", 300, 50)
    told, lost = counts(TWO, *faults, duration_s=0.8, nodes=SMALL_QUEUE)
    assert told == lost and all(lost)


@pytest.mark.parametrize("kind", ["link_down", "pause"])
def test_a_device_that_stops_or_wavers_while_a_gateway_is_out_makes_no_gap(counts, kind):
    wavers = f"{SPEED}period_ms = 2}}, {{{EVENT}period_ms = 30, min_gap_ms = 10, jitter_ms = 18"
    for at_ms in range(100, 130, 6):
        away = fault(kind, "gw-a", at_ms, for_ms=150)
        assert counts(wavers, away, duration_s=0.4, nodes=SMALL_QUEUE) == ([0, 0], [0, 0])
        stop = fault("pause", "wheel", 150, for_ms=50)
        assert counts(TWO, away, stop, duration_s=0.4, nodes=SMALL_QUEUE)[0] == [0, 0]


def test_a_gateway_that_was_out_tells_of_the_frames_of_the_others_reboot(counts):
    faults = cut("gw-a", 100, 200), fault("crash", "gw-b", 110, restart_after_ms=50)
    told, lost = counts(TWO, *faults, duration_s=0.8, nodes=PAIR)
    assert all(count >= one > 0 for count, one in zip(told, lost))


@pytest.mark.parametrize(
    ("faults", "nodes"),
    [
        ([outage(100, 60)], PAIR),
        ([cut("gw-a", 100, 200), deaf("gw-b", 150, 50)], PAIR),
        ([fault("pause", "gw-a", 100, for_ms=8), deaf("gw-b", 103, 7)], SMALL_QUEUE),
    ],
    ids=["both out", "one out", "full queue"],
)
def test_the_checker_asks_a_gap_of_an_excluded_or_stalled_gateway(fly, checks_failed_by, faults, nodes):
    history = fly(f"{SPEED}period_ms = 0.7", *faults, duration_s=2, nodes=nodes)
    gaps = [line for line in history if line.get("report", {}).get("count") and line["node"] == "fc-b"]
    assert gaps
    for gap in gaps:
        resubmit(history, dict(gap), "07" + "00" * 7)
    assert checks_failed_by(history) == {"reading-lost"}


COMMANDER = """
import kestrel

class Commander(kestrel.Application):
    n = 1
    def on_start(self): self.node.set_timer(10 * kestrel.MS)
    def on_timer(self):
        self.node.submit("torque", self.n.to_bytes(8, "little"))
        self.n += 1
        self.node.set_timer(10 * self.n * kestrel.MS)
    def on_command(self, stream, position, fate): print(fate)

kestrel.run(Commander())
"""


@pytest.fixture
def fates_told(kestrel, environment, tmp_path):
    """How often fc-a's program was told each fate, and how often the summary says that it was."""

    def run(streams, *faults, nodes, duration_s):
        (tmp_path / "commander").write_text(f"#!{sys.executable}{COMMANDER}")
        (tmp_path / "commander").chmod(0o755)
        nodes = nodes.replace('{name = "fc-a"', '{program = ["./commander"], name = "fc-a"')
        (tmp_path / "vehicle.toml").write_text(f"{nodes}stream = [{{{streams}}}]\n")
        files = tmp_path / "vehicle.toml", scenario(tmp_path, *faults, duration_s=duration_s)
        kestrel("run", *files, "--out", tmp_path / "run", env=environment)
        told = re.findall(r"out: (.*)", (tmp_path / "run/logs/fc-a.log").read_text())
        crossing = summary_of(tmp_path / "run")["crossings"][0]
        names = "written", "dropped", "uncertain"
        return [told.count(name) for name in names], [crossing[name] for name in names]

    return run


def test_set_points_are_written_though_their_reports_wait_behind_bulk_data(fates_told):
    image = 'class = "bulk", bytes = 256, period_ms = 10000, offset_ms = 200, burst = 100'
    streams = [
        TORQUE + "period_ms = 10, repeat = true",
        SPEED.replace("control", "slow") + "period_ms = 1000",
        *(f'name = "image-{node}", sender = "{node}", {image}' for node in ("fc-b", "fc-c")),
    ]
    nodes = NODES.replace("control = 10", "control = 10, bulk = 3000, slow = 6000")
    assert fates_told("}, {".join(streams), nodes=nodes, duration_s=2) == ([199, 0, 0], [199, 0, 0])


def test_the_summary_counts_the_fates_that_an_excluded_sender_was_told(fates_told):
    stream = TORQUE + "period_ms = 10, repeat = true"
    told, counted = fates_told(stream, cut("fc-a", 175, 50), nodes=NODES, duration_s=0.4)
    assert told == counted and told[2] > 1


def test_the_checker_catches_a_false_gap_after_a_fault(fly, checks_failed_by):
    stream = f"{SPEED}period_ms = 10}}, {{{TORQUE}period_ms = 900, offset_ms = 250"
    history = fly(stream, cut("gw-a", 100, 50), duration_s=0.3)
    licence = next(line for line in history if line.get("report", {}).get("kind") == "licence")
    resubmit(history, dict(licence), (KINDS.index("gap") | 6 << 45).to_bytes(8, "little").hex())
    assert checks_failed_by(history) == {"gap-not-due"}


@pytest.mark.known_failure("gaps-count-too-many: a crash takes with it what that gateway had passed on")
def test_a_gateway_that_returns_after_the_other_has_crashed_counts_only_what_was_lost(counts):
    told, lost = counts(TWO, cut("gw-a", 50, 200), fault("crash", "gw-b", 200), duration_s=0.3)
    with known_breach():
        assert told == lost


@pytest.mark.known_failure("overrun-gap-is-an-estimate: nobody has seen whose frames those were")
def test_a_lone_gateways_full_queue_tells_no_gap_to_a_stream_that_lost_nothing(counts):
    nodes = SMALL_QUEUE.replace('["gw-a", "gw-b"]', '["gw-a"]')
    told, lost = counts(FAST_AND_RARE, fault("pause", "gw-a", 100, for_ms=7), duration_s=0.3, nodes=nodes)
    assert lost[0] and not lost[1]
    with known_breach():
        assert not told[1]


@pytest.mark.known_failure("unsteady-stream-behind-a-long-stall")
def test_a_long_stall_beside_a_deaf_gateway_tells_of_a_streams_first_frame(counts):
    first = f"{SPEED}period_ms = 2}}, {{{EVENT}period_ms = 900, offset_ms = 250"
    faults = fault("pause", "gw-a", 100, for_ms=300), deaf("gw-b", 200, 100)
    told, lost = counts(first, *faults, duration_s=0.8, nodes=SMALL_QUEUE)
    assert told[0] >= lost[0] > 0 and lost[1]
    with known_breach():
        assert told[1]


@pytest.mark.known_failure("babble-hides-a-silence", "no_silent_failure/reading-lost")
def test_a_gateway_that_was_out_tells_of_a_babble_that_only_it_heard(counts):
    babble = 'kind = "babble", node = "wheel", own_frames = true, at_ms = 200, for_ms = 20'
    faults = cut("gw-a", 100, 200), babble, deaf("gw-b", 205, 3)
    told, lost = counts(f"{SPEED}period_ms = 10", *faults, duration_s=2, nodes=PAIR, judged=False)
    with known_breach():
        assert told[0] >= lost[0]


TWO_DEVICES = PAIR.replace('{name = "gw-b"},', '{name = "gw-b"}, {name = "other", segment = "wheels"},')
OTHERS = EVENT.replace('"wheel"', '"other"')
COMMANDED = f"{SPEED}period_ms = 10}}, {{{OTHERS}period_ms = 10}}, {{{TORQUE}period_ms = 5, repeat = true"


@pytest.mark.known_failure("stall-invents-a-gap-for-a-stopped-device")
def test_a_stall_beside_a_sound_gateway_gives_a_stopped_device_no_gap(counts):
    faults = fault("pause", "gw-b", 200, for_ms=800), fault("crash", "other", 600)
    told, lost = counts(COMMANDED, *faults, duration_s=2, nodes=TWO_DEVICES)
    assert lost == [0, 0]
    with known_breach():
        assert told == lost


@pytest.mark.known_failure("later-skip-unexplains-an-overrun")
def test_a_skip_after_a_full_queue_gives_no_gap_to_a_stream_that_lost_nothing(counts):
    rare = OTHERS.replace("event", "rare").replace("0x182", "0x183")
    streams = f"{SPEED}period_ms = 1}}, {{{OTHERS}period_ms = 20}}, {{{rare}period_ms = 400"
    nodes = "hardware = {rx_queue = 8}" + TWO_DEVICES
    for step in range(20):
        stall = fault("pause", "gw-a", 274.41 + step / 8, for_ms=9)
        faults = stall, fault("pause", "wheel", 298.15, for_ms=10)
        told, lost = counts(streams, *faults, duration_s=1.5, nodes=nodes, seed=368 + step)
        assert not lost[2]
        with known_breach():
            assert not told[2]


@pytest.mark.known_failure("skipping-device-hides-a-silence", "no_silent_failure/reading-lost")
def test_a_device_that_often_skips_is_told_of_what_only_an_absent_gateway_heard(counts):
    skips = fault("pause", "other", 500, for_ms=25, every_ms=50)
    faults = cut("gw-b", 200, 1500), deaf("gw-a", 300, 100), skips
    told, lost = counts(COMMANDED, *faults, duration_s=3, nodes=TWO_DEVICES, judged=False)
    with known_breach():
        assert told[1] >= lost[1]

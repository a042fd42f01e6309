"""What devices and applications get through a gateway, judged here from end to end."""

import json

import pytest
from pair import PAIR, changed, data, delivered, frames, scenario
from running import Running, eventually
from runs import summary_of

CRASH = 'kind = "crash", node = "gw-a", at_ms = 303, restart_after_ms = 300'
MIXED = (
    CRASH,
    'kind = "pause", node = "gw-a", at_ms = 800, for_ms = 5',
    'kind = "noise", segment = "wheels", frame_error_rate = 0.2, last_bit_share = 0.5',
    'kind = "babble", node = "battery", own_frames = true, at_ms = 100, for_ms = 50',
    'kind = "crash", node = "any", segment = "wheels", mid_frame = true, at_ms = 700, restart_after_ms = 30',
)


@pytest.fixture
def fly(simulate, history_of, tmp_path):
    def run(*faults, vehicle=PAIR):
        simulate(vehicle, scenario(tmp_path, *faults))
        return history_of(tmp_path / "run")

    return run


def test_without_faults_everything_crosses_once_and_in_order(fly):
    history = fly()
    for stream, can_id, segment, count in [
        ("wheel.speed", "181", "wheels", 100),
        ("tracker.angle", "18FF0001", "wheels", 20),
        ("battery.charge", "181", "power", 50),
        ("fc-a.torque", "201", "wheels", 100),
        ("fc-b.setup", "601", "wheels", 30),
        ("fc-b.switch", "100", "power", 20),
    ]:
        assert data(delivered(history, stream)) == data(frames(history, can_id, segment=segment))
        assert len(delivered(history, stream)) == count
    assert len(delivered(history, "gw-a.health")) == 50
    assert all("wheel" not in line["members"] for line in history if line["ev"] == "view")


def test_a_handover_loses_only_the_removal_and_the_return_loses_nothing(fly):
    history = fly(CRASH)
    out, back = [line["t"] for line in history if line["ev"] == "view" and line["node"] == "gw-b"][1:]
    sent, got = frames(history, "181"), delivered(history, "wheel.speed")
    unserved = [line for line in sent if 303_000 < line["t"] < out]
    assert unserved
    assert data(got) == data(line for line in sent if line not in unserved[:-1])
    assert {line.get("via") for line in got if out < line["t"] < back} == {"gw-b"}

    commands, written = delivered(history, "fc-a.torque"), frames(history, "201", "wheel")
    before, after = [c for c in commands if c["t"] < 303_000], [c for c in commands if c["t"] > out]
    newest = [c for c in commands if c["t"] <= out][-1]
    if cut := [line["frame"] for line in history if line.get("error") == "cut"]:  # by the crash
        assert cut == ["201#" + before.pop()["data"].upper()]
    assert data(written) == data([*before, newest, *after])
    assert len(set(data(frames(history, "601")))) == len(frames(history, "601")) >= 27


def test_a_stalled_gateways_old_command_is_not_the_last_word(fly, tmp_path):
    vehicle = changed(tmp_path, "period_ms = 10\noffset_ms = 1", "period_ms = 100\noffset_ms = 1")
    history = fly(
        'kind = "link_down", segment = "wheels", node = "gw-a", at_ms = 190, for_ms = 150',
        'kind = "pause", node = "gw-a", at_ms = 210, for_ms = 300',
        vehicle=vehicle,
    )
    _, _, old, new, *_ = data(delivered(history, "fc-a.torque"))
    heard = [line for line in frames(history, "201", "wheel") if 300_000 < line["t"] < 400_000]
    assert data(heard) == [new, old, new]


def test_a_counter_hides_retransmissions(fly):
    history = fly('kind = "last_bit", segment = "wheels", rejected_by = ["gw-b"], every_ms = 7')
    assert len(frames(history, "181", "gw-a")) > 110
    assert data(delivered(history, "wheel.speed")) == data(frames(history, "181"))
    angles = data(delivered(history, "tracker.angle"))
    assert len(set(angles)) == 20 < len(angles)


@pytest.mark.parametrize("own_frames", ["true", "false"])
def test_a_babbling_device_harms_nothing_beyond_its_segment(fly, tmp_path, own_frames):
    history = fly(f'kind = "babble", node = "wheel", own_frames = {own_frames}, at_ms = 200, for_ms = 500')
    summary = summary_of(tmp_path / "run")
    assert (summary["refused"], summary["late"], summary["share_judged"]) == (0, 0, 1)
    assert len(frames(history, "181" if own_frames == "true" else "000")) > 1900
    assert len(delivered(history, "wheel.speed")) <= 1000 / 9
    assert len(delivered(history, "battery.charge")) == len(delivered(history, "gw-a.health")) == 50
    # Only the commands of the last 100 ms are still written afterwards.
    fresh = [line for line in delivered(history, "fc-a.torque") if not 200_000 < line["t"] < 600_300]
    assert data(frames(history, "201")) == data(fresh)


def test_a_babbler_of_low_priority_costs_its_neighbours_nothing(fly):
    history = fly('kind = "babble", node = "tracker", own_frames = true')
    assert len(delivered(history, "wheel.speed")) == len(frames(history, "201", "wheel")) == 100


@pytest.mark.parametrize(
    "fault, remedy",
    [
        ('kind = "crash", node = "wheel"', 'kind = "restart", node = "wheel"'),
        ('kind = "pause", node = "wheel"', 'kind = "repair", node = "wheel"'),
        ('kind = "bus_off", node = "wheel"', 'kind = "repair"'),
        ('kind = "link_down", node = "wheel", segment = "wheels"', 'kind = "repair", segment = "wheels"'),
        ('kind = "bus_down", segment = "wheels", stuck = "dominant"', 'kind = "repair", ends = "bus_down"'),
        ('kind = "split", segment = "wheels", side = ["wheel", "tracker"]', 'kind = "repair"'),
    ],
)
def test_a_fault_silences_a_device_until_its_remedy(fly, fault, remedy):
    elsewhere = 'kind = "repair", segment = "power", at_ms = 400', 'kind = "repair", bus = "a", at_ms = 400'
    history = fly(fault + ", at_ms = 300", *elsewhere, remedy + ", at_ms = 600")
    times = [line["t"] for line in delivered(history, "wheel.speed")]
    assert [t for t in times if 305_000 < t < 600_000] == []
    assert len(times) in (70, 71)
    assert [line["segment"] for line in history if line["ev"] == "fault"] == ["wheels"] * 2
    assert len(delivered(history, "battery.charge")) == 50


def test_every_way_to_run_gives_one_history(kestrel, tmp_path):
    files = PAIR, scenario(tmp_path, *MIXED)
    kestrel("run", *files, "--out", tmp_path / "processes")
    kestrel("run", *files, "--out", tmp_path / "one", "--in-process")
    kestrel("run", *files, "--out", tmp_path / "eager", "--in-process", "--eager", "--every-bit")
    kestrel("replay", tmp_path / "one", "--out", tmp_path / "again")
    kestrel("fleet", *files, "--vehicles", 1, "--out", tmp_path / "fleet")
    (flown,) = (tmp_path / "fleet").glob("vehicle-*")
    history = kestrel("history", tmp_path / "processes").stdout
    for other in ("one", "eager", "again", flown):
        assert kestrel("history", tmp_path / other).stdout == history, other
    kestrel("check", tmp_path / "processes")
    kestrel("report", tmp_path / "processes")


def test_diff_sees_what_only_the_segment_saw(kestrel, tmp_path):
    kestrel("run", PAIR, scenario(tmp_path), "--in-process", "--out", tmp_path / "a")
    deaf = 'kind = "link_down", segment = "wheels", node = "gw-b", at_ms = 500'
    kestrel("run", PAIR, scenario(tmp_path, deaf), "--in-process", "--out", tmp_path / "b")
    assert "The segments first differ" in kestrel("diff", tmp_path / "a", tmp_path / "b", status=1).stdout


def test_a_run_resumes_with_new_streams_but_not_with_other_segments(kestrel, history_of, tmp_path):
    dead = scenario(tmp_path, 'kind = "bus_down", segment = "wheels", at_ms = 250', duration_s=0.3)
    options = "--in-process", "--out", tmp_path / "run"
    kestrel("run", PAIR, dead, *options)
    refused = kestrel("run", changed(tmp_path, "0x201", "0x202"), *options, "--resume", status=2)
    assert "segment" in refused.stderr
    keys = 'name = "new"\nsender = "fc-c"\nclass = "control"\nbytes = 1\nperiod_ms = 50'
    new = f"[[stream]]\n{keys}\n[[stream]]"
    kestrel("run", changed(tmp_path, "[[stream]]", new), "--duration", 0.3, *options, "--resume")
    assert len(delivered(history_of(tmp_path / "run"), "wheel.speed")) in (54, 55, 56)


def test_a_program_sees_one_stream_and_fetches_its_newest_reading_last(kestrel, environment, tmp_path):
    program = tmp_path / "watch.py"
    program.write_text(
        """#!/usr/bin/python3
import kestrel

class Watch(kestrel.Application):
    counts, fetched = [], []

    def on_start(self):
        assert self.node.streams == []
        self.node.set_timer(450_000_000)

    def on_deliver(self, message):
        assert "@" not in message.stream
        if message.stream == "wheel.speed":
            self.counts.append(message.data[0])

    def on_timer(self):
        self.node.fetch_latest()

    def on_fetched(self, message):
        if message.stream == "wheel.speed":
            self.fetched.append(message.data[0])

    def on_fetch_done(self):
        try:
            self.node.submit("wheel.speed", bytes(8))
        except ValueError as error:
            print(len(self.counts) > 40, self.fetched[-1] > 40, error)

kestrel.run(Watch())
"""
    )
    program.chmod(0o755)
    vehicle = changed(tmp_path, 'name = "gw-b"', 'name = "gw-b"\nprogram = ["./watch.py"]')
    kestrel("run", vehicle, scenario(tmp_path, CRASH), "--out", tmp_path / "run", env=environment)
    assert "True True stream wheel.speed comes from a device" in (tmp_path / "run/logs/gw-b.log").read_text()


def test_the_analysis_bounds_what_runs_show(kestrel, simulate, tmp_path):
    vehicle = changed(tmp_path, "500_000", "250_000", "period_ms = 10\ncan_id", "period_ms = 3.1\ncan_id")
    result = json.loads(kestrel("analyze", vehicle, "--proof", "--json").stdout)
    bounds = {stream["name"]: stream for stream in result["streams"]}
    # Any oftener, and a sender would fail more than the one attempt in ten that the analysis assumes.
    rates = {"wheels": 61.3, "power": 613}
    bursts = [
        f'kind = "burst", segment = "{name}", frames = 2, every_ms = {ms}' for name, ms in rates.items()
    ]
    crossings = simulate(vehicle, scenario(tmp_path, *bursts, duration_s=10))["crossings"]
    assert len(crossings) == 6
    for seen in crossings:
        bound = bounds[seen["name"]]
        assert seen["offered"] - 1 <= seen["crossed"] <= seen["offered"]
        assert bound["end_to_end_us"] >= bound["worst_us"] + bound["segment_us"]
        on_its_way = bound["segment_us"] + bound["gateway_us"]
        assert 0 < seen["worst_us"] <= (bound["end_to_end_us"] if seen["kind"] == "reading" else on_its_way)


def test_a_segment_that_is_too_slow_is_not_proved(kestrel, tmp_path):
    result = kestrel("analyze", changed(tmp_path, "500_000", "50_000"), "--proof", status=1)
    assert "the segment wheels may be too busy to carry every frame of wheel.speed" in result.stdout


def test_a_campaign_strikes_the_segments(kestrel, tmp_path):
    kinds = "--kinds", "crash,last_bit", "--seeds", 40
    kestrel("campaign", PAIR, *kinds, "--out", tmp_path / "with")
    bare = tmp_path / "bare.toml"
    bare.write_text(PAIR.read_text().split("[[segment]]")[0])
    kestrel("campaign", bare, *kinds, "--out", tmp_path / "without")
    counts = [sum(summary_of(tmp_path / name)["faults"].values()) for name in ("with", "without")]
    assert counts[0] > counts[1] + 200


def test_exports_have_a_segments_frames_and_its_streams_once(kestrel, fly, tmp_path):
    history = fly(CRASH, 'kind = "flip", segment = "wheels", bit = 30, at_ms = 100')
    log = kestrel("export", tmp_path / "run", "--segment", "wheels").stdout
    lines = [line.split() for line in log.splitlines()]
    assert {interface for _, interface, _ in lines} == {"wheels"}
    cut_by_the_crash = any(
        line.get("error") == "cut" and line["start"] < 303_000 < line["t"] for line in history
    )
    assert sum(frame.startswith("2000") for _, _, frame in lines) == 1 + cut_by_the_crash
    kept = [line["frame"] for line in history if (line["ev"], line.get("segment")) == ("frame", "wheels")]
    assert [frame for _, _, frame in lines if not frame.startswith("2000")] == kept

    kestrel("export", tmp_path / "run", "--segment", "wheels", "--out", tmp_path / "wheels.pcapng")
    assert b"wheels" in (tmp_path / "wheels.pcapng").read_bytes()[:100]
    dbc = kestrel("export", tmp_path / "run", "--segment", "power", "--format", "dbc").stdout
    assert "BO_ 385 battery_charge: 4 battery" in dbc and "wheel_speed" not in dbc
    assert kestrel("export", tmp_path / "run", "--format", "dbc").stdout.count("\nBO_ ") == 7
    messages = kestrel("export", tmp_path / "run", "--delivered").stdout
    assert messages.count(" 181#") == len(delivered(history, "wheel.speed"))
    assert "pumps" in kestrel("export", tmp_path / "run", "--segment", "pumps", status=2).stderr


def test_a_check_from_a_checkpoint_gives_the_same_verdict(kestrel, simulate, tmp_path):
    handovers = scenario(tmp_path, CRASH + ", every_ms = 700", *MIXED[1:], duration_s=20)
    summary = simulate(PAIR, handovers, "--keep", 2)
    assert json.loads(kestrel("history", tmp_path / "run").stdout.splitlines()[0])["t"] > 10**7
    checked = json.loads(kestrel("check", tmp_path / "run", "--json").stdout)
    assert (checked["crossings"], checked["promises"]) == (summary["crossings"], summary["promises"])


def test_status_shows_injected_faults_on_segments(kestrel, binary, tmp_path):
    folder = tmp_path / "run"
    arguments = "run", PAIR, "--duration", 3600, "--realtime", "--in-process", "--out", folder
    with Running(binary, arguments, folder, tmp_path / "log") as run:
        run.wait_for_view(5)
        kestrel("inject", folder, "crash", "node=wheel")
        kestrel("inject", folder, "bus_down", "segment=power")
        eventually(lambda: len(run.status()["faults"]) == 2, "both faults")
        shown = kestrel("status", folder).stdout
        assert "2 segments faulty" in shown and "crash node=wheel segment=wheels" in shown
        kestrel("inject", folder, "restart", "node=wheel")
        kestrel("inject", folder, "repair")
        eventually(lambda: "segment" not in kestrel("status", folder).stdout, "their end")
        run.interrupt()


def test_a_gateway_that_restarts_during_the_boot_is_active(fly):
    history = fly('kind = "crash", node = "fc-c", at_power_on = true, restart_after_ms = 20')
    assert len(delivered(history, "battery.charge")) == 50

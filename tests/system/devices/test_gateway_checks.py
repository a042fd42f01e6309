"""The checker catches each breach of what the gateways promise. Each test doctors one true history."""

import json
from pathlib import Path

import pytest
from pair import ONCE, PAIR, SPEED, STEPS, TORQUE, data, delivered, fates, fault, frames, in_gaps, scenario

KINDS = ["written", "dropped", "uncertain", "licence", "gap", "ask", "audit", "backlog"]
COUNTED = SPEED.replace("bytes = 8", "bytes = 1") + (
    'period_ms = 40, counter = "n", signals = [{name = "n", start_bit = 0, bits = 8}]'
)


@pytest.fixture(scope="module")
def true_history(kestrel, history_of, tmp_path_factory):
    folder = tmp_path_factory.mktemp("true")
    faults = scenario(
        folder,
        'kind = "crash", node = "gw-a", at_ms = 303',
        'kind = "babble", node = "battery", own_frames = true, at_ms = 100, for_ms = 250',
        duration_s=0.5,
    )
    kestrel("run", PAIR, faults, "--in-process", "--out", folder / "run")
    return history_of(folder / "run")


def first(history, after=0, **fields):
    def fits(line):
        return all(str(line.get(key)).startswith(value) for key, value in fields.items())

    return next(line for line in history if line["t"] > after and fits(line))


def reading(history, after=100_000):
    return first(history, after, ev="frame", segment="wheels", frame="181#")


def command(history, after=100_000, frame="201#"):
    return first(history, after, ev="frame", frame=frame)


def nothing(history):
    pass


def changed_reading(history):
    reading(history)["frame"] = "181#0000000000000000"


def reading_of_a_deaf_gateway(history):
    reading(history)["heard_by"].remove("gw-a")


def ignored_reading(history):
    angle = first(history, 100_000, ev="frame", frame="18FF0001#")
    history.append(angle | {"t": angle["t"] + 25_000, "frame": "18FF0001#000000000000"})


def stale_reading_of_a_babbler(history):
    submit = first(history, 200_000, ev="submit", stream="battery.charge")
    newest = first(history, ev="frame", frame="181#" + submit["data"].upper())
    older = first(history, newest["t"] - 17_000, ev="frame", segment=newest["segment"], frame="181#")
    resubmit(history, submit, older["frame"][4:].lower())


def frame_of_a_babbler_that_no_gap_counts(history):
    submit = first(history, 200_000, ev="submit", stream="battery.charge")
    frame = first(history, ev="frame", frame="181#" + submit["data"].upper())
    history.append(frame | {"t": submit["t"] - 2, "frame": "181#00000000"})


def resubmit(history, submit, data):
    old = submit["data"]
    for line in history:
        if line.get("data") == old:
            line["data"] = data


def retransmission_in_spite_of_a_counter(history):
    one = reading(history)
    reading(history, one["t"])["frame"] = one["frame"]
    resubmit(history, first(history, one["t"], ev="submit", stream="wheel.speed"), one["frame"][4:].lower())


def delivered_reading_again_at_the_takeover(history):
    history.remove(reading(history, 303_000))
    submit = first(history, ev="submit", node="gw-b", stream="wheel.speed")
    resubmit(history, submit, reading(history, 293_000)["frame"][4:].lower())


def newest_reading_dropped_at_the_takeover(history):
    angle = first(history, ev="frame", frame="18FF0001#")
    history.append(angle | {"t": 304_000, "frame": "18FF0001#000000000000", "heard_by": ["gw-b"]})


def both_pass_a_reading_on(history):
    submit = first(history, ev="submit", node="gw-b", stream="wheel.speed")
    resubmit(history, submit, reading(history, 293_000)["frame"][4:].lower())


def no_least_gap(history):
    frame = reading(history)
    first(history, frame["t"] - 1, ev="submit", stream="wheel.speed")["t"] -= 3000
    frame["t"] -= 3000


def retell(history, kind, told):
    """Gives the first report of that kind after the start another, in its low three bits."""
    report = next(
        line for line in history if line["t"] > 50_000 and line.get("report", {}).get("kind") == kind
    )
    word = int.from_bytes(bytes.fromhex(report["data"]), "little") & ~7 | KINDS.index(told)
    resubmit(history, dict(report), word.to_bytes(8, "little").hex())


def gap_untold(history):
    retell(history, "gap", "backlog")


def written_told_dropped(history):
    retell(history, "written", "dropped")


def uncertain_without_cause(history):
    retell(history, "written", "uncertain")


def last_fates_untold(history):
    last = [line for line in history if line.get("report", {}).get("kind") == "written"][-1]
    resubmit(history, dict(last), "03" + last["data"][2:])


def changed_command(history):
    command(history)["frame"] = "201#0000000000000000"


def command_twice(history):
    history.append(command(history) | {"t": command(history)["t"] + 300})


def standby_writes_too(history):
    history.append(command(history) | {"t": command(history)["t"] + 300, "sent_by": ["gw-b"], "heard_by": []})


def late_command_written(history):
    first(history, 100_000, ev="deliver", node="gw-a", stream="fc-a.torque")["late"] = True


def swapped_commands(history):
    one = command(history, frame="601#")
    other = command(history, one["t"], "601#")
    one["frame"], other["frame"] = other["frame"], one["frame"]


def unwritten_command(history):
    history.remove(command(history, 400_000, "100#"))


def no_repeat_at_the_takeover(history):
    history.remove(command(history, first(history, 303_000, ev="view")["t"]))


def old_command_again(history):
    starved = first(history, 100_000, ev="deliver", node="fc-c", stream="fc-b.switch")
    history.append(command(history, frame="100#") | {"t": 349_000, "frame": "100#" + starved["data"].upper()})


@pytest.mark.parametrize(
    "doctor, check",
    [
        (nothing, None),
        (changed_reading, "agreement/reading-not-heard"),
        (reading_of_a_deaf_gateway, "agreement/reading-not-heard"),
        (stale_reading_of_a_babbler, "agreement/reading-not-heard"),
        (frame_of_a_babbler_that_no_gap_counts, "no_silent_failure/reading-lost"),
        (retransmission_in_spite_of_a_counter, "agreement/reading-repeated"),
        (delivered_reading_again_at_the_takeover, "agreement/reading-repeated"),
        (both_pass_a_reading_on, "agreement/reading-repeated"),
        (no_least_gap, "agreement/reading-too-soon"),
        (ignored_reading, "no_silent_failure/reading-lost"),
        (newest_reading_dropped_at_the_takeover, "no_silent_failure/reading-lost"),
        (gap_untold, "no_silent_failure/reading-lost"),
        (written_told_dropped, "agreement/command-not-due"),
        (uncertain_without_cause, "no_silent_failure/command-lost"),
        (last_fates_untold, "no_silent_failure/command-untold"),
        (changed_command, "agreement/command-not-due"),
        (standby_writes_too, "agreement/command-repeated"),
        (late_command_written, "agreement/command-not-due"),
        (old_command_again, "agreement/command-repeated"),
        (command_twice, "agreement/command-repeated"),
        (swapped_commands, "order/command-order"),
        (unwritten_command, "no_silent_failure/command-lost"),
        (no_repeat_at_the_takeover, "no_silent_failure/command-lost"),
    ],
)
def test_the_checker_catches(kestrel, true_history, tmp_path, doctor, check):
    history = json.loads(json.dumps(true_history))
    doctor(history)
    history.sort(key=lambda line: line["t"])
    (tmp_path / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in history))
    result = kestrel(
        "check", "--vehicle", PAIR, "--history", tmp_path / "history.jsonl", "--json", status=int(bool(check))
    )
    promises = json.loads(result.stdout)["promises"]
    failed = {
        f"{name}/{breach['check']}" for name, promise in promises.items() for breach in promise["first"]
    }
    assert check in failed if check else not failed


DEAD = 'kind = "bus_down", segment = "wheels", at_ms = 50, for_ms = 300'
RARE = "period_ms = 900, offset_ms = 60"


def write_of(history, at_us):
    (command,) = delivered(history, "torque")
    frame = "201#" + command["data"].upper()
    return {
        "ev": "frame",
        "t": at_us,
        "segment": "wheels",
        "frame": frame,
        "sent_by": ["gw-b"],
        "heard_by": ["wheel"],
    }


def test_the_checker_catches_a_dropped_command_that_is_told_written(fly, checks_failed_by):
    history = fly(TORQUE + RARE, DEAD, duration_s=0.4)
    retell(history, "dropped", "written")
    assert checks_failed_by(history) == {"command-lost"}


def test_the_checker_catches_a_command_after_its_timeout_though_it_is_uncertain(fly, checks_failed_by):
    history = fly(TORQUE + RARE, DEAD, duration_s=0.4)
    retell(history, "dropped", "uncertain")
    assert checks_failed_by([*history, write_of(history, 150_000)], status=0) == set()
    assert checks_failed_by([*history, write_of(history, 360_000)]) == {"command-not-due"}


def test_the_checker_catches_a_command_that_is_dropped_on_a_free_segment(fly, checks_failed_by):
    history = fly(TORQUE + RARE, DEAD, duration_s=0.4)
    assert checks_failed_by([line for line in history if line["ev"] != "fault"]) == {"command-lost"}


@pytest.mark.parametrize("stream", [TORQUE, ONCE], ids=["write", "drop"])
def test_the_checker_catches_a_double_after_one_crash_though_it_is_uncertain(fly, checks_failed_by, stream):
    history = fly(stream + RARE, fault("crash", "gw-a", 63.5), duration_s=0.2)
    assert fates(history) == ["uncertain"]
    assert checks_failed_by([*history, write_of(history, 80_000), write_of(history, 81_000)]) == {
        "command-repeated"
    }


def test_the_checker_catches_a_loss_after_one_crash_though_it_is_uncertain(fly, checks_failed_by):
    history = fly(TORQUE + RARE, fault("crash", "gw-a", 63.5), duration_s=0.2)
    assert fates(history) == ["uncertain"] and len(frames(history, "201")) == 1
    assert checks_failed_by([line for line in history if line["ev"] != "frame"]) == {"command-lost"}


def test_the_checker_catches_a_loss_or_double_after_a_crash_in_mid_frame(fly, checks_failed_by):
    (written,) = frames(fly(TORQUE + RARE, duration_s=0.2), "201")
    history = fly(TORQUE + RARE, fault("crash", "gw-a", (written["t"] - 60) / 1000), duration_s=0.2)
    assert fates(history) == ["uncertain"] and any(line["ev"] == "frame_error" for line in history)
    assert checks_failed_by([line for line in history if line["ev"] != "frame"]) == {"command-lost"}
    assert checks_failed_by([*history, write_of(history, 90_000)]) == {"command-repeated"}


@pytest.mark.parametrize("at_us", [70_000, 200_000])
def test_the_checker_catches_a_dropped_command_that_a_device_kept(fly, checks_failed_by, at_us):
    history = fly(TORQUE + RARE, DEAD, duration_s=0.4)
    assert checks_failed_by([*history, write_of(history, at_us) | {"sent_by": []}]) == {"command-not-due"}


def test_the_checker_catches_a_made_up_frame_after_many_commands(fly, checks_failed_by):
    history = fly(TORQUE + "period_ms = 1", duration_s=2.5)
    last = frames(history, "201")[-1]
    made_up = last | {"t": last["t"] + 500, "frame": "201#DEADBEEFDEADBEEF"}
    assert checks_failed_by([*history, made_up]) == {"command-not-due"}


def test_the_checker_catches_a_command_that_waits_on_an_idle_segment(fly, checks_failed_by):
    history = fly(TORQUE + RARE + ", repeat = true", duration_s=0.3)
    next(line for line in history if line["ev"] == "frame")["t"] += 5000
    for line in history:
        line["t"] += 5000 if line.get("stream", "").startswith("wheels.report") else 0
    assert checks_failed_by(history) == {"command-lost"}


def test_the_checker_counts_no_write_for_an_equal_command_that_a_takeover_left_out(fly, checks_failed_by):
    pause = 'kind = "pause", node = "gw-a", at_ms = 100, for_ms = 26'
    history = fly(STEPS + "period_ms = 20, offset_ms = 1, burst = 3, repeat = true", pause, duration_s=0.6)
    written = frames(history, "201")
    assert len(written) < len(delivered(history, "torque"))
    assert checks_failed_by(history, status=0) == set()
    history.remove(next(line for line in history if line["ev"] == "frame" and line["t"] > 450_000))
    assert checks_failed_by(history) == {"command-lost"}


@pytest.mark.parametrize(
    "faults",
    [
        ['kind = "split", bus = "both", side = ["fc-c"], at_ms = 59.738'],
        [
            'kind = "babble", node = "gw-a", at_ms = 16',
            'kind = "crash", node = "gw-b", at_ms = 150, restart_after_ms = 193',
        ],
    ],
)
def test_the_checker_asks_no_gap_of_a_gateway_that_never_learns_of_its_removal(simulate, tmp_path, faults):
    summary = simulate(PAIR, scenario(tmp_path, *faults, duration_s=0.4))
    assert any(one["crossed"] + one["in_gaps"] < one["offered"] for one in summary["crossings"])


def test_readings_that_are_refused_are_not_called_silent_losses(fly, checks_failed_by):
    faults = [f'kind = "sync_fail", node = "{node}", at_ms = 100, for_ms = 3500' for node in ("fc-a", "fc-b")]
    history = fly(SPEED + "period_ms = 5", *faults, duration_s=5, judged=False)
    assert len(delivered(history, "speed")) < len(frames(history, "181"))
    assert checks_failed_by(history) == {"refused"}


@pytest.mark.parametrize("period_ms, for_ms", [(5, 1500), (5, 3500), (2, 2000), (7, 5000)])
def test_readings_that_are_refused_are_counted_once(fly, period_ms, for_ms):
    """After 1.3 s at 5 ms the reader's queue is full, and the standby has room for as long again."""
    faults = [fault("sync_fail", node, 100, for_ms=for_ms) for node in ("fc-a", "fc-b")]
    history = fly(f"{SPEED}period_ms = {period_ms}", *faults, duration_s=1.5 + for_ms / 1000, judged=False)
    assert any(line["ev"] == "refuse" for line in history)
    assert in_gaps(history) == len(frames(history, "181")) - len(delivered(history, "speed"))


@pytest.mark.parametrize("for_ms", [134, 1000])
def test_readings_after_a_babble_are_not_taken_for_its_equal_frames(fly, checks_failed_by, for_ms):
    babble = fault("babble", "wheel", 100, for_ms=for_ms) + ", own_frames = true"
    history = fly(COUNTED, babble, duration_s=4)
    # One that is really lost is still missed, although the babble had its bytes.
    last = frames(history, "181")[-30]
    history.append(last | {"t": last["t"] + 20_000, "frame": "181#%02X" % (int(last["data"], 16) ^ 128)})
    del history[-1]["data"]
    assert checks_failed_by(history) == {"reading-lost"}


def test_nor_are_they_if_the_babble_began_before_the_gateways_had_joined(fly):
    babble = fault("babble", "wheel", 100, for_ms=500) + ", own_frames = true"
    history = fly(COUNTED, babble, 'kind = "power_cycle", at_ms = 90, for_ms = 200', duration_s=3)
    assert data(delivered(history, "speed")[-50:]) == data(frames(history, "181")[-50:])


def test_the_checker_catches_a_drop_though_the_standby_could_write(fly, checks_failed_by):
    history = fly(TORQUE + RARE, DEAD, duration_s=0.4)
    next(line for line in history if line["ev"] == "fault").update(kind="link_down", node="gw-a")
    assert checks_failed_by(history) == {"command-lost"}


def test_the_checker_catches_readings_that_are_held(fly, checks_failed_by):
    history = fly(SPEED + "period_ms = 10", duration_s=0.2)
    for line in history:
        line["t"] += 20_000 if line["ev"] in ("submit", "deliver", "accept") else 0
    assert checks_failed_by(history) == {"reading-held"}


def test_the_checker_catches_a_gap_of_frames_that_were_delivered(fly, checks_failed_by):
    history = fly(f"{SPEED}period_ms = 10}}, {{{TORQUE}{RARE}", duration_s=0.2)
    licence = next(line for line in history if "report" in line)
    resubmit(history, dict(licence), (KINDS.index("gap") | 500 << 45).to_bytes(8, "little").hex())
    assert checks_failed_by(history) == {"gap-not-due"}


@pytest.mark.parametrize("copies, check", [(0, "command-lost"), (2, "command-repeated")])
def test_the_checker_catches_a_loss_or_double_in_a_history_of_0_7_0(
    kestrel, history_of, tmp_path, copies, check
):
    stored = Path(__file__).with_name("old_commands")
    history = [line for line in history_of(stored / "run") if line["t"] < 50_000]  # before any fault
    written = [line for line in history if line["ev"] == "frame" and line["frame"].startswith("201")][1]
    place = history.index(written)
    history[place : place + 1] = [written] * copies
    (tmp_path / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in history))
    files = "--vehicle", stored / "vehicle.toml", "--history", tmp_path / "history.jsonl"
    assert check in kestrel("check", *files, status=1).stdout

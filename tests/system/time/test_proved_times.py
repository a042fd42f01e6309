"""No run beats a time that `kestrel analyze` proves, and nothing else is shown as proved."""

import json
import math
import re

import pytest
from inputs import files_of
from known import known_breach
from runs import summary_of


PROOF = '[bound]\nomissions = 1\ncrashes = 1\n[proof]\nfaults = "crashes"\n'


def nodes(*others):
    computers = "".join(f'[[node]]\nname = "fc-{x}"\nrole = "computer"\n' for x in "abc")
    return computers + "".join(f'[[node]]\nname = "{name}"\n' for name in others)


def stream(name, sender, of_class, period_ms, size=8, **more):
    text = f'[[stream]]\nname = "{name}"\nsender = "{sender}"\nclass = "{of_class}"\n'
    text += f"bytes = {size}\nperiod_ms = {period_ms}\n"
    return text + "".join(f"{key} = {value}\n" for key, value in more.items())


@pytest.fixture
def analyze(kestrel, tmp_path):
    def run(text, *options, status=0):
        (tmp_path / "vehicle.toml").write_text(text)
        return json.loads(
            kestrel("analyze", tmp_path / "vehicle.toml", "--json", *options, status=status).stdout
        )

    return run


@pytest.fixture
def fly(kestrel, tmp_path):
    """Runs the vehicle that was last analysed."""

    def run(*options):
        folder = tmp_path / "run"
        kestrel("run", tmp_path / "vehicle.toml", *options, "--in-process", "--out", folder, status=None)
        return summary_of(folder)

    return run


def worst_of(proof, of_class):
    return max(one["worst_us"] for one in proof["streams"] if one["class"] == of_class)


@pytest.mark.parametrize("size, burst", [(16, 1), (8, 2), (24, 1)])
def test_a_computer_that_has_just_taken_back_its_vouch_sends_its_frames_in_time(analyze, fly, size, burst):
    text = PROOF + "[classes]\ncontrol = 5\ntelemetry = 50\n" + nodes("io")
    text += stream("command", "fc-b", "control", 5.003, size, burst=burst)
    proof = analyze(text + stream("status", "io", "telemetry", 1.3), "--proof")
    summary = fly("--duration", 20)
    assert summary["max_latency_us"]["control"] <= worst_of(proof, "control") and summary["late"] == 0


@pytest.mark.parametrize("mailboxes", [1, 2, 3, 4])
def test_plain_can_counts_the_wait_for_a_mailbox(analyze, fly, mailboxes):
    text = f"[bound]\nomissions = 0\ncrashes = 0\n[hardware]\ntx_mailboxes = {mailboxes}\n"
    text += "[classes]\nalarm = 1\nslow = 10\n" + nodes("ecu", "pump")
    text += stream("alarm", "ecu", "alarm", 10, offset_ms=1.01)
    for n in range(4):
        text += stream(f"status-{n}", "ecu" if n < 3 else "pump", "slow", 10, offset_ms=1)
    proof = analyze(text, "--protocol", "native")
    for name, took in fly("--protocol", "native", "--duration", 1)["max_latency_us"].items():
        assert took <= worst_of(proof, name)


@pytest.mark.parametrize("first", [{"offset_ms": 0}, {"offset_ms": 1}, {}], ids=["at-0", "at-1", "unknown"])
def test_a_chain_waits_for_the_first_release_of_its_answer(analyze, fly, first):
    text = PROOF + "[classes]\ncontrol = 10\n" + nodes("imu") + stream("rates", "imu", "control", 20, **first)
    text += stream("thrust", "fc-a", "control", 20, offset_ms=71)
    text += '[[chain]]\nname = "loop"\nstreams = ["rates", "thrust"]\ndeadline_ms = 100\n'
    (bound,) = analyze(text, "--proof")["chains"]
    (seen,) = fly("--duration", 0.3)["chains"]
    assert 50_000 < seen["worst_us"] == seen["worst_within_bound_us"] <= bound["worst_us"]


@pytest.mark.parametrize("hardware", ["monitor = false", "tx_mailboxes = 2"])
def test_nothing_has_a_bound_on_hardware_that_the_analysis_does_not_cover(analyze, root, hardware):
    text = (root / "vehicles/six-nodes.toml").read_text() + f"[hardware]\n{hardware}\n"
    proof = analyze(text, "--proof", status=1)
    assert not any(one["bounded"] for one in proof["streams"] + proof["chains"])
    assert {one["why_none"] for one in proof["streams"]} == {proof["reason"]}
    assert proof["removal_us"] > 20_000 and max(map(max, proof["max_omissions"])) < 0


def test_advice_on_rates_holds_however_the_periods_are_rounded(analyze):
    def vehicle(period_ms):
        text = "bitrate = 250_000\n[bound]\nomissions = 5\nwindow_ms = 40\ncrashes = 3\nremoval_ms = 80\n"
        text += '[hardware]\nreaction_us = 400\ntime_source = "pulse"\n[classes]\ncontrol = 32\n'
        text += "".join(
            f'[[node]]\nname = "n{n}"\nrole = "{"computer" if n < 9 else "io"}"\n' for n in range(10)
        )
        return text + stream("reading", "n6", "control", period_ms, offset_ms=0)

    advice = "\n".join(analyze(vehicle(3.275), "--faults", "crashes", status=1)["advice"])
    (percent,) = re.findall(r"(?m)^send all streams.* at (\d+)% of their rates$", advice)
    for scale in (1e6, 1e3, 1e2, 1e1):
        analyze(vehicle(math.ceil(3.275 * 100 / int(percent) * scale) / scale), "--faults", "crashes")


def test_advice_on_hardware_gives_a_file_that_is_accepted(analyze, root):
    text = (root / "vehicles/six-nodes.toml").read_text() + "[hardware]\n"
    advice = analyze(text + "reaction_us = 400\nreaction_spread_us = 100\n", "--proof", status=1)["advice"]
    (line,) = [line for line in advice if line.startswith("use hardware")]
    settings = {"reaction_spread_us": 100} | dict(re.findall(r"(\w+) = (\d+)", line))
    analyze(text + "".join(f"{key} = {value}\n" for key, value in settings.items()), "--proof")


@pytest.mark.parametrize("period_ms", [1, 20])
def test_loose_clocks_refuse_nothing(analyze, fly, period_ms):
    text = PROOF + "[hardware]\nclock_ppm = 10_000\n[classes]\ncontrol = 100\n" + nodes("imu", "gps")
    analyze(text + "".join(stream(name, name, "control", period_ms) for name in ("imu", "gps")), "--proof")
    assert [fly("--duration", 3, "--seed", seed)["refused"] for seed in range(1, 21)] == [0] * 20


def test_slow_disks_refuse_nothing(analyze, fly):
    text = PROOF + "[hardware]\ndisk_sync_ms = 600\n[classes]\ncontrol = 20\n" + nodes("imu")
    analyze(text + stream("rates", "imu", "control", 20), "--proof")
    assert fly("--duration", 6)["refused"] == 0


def test_nodes_that_start_in_the_middle_of_a_frame_do_not_take_the_bus_for_idle(analyze, fly, tmp_path):
    loopers = [f"spare-{n}" for n in range(20)]
    text = '[bound]\nomissions = 0\ncrashes = 1\n[proof]\nfaults = "crashes"\ncrashes = 0\n'
    text += "[classes]\ntelemetry = 74\n" + nodes(*(f"io-{n}" for n in range(4)), *loopers)
    text += "".join(stream(f"s{n}", f"io-{n % 4}", "telemetry", 200, offset_ms=100) for n in range(400))
    proof = analyze(text, "--proof")
    faults = []
    for n, node in enumerate(loopers):
        life, start = 0.72 + 0.007 * n, 90 + 0.037 * n
        loop = f"at_ms = {start + life:.3f}, every_ms = {life + 0.02:.3f}, restart_after_ms = 0.02"
        for kind, times in (
            ("crash", "at_power_on = true"),
            ("restart", f"at_ms = {start:.3f}"),
            ("crash", loop),
        ):
            faults.append(f'{{kind = "{kind}", node = "{node}", {times}}}')
    (tmp_path / "loops.toml").write_text(f"duration_s = 0.19\nfault = [{', '.join(faults)}]\n")
    summary = fly(tmp_path / "loops.toml")
    assert 50_000 < summary["max_latency_us"]["telemetry"] <= worst_of(proof, "telemetry")


def test_a_stream_that_is_added_on_a_resume_keeps_the_bound_of_its_file(analyze, fly, history_of, tmp_path):
    def vehicle(first):
        text = PROOF + "[classes]\ncontrol = 10\n" + nodes(*(f"n{n}" for n in range(20)))
        return text + "".join(
            stream(f"s{n}", f"n{n % 20}", "control", 10, offset_ms=0) for n in range(first, 35)
        )

    analyze(vehicle(1), "--proof")
    fly("--duration", 0.02)
    bounds = {one["name"]: one["worst_us"] for one in analyze(vehicle(0), "--proof")["streams"]}
    for _ in range(2):  # the second resume reads the ranks from the record
        fly("--duration", 0.3, "--resume")
    submitted, seen = {}, set()
    for line in history_of(tmp_path / "run", "--from-ms", 200):
        key = line.get("stream"), line.get("data")
        if line["ev"] == "submit":
            submitted[key] = line["t"]
        elif line["ev"] == "deliver" and key in submitted:
            assert line["t"] - submitted[key] <= bounds[line["stream"]], line
            seen.add(line["stream"])
    assert seen == set(bounds)


@pytest.mark.parametrize("earlier", ["bca", "cba"])
def test_computers_that_are_reordered_on_a_resume_keep_the_bounds_of_the_file(
    analyze, fly, tmp_path, earlier
):
    def vehicle(order):
        text = PROOF + "[classes]\nslow = 50\n"
        text += "".join(f'[[node]]\nname = "{name}"\nrole = "computer"\n' for name in order)
        return text + '[[node]]\nname = "imu"\n' + stream("status", "a", "slow", 23, 4)

    analyze(vehicle(earlier), "--proof")
    fly("--duration", 0.001)
    proof = analyze(vehicle("abc"), "--proof")
    for _ in range(2):  # the second resume reads the ranks from the record
        summary = fly("--duration", 1, "--resume")
    assert summary["violations"] == 0 and summary["max_latency_us"]["slow"] <= worst_of(proof, "slow")


def test_what_is_retired_takes_no_round_and_no_slot(analyze):
    text = PROOF + "[classes]\nattitude = 2\n" + nodes("imu")
    text += "".join(stream(f"s{n}", "imu", "attitude", 2.5, offset_ms=0) for n in range(5))
    proof = analyze(text, "--proof")
    text += "".join(f'[[node]]\nname = "gone-{n}"\nretired = true\n' for n in range(30))
    retired = analyze(text + stream("old", "gone-0", "attitude", 2.5, offset_ms=0), "--proof")
    assert [one["worst_us"] for one in retired["streams"][:5]] == [
        one["worst_us"] for one in proof["streams"]
    ]


def test_a_model_that_fails_names_the_narrower_one_that_holds(kestrel, root):
    text = kestrel("analyze", root / "vehicles/kestrel-9.toml", "--faults", "crashes", status=1).stdout
    assert re.findall(r"(?m)^(\w+) .*  ok$", text) == ["attitude", "control", "telemetry", "removal"]
    assert 'As it is, the vehicle is proved for faults "few-crashes" with k = 2 in 10 ms and f = 2.' in text
    whole = json.loads(kestrel("analyze", root / "vehicles/kestrel-9.toml", "--json", status=1).stdout)
    assert whole["proved_for"] == {"model": "few-crashes", "omissions": 2, "crashes": 2}


def test_kestrel_9_is_proved_for_the_model_that_it_declares(kestrel, root):
    text = kestrel("analyze", root / "vehicles/kestrel-9.toml", "--proof").stdout
    assert all(
        'faults "few-crashes" with k = 2 in 10 ms and f = 2' in text.splitlines()[at] for at in (0, -1)
    )


@pytest.mark.known_failure("K8: members that keep failing can fill the bus")
def test_every_class_of_kestrel_9_is_proved_however_often_members_fail(kestrel, root):
    result = kestrel("analyze", root / "vehicles/kestrel-9.toml", "--faults", "crashes", status=None)
    assert result.returncode == int("NOT PROVED" in result.stdout), result.stdout + result.stderr
    with known_breach():
        assert result.returncode == 0


@pytest.mark.known_failure("K10: stuff bits are bounded by their statistics")
def test_no_proof_rests_on_the_statistics_of_stuff_bits(analyze, root):
    proof = analyze((root / "vehicles/six-nodes.toml").read_text(), "--proof", status=None)
    with known_breach():
        assert not any("standard deviations" in line for line in proof["assumptions"])


@pytest.mark.known_failure("nothing bounds how much a returning computer must fetch")
def test_a_proof_counts_what_a_returning_computer_fetches(analyze, root):
    proof = analyze((root / "vehicles/six-nodes.toml").read_text(), "--proof")
    with known_breach():
        assert not any("is not counted" in line for line in proof["assumptions"])


def test_a_carry_takes_no_longer_than_the_analysis_counts(analyze, fly, history_of, tmp_path):
    text = "[bound]\nomissions = 0\ncrashes = 1\n[classes]\ncontrol = 14\nbulk = 2000\n"
    text += nodes(*(f"n{n}" for n in range(30)))
    text += "".join(stream(f"c{n}", f"n{n}", "control", 20) for n in range(30))
    text += "".join(stream(f"b{n}", f"n{n}", "bulk", 1000, 16) for n in range(30))
    # With those deadlines a refill may overtake any stream, and none has terms. A carry takes as long.
    bounded = text.replace("control = 14", "control = 15").replace("bulk = 2000", "bulk = 99")
    counted = analyze(bounded, status=None)["streams"][0]["terms_us"]["a carry, if the computers' logs fork"]
    standstills = []
    for n in range(20):
        cut = 'kind = "link_down", bus = "both", for_ms = 0.4'
        cuts = [
            f'{{{cut}, node = "fc-{x}", at_ms = {40 + 0.37 * n + late:.2f}}}'
            for x, late in (("a", 0), ("b", 0.45))
        ]
        (tmp_path / "cuts.toml").write_text(f"duration_s = 0.12\nfault = [{', '.join(cuts)}]\n")
        if fly(tmp_path / "cuts.toml")["group_restarts"] == 0:
            times = sorted(line["t"] for line in history_of(tmp_path / "run") if line["ev"] == "deliver")
            standstills.append(max(later - at for at, later in zip(times, times[1:])))
    assert 10_000 < max(standstills) <= counted


@pytest.mark.parametrize("away_ms", [0.4, 10, 27])
def test_a_computer_that_crashes_before_its_first_sync_has_lost_no_disk(kestrel, root, tmp_path, away_ms):
    crash = f'{{kind = "crash", node = "leader", at_ms = 1, restart_after_ms = {away_ms}}}'
    (tmp_path / "crash.toml").write_text(f"duration_s = 0.5\nfault = [{crash}]\n")
    files = root / "vehicles/kestrel-9.toml", tmp_path / "crash.toml"
    trace = kestrel("run", *files, "--in-process", "--trace", "--out", tmp_path / "run").stdout
    assert (trace.count(" refill ") > 0, trace.count(" rescue ")) == (True, 0)


def loop_vehicle(size, faults, loops, period_ms, deadline_ms, phase):
    computers = 2 * faults + 1
    text = f"[bound]\nomissions = {faults}\ncrashes = {faults}\n[classes]\nloop = {deadline_ms}\nslow = 100\n"
    for n in range(size):
        text += f'[[node]]\nname = "n{n}"\nrole = "{"computer" if n < computers else "sensor"}"\n'
    for n in range(loops):
        text += stream(f"loop-{n}", f"n{(computers + n) % size}", "loop", period_ms, **phase)
    return text + "".join(stream(f"slow-{n}", f"n{n}", "slow", 100) for n in range(size))


def test_the_manuals_table_of_what_can_be_proved_is_exact(analyze, root):
    rows = re.findall(r"(?m)^\|([\d. or]+), (\d+)\|(yes|no)\|(.*)\|$", (root / "docs/proving.md").read_text())
    assert len(rows) == 6
    for periods, deadline, offset, cells in rows:
        phase = {"offset_ms": 0} if offset == "yes" else {}
        for (size, faults), most in zip([(8, 1), (8, 2), (48, 1), (48, 2)], map(int, cells.split("|"))):
            for period in periods.split(" or "):
                for loops, status in ((most, 0), (most + 1, 1)):
                    text = loop_vehicle(size, faults, loops, period, deadline, phase)
                    analyze(text, "--faults", "crashes", status=status)


def test_a_bound_holds_beside_lost_disks_and_says_that_it_leaves_scarce_stretches_out(
    kestrel, analyze, fly, tmp_path
):
    text = kestrel("generate", "--shape", "random", "--seed", 105).stdout
    bulk = [one for one in analyze(text, status=1)["streams"] if one["class"] == "bulk"]
    swap = (
        '{{kind = "crash", node = "computer-{}", at_ms = {}, restart_after_ms = 50, disk = "empty"}}'.format
    )
    (tmp_path / "swaps.toml").write_text(f"duration_s = 2\nfault = [{swap(1, 1000)}, {swap(2, 1250)}]")
    summary = fly(tmp_path / "swaps.toml")
    assert summary["share_within_bound"] == 1
    assert all(one["bounded"] for one in bulk)
    assert 0 < summary["max_latency_within_bound_us"]["bulk"] <= max(one["worst_us"] for one in bulk)

    def left_out(text, *narrowing):
        return analyze(text, *narrowing, status=None)["faults"]["not_covered_while_scarce"]

    assert left_out(text) == ["control", "telemetry", "bulk"]
    assert left_out(text, "--crashes", 0) == left_out(text, "--faults", "crashes") == []
    assert left_out(text.replace("[bound]", '[bound]\nprotect = "telemetry"')) == ["bulk"]
    assert "not protected (bulk)" in kestrel("analyze", tmp_path / "vehicle.toml", status=None).stdout


def test_a_restarted_computers_mend_beats_no_bound(kestrel, simulate, history_of, tmp_path):
    (vehicle, scenario), name = files_of("long-mend"), "sensor-6.bulk-23"
    streams = json.loads(kestrel("analyze", vehicle, "--json", "--faults", "few-crashes").stdout)["streams"]
    simulate(vehicle, scenario)
    lines = [
        line for line in history_of(tmp_path / "run", "--node", "sensor-6") if line.get("stream") == name
    ]
    submits, deliveries = ([line["t"] for line in lines if line["ev"] == ev] for ev in ("submit", "deliver"))
    slowest = max(delivered - submitted for submitted, delivered in zip(submits, deliveries))
    assert slowest <= next(one["worst_us"] for one in streams if one["name"] == name)


@pytest.mark.parametrize("retired, size", [(3, 8), (120, 8), (120, 256), (900, 1)])
def test_retired_streams_cost_a_resumed_vehicle_no_bound_of_its_file(analyze, fly, tmp_path, retired, size):
    text = PROOF + "[classes]\ncontrol = 20\nslow = 500\nidle = 5000\n" + nodes("imu", "io")
    text += "".join(stream(f"c{n}", "imu", "control", 200, 2, offset_ms=50) for n in range(100))
    text += "".join(stream(f"s{n}", "fc-c", "slow", 400, 64, offset_ms=50) for n in range(20))
    old = "".join(stream(f"old{n}", "io", "idle", 5000, size) for n in range(retired))
    analyze(text + old, status=None)
    fly("--duration", 0.001)
    proof = analyze(text, "--omissions", 0, "--crashes", 0, "--faults", "crashes")
    summary = fly("--duration", 2, "--resume")
    for name in "control", "slow":
        assert 0 < summary["max_latency_us"][name] <= worst_of(proof, name)


@pytest.mark.parametrize("sender", ["fc-a", "fc-c", "io"])
@pytest.mark.parametrize("size", [24, 64, 256])
def test_parts_that_find_no_clean_mailbox_beat_no_bound(analyze, fly, sender, size):
    text = PROOF + "[classes]\nattitude = 2\ncontrol = 14\nslow = 200\n" + nodes("io", "camera")
    text += stream("long", sender, "control", 15.007, size) + stream("tick", sender, "attitude", 2.111)
    text += stream("own", sender, "slow", 19.3, 64) + stream("other", "camera", "slow", 31.7, 256)
    proof = analyze(text, "--omissions", 0, "--crashes", 0, "--faults", "crashes")
    for name, took in fly("--duration", 10)["max_latency_us"].items():
        assert 0 < took <= worst_of(proof, name)


@pytest.mark.parametrize("computers, reaction_us, size", [("ab", 250, 9), ("a", 20, 8)])
def test_no_search_beats_an_urgent_bound_without_a_spare_computer(
    kestrel, tmp_path, computers, reaction_us, size
):
    text = f"""bound = {{crashes = 0, omissions = 0}}
        hardware = {{reaction_us = {reaction_us}, time_source = "pulse", jitter_us = 1}}
        classes = {{urgent = 2.6, control = 10}}
        [[node]]
        name = "imu"
    """
    text += "".join(f'[[node]]\nname = "fc-{x}"\nrole = "computer"\n' for x in computers)
    text += '[[node]]\nname = "valve"\n' + stream("rate", "imu", "urgent", 2.5, size, offset_ms=0)
    (tmp_path / "vehicle.toml").write_text(text + stream("state", "imu", "control", 4.1, burst=8))
    search = "--faults", "crashes", "--class", "urgent", "--climbs", 6, "--steps", 300, "--jobs", 1
    result = kestrel("adversary", tmp_path / "vehicle.toml", *search, status=None)
    found, analysed = map(float, re.search(r"([\d.]+) us found, ([\d.]+) us", result.stdout).groups())
    assert analysed / 2 < found <= analysed


@pytest.mark.parametrize("computers", [3, 5])
def test_no_search_beats_a_removal_bound_in_the_model_all(kestrel, tmp_path, computers):
    text = f"bound = {{crashes = {computers // 2}, omissions = 0}}\nclasses = {{control = 50}}\n"
    text += "".join(f'[[node]]\nname = "fc-{n}"\nrole = "computer"\n' for n in range(computers))
    for name in "imu", "sun":
        text += f'[[node]]\nname = "{name}"\n' + stream(f"{name}.value", name, "control", 10, offset_ms=0)
    (tmp_path / "vehicle.toml").write_text(text)
    search = "--removal", "--climbs", 3, "--steps", 100, "--jobs", 1
    result = kestrel("adversary", tmp_path / "vehicle.toml", *search, status=None)
    found, analysed = map(float, re.search(r"([\d.]+) us found, ([\d.]+) us", result.stdout).groups())
    assert analysed / 2 < found <= analysed

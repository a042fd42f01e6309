"""A `send` makes a stream's sender submit a message, from a scenario, from `inject` or from pytest."""

import shutil
import subprocess
import sys
import textwrap

import pytest
from ground_vehicles import LONG, write_vehicle
from pooled_fleets import Fleet
from running import HANG_S, Running, eventually
from runs import json_lines, summary_of


@pytest.fixture
def example(root, tmp_path):
    return shutil.copytree(root / "examples/ground", tmp_path / "example")


@pytest.fixture
def fly(kestrel, environment, tmp_path):
    """fly(VEHICLE, FAULTS, OPTIONS...) gives the run's result."""

    def run(vehicle, faults, *options, out="run", status=0, command="run", seconds=0.6):
        (scenario := tmp_path / "scenario.toml").write_text(f"duration_s = {seconds}\nfault = [{faults}]")
        return kestrel(
            command, vehicle, scenario, "--out", tmp_path / out, *options, env=environment, status=status
        )

    return run


def send(stream, at_ms, payload):
    return f'{{kind = "send", stream = "{stream}", at_ms = {at_ms}, {payload}}}'


def fields(lines, *keys):
    return [tuple(line[key] for key in keys) for line in lines]


def test_the_examples_timeline_follows_a_trigger(kestrel, history_of, environment, example):
    kestrel("run", "vehicle.toml", "timeline.toml", "--out", "run", cwd=example, env=environment)
    submits = history_of(example / "run", "--event", "submit")
    first, second = (line for line in submits if line["stream"] == "radio.command")
    assert (first["t"], first["data"], second["data"]) == (120_000, "01a0", "0000")
    assert submits[submits.index(second) - 1]["t"] == second["t"] - 1
    assert submits[-1]["signals"] == {"opening": 30}


@pytest.mark.parametrize("kind", ["classic", "fd", "stock"])
def test_any_size_arrives_alike_in_every_way_of_running(kestrel, fly, history_of, tmp_path, kind):
    vehicle = write_vehicle(tmp_path, kind)
    sends = [send("long", 0, f'data = "{LONG.hex()}"'), send("ping", 5, 'data = ""')]
    sends += [send("order", 7, 'signals = {gain = -1.5, count = "18446744073709551615"}')]
    fly(vehicle, ", ".join(sends), "--in-process")
    delivered = history_of(
        tmp_path / "run", "--node", "b", "--event", "deliver", "--stream", "long,ping,order"
    )
    expected = [("long", LONG.hex()), ("order", "fdff" + 8 * "ff"), ("ping", "")]
    assert sorted(fields(delivered, "stream", "data")) == expected
    assert len(history_of(tmp_path / "run", "--event", "accept", "--stream", "long,ping,order")) == 3
    for manner in ([], ["--transport", "socket"], ["--in-process", "--eager"]):
        fly(vehicle, ", ".join(sends), *manner, out="other")
        kestrel("diff", tmp_path / "run", tmp_path / "other")


def test_it_counts_towards_the_rate_and_needs_a_running_sender(fly, history_of, tmp_path):
    faults = [send("ping", at, 'data = ""') for at in (10, 11, 110, 310, 500)]
    faults += ['{kind = "crash", node = "radio", at_ms = 100, restart_after_ms = 50}']
    faults += ['{kind = "pause", node = "radio", at_ms = 309, for_ms = 2}']
    result = fly(write_vehicle(tmp_path), ", ".join(faults))
    assert "the send at 0.110 s had no effect: radio is not running" in result.stderr
    assert summary_of(tmp_path / "run")["counters"]["faults_without_effect"] == 2
    outcomes = history_of(tmp_path / "run", "--stream", "ping", "--event", "accept,refuse")
    assert fields(outcomes, "ev", "life", "n") == [("refuse", 1, 1), ("accept", 1, 0), ("accept", 2, 0)]
    assert outcomes[0]["reason"] == "over_rate"


def test_a_program_gets_the_message_but_no_outcome_and_may_not_submit(fly, heater, tmp_path):
    vehicle = heater(
        """
        def on_view(self, view):
            assert self.node.streams == ["level"]
            self.own = self.node.submit("level", b"own.")
        def on_accept(self, stream, n, position, late):
            assert (stream, n) == ("level", self.own)
            self.node.reached("accepted")
        def on_refuse(self, stream, n, reason):
            raise AssertionError(reason)
        def on_deliver(self, message):
            self.node.reached(f"{message.stream} {message.data.decode()}")
            if message.stream == "ping":
                try:
                    self.node.submit("ping", b"")
                except ValueError as error:
                    self.node.reached(str(error))
        """
    )
    assert write_vehicle(tmp_path, radio='program = ["./heater.py"]') == vehicle
    faults = [
        send("level", 100, 'data = "73656e74"'),
        send("ping", 200, 'data = ""'),
        send("ping", 200, 'data = ""'),
    ]
    fly(vehicle, ", ".join(faults))
    assert summary_of(tmp_path / "run")["reached"] == {
        "accepted": 1,
        "level own.": 1,
        "level sent": 1,
        "ping ": 1,
        "stream ping has ground = true, so only a send submits on it": 1,
    }


@pytest.mark.parametrize(
    "keys, words",
    [
        ('stream = "pong"', 'no stream is named "pong"'),
        ('stream = "order"', "carries 10 bytes, not 0"),
        ('stream = "ping", data = "00"', "carries 0 bytes, not 1"),
        ('stream = "level", data = "0102030"', "two hex digits"),
        ('stream = "level", data = "0x010203"', "two hex digits"),
        ('stream = "order", signals = {gain = 1e9}', "signal gain holds -16384 to 16383.5"),
        ('stream = "order", signals = {gain = nan}', "signal gain holds"),
        ('stream = "order", signals = {gian = 1}', "there is no signal gian"),
        ('stream = "order", signals = {gain = "high"}', 'signal gain has no label "high"'),
        ('stream = "order", signals = {}, data = ""', "either data or signals"),
    ],
)
def test_a_wrong_send_is_refused_with_its_line(fly, tmp_path, keys, words):
    error = fly(write_vehicle(tmp_path), f'{{kind = "send", {keys}}}', status=2).stderr
    assert "scenario.toml:2: " in error and words in error


def test_injected_sends_replay_through_a_resume(kestrel, binary, history_of, tmp_path):
    vehicle, out = write_vehicle(tmp_path), tmp_path / "run"
    for part, again in enumerate(([], ["--resume"])):
        words = ["run", vehicle, "--duration", 0.3, "--stop-at", 0, "--keep", 100, "--out", out, *again]
        with Running(binary, words, out, tmp_path / "log") as run:
            eventually(run.status, "an answer")
            for count in range(5):
                kestrel("step", out, 0.03)
                kestrel("inject", out, "send", "stream=order", f"data={part}{count}{18 * '0'}")
                assert f"{part}{count}{18 * '0'}" in (out / "injections.jsonl").read_text()
            kestrel("continue", out)
            run.wait()
    assert len(history_of(out, "--stream", "order", "--event", "accept")) == 10
    kestrel("replay", out, "--out", tmp_path / "again")
    kestrel("diff", out, tmp_path / "again")


def test_fleets_and_campaigns_keep_a_scenarios_sends(fly, history_of, tmp_path):
    vehicle = write_vehicle(tmp_path)
    repeated = '{kind = "send", stream = "ping", every_ms = 100}'
    fly(vehicle, repeated, "--vehicles", 2, command="fleet", out="fleet")
    for name in ("vehicle-001", "vehicle-002"):
        assert len(history_of(tmp_path / "fleet" / name, "--stream", "ping", "--event", "accept")) == 6
    fly(vehicle, repeated, "--seeds", 4, "--jobs", 1, command="campaign", out="campaign")
    summary = summary_of(tmp_path / "campaign")
    assert summary["faults"]["send"] == 4 and "ping" in str(summary)


def test_a_pooled_fleet_takes_a_send_but_no_link(make_pool, history_of):
    pool = make_pool()
    pool.servers[0].start()
    fleet = Fleet(pool, "--vehicles", 1)
    fleet.await_roll(lambda vehicle: vehicle["time_s"] > 1)
    fleet.inject(1, "send", "stream=level", "data=deadbeef")
    refusal = pool.kestrel("link", fleet.out, "--as", "a", "--commands", 0, "--telemetry", "127.0.0.1:9")
    assert refusal.returncode == 2 and "on this machine" in refusal.stderr
    fleet.slow.unlink()
    fleet.command.wait(0)
    submits = history_of(fleet.out / "vehicle-001", "--event", "submit")
    assert [line["data"] for line in submits].count("deadbeef") == 1


def test_the_adversary_sends_on_a_ground_stream(kestrel, example, tmp_path):
    found = kestrel("adversary", example / "vehicle.toml", "--climbs", 1, "--steps", 20, "--jobs", 1).stdout
    (worst := tmp_path / "worst.toml").write_text(found)
    (vehicle := tmp_path / "plain.toml").write_text(
        (example / "vehicle.toml").read_text().replace("program =", "#")
    )
    kestrel("run", vehicle, worst, "--in-process", "--out", tmp_path / "run")
    took_us = summary_of(tmp_path / "run")["max_latency_within_bound_us"]["control"]
    assert 'kind = "send"' in found and took_us == pytest.approx(float(found.split()[2]), abs=1)


def test_a_step_can_end_at_a_delivery(kestrel, binary, history_of, tmp_path):
    out = tmp_path / "run"
    words = ["run", write_vehicle(tmp_path), "--duration", 0.3, "--stop-at", 0, "--out", out]
    with Running(binary, words, out, tmp_path / "log") as run:
        eventually(run.status, "an answer")
        assert "no stream" in kestrel("step", out, "--until", "pong", status=2).stderr
        assert kestrel("step", out, 0.01, "--until", "long", status=1).stdout == "stopped at 0.010000 s\n"
        kestrel("inject", out, "send", "stream=long", f"data={LONG.hex()}")
        *lines, stop = kestrel("step", out, "--until", "long", "--node", "c").stdout.splitlines()
        assert "the run ended first" in kestrel("step", out, "--until", "long", status=1).stdout
        run.wait()
    (line,) = history_of(out, "--stream", "long", "--node", "c", "--event", "deliver")
    assert json_lines(lines[0]) == [line] and 0 <= float(stop.split()[2]) * 1e6 - line["t"] <= 1000


def run_pytest(folder, environment):
    command = [sys.executable, "-m", "pytest", "-q", "-p", "kestrel.testing", "--basetemp", "base"]
    result = subprocess.run(
        command, cwd=folder, env=environment, capture_output=True, text=True, timeout=HANG_S
    )
    assert result.returncode == 0, result.stdout


def test_a_held_test_repeats_exactly_and_misses_no_message(kestrel, environment, example, tmp_path):
    (example / "test_more.py").write_text(
        textwrap.dedent(
            f"""
            import time, pytest
            @pytest.mark.parametrize("dawdle", [0, 0.05])
            def test_twice(start_vehicle, dawdle):
                sim = start_vehicle({str(write_vehicle(tmp_path))!r}, held=True, duration_s=0.5)
                for count in range(3):
                    sim.send("order", dict(count=2**63 + count))
                    time.sleep(dawdle)
                    sim.send("ping")
                    ping, order = sim.wait_for("ping"), sim.wait_for("order")
                    assert order["signals"]["count"] == 2**63 + count
                    assert order["t"] == ping["t"]  # so both came in one step
                    sim.step(0.03)
                levels = [sim.wait_for("level", node="radio")["t"] for _ in range(3)]
                assert [round((t - levels[0]) / 50_000) for t in levels] == [0, 1, 2]
                now = sim.step(0)
                with pytest.raises(TimeoutError, match="the last was .*level"):
                    sim.wait_for("level", lambda line: False, within_s=0.1)
                assert sim.step(0) == pytest.approx(now + 0.1)
                with pytest.raises(TimeoutError, match="before the run ended"):
                    sim.wait_for("ping", within_s=5)
                assert sim.wait().promises_held

            def test_unheld(start_vehicle):
                sim = start_vehicle("vehicle.toml", duration_s=1000, realtime=True)
                sim.send("radio.command", bytes([1, 20]))
                sim.wait_for("valve.state", lambda line: line["data"] == "14")
            """
        )
    )
    run_pytest(example, environment)
    kestrel("diff", *sorted(example.glob("base/test_twice_*0/run-1")))


def test_a_wait_gives_only_what_its_own_node_has_delivered(environment, example, tmp_path):
    vehicle = write_vehicle(tmp_path)
    float_signal = '{name = "count", start_bit = 16, bits = 64, type = "float"}'
    vehicle.write_text(
        vehicle.read_text().replace('{name = "count", start_bit = 16, bits = 64}', float_signal)
    )
    (example / "test_more.py").write_text(
        textwrap.dedent(
            f"""
            import pytest, kestrel
            def test_nodes(start_vehicle):
                sim = start_vehicle({str(vehicle)!r}, held=True, duration_s=2)
                sim.inject(kestrel.Fault("crash", node="c"))
                for first, second in (None, "radio"), ("radio", None), ("a", "b"), ("a", "c"):
                    sim.step(0.1)
                    sim.send("order", dict(count=float("inf")))
                    sim.send("ping", bytearray())
                    ping = sim.wait_for("ping", node=first)
                    if second != "c":
                        order = sim.wait_for("order", node=second)
                        assert order["node"] in (second or "ab") and abs(order["t"] - ping["t"]) < 100
                with pytest.raises(TimeoutError):
                    sim.wait_for("order", node="c", within_s=0.1)
            """
        )
    )
    run_pytest(example, environment)

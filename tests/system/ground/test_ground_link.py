"""`kestrel link` joins a run to a ground system, with CCSDS space packets over UDP."""

import contextlib
import os
import signal
import socket
import subprocess
from collections import Counter

import pytest
from ground_station import Ground, command
from ground_vehicles import LONG, write_vehicle
from running import Running, eventually, process_state
from runs import summary_of

APIDS = {"level": 0, "order": 100, "ping": 101, "long": 102}


@pytest.fixture
def ground():
    with Ground() as station:
        yield station


@pytest.fixture
def out(tmp_path):
    return tmp_path / "run"


@pytest.fixture
def start(binary, ground, out, tmp_path):
    """start(SECONDS, OPTIONS...) gives a run that is held at time 0, and its link."""
    with contextlib.ExitStack() as stack:

        def begin(seconds, *options, vehicle=None, stop_at=0, node="radio", link_options=()):
            words = ["run", vehicle or write_vehicle(tmp_path), "--duration", seconds, "--stop-at", stop_at]
            run = stack.enter_context(
                Running(binary, [*words, "--out", out, *options], out, tmp_path / "log")
            )
            eventually(lambda: (run.status() or {}).get("stopped"), "the stop")
            return run, stack.enter_context(ground.link(binary, out, *link_options, node=node))

        yield begin


def await_journal(out, sends):
    eventually(lambda: (out / "injections.jsonl").read_text().count(r"\"send\"") == sends, f"{sends} sends")


def await_taken(ground):
    """Waits until the link has passed on all that was sent before."""
    earlier = sum(one.verdict == "rejected" for one in ground.outcomes())
    ground.send(b"")
    eventually(lambda: any(one.rejected > earlier for one in ground.outcomes()), "an answer")


def results(ground):
    return {(one.apid, one.seq): (one.verdict, one.reason) for one in ground.outcomes() if one.apid != 2047}


@pytest.mark.parametrize("kind", ["classic", "fd", "stock"])
def test_packets_are_the_history_and_the_run_replays_alone(
    kestrel, history_of, start, ground, out, tmp_path, kind
):
    run, link = start(0.6, "--keep", 100, vehicle=write_vehicle(tmp_path, kind), stop_at=0.01)
    for apid, data in ((100, bytes(range(10))), (101, b""), (102, LONG)):
        ground.send(command(apid, 16383, data))
    await_journal(out, 3)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()

    delivered = history_of(out, "--node", "radio", "--event", "deliver", "--from-ms", 10.001)
    assert [(one.apid, one.t, one.pos, one.data.hex()) for one in ground.messages()] == [
        (APIDS[line["stream"]], line["t"], line["pos"], line["data"]) for line in delivered
    ]
    levels = [one.seq for one in ground.messages() if one.apid == 0]
    assert levels == list(range(len(levels))) and len(levels) > 9
    accepts = history_of(out, "--event", "accept", "--stream", "order,ping,long")
    assert sorted((one.apid, one.seq, one.verdict, one.t, one.pos) for one in ground.outcomes()) == sorted(
        (APIDS[line["stream"]], 16383, "accepted", line["t"], line["pos"]) for line in accepts
    )
    assert (
        f"3 accepted, 0 refused, 0 unknown, 0 rejected; telemetry: {len(delivered)} messages" in link.output()
    )
    assert (
        summary_of(out)["replay"].startswith("kestrel replay") and "inexact" not in summary_of(out)["replay"]
    )
    kestrel("replay", out, "--out", tmp_path / "again")
    kestrel("diff", out, tmp_path / "again")


def test_a_bad_packet_is_answered_and_counted_and_never_injected(start, ground, out):
    start(1)
    good = command(100, 7, bytes(10))
    bad = {
        b"": "bad_length",
        good[:5]: "bad_length",
        good[:6]: "bad_length",
        good[:-1]: "bad_length",
        good + b"\0": "bad_length",
        good + good: "bad_length",
        good[:5] + b"\x08" + good[6:]: "bad_length",
        command(100, 7, bytes(9)): "bad_length",
        command(101, 7, b"")[:6]: "bad_length",
        command(102, 7, bytes(256)) + bytes(60000): "bad_length",
        b"\x00" + good[1:]: "bad_header",  # telemetry
        b"\x30" + good[1:]: "bad_header",  # another version
        b"\x18" + good[1:]: "bad_header",  # a secondary header
        good[:2] + b"\x40" + good[3:]: "bad_header",  # a segment
        command(0, 7, bytes(4)): "bad_apid",  # not a stream for commands
        command(103, 7, bytes(10)): "bad_apid",
        command(2046, 7, bytes(11)): "bad_apid",
        command(2047, 7, bytes(1)): "bad_apid",
    }
    for packet in bad:
        ground.send(packet)
    outcomes = ground.await_outcomes(len(bad))
    assert [(one.verdict, one.reason, one.rejected) for one in outcomes] == [
        ("rejected", reason, number) for number, reason in enumerate(bad.values(), 1)
    ]
    assert [(one.apid, one.seq) for one in outcomes[:2]] == [(2047, 0), (100, 7)]
    ground.send(good)
    await_journal(out, 1)


@pytest.mark.parametrize(
    "fault", [["crash", "node=radio", "restart_after_ms=100"], ["power_cycle", "for_ms=100"]]
)
def test_each_command_has_one_outcome_through_a_fault(kestrel, start, ground, out, tmp_path, fault):
    run, link = start(1, stop_at=0.05)
    ground.send(command(101, 0, b""))
    await_journal(out, 1)
    kestrel("inject", out, *fault)
    ground.await_outcomes(1)
    ground.send(command(101, 1, b""))
    kestrel("step", out, 0.03)
    ground.await_outcomes(2)
    kestrel("step", out, 0.0701)
    ground.send(command(101, 2, b""))
    ground.await_outcomes(3)
    kestrel("step", out, 0.5)
    ground.send(command(101, 3, b""))
    await_journal(out, 3)
    kestrel("step", out, "--to", 1.001)
    ground.send(command(101, 4, b""))
    ground.await_outcomes(5)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    assert [(one.seq, one.verdict, one.reason) for one in ground.outcomes()] == [
        (0, "unknown", "sender_down"),
        (1, "refused", "sender_down"),
        (2, "refused", "not_member"),
        (3, "accepted", None),
        (4, "refused", "no_run"),
    ]
    kestrel("replay", out, "--out", tmp_path / "again")
    kestrel("diff", out, tmp_path / "again")


def test_a_bunch_is_spaced_to_the_rate_for_a_second_at_most(kestrel, history_of, start, ground, out):
    run, link = start(1.5)
    for count in range(60):
        ground.send(command(100, count, bytes([count]) * 10))
    ground.send(command(101, 0, b""))
    await_taken(ground)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    expected = {
        (100, count): ("accepted", None) if count <= 50 else ("refused", "over_rate") for count in range(60)
    }
    assert results(ground) == expected | {(101, 0): ("accepted", None)}
    submits = history_of(out, "--event", "submit", "--stream", "order")
    assert [line["data"][:2] for line in submits] == [f"{count:02x}" for count in range(51)]
    assert history_of(out, "--event", "submit", "--stream", "ping")[0]["t"] == 0
    assert summary_of(out)["share_judged"] == 1
    # So many are journalled all at once by a replay, which must itself replay.
    kestrel("replay", out, "--out", out.with_name("again"))
    kestrel("replay", out.with_name("again"), "--out", out.with_name("third"))
    kestrel("diff", out, out.with_name("third"))


def test_a_command_that_is_journalled_ahead_can_still_miss_its_sender(
    kestrel, history_of, start, ground, out
):
    run, link = start(0.4, stop_at=0.05)
    ground.send(command(101, 0, b""))
    await_journal(out, 1)
    kestrel("step", out, 0.01)
    # Both strike at 70 ms, the command as the stream's rate allows.
    kestrel("inject", out, "crash", "node=radio", "at_ms=10", "restart_after_ms=1")
    ground.send(command(101, 1, b""))
    await_journal(out, 2)
    kestrel("step", out, "--to", 0.3)
    ground.send(command(101, 2, b""))
    await_journal(out, 3)
    kestrel("step", out, 0.01)
    ground.send(command(101, 3, b""))
    await_journal(out, 4)
    kestrel("inject", out, "pause", "node=radio", "at_ms=9", "for_ms=2")
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    assert [results(ground)[101, count] for count in (1, 2, 3)] == [
        ("unknown", "sender_down"),
        ("accepted", None),
        ("refused", "sender_down"),
    ]
    submits = history_of(out, "--event", "submit", "--stream", "ping")
    assert [line["t"] for line in submits] == [50_000, 70_000, 300_000]
    kestrel("replay", out, "--out", out.with_name("again"))
    kestrel("diff", out, out.with_name("again"))


def test_a_killed_bus_leaves_unknowns_and_its_resume_replays(kestrel, start, ground, out, tmp_path):
    run, link = start(5, stop_at=0.1)
    ground.send(command(101, 0, b""))
    await_journal(out, 1)
    kestrel("step", out, 0.1)
    ground.send(command(101, 1, b""))
    await_journal(out, 2)
    os.kill(run.pids()["bus"], signal.SIGKILL)
    run.wait(137)
    link.wait()

    run, link = start(0.3, "--resume")
    ground.await_outcomes(2)
    assert results(ground) == {(101, 0): ("accepted", None), (101, 1): ("unknown", "link_lost")}
    ground.packets[0].clear()
    kestrel("step", out, 0.1)
    ground.send(command(101, 2, b""))
    await_journal(out, 3)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    assert results(ground) == {(101, 2): ("accepted", None)}
    kestrel("replay", out, "--out", tmp_path / "again")
    logs = [kestrel("log", folder).stdout.count('"ping"') for folder in (out, tmp_path / "again")]
    assert logs[0] == 2 and logs[1] >= 2  # the replay cannot be killed just where the run was


def test_a_stopped_link_holds_nothing_up_and_the_gap_shows(kestrel, start, ground, out, tmp_path):
    vehicle = write_vehicle(tmp_path, "fd")
    vehicle.write_text(vehicle.read_text().replace("bytes = 4\nperiod_ms = 50", "bytes = 256\nperiod_ms = 2"))
    run, link = start(12, "--in-process", vehicle=vehicle, link_options=["--stream", "level"])
    ground.send(command(101, 0, b""))
    await_journal(out, 1)
    link.process.send_signal(signal.SIGSTOP)
    eventually(lambda: process_state(link.process.pid) == "T", "the link's stop")
    kestrel("step", out, 11.9)
    link.process.send_signal(signal.SIGCONT)
    ground.await_outcomes(1)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    assert results(ground) == {(101, 0): ("accepted", None)}
    assert Counter(one.apid for one in ground.messages()).keys() == {0}
    assert f"telemetry: {summary_of(out)['accepted'] - 1} messages" in link.output()
    assert int(link.output().split()[-3]) > 1000


@pytest.fixture
def stopped_link(kestrel, start, out, tmp_path):
    """A run and its link, which has been stopped for long enough to lose thousands of messages."""
    vehicle = write_vehicle(tmp_path, "fd")
    vehicle.write_text(vehicle.read_text().replace("bytes = 4\nperiod_ms = 50", "bytes = 256\nperiod_ms = 2"))
    run, link = start(100, "--in-process", vehicle=vehicle, link_options=["--stream", "level"])
    link.process.send_signal(signal.SIGSTOP)
    eventually(lambda: process_state(link.process.pid) == "T", "the link's stop")
    kestrel("step", out, 12)
    return run, link


def test_an_interrupted_link_counts_what_it_has_lost(kestrel, stopped_link, ground, out):
    _, link = stopped_link
    link.process.send_signal(signal.SIGCONT)

    def has_caught_up():
        kestrel("step", out, 0.01)
        return any(one.t > 12_000_000 for one in ground.messages())

    eventually(has_caught_up, "new telemetry")
    link.process.terminate()
    link.wait()
    assert int(link.output().split()[-3]) > 1000


def test_a_link_that_its_run_has_given_up_says_so(stopped_link):
    run, link = stopped_link
    run.interrupt()
    link.process.send_signal(signal.SIGCONT)
    link.wait()
    assert "the rest is missing" in link.output()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a client as another user")
@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("allowed", [None, "nobody", "any"])
def test_another_user_commands_only_if_named(kestrel, start, ground, out, allowed, closes):
    run, link = start(0.2, link_options=["--allow-user", allowed] if allowed else [])
    link.process.send_signal(signal.SIGSTOP)
    client = (
        "import socket, sys; port = socket.socket(type=socket.SOCK_DGRAM);"
        f"port.sendto({command(101, 7, b'')}, ('127.0.0.1', {ground.commands}));"
        "print(flush=True); sys.stdin.read()"
    )
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with subprocess.Popen(["/usr/bin/python3", "-c", client], user="nobody", cwd="/", **pipes) as other:
        other.stdout.readline()
        if closes:
            other.communicate()
        link.process.send_signal(signal.SIGCONT)
        await_taken(ground)
    is_taken = allowed == "any" or (allowed == "nobody" and not closes)
    if is_taken:
        await_journal(out, 1)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    assert results(ground) == {(101, 7): ("accepted", None) if is_taken else ("rejected", "bad_user")}


def test_an_absent_ground_holds_nothing_up_and_misses_nothing_once_back(kestrel, binary, start, ground, out):
    run, _ = start(0.5)
    with Ground() as late:
        pass
    with late.link(binary, out, node="b") as link:
        kestrel("step", out, 0.2)
        with socket.socket(type=socket.SOCK_DGRAM) as port:
            port.settimeout(60)
            port.bind(("127.0.0.1", late.telemetry))
            kestrel("continue", out)
            run.wait()
            link.wait()
            counts = []
            port.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    counts.append(port.recv(100)[3])
    assert counts == list(range(counts[0], 10)) and len(counts) >= 6


def test_an_interrupted_link_answers_what_is_open(start, ground, out):
    _, link = start(1)
    ground.send(command(101, 5, b""))
    await_journal(out, 1)
    link.process.terminate()
    link.wait()
    ground.finish()
    assert results(ground) == {(101, 5): ("unknown", "link_lost")}


def test_it_listens_only_on_the_loopback_address(start, ground):
    _, link = start(1)
    sockets = subprocess.run(["ss", "-Huanp"], capture_output=True, text=True, check=True).stdout.splitlines()
    own = [line.split()[3] for line in sockets if f"pid={link.process.pid}," in line]
    assert f"127.0.0.1:{ground.commands}" in own and all(one.startswith("127.0.0.1:") for one in own)


def test_wrong_options_are_refused(kestrel, start, ground, out):
    start(1)

    def refusal(node="radio", commands=0, telemetry=ground.telemetry, more=()):
        words = ["--as", node, "--commands", commands, "--telemetry", f"127.0.0.1:{telemetry}", *more]
        return kestrel("link", out, *words, status=2).stderr

    assert 'no node "mast"' in refusal(node="mast")
    assert 'no stream "pong"' in refusal(more=["--stream", "pong"])
    assert 'no user "no one"' in refusal(more=["--allow-user", "no one"])
    assert "Address already in use" in refusal(commands=ground.commands)
    assert "HOST:PORT" in refusal(telemetry=70000)
    with Ground() as other:
        assert "would be sent to a port of --commands" in refusal(
            commands=other.commands, telemetry=other.commands
        )


def test_each_vehicle_of_a_fleet_has_its_own_ports(kestrel, binary, history_of, out, tmp_path):
    words = [
        "fleet",
        write_vehicle(tmp_path),
        "--vehicles",
        3,
        "--realtime",
        "--duration",
        1000,
        "--out",
        out,
    ]
    with Ground(3) as ground, Running(binary, words, out, tmp_path / "log") as fleet:
        with ground.link(binary, out) as link:
            for vehicle in range(3):
                eventually(lambda: ground.messages(vehicle), "telemetry")
                ground.send(command(100, vehicle, bytes([vehicle]) * 10), vehicle)
            assert [ground.await_outcomes(1, one)[0][1:3] for one in range(3)] == [
                (one, "accepted") for one in range(3)
            ]
            fleet.interrupt()
            link.wait()
    for vehicle in range(3):
        (line,) = history_of(out / f"vehicle-00{vehicle + 1}", "--stream", "order", "--event", "submit")
        assert line["data"] == f"0{vehicle}" * 10
    kestrel("replay", out / "vehicle-002", "--out", tmp_path / "again")
    kestrel("diff", out / "vehicle-002", tmp_path / "again")


def test_wireshark_reads_the_packets(kestrel, start, ground, out, tmp_path):
    run, link = start(0.3)
    commands = [command(102, 5, LONG), command(100, 6, bytes(10)), command(101, 7, b"")]
    for packet in commands:
        ground.send(packet)
    await_journal(out, 3)
    kestrel("continue", out)
    run.wait()
    link.wait()
    ground.finish()
    packets = ground.packets[0]
    (tmp_path / "dump").write_text("".join(f"0 {packet.hex(' ')}\n" for packet in packets))
    subprocess.run(["text2pcap", "-q", "-u", "1,10015", "dump", "link.pcap"], cwd=tmp_path, check=True)
    names = "version type secheader apid seqflag seqnum length".split()
    words = ["tshark", "-r", "link.pcap", "-d", "udp.port==10015,ccsds", "-T", "fields", "-e_ws.malformed"]
    words += [f"-eccsds.{name}" for name in names]
    seen = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, check=True).stdout.splitlines()
    counts, expected = Counter(), []
    for packet in packets:
        apid = int.from_bytes(packet[:2], "big") % 2048
        expected.append(f"\t0\t0\t1\t{apid}\t3\t{counts[apid]}\t{len(packet) - 7}")
        counts[apid] += 1
    assert seen == expected and counts.keys() == {0, 100, 101, 102, 2046}

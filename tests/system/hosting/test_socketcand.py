"""The socketcand endpoint of a realtime run, used through stock python-can and a bare socket."""

import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from contextlib import contextmanager

import can
import pytest
from known import known_breach
from running import Running, eventually

EPOCH = 1_000_000_000


class Run:
    def __init__(self, binary, folder, vehicle, *options):
        self.binary, self.folder, self.log = binary, folder / "run", folder / "stderr"
        command = [binary, "run", vehicle, *options, "--out", self.folder, "--duration", "120"]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*command, "--realtime", "--socketcand", "0"], stdout=subprocess.DEVNULL, stderr=log
            )
        while not (found := re.search(r"socketcand: listening on 127\.0\.0\.1:(\d+)", self.log.read_text())):
            assert self.process.poll() is None, self.log.read_text()
            time.sleep(0.01)
        self.port = int(found[1])

    def bus(self, channel="can0"):
        return can.Bus(interface="socketcand", host="127.0.0.1", port=self.port, channel=channel)

    def connect(self, *requests):
        client = socket.create_connection(("127.0.0.1", self.port), timeout=30)
        assert client.recv(256) == b"< hi >"
        for request in requests:
            client.sendall(request)
            assert client.recv(256) == b"< ok >"
        return client

    def raw(self):
        return self.connect(b"< open can0 >", b"< rawmode >")

    def finish(self):
        """Ends the run in good order, with its promises kept, and returns its candump log."""
        self.process.send_signal(signal.SIGINT)
        assert self.process.wait(timeout=60) == 130, self.log.read_text()
        return subprocess.check_output([self.binary, "export", self.folder], text=True)


@pytest.fixture
def start(binary, root, tmp_path):
    runs = []

    def launch(vehicle, *options):
        runs.append(Run(binary, tmp_path, root / "vehicles" / f"{vehicle}.toml", *options))
        return runs[-1]

    yield launch
    for run in runs:
        run.process.kill()
        run.process.wait()


def receive(bus, identifier, count):
    found = []
    deadline = time.monotonic() + 60
    while len(found) < count:
        assert time.monotonic() < deadline, f"only {len(found)} of {count} frames came"
        message = bus.recv(1)
        if message is not None and message.arbitration_id == identifier:
            found.append(message)
    return found


def receive_for(bus, seconds):
    """Lets that much vehicle time pass, from the next frame on."""
    end = bus.recv(30).timestamp + seconds
    while bus.recv(30).timestamp < end:
        pass


def vehicle_time(kestrel, run):
    return json.loads(kestrel("status", run.folder, "--json").stdout)["time_s"]


def read_until(client, pattern, count=1):
    text = b""
    deadline = time.monotonic() + 60
    while len(re.findall(pattern, text)) < count:
        assert time.monotonic() < deadline
        text += client.recv(65536) or pytest.fail("the connection was closed")
    return text.decode()


def numbered(number, identifier=0x7E0):
    return can.Message(arbitration_id=identifier, is_extended_id=False, data=number.to_bytes(2, "big"))


@contextmanager
def stopped(run):
    bus = json.loads((run.folder / "pids.json").read_text())["bus"]
    os.kill(bus, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(bus, signal.SIGCONT)


def test_200_handshakes_on_a_busy_bus_and_one_that_reads_its_reply_late(start):
    run = start("kestrel-9", "--in-process")
    for _ in range(200):
        run.bus().shutdown()
    with run.connect(b"< open b >") as late:
        late.sendall(b"< rawmode >")
        time.sleep(0.5)
        assert late.recv(256) == b"< ok >"
        assert late.recv(256).startswith(b" < frame ")
    run.finish()


def test_a_late_reader_gets_1000_numbered_frames_and_all_else_exactly_as_logged(start):
    run = start("kestrel-9")
    with run.bus("can1") as watcher, run.bus("can1") as sender:
        for number in range(1000):
            sender.send(numbered(number))
        time.sleep(1)
        seen = []
        while not seen or seen[-1].data != numbered(999).data or seen[-1].arbitration_id != 0x7E0:
            seen.append(watcher.recv(30))
    assert [m.data for m in seen if m.arbitration_id == 0x7E0] == [numbered(n).data for n in range(1000)]
    logged = re.findall(r"\((\S+)\) can1 (\w+)#([0-9A-F]*)(?:_\w)?\n", run.finish())
    logged = [(float(time), int(identifier, 16), data) for time, identifier, data in logged]
    watched = [(m.timestamp, m.arbitration_id, m.data.hex().upper()) for m in seen]
    first = logged.index(watched[0])
    assert len(watched) > 5000 and watched == logged[first : first + len(watched)]


def test_the_width_of_an_identifier_is_its_format_in_every_trace(start, kestrel, tmp_path):
    run = start("nodes-3", "--protocol", "native")
    with run.raw() as watcher, run.raw() as sender:
        sender.sendall(b"< send 123 1 1 >< send 00000123 1 1 >< send 123 8 1 2 3 4 5 6 7 8 >< send 124 0 >")
        text = read_until(watcher, rb"< frame 124 \S+  >")
    expected = [("123", "01"), ("00000123", "01"), ("123", "0102030405060708")]
    assert re.findall(r" < frame (0*123) \d+\.\d{6} (\w*) >", text) == expected
    assert re.findall(r" (0*123)#(\w*)", run.finish()) == expected

    pcapng, vcd = tmp_path / "run.pcapng", tmp_path / "run.vcd"
    for file in pcapng, vcd:
        kestrel("export", run.folder, "--out", file)
    assert bytes.fromhex("00000123 08000000 0102030405060708") in pcapng.read_bytes()
    shown = ["tshark", "-r", pcapng, "-Y", "can.id == 0x123", "-T", "fields", "-e", "can.flags.xtd"]
    assert subprocess.check_output(shown, text=True).split() == ["0", "1", "0"]
    decode = ["sigrok-cli", "-I", "vcd", "-i", vcd, "-P", "can:can_rx=can0", "-A", "can=id:full-id"]
    decoded = subprocess.check_output(decode, text=True)
    assert re.findall(r": (Full )?Identifier: 291 ", decoded) == ["", "Full ", ""]


@pytest.mark.parametrize("forwarded", [False, True])
def test_a_crc_error_is_traced_and_forwarded_if_asked_and_the_frame_is_sent_again(start, tmp_path, forwarded):
    scenario = tmp_path / "crc.toml"
    fault = 'kind = "flip"\nbus = "a"\nbit = 40\nseen_by = ["computer-1"]\nevery_ms = 20'
    scenario.write_text(f"duration_s = 120\n[[fault]]\n{fault}")
    run = start("nodes-3", scenario, "--protocol", "native", *(["--socketcand-errors"] if forwarded else []))
    with run.raw() as client:
        text = read_until(client, b"< frame ", 1500)
    times = [float(time) for time in re.findall(r"< frame \w+ (\S+) ", text)]
    crc_errors = re.findall(r"\((\S+)\) can0 20000088#0000000800000000", run.finish())
    while_watching = [time for time in crc_errors if times[0] < float(time) < times[-1]]
    assert while_watching
    assert all((f" < error 088 {time} >" in text) == forwarded for time in while_watching)
    assert ("error" in text) == forwarded
    pcapng = tmp_path / "run.pcapng"
    subprocess.check_call([run.binary, "export", run.folder, "--out", pcapng])
    destroyed = re.search(rb"crc error at bit \d+ of (\w+#[0-9A-F]+)", pcapng.read_bytes())[1]
    assert destroyed in subprocess.check_output([run.binary, "export", run.folder])


def test_frames_sent_while_time_stands_still_each_appear_once(start):
    run = start("nodes-3")
    with run.bus() as watcher, run.bus() as sender:
        with stopped(run):
            for number in range(10):
                sender.send(numbered(number))
            time.sleep(0.2)
        assert [m.data for m in receive(watcher, 0x7E0, 10)] == [numbered(n).data for n in range(10)]
    assert re.findall(r"can0 7E0#(\w+)", run.finish()) == [f"{n:04X}" for n in range(10)]


def test_a_remote_frame_never_becomes_a_data_frame(start):
    run = start("nodes-3")
    with run.bus() as watcher, run.bus() as sender:
        for length in range(9):
            sender.send(
                can.Message(arbitration_id=0x7E1, is_extended_id=False, is_remote_frame=True, dlc=length)
            )
        sender.send(numbered(1))
        receive(watcher, 0x7E0, 1)
    assert " 7E1#" not in run.finish()
    assert run.log.read_text().count("socketcand: refused") == 9


@pytest.mark.parametrize("count", [5, 100])
def test_a_client_that_closes_at_once_loses_no_frame_unreported(start, count):
    run = start("nodes-3")
    with run.bus() as watcher:
        with run.bus() as sender:
            assert sender.recv(30)
            receive_for(watcher, 0.3)  # while frames pile up unread at the sender
            for number in range(count):
                sender.send(numbered(number))
        receive_for(watcher, 1)
    sent = re.findall(r"can0 7E0#(\w+)", run.finish())
    assert sent == [f"{number:04X}" for number in range(len(sent))]
    assert len(sent) == count or f"closed while sending: {len(sent)} frames arrived" in run.log.read_text()


@pytest.mark.known_failure("K56: the client's own TCP discards them")
def test_a_client_that_closes_at_once_loses_no_frame(start):
    run = start("nodes-3")
    with run.bus() as watcher:
        senders = [run.bus() for _ in range(5)]
        receive_for(watcher, 0.3)  # while frames pile up unread at the senders
        with stopped(run):
            for sender in senders:
                for number in range(100):
                    sender.send(numbered(number))
                sender.shutdown()
        receive_for(watcher, 1.5)
    with known_breach():
        assert run.finish().count("can0 7E0#") == 500


def test_a_burst_on_a_nearly_full_bus_arrives_whole(start):
    run = start("same-tick")
    with run.bus() as watcher, run.connect(b"< open can0 >") as client:
        client.sendall(b"".join(b"< send 7E0 2 %x %x >" % divmod(number, 256) for number in range(300)))
        arrived = receive(watcher, 0x7E0, 300)
    run.finish()
    assert [int.from_bytes(frame.data, "big") for frame in arrived] == list(range(300))
    assert "dropped" not in run.log.read_text()


def test_a_client_that_waits_before_it_closes_gets_no_warning(start):
    run = start("nodes-3")
    with run.bus() as watcher:
        with run.bus() as sender:
            for number in range(20):
                sender.send(numbered(number))
            receive(watcher, 0x7E0, 20)
            receive_for(watcher, 0.1)
        receive_for(watcher, 0.1)
    assert run.finish().count("can0 7E0#") == 20 and "closed while" not in run.log.read_text()


@pytest.mark.parametrize(
    "fault", [["bus_down"], ["bus_down", "stuck=dominant"], ["noise", "frame_error_rate=1"]], ids=" ".join
)
def test_frames_for_buses_that_take_none_are_dropped_and_not_sent_late(start, kestrel, fault):
    run = start("nodes-3")
    with run.raw() as client:
        read_until(client, b"< frame ")
        kestrel("inject", run.folder, *fault, "bus=both")
        client.sendall(b"".join(b"< send 7E1 1 %x >" % number for number in range(50)) + b"< echo >")
        replies = read_until(client, b"< echo >")
        end = vehicle_time(kestrel, run) + 2
        eventually(lambda: vehicle_time(kestrel, run) > end, "two seconds")
        said = kestrel("inject", run.folder, "repair", "bus=both").stdout
        back = EPOCH + float(re.search(r"at (\S+) s", said)[1])
        with run.bus() as watcher:
            while watcher.recv(30).timestamp < back + 0.1:
                pass
            client.sendall(b"< send 7E0 1 0 >< echo >")
            receive(watcher, 0x7E0, 1)
        told = (replies + read_until(client, b"< echo >")).count("< error 001 ")
    # Noise may strike a bit that does not matter, and let a frame through.
    sent = re.findall(r"\((\S+)\) can0 7E1#(\w+)", run.finish())
    assert all(fault[0] == "noise" and float(time) < back - 0.01 for time, _ in sent)
    assert told + len({data for _, data in sent}) >= 50 >= told
    assert f"{told} frames were dropped" in run.log.read_text()


@pytest.mark.parametrize("dead, working", [("a", "can1"), ("b", "can0")])
def test_frames_for_a_dead_bus_go_on_the_other(start, kestrel, dead, working):
    run = start("nodes-3")
    with run.bus(working) as watcher, run.bus(dead) as sender:
        assert watcher.recv(30)
        kestrel("inject", run.folder, "bus_down", f"bus={dead}")
        for number in range(20):
            sender.send(numbered(number))
        receive(watcher, 0x7E0, 20)
    assert re.findall(r"(can.) 7E0#(\w+)", run.finish()) == [(working, f"{n:04X}") for n in range(20)]


def test_one_clients_backlog_does_not_hold_up_anothers_frame(start):
    run = start("nodes-3")
    with run.bus() as watcher, run.raw() as flooder, run.raw() as sender:
        with stopped(run):
            flooder.sendall(b"< send 7E1 0 >" * 250)
            sender.sendall(b"< send 7E0 0 >")
        receive(watcher, 0x7E0, 1)
    assert run.finish().partition("can0 7E0#")[0].count("can0 7E1#") <= 1


@pytest.mark.parametrize("end_ms", [25.5, 35.5, 45.5, 65.5, 90.5])
def test_an_empty_frame_just_after_the_last_vouches_costs_no_deadline(
    binary, kestrel, root, tmp_path, end_ms
):
    """It begins a dispute. At a run's end there is no later message to wake the computers for that."""
    out, options = tmp_path / "run", ["--realtime", "--socketcand", 0, "--stop-at", 0.012]
    words = "run", root / "vehicles/nodes-3.toml", *options, "--duration", end_ms / 1000, "--out", out
    with Running(binary, words, out, tmp_path / "log") as run:
        eventually(lambda: "stopped at" in run.output(), "the stop")
        port = int(re.search(r"127\.0\.0\.1:(\d+)", run.output())[1])
        with socket.create_connection(("127.0.0.1", port)) as client:
            client.sendall(b"< open can0 >" + b"< send 7E1 0 >" * 250)
            kestrel("continue", out)
            run.wait()
    assert kestrel("export", out).stdout.count("can0 7E1#") > 8


def test_watching_does_not_change_the_run(start, kestrel, root, tmp_path):
    run = start("nodes-3")
    with run.raw() as client:
        read_until(client, rb"< frame \w+ 10{8}(0\.[3-9]|[1-9])")
    run.finish()
    kestrel("run", root / "vehicles/nodes-3.toml", "--duration", 1, "--out", tmp_path / "alone")
    watched, alone = (
        kestrel("export", out, "--to-ms", 300).stdout for out in (run.folder, tmp_path / "alone")
    )
    assert watched == alone != ""


def test_the_protocols_frames_cannot_be_forged(start):
    run = start("nodes-3")
    with run.raw() as client:
        real = re.findall(r"< frame (\w+) ", read_until(client, b"< frame ", 50))
        identifiers = sorted(set(real)) + ["7F0", "1FFFFFFF"]
        client.sendall("".join(f"< send {i} 7 de ad be ef de ad be >" for i in identifiers).encode())
        client.sendall(b"< echo >")
        assert read_until(client, b"< echo >").count("< error 001 ") == len(identifiers)
    assert "DEADBEEF" not in run.finish()
    assert "the identifier belongs to the protocol" in run.log.read_text()


def test_a_flood_is_held_to_the_guardians_rate_and_not_echoed(start):
    run = start("nodes-3", "--protocol", "native")
    with run.bus() as watcher, run.raw() as sender:
        sender.sendall(b"< send 7E1 0 >" * 100 + b"< send 100 0 >" * 20)
        background, outranking = receive(watcher, 0x7E1, 100), receive(watcher, 0x100, 20)
        sender.sendall(b"< echo >")
        assert not re.search("frame (7E1|100) ", read_until(sender, b"< echo >"))
    assert background[-1].timestamp - background[0].timestamp >= 0.099
    assert outranking[-1].timestamp - outranking[0].timestamp >= 0.19
    run.finish()


def test_bad_requests_and_garbage_harm_neither_the_run_nor_other_clients(start):
    run = start("nodes-3", "--socketcand-empty")
    with run.connect() as lost:
        lost.sendall(b"< open eth0 >")
        assert lost.recv(256) == b"< error could not open bus >"
        assert lost.recv(256) == b""
    with run.bus() as watcher, run.bus() as sender, run.raw() as noisy, run.connect():
        noisy.sendall(random.Random(1).randbytes(200_000))
        sender.send(can.Message(arbitration_id=0x7E2, is_remote_frame=True, dlc=4))
        sender.send(can.Message(arbitration_id=0x7E2, is_fd=True, data=bytes(12)))
        sender.send(can.Message(arbitration_id=0x7E2, data=[]))
        sender.shutdown()
        assert receive(watcher, 0x7E2, 1)[0].data == b""
    assert re.findall(r"(can.) 0*7E2#", run.finish()) == ["can0", "can1"]


def test_a_port_in_use_and_bad_options_are_refused(kestrel, root, tmp_path):
    run = "run", root / "vehicles/nodes-3.toml", "--out", tmp_path / "run"
    assert "needs --realtime" in kestrel(*run, "--socketcand", 0, status=2).stderr
    assert "65535" in kestrel(*run, "--realtime", "--socketcand", 70000, status=2).stderr
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert "in use" in kestrel(*run, "--realtime", "--socketcand", port, status=2).stderr


def test_fd_frames_pass_between_clients_unless_they_are_too_long(start):
    run, data = start("lander"), bytes(range(32))
    with run.raw() as watcher, run.connect(b"< open can0 >") as sender:
        for flags, size in (0, 32), (1, 64):
            sender.sendall(f"< fdsend 7E0 {flags} {size} {bytes(size).hex(' ')} >".encode())
            assert b"could outlast" in sender.recv(256)
        sender.sendall(f"< fdsend 7E0 1 32 {data.hex(' ')} >".encode())
        heard = b""
        while not (found := re.search(rb"< fdframe 7E0 01 [\d.]+ (\w+) >", heard)):
            heard = heard[-200:] + (more := watcher.recv(1 << 16))
            assert more
    assert bytes.fromhex(found[1].decode()) == data
    assert f"7E0##1{data.hex().upper()}" in run.finish()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a client as another user")
@pytest.mark.parametrize("user, told", [(0, "< hi >"), (65534, "< error the run is another user's >")])
def test_only_the_runs_own_user_is_served(start, user, told):
    run = start("nodes-3")
    client = f"import socket; print(socket.create_connection(('127.0.0.1', {run.port})).recv(99).decode())"
    said = subprocess.check_output(["/usr/bin/python3", "-c", client], user=user, cwd="/", text=True)
    assert said.strip() == told
    run.finish()

"""Over TCP nobody without the token is obeyed or told anything, in either direction."""

import contextlib
import json
import socket
import struct
import subprocess
import threading

import pytest
from proxy import Proxy
from running import eventually
from spread import TOKEN, Spread, await_life

NEAR = "fc-a", "fc-b", "fc-c", "thruster", "camera"


@pytest.fixture
def spread(binary, environment, tmp_path):
    with Spread(binary, tmp_path, environment) as made:
        yield made


def framed(body):
    return struct.pack("<Q", len(body)) + body


def welcome(vehicle):
    setup = {"vehicle": vehicle, "protocol": "kestrel", "seed": 1, "payload": "random"}
    return framed(json.dumps({"error": "", "text": "another run", "setup": setup}).encode())


def read_to_the_end(peer):
    said = b""
    with contextlib.suppress(ConnectionError):
        while data := peer.recv(1 << 16):
            said += data
    return said


@contextlib.contextmanager
def impostor(words):
    """Says that to the first who connects. Gives its address, and a list for what it is told."""
    told = []

    def serve():
        with listener.accept()[0] as peer:
            first = peer.recv(1 << 16)
            peer.sendall(words)
            peer.shutdown(socket.SHUT_WR)
            told.append(first + read_to_the_end(peer))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=serve, daemon=True)
        thread.start()
        yield f"tcp://127.0.0.1:{listener.getsockname()[1]}", told
        thread.join(60)


@pytest.mark.parametrize(
    "command", ["node fc-a --dir rig --wait 0", "status --json", "inject crash node=imu"]
)
def test_a_listener_without_the_token_is_neither_believed_nor_told_it(kestrel, six, tmp_path, command):
    name, *words = command.split()
    with impostor(welcome(six.read_text())) as (address, told):
        refused = kestrel(name, address, *words, env={"KESTREL_TOKEN": TOKEN}, cwd=tmp_path, status=2)
    assert "token is wrong" in refused.stderr and refused.stdout == ""
    assert TOKEN.encode() not in told[0] and b"imu" not in told[0]
    assert not (tmp_path / "rig").exists()


def test_nothing_can_be_overheard_or_replayed(kestrel, spread, six, history_of, tmp_path):
    run, address = spread.bus(six)
    with Proxy(address) as proxy:
        spread.start("node", run.folder, *NEAR)
        spread.start("node", proxy.address, "imu")
        run.wait_for_view(6)
        kestrel("inject", proxy.address, "pause", "node=camera", "for_ms=1", env=spread.environment)
        launcher, _, inject = proxy.links
        for link in proxy.links:
            assert not any(word in link.said + link.heard for word in (TOKEN.encode(), b"camera"))

        with socket.create_connection(proxy.target, 60) as again:
            again.sendall(inject.said)
            read_to_the_end(again)
        with impostor(bytes(launcher.heard)) as (other, _):
            refused = kestrel("node", other, "imu", "--wait", 0, env=spread.environment, status=2)
        assert "token is wrong" in refused.stderr
        run.run_on(0.05)
        run.interrupt()
    assert [line.get("kind") for line in history_of(run.folder)].count("pause") == 1


@pytest.mark.parametrize("link", [0, 1], ids=["launcher", "node"])
@pytest.mark.parametrize("change", [lambda data: data[:-1] + bytes([data[-1] ^ 1]), lambda data: data * 2])
def test_what_is_altered_or_repeated_on_the_way_ends_the_connection(spread, six, link, change):
    run, address = spread.bus(six)
    with Proxy(address) as proxy:
        spread.start("node", run.folder, *NEAR)
        spread.start("node", proxy.address, "imu")
        run.wait_for_view(6)
        proxy.links[link].alter = change
        await_life(run, "imu", 2)
        run.interrupt()


def test_a_launcher_starts_no_node_that_it_did_not_offer(binary, six, tmp_path):
    marker = tmp_path / "ran"
    vehicle = six.read_text().replace('name = "imu"\n', f'name = "imu"\nprogram = ["touch", "{marker}"]\n', 1)
    start_imu, ping, finished = (struct.pack("<BBH444x", kind, 3, 1) for kind in (0, 4, 2))
    with socket.socket(socket.AF_UNIX) as bus:
        bus.bind(f"\0kestrel/{tmp_path.stat().st_dev}/{tmp_path.stat().st_ino}")
        bus.listen()
        command = [binary, "node", tmp_path, "camera", "--wait", "0"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as launcher, bus.accept()[
            0
        ] as peer:
            bus.close()
            peer.sendall(welcome(vehicle) + framed(ping) + framed(start_imu) + framed(finished))
            assert ping in read_to_the_end(peer)
            assert launcher.wait(60) == 2 and "lost the bus" in launcher.stderr.read()
    assert not marker.exists()


def test_a_peer_of_an_older_release_is_told_so(spread, six):
    run, address = spread.bus(six)
    with socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2])), 60) as peer:
        peer.sendall(framed(json.dumps({"kestrel": 4, "role": "launcher", "token": TOKEN}).encode()))
        peer.shutdown(socket.SHUT_WR)
        assert b"does not speak version" in read_to_the_end(peer)
    eventually(lambda: "does not speak version" in run.output(), "a word to the operator")

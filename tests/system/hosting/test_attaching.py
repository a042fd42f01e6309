"""`kestrel bus` and `kestrel node` by hand, and peers that misbehave on the bus's own sockets."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from running import Running, eventually, process_state

TOKEN = {"KESTREL_TOKEN": "correct horse"}
OTHERS = ["fc-a", "fc-b", "fc-c", "imu", "thruster"]
MESSAGES = Path(__file__).parents[3] / "src/link/messages.hpp"
LINK_VERSION = int(re.findall(r"kLinkVersion = (\d+)", MESSAGES.read_text())[0])


@pytest.fixture
def bus(binary, root, tmp_path):
    def start(*options, duration=3600):
        vehicle = root / "vehicles/six-nodes.toml"
        arguments = ["bus", vehicle, "--out", tmp_path / "run", "--duration", duration, *options]
        return Running(binary, arguments, tmp_path / "run", tmp_path / "bus.log", TOKEN)

    return start


@pytest.fixture
def nodes(binary, tmp_path):
    return lambda *arguments: Running(binary, ["node", *arguments], tmp_path, tmp_path / "node.log", TOKEN)


def socket_name(folder):
    status = folder.stat()
    return f"\0kestrel/{status.st_dev}/{status.st_ino}"


def connect(folder, sent=b""):
    peer = socket.socket(socket.AF_UNIX)
    peer.settimeout(60)
    peer.connect(socket_name(folder))
    peer.sendall(sent)
    return peer


def framed(body):
    return struct.pack("<Q", len(body)) + body


def hello(name):
    return framed(json.dumps({"kestrel": LINK_VERSION, "role": "node", "names": [name]}).encode())


def read_message(stream):
    return stream.read(struct.unpack("<Q", stream.read(8))[0])


def tcp_address(run):
    return eventually(lambda: re.search(r"listening on (\S+)\n", run.output()), "a port")[1]


def test_nodes_attached_by_hand_give_the_same_history(kestrel, bus, nodes, root, tmp_path):
    with bus("--listen", "127.0.0.1:0", duration=0.3) as run:
        far = nodes(tcp_address(run), "fc-a", "imu", "--dir", tmp_path / "far")
        with far, nodes(run.folder, "fc-b", "fc-c", "thruster", "camera") as near:
            for process in (run, far, near):
                process.wait()
    assert "were not checked" in run.output() and list(tmp_path.glob("far/disks/*/*"))
    kestrel(
        "run", root / "vehicles/six-nodes.toml", "--duration", 0.3, "--in-process", "--out", tmp_path / "one"
    )
    assert kestrel("history", run.folder).stdout == kestrel("history", tmp_path / "one").stdout


def test_remote_disks_gathered_before_a_resume_are_not_taken_for_current(kestrel, bus, nodes, tmp_path):
    for options in ([], ["--resume"]):
        with bus("--listen", "127.0.0.1:0", *options, duration=0.2) as run:
            with nodes(tcp_address(run), "--dir", tmp_path / "far") as far:
                run.wait()
                far.wait()
        assert "were not checked" in run.output()
        shutil.copytree(tmp_path / "far/disks", run.folder / "disks", dirs_exist_ok=True)
        kestrel("check", run.folder)


def test_a_node_can_come_late_go_and_come_back(bus, nodes):
    with bus("--realtime", "--wait", 1) as run, nodes(run.folder, *OTHERS):
        run.wait_for_view(5)
        for life in (1, 2):
            with nodes(run.folder, "camera"):
                assert run.wait_for_view(6)["nodes"][5]["life"] == life
                pid = run.pids()["camera"]
            run.wait_for_view(5)
            assert process_state(pid) is None
        run.interrupt()


def test_a_paced_bus_that_is_behind_does_not_outrun_nodes_that_are_coming_back(bus, nodes, tmp_path):
    began = time.monotonic()
    with bus("--realtime", "--listen", "127.0.0.1:0") as run:
        with nodes(tcp_address(run), "--dir", tmp_path / "far"):
            run.wait_for_view(6)
            os.kill(run.process.pid, signal.SIGSTOP)
            eventually(lambda: process_state(run.process.pid) == "T", "a stop")
            stopped = time.monotonic()
            pids = [pid for name, pid in run.pids().items() if name != "bus"]
        eventually(lambda: not any(map(process_state, pids)), "every node gone")
        time.sleep(2)
        lost = time.monotonic() - stopped
        os.kill(run.process.pid, signal.SIGCONT)
        run.run_on(0.5)
        # The lost time was not made up. A slow host only widens the margin.
        assert run.status()["time_s"] < time.monotonic() - began - lost + 0.1
        with nodes(tcp_address(run), "--dir", tmp_path / "far"):
            assert {node["life"] for node in run.wait_for_view(6)["nodes"]} == {2}
            run.interrupt()


def test_a_paced_bus_does_not_outrun_killed_nodes_whose_launchers_are_still_there(bus, nodes, tmp_path):
    def machines(stack):
        for names in (["fc-a", "imu"], ["fc-b", "thruster"], ["fc-c", "camera"]):
            stack.enter_context(nodes(tcp_address(run), *names, "--dir", tmp_path / names[0]))

    began = time.monotonic()
    with bus("--realtime", "--listen", "127.0.0.1:0") as run:
        with contextlib.ExitStack() as first:
            machines(first)
            run.wait_for_view(6)
            os.kill(run.process.pid, signal.SIGSTOP)
            eventually(lambda: process_state(run.process.pid) == "T", "a stop")
            for name, pid in run.pids().items():
                if name != "bus":
                    os.kill(pid, signal.SIGKILL)
            time.sleep(2)
            os.kill(run.process.pid, signal.SIGCONT)
            run.run_on(0.5)
            assert run.status()["time_s"] < time.monotonic() - began - 2 + 0.1
        with contextlib.ExitStack() as second:
            machines(second)
            assert {node["life"] for node in run.wait_for_view(6)["nodes"]} == {2}
            run.interrupt()


def test_tcp_needs_the_token(kestrel, bus, nodes):
    with bus("--realtime", "--listen", "127.0.0.1:0") as run, nodes(run.folder):
        run.wait_for_view(6)
        for token in ("", "correct", "correct horse battery"):
            refused = kestrel("status", tcp_address(run), status=2, env={"KESTREL_TOKEN": token})
            assert "token is wrong" in refused.stderr
        assert "6 of 6" in kestrel("status", tcp_address(run), env=TOKEN).stdout
        run.interrupt()


def test_malformed_and_silent_peers_do_not_disturb_a_run(bus, nodes):
    with bus("--realtime") as run, nodes(run.folder):
        run.wait_for_view(6)
        with connect(run.folder), connect(run.folder, hello("imu")[:11]):
            for sent, cause in [
                (b"GET / HTTP/1.1\r\n\r\n", "over the limit"),
                (framed(b"\xff" * 100), "malformed"),
                (hello("nobody"), "no node"),
                (hello("imu"), "attached already"),
            ]:
                with connect(run.folder, sent) as peer:
                    assert cause in json.loads(read_message(peer.makefile("rb")))["error"]
                assert cause in run.output()
            run.run_on(0.1)
            assert len(run.status()["view"]) == 6
        run.interrupt()


@pytest.mark.parametrize(
    "reply, cause",
    [(framed(b"\1" * 500), "too few bytes"), (b"\xff" * 8, "over the limit"), (b"", "stalled")],
)
def test_a_node_that_answers_badly_or_never_is_dropped(bus, nodes, reply, cause):
    with bus("--realtime", "--stall-limit", 1, "--wait", 1) as run, nodes(run.folder, *OTHERS):
        run.wait_for_view(5)
        with connect(run.folder, hello("camera")) as peer, peer.makefile("rb") as stream:
            assert json.loads(read_message(stream))["error"] == ""
            read_message(stream)
            peer.sendall(reply)
            assert stream.read() == b""
        assert re.search(f"dropped camera: .*{cause}", run.output())
        run.run_on(0.1)
        run.interrupt()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_another_user_cannot_attach(bus):
    script = (
        "import socket, sys; s = socket.socket(socket.AF_UNIX); s.connect('\\0' + sys.argv[1]); "
        "print(s.makefile('rb').read())"
    )
    with bus() as run:
        eventually((run.folder / "id").exists, "a start")
        command = [sys.executable, "-c", script, socket_name(run.folder)[1:]]
        assert b"another user" in subprocess.check_output(command, user=65534, cwd="/", timeout=60)

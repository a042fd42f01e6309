"""A ground system for tests: it builds commands, and keeps all that `kestrel link` sends it."""

import contextlib
import random
import select
import socket
import struct
import threading
from typing import NamedTuple

from running import Running, eventually

OUTCOME = 2046
VERDICTS = "accepted", "refused", "unknown", "rejected"
REASONS = dict(
    enumerate([None, "not_member", "no_quorum", "over_rate", "queue_full", "excluded", "corrupted"])
)
REASONS |= dict(enumerate("sender_down no_run link_lost bad_header bad_apid bad_length bad_user".split(), 32))


class Telemetry(NamedTuple):
    apid: int
    seq: int
    t: int
    pos: int
    data: bytes


class Outcome(NamedTuple):
    apid: int
    seq: int
    verdict: str
    reason: str | None
    late: bool
    rejected: int
    t: int
    pos: int


def command(apid, count, data):
    data = data or b"\0"
    return struct.pack(">HHH", 0x1000 | apid, 0xC000 | count, len(data) - 1) + data


def read(packet):
    first, second, length, t, pos = struct.unpack_from(">HHHQQ", packet)
    assert (first >> 11, second >> 14, length) == (1, 3, len(packet) - 7)
    return Telemetry(first & 0x7FF, second & 0x3FFF, t, pos, packet[22:])


def free_ports(count):
    """Bound sockets with consecutive ports, below those that the system gives out."""
    while True:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            ports = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(count)]
            for number, port in enumerate(ports, random.SystemRandom().randrange(12000, 32000)):
                port.bind(("127.0.0.1", number))
            stack.pop_all()
            return ports


class Ground:
    def __init__(self, vehicles=1):
        ports = free_ports(2 * vehicles)
        self.commands, self.telemetry = (ports[at].getsockname()[1] for at in (0, vehicles))
        for port in ports[:vehicles]:
            port.close()
        self.ports = ports[vehicles:]
        self.packets = [[] for _ in self.ports]
        self.listening = True
        self.listener = threading.Thread(target=self.listen)

    def __enter__(self):
        for port in self.ports:
            port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.listener.start()
        return self

    def __exit__(self, *_):
        self.finish()
        for port in self.ports:
            port.close()

    def listen(self):
        while True:
            last = not self.listening
            ready = select.select(self.ports, [], [], 0 if last else 0.02)[0]
            if last and not ready:
                return
            for port in ready:
                self.packets[self.ports.index(port)].append(port.recv(1000))

    def finish(self):
        """Takes in all that has been sent so far, and nothing later."""
        self.listening = False
        self.listener.join()

    def options(self, node="radio"):
        return "--as", node, "--commands", self.commands, "--telemetry", f"127.0.0.1:{self.telemetry}"

    def link(self, binary, folder, *options, node="radio"):
        words = ["link", folder, *self.options(node), *options]
        link = Running(binary, words, folder, folder.with_name(f"link-{self.commands}.log"))
        eventually(lambda: "linked" in link.output() or link.process.poll() is not None, "a link")
        assert "linked" in link.output(), link.output()
        return link

    def send(self, packet, vehicle=0):
        self.ports[vehicle].sendto(packet, ("127.0.0.1", self.commands + vehicle))

    def messages(self, vehicle=0):
        return [one for one in map(read, self.packets[vehicle][:]) if one.apid != OUTCOME]

    def outcomes(self, vehicle=0):
        found = []
        for one in map(read, self.packets[vehicle][:]):
            if one.apid == OUTCOME:
                apid, count, verdict, reason, late, rejected = struct.unpack(">HHBB?I", one.data)
                assert one.seq == len(found) % 16384
                found.append(
                    Outcome(apid, count, VERDICTS[verdict], REASONS[reason], late, rejected, one.t, one.pos)
                )
        return found

    def await_outcomes(self, count, vehicle=0):
        eventually(lambda: len(self.outcomes(vehicle)) >= count, f"{count} outcomes")
        return self.outcomes(vehicle)

"""A TCP proxy on loopback, for tests that overhear, alter or break a bus's connections."""

import contextlib
import socket
import struct
import threading


class Link:
    """One connection. `alter` may change what the bus says."""

    def __init__(self, peer, bus, alter=None):
        self.peer, self.bus = peer, bus
        self.said, self.heard = bytearray(), bytearray()
        self.alter = alter or (lambda data: data)
        self.passes_ends = True
        self.listening, self.holding = threading.Event(), False  # the bus, and what it has yet to hear
        self.listening.set()
        for source in peer, bus:
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pump, args=(source,), daemon=True).start()

    def pump(self, source):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if source is self.peer:
                    self.said += data
                    self.holding = not self.listening.is_set()
                    self.listening.wait()
                    self.bus.sendall(data)
                else:
                    self.heard += data
                    self.peer.sendall(self.alter(data))
        if self.passes_ends:
            self.end(self.peer, self.bus)

    def end(self, *ends):
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def end_only(self, end):
        """The other end notices nothing."""
        self.passes_ends = False
        self.end(end)

    def reset(self):
        self.passes_ends = False
        for end in self.peer, self.bus:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RD)
            end.close()


class Proxy:
    def __init__(self, address):
        self.target = "127.0.0.1", int(address.rpartition(":")[2])
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        self.links = []
        self.alterations = []  # one for each of the next connections
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with contextlib.suppress(OSError):
            while True:
                peer = self.listener.accept()[0]
                alter = self.alterations.pop(0) if self.alterations else None
                self.links.append(Link(peer, socket.create_connection(self.target), alter))

    def cut(self):
        for link in list(self.links):
            link.end(link.peer, link.bus)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.cut()

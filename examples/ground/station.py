#!/usr/bin/python3
"""A small ground program: opens the valve of each vehicle, and waits until all report that it is open.

Usage: station.py COMMAND_PORT TELEMETRY_PORT [VEHICLES]
"""

import selectors
import socket
import struct
import sys

COMMAND, STATE, OUTCOME = 100, 200, 2046  # APIDs
VERDICTS = "accepted", "refused", "unknown", "rejected"
MOVE, OPEN = 1, 160  # 80%, in steps of a half


def command(count: int, data: bytes) -> bytes:
    return struct.pack(">HHH", 0x1000 | COMMAND, 0xC000 | count, len(data) - 1) + data


def main(commands: int, telemetry: int, vehicles: int = 1) -> None:
    ports = selectors.DefaultSelector()
    for vehicle in range(vehicles):
        port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        port.bind(("127.0.0.1", telemetry + vehicle))
        ports.register(port, selectors.EVENT_READ, (vehicle, port))
    commanded = set()
    while ports.get_map():
        ready = ports.select(timeout=60)
        if not ready:
            sys.exit("no telemetry came for a minute")
        vehicle, port = ready[0][0].data
        packet = port.recv(512)
        first, _count, _length, time_us, position = struct.unpack_from(">HHHQQ", packet)
        apid, data = first & 0x7FF, packet[22:]
        said = f"vehicle {vehicle + 1} at {time_us / 1e6:.3f} s:"
        if vehicle not in commanded:
            commanded.add(vehicle)
            port.sendto(command(0, bytes([MOVE, OPEN])), ("127.0.0.1", commands + vehicle))
        elif apid == OUTCOME:
            print(said, f"the command was {VERDICTS[data[4]]}, position {position}")
            if data[4] != 0:
                commanded.remove(vehicle)  # so it is sent again
        elif apid == STATE and data[0] == OPEN:
            print(said, "the valve is open")
            ports.unregister(port)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

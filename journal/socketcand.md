# The socketcand endpoint

**The handshake.** python-can reads each reply with one `recv` and demands an exact match, so a frame that arrives
with the last `< ok >` breaks it. The client never confirms that reply, so a pause only makes this rarer. On Linux a
read stops at TCP's urgent mark, and the marked byte is skipped. A six-line experiment confirmed that, so the first
frame follows one urgent space. A test that reads the reply half a second late, with frames waiting behind it,
passes. The pause of 50 ms stays for clients behind a tunnel, which would drop the mark.

**No thread.** The sockets are polled without blocking once per millisecond of bus time, by the bus process itself.
The foreign node may send no faster than that anyway, and nothing needs a lock. While the process is stopped, the
kernel keeps what clients send.

**Forgery.** The protocols' safety assumes that no node forges frames. A guardian table lists ranges, and the
protocols scatter their 29-bit identifiers, so the gateway asks the deployment about each frame, at every length,
and the guardian only limits the rate.

**The rates.** They were chosen by estimate and then tried on Kestrel-9 in `one-bus-edge.toml`, seeds 2 and 3, 20 s
each, with a client sending 8-byte extended frames as fast as it could. Nothing was late or refused.

| foreign traffic | frames that got through | load of bus a | worst attitude delivery |
| --- | --- | --- | --- |
| none | 0 | 96% | 1.53 ms |
| lowest priority | 8,300 | 98% | 1.63 ms |
| highest priority | 1,965 | 97% | 1.60 ms |

**A client that never reads.** A script that only sends is common, so closing a connection whose backlog is full
would cut it off after a minute. It misses frames instead, and the run says so once.

**Watching changes nothing.** Clients are fed from the recorded attempts. The foreign controller would acknowledge
frames and raise error flags, so it is switched on only by the first frame that a client sends.

**Sources read.** socketcand's `doc/protocol.md` and `src/state_raw.c`, python-can's client in 4.1.0 and in a later
version that pads identifiers, and tcpdump.org's page on `LINKTYPE_CAN_SOCKETCAN`. socketcand's document shows data
bytes with spaces and an `rtr` message; its server writes one unbroken hex string and no remote frames, and that is
what python-can reads, so Kestrel follows the server.

**Remote or empty.** python-can writes `< send 7E0 0  >` for a remote frame of length 0 and for an empty data frame, so
one of the two must be mishandled. A refusal is seen at once, and a wrong frame on a bus is not, so both are refused
unless the user says which is meant. Other clients write no empty data field and are not affected.

**Closing at once.** The first guess was that the gateway dropped a closed client's queue. It did not: the frames never
left the client. Nagle's algorithm holds each until the one before is acknowledged, and closing a socket with unread data
resets it and discards them. In a small model of the two ends, 1 or 2 of 5 frames arrived. Asking for prompt
acknowledgements after every write made that 5 in 13 of 18 trials, but of 100 frames usually 15 or fewer, since Linux
gives only 16 prompt acknowledgements in a row. No server can do better, so the gateway also reports every reset that
follows data with no empty read between.

**Stale frames.** An age limit on every frame would drop the tail of a long burst, which a client may send on purpose.
The first rule expired frames only once the bus had taken none for 0.1 s. It failed under noise that hits every frame:
a flipped acknowledgement slot passes for success often enough to restart that wait, and in 21 of 32 runs frames went
out 0.8 s late. Now a bus counts as working only while most of its attempts succeed, and a frame that no node accepted is
reported. Clients take turns, or one's burst would make another's single frame seconds late.

**Timestamps** start at Unix time 10^9. `log2asc` takes a time below 1 s for "no frame yet", and no first line can
work round that. The gateway and pcapng follow the log, so that a frame has one time in every tool.

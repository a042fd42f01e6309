# Long messages

## The problem

A 32-byte record had to go as four messages with `burst = 4`. When its sender died 0.3 ms after the submit, two of the four
were in the log. Messages of up to 256 bytes had to be whole or absent, at no cost to vehicles without them.

## Ordering

| option | why not, or why |
| --- | --- |
| Order each part as a message, and give the position to the last | Not built. The half-joined message is state that outlives a round. Snapshots would need it, and the voters of the last round need not hold the first parts, so a position could be on no disk. That needs a way to abort. |
| One name for all the parts, in one round | Chosen. A voter holds every named payload, as before, so the kernel and the snapshot are unchanged. |

Parts are equal in size, with up to seven bytes of padding, so a cell's frame has one length wherever a message begins. Runs of
`six-nodes` and `kestrel-9` under their scenarios gave the same histories, byte for byte, before and after.

## What the campaign showed

Each row is 2,000 seeds from 500001, with long messages in every vehicle. Without any, 92 to 103 of those seeds failed. Other
parts of the core were changing too, so only large steps mean much.

| design | failed | missed a deadline |
| --- | --- | --- |
| One name, 29-bit frames only | 139, ten of them vehicles with too many cells | 68 |
| With `mend`, for half the deadline | 112 | 55 |
| With 11-bit frames, and `mend` for the whole deadline | 101 | 49 |
| A part counts as held whether or not it may be proposed; frames made one by one | 92 | 36 |

- A message can take tens of milliseconds to cross a busy bus. A node that joined meanwhile lacked its first parts, went to the
  log for them, and delivered urgent messages up to 48 ms late. Hence `mend`.
- I kept parts to 29 bits, so that no stale part could pass for a new one. That took 16% more of the bus, and vehicles at 65%
  no longer fitted. Parts now have the same forms, and the same limit on replays, as any slow message.
- A computer that has just started trusts no 11-bit frame. While a hole meant "not fit to propose", it never saw the last part
  as held, and never asked.
- Two mailboxes swap frames where the cells wrap. Nodes then asked for a part that was still on its way, about once a second
  on `long-messages` without faults. The sender now keeps the last part back until the others are out.

## Memory and time on a Cortex-M4

For `radio` in `vehicles/long-messages.toml`, which sends 256 bytes every 20 ms:

| design | submit, instructions | RAM |
| --- | --- | --- |
| Every part queued, and its frame made, at the submit | 135,000 | 48.7 kB |
| Three frames ahead of the bus, and ten bytes for each waiting part | 27,000 | 33.5 kB |

A round that names such a message is still longer for every node: a sensor's longest commit rose from 4,600 instructions to 16,700.

## The payload's type

| option | why not, or why |
| --- | --- |
| 256 bytes in every entry | Every queue and page grows twentyfold, and `std::bit_cast` of `data` no longer compiles in existing programs. |
| A pointer beside `data` | Four more bytes an entry on every node, long messages or not. |
| An address in place of `data` | Chosen inside the stack. Applications get their own `Entry`, whose `data` and `size` mean what they did. |
| A digest in place of `data` | Chosen in the record, so the checker compares entries as it always has. The bytes go beside them. |

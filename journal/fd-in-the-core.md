# CAN FD in the core

**Problem.** The core's digests, prints, mailboxes and comparisons each covered eight bytes. Left so, two logs that differ in a ninth byte would share a digest,
and Agreement would fail silently. Classic vehicles had to keep their histories, their speed and their flash, of which 100 bytes were spare.

## How the core holds a frame

| option | verdict |
| --- | --- |
| Pass a `FrameView` everywhere, and store 72-byte frames | Not built. Each of five places would hash or compare the payload again, at every node, and any one that was forgotten would fail silently. |
| Compile the core twice, with two frame types | Not built. It doubles the build and the tests' subjects. |
| **Fold the frame: its eight data bytes become a 64-bit hash of the identifier and payload, and the bytes go beside it** | Taken. `Node::on_event` folds, and `Transmitter::load` unfolds. The digest, the print and every comparison are unchanged, and cover every byte. |

[can-fd.md](can-fd.md) had ruled a hash out for the wire, where equality must be exact. In the core a log is known by a 64-bit digest anyway.

The fold also gives the check for nothing. The payload's first four bytes go into the fold unhashed, and the sender chooses them so that the fold's low half is the frame's *tail*, which
a classic frame has in its length code or an extra byte. At most 12 of the 2³² values fit, so that is 28 bits or more. One pass over the payload serves the check, the digest and the print.

The study had a one-byte tail in each frame and three bytes of check for each message. That saves one frame in ten on long messages, but their earlier frames would be confirmed unchecked. We check each frame.
Parts of parcels keep a one-byte code, since a parcel has its own 40-bit checksum.

## Figures

| | target | reached |
| --- | --- | --- |
| Kestrel-9 at 4 Mbit/s: messages a second; attitude; refill of a second | 13,500; 0.6 ms; 0.5 s | 14,625; 0.55; 0.40 |
| at 2 Mbit/s: messages a second; attitude | 8,500; 0.85 ms | 9,038; 0.78 |
| the lander: attitude | 1.0 ms | 0.94 |
| failing runs, of 2,000 seeds from 1100000000 | no more than classic's 30 | 33, on vehicles drawn at four fifths of the classic load |
| instructions for 3 s of Kestrel-9 in one process, by Cachegrind | 1.3 times classic's 2,062 million | 2,185 million, or 1.06 times. The lander takes 2,296 million, with fewer nodes and frames. |

## Wrong guesses

- **"A frame's data is zero past its size."** A fold fills all eight bytes, even of a seven-byte frame. A joiner kept only seven, so its digest differed. The lander never showed that, since its shortest message has
  12 bytes. A campaign did at once: 136 of 1,000 runs failed, nearly all by late rejoins.
- **"Half a bit of margin for rounding is harmless."** On 7,000 frames a second it cost the lander's proof: 204 ms for bulk, against 200. The cost model now rounds the data phase by the odds of its stuff bits,
  which are close to one in three for each ten bits. It is within a bit of the encoder's mean at every size and ratio, and the bound is 182 ms.
- **"A constant that is false removes the code."** At `-Os` the small function that read it was not inlined, and a classic sensor gained 400 bytes of FD code. Those functions are now always inlined.

## Left

A joiner's buffer is sized for the longest frames, so a sensor of the lander needs 119 kB of RAM.

Classic vehicles do pay. Ten seconds of `mission.toml` in one process went from 6,849 to 7,215 million instructions, and about half of that is in the core's path for data.
A separate copy of that path for classic frames won back only 36 million, so it was left out.

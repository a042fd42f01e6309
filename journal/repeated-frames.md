# Frames that a babbler repeats

**Problem.** A short frame has an 11-bit identifier and eight bytes that are all the application's. The prototype gave each stream two to
sixteen identifiers in turn, and remembered six bits of the last frame on each. A babbler that repeats any of its last 32 frames got bytes
delivered that nobody had submitted, in 47 of 300 runs.

Five kinds of old frame must be void: one that was taken; one that was destroyed and then sent in another form; one that was destroyed and
then refused; one that only a forked log took; and any of those from an earlier life. Receivers have seen only the first kind.

## Options

| option | cost | verdict |
| --- | --- | --- |
| Each node remembers every sender's last 32 frames, as the critique proposed. | 3 kB a node. In a snapshot, 400 frames. | Covers the first kind only. Left out of the snapshot, it fails once a majority has rejoined within half a second. |
| A 29-bit identifier on every frame, with a random first count. | 21 bits on 6,000 frames a second: 12.6% of the bus. | An old life's frame still fits one time in a few hundred. |
| 40 identifiers a stream. | None on the wire, but there is room for only 37 streams. | Kept for the busiest small streams. |
| The machine counts each sender's frames, and closes an identifier until 32 have passed. | Two counters a stream. | Saves identifiers only where a stream is a small part of its node's traffic, and most are most of it. |
| **A count of 40, from the identifier and a tail.** | Nothing at eight bytes, since length codes 8 to 15 all mean eight. One byte otherwise. | Chosen. It deleted the prints, the primers and their rules. |

A count settles the frames of one membership. For earlier ones:

| option | cost | verdict |
| --- | --- | --- |
| Counts go on across a removal. | None. | Quick removals in a row bring the count round, and a new era knows no counts. |
| A new member uses the long form for its first 32 frames. | 13% of the bus for half a second after every start. | And still only a chance. |
| Each joiner sends 32 frames of its own. | 77 ms for 48 nodes. | Too much of Recovery's 200. |
| **All joiners send the same 32 empty frames, in falling priority.** | 1.6 ms for any number of them. | Chosen. Arbitration makes the late ones catch up, and the wired AND merges them, with no state in the machine. |

A repeated request to join would get round the rinse, so a request is sealed with the digest at the last change of view.

## What went wrong

- **Merged frames need somebody to acknowledge them.** At a founding every node rinses. Computers therefore use one of three sets by seat, and
  any majority spans two. At first they always did, and three nodes rejoining at 125 kbit/s rinsed one after another for 100 ms.
- **The rinse starved the founders.** Beats passed while it waited, their votes lapsed, and the new era died. A voter's first beat now waits for its own request.
- **Rank.** Below the pages that a joiner itself asks for, the rinse came last and lost the 200 ms on slow buses. It now fills the gaps of the snapshot.
- **The guardian** remembered one frame for each rule, so two alternating vouches could take the whole bus. It now remembers 32. That held a
  healthy frame for a second, once: it had gone out of turn, and its resend happened on the same salt. A resend now takes the next salt.
- **Two salts were too few.** One long frame in 2,500 was fragile under both, and the campaign aims two flips at just such frames. The tail now gives sixteen.
- **The simulator's plain babbler reached further back than 32 frames,** by up to a whole ring of events, and so repeated a frame exactly one count-round old,
  in about 1 run of 500. The promises call that a forgery, so it now keeps to the last 32 as well. No count of finite size survives it.

## Result

The protocol's share of Kestrel-9's bus rose by about two points, half of that for the vouches' 33 bits of hash.

# The sender's veto

**Problem.** Flips that pass the CRC and a frame's own check alike at most computers were delivered: 60 of 60 aimed ones on Kestrel-9. Vouches prove
that computers read alike, and only the sender knows what was sent. We had ruled a veto out, since it cannot precede the second vouch. It can precede the third.

## Options

The hard part is which sender speaks. When a vouch differs, about 15 senders have unconfirmed frames, and none knows whether its own was misread.

| option | aimed misreadings delivered | cost | verdict |
| --- | --- | --- | --- |
| Every sender vetoes any vouch that differs (a study's first try) | not counted | One computer's misreading held attitude for 3.76 ms. | No. |
| Half of the vouch's hash is a sum that points at the sender (that study's patch) | 5 of 837 | Logs that differ in one frame collide once in 2²⁴, for 2³². Wakes double. Nothing with three computers. | No: `experiments/` keeps it. |
| The same with a sixth byte (not built) | about the same | 1 point of load, 0.03 ms of attitude, and control's proof, which has 0.13 ms to spare. | No. |
| A linear hash, whose differences show the sender (not built) | none | A wrong log that collides once collides at every vouch, where three independent collisions are needed today. | No. |
| **One shared objection, a wait, and then the vetoes** | **0 of 2,400** | No load and no hash. | Chosen. |

The objection is empty and its identifier names the disputed computer, so every sender's copy merges into one frame of 50 bits, as in CANELy's
diffusion. Only nodes with the disputed log wait. A single wrong computer therefore costs that one frame, and no veto is sent, since a sender vetoes only
once a majority has differed. If all 15 veto, a majority of the computers is misled, which is beyond the bound.

The wait ends at the first deadline, so it can break neither a promise nor a proof. The same wait serves three computers, one computer and slow
software: `Timing::objection` is how long after the majority an objection may still end. It is 0 on Kestrel-9.

The veto hashes frames and not messages, since the first part of a long message is confirmed before its last is sent. It hashes their
contents and not their bits, since one message has several forms, and a sender that was cut off may have sent two.

## The short cut

A sender must wake at a vouch that differs, which is no interrupt mask. Waking at every vouch doubled the study's turns. The bus instead gives a turn
at a vouch only to nodes that have lately heard other frames than its sender did (`sim/parted_logs.hpp`). A turn too many changes nothing, so the history
is that of `--eager`: 0 of 700 campaign seeds and 0 of 500 relentless ones differ.

## What it gains and costs, by itself

| | before | after |
| --- | --- | --- |
| campaign runs that fail, of 3,000 from 610000000 | 53 | 51 (7 cured, 5 new) |
| restarts of the group in those | 1,385 | 1,385 |
| Kestrel-9's load and bounds | | unchanged |
| each delivery with three computers | | 60 µs later |

With the other changes of that day it took a sensor to 67,060 bytes of flash and 32,960 of RAM. Sharing the streams' times, a bitmap of the identifiers
and shorter gaps in the joiner's buffer brought both back under 64,000 and 32,000.

## Wrong guesses

- **"A message that is due ends the wait."** One misreading in eight was then delivered. Wrong bytes also change the claim, so the misread message itself
  looked overdue. Now only one that may still be on time ends it.
- **A node disowns a frame when it hears an objection.** If that node sends again first, the true sender's log is shorter, and it never objects. Now the node vetoes at once.
- **A veto of a long message is good at any time.** A paused sender then restarted the group after the fact, for nothing. It must meet a frame that is not yet delivered, and its sender stops sending.
- **A stalled node has heard nothing.** The short cut then took a paused computer and a cut-off sensor for alike, and missed a turn in 1 of 48 harsh runs.

A tester (a model that wrote none of the code) then found two more.

- **A babbler has heard its own frames.** It is never told of them, so its log can differ, and 2 of about 200 runs differed from `--eager`. Every stalled node now counts as parted from all.
- **A frame that is read as another node's is rare enough to leave.** Aimed at identifiers, 13 of 126 were delivered, since that node had read it rightly and had nothing to veto. After an
  objection, a member with nothing on offer now says that it has sent no more. Of 398 aimed at the data, none was delivered.

## Left

A caught misreading restarts the group, since a log cannot be undone. docs/corruption.md lists what is still delivered. CAN FD has room for a real check.

At first a view was due at once, which cut the wait short. But a misread frame is no sign of its true sender's life, so that sender can be dismissed in the very round
that it vetoes. A view now waits for an objection and three vetoes, and the removal's bound has that term. An objection is no life-sign either: a member that
slept as if it had been heard missed its call in 5 of 40 runs with two babbling computers. It now wakes once the objection is out, and none of the 40 fails.

With these changes the stored input `dead-era` has a late rejoin on its own seed. That is chance: 5 of its 24 seeds have one, against 7 before and 3 in 0.5.0.
Of 3,000 campaign seeds from 610,000,000, 44 now fail, against 48 in 0.5.0: 18 are cured and 14 are new. None loses data or gives a wrong answer.

## Frames that are read as another stream's

A second tester (also a model) aimed 30 to 50 flips at identifiers, and had 42 of about 330 misreadings delivered with no other fault. There were three causes.

| cause | cure |
| --- | --- |
| With three computers the vouches confirm the log before the owner's veto has gone, and progress cancelled that veto. | A node that disowns a frame takes its own log for disputed. |
| A veto was sealed with the streams that its sender had used, so it fitted no log that had another stream there. | A veto that is complete is sealed with the digest alone, and hashes streams and bytes in any order. |
| A sender with frames on offer cannot say that it has sent no others: one may be on the wire, and a reader that missed its first frame would take that for a misreading. | It holds its data, and sends a complete veto after the first. |

We first looked for a way to do without the second veto. The reader could leave out frames that follow the last vouch, but a spare vouch can come between a frame and the veto.
A list of the streams on offer did not fit beside a seal that is strong enough against babblers. With the tester's aims raised from 20 of each sort to at most 400, none is now delivered.
On 2,000 fresh campaign seeds the same 30 fail, with the same 892 restarts and 3,858 exclusions.

We took that for a cure, and were wrong. A third tester aimed at four vehicles, and 41 of 703 were still delivered, each flagged `late`. It found three sorts.

- With three computers, both vouches can come before the objection. An owner that read the frame rightly has then already decided to say nothing.
- The sender's later frames of the true stream are void at the readers. They then have fewer frames than the veto counts, which looks like a missed frame.
- With 48 nodes, up to 45 bystanders veto in turn, which takes 5 ms. That probably outlasts the readers' wait.

The third guess was wrong: the readers did wait. The owner had given its log up by the time its first veto won the bus, and so never sent the complete one.

| change | of those 41, still delivered |
| --- | --- |
| A node speaks whenever it has both a hopeless log and an objection, in either order. It loads its complete veto when it gives its log up, at the latest. The veto has a bit for each stream. | 4 |
| A second sum replaces those bits, and a stale vouch no longer hides a later fork. | 0 |

The bits lost because the sender may truly have sent the other stream too. One veto for each stream would be exact, but a guardian passes two in a beat. A Bloom filter of 22 bits
would miss about one in three with eight frames. So the veto now has two sums of its frames' hashes, one of them weighted by stream, as RAID 6 has. A reader counts the void frames that follow a gap. If those
and one more make up the sender's number, it can lack frames of one stream only, and the sums must differ by that stream's ratio. The second sum cost the veto 16 bits of its seal. A stale veto
that fits by chance can only restart the group, and a node rinses its vetoes away before it rejoins.

Two of the four had a cause that nobody had guessed, and which applies to wrong bytes too. A vouch that was loaded during the misread frame still matches the sender's log. It completed a majority for
the earlier prefix, and any confirmation made the sender forget who had differed. A difference now stands until as much has been confirmed.

With the third tester's tool on fresh seeds and five vehicles, 0 of 1,595 misread identifiers are now delivered, against 18 of 450 before. Of 4,000 campaign seeds from 1300000000, the same 51 fail.

The new vetoes moved two stored inputs for the worse. `inquiries-starve-the-refill` has 27 needless `unknown`s on its own seed, where it had 5. Over 40 seeds, 32 have some, against 33 before.
A plan that is past Durability's limit, with the first computer flapping, now keeps its data on its own seed, but has a late rejoin. Both are chance: of 20 seeds, 17 lose data and 8 rejoin late, against 18 and 5 before. Of 800 relentless seeds, an earlier form of the change failed 24, against 23.

## A fourth tester

This one (a model too) drew vehicles with up to nine computers, and turned any frame into data. It had 26 of 704 delivered, with no second fault.

| cause | cure |
| --- | --- |
| With five computers or more, spare vouches outrank the vetoes, and the readers' wait ran out meanwhile. | A vouch prolongs the wait, as urgent data did. A node that disowns a frame also objects. |
| A beat or a page was read as data. Nobody with a right log had sent a message, so nobody objected. | A member objects if it has lately sent a frame of any kind. |
| A deadline ended the wait before more than f had vetoed. | A computer that vouches for another log counts among those. Vetoes now rank from the first node after the computers, so the first one is news. |

Counting the computers without changing the ranks left 23 of 2,832 fresh aims, 21 of them on `sporadic` and `loop-rates`, which put their vouches off to save the bus. The ranks cured all of those but one, and then none of 2,306 more was delivered.
We did not let the wait outlast a deadline: any node that misses a frame objects, so that would cost deadlines within the bound. Nor did we give objections f + 1 identifiers, which would count the dissenters sooner, and add 0.1 ms to attitude's worst case.
Of 10,000 campaign seeds from 1400000000, 137 fail both before and after the first two cures and the count, with 4 cured and 4 new.

At first we let every member object, and thought that it cost nothing. The adversary then had 27 of 64 climbs beside a dead bus over 2 ms: the odd computer crashed, the other 47 nodes all sent the objection, and nobody acknowledged it.
So quiet members do not object, and an objection that is not acknowledged is dropped.

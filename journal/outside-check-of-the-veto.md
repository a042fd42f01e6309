# An outside check of the veto, and three excuses too many

A tester, a model that wrote none of the product, checked [the promises](../tests/outside/promises.md) at 0302659d, and compared both checkers with their wording.

## What the checkers excused

| excuse | why it was wrong | now |
| --- | --- | --- |
| The spare capacity left out every attempt with an error. | With noise on one bus, the refill's own frames were left out although the other bus carried them. So were failed frames on a segment that was cut off, and messages that no fault destroyed. | A frame is left out only if an injected error cost the channel that frame. |
| Any frame that most computers misread past the CRC excused a restart. | Most such frames fail the count or a hash, and are void. | The simulator tries those checks before it records `garbled`. |
| The outside checker let any message past the retention time be missing. | A limit drops only a disk's oldest entries. One run lost three messages from the middle of its log, and passed. | Only what lies before some disk's first entry can have expired. |

There were three ways to learn whether a misread frame passes. Asking the nodes would let the product excuse itself. Following the log in
the simulator is exact, but costs time for every frame. Trying the frame against its stream's last count costs one stored frame for each stream, and was chosen.
It cannot try a hash over more than one frame, and calls that failed, so it errs towards a false alarm.

The stricter checker changed no verdict in the 414 corpus, harsh and refill tests that were run with it.

## The runs

| runs | judged by | result |
| --- | --- | --- |
| 673 drawn vehicles on real processes, with C++ programs: 436 real kills, 484 stops, 5.0 million accepts, 18,094 replays | A separate checker, from the histories, logs and the programs' diaries | No loss or wrong answer. Five vehicles were refused as past a limit. Kestrel's own checker found missed deadlines in 43, slow rejoins in 29 and needless restarts in 3, which were not traced. In 24 a fetch was unfinished at the end. |
| 72 scripted, on Kestrel-9 and `six-nodes`, some with a Python program: 1.2 million messages | Both checkers | No loss or wrong answer. One rejoin was slow while computers kept restarting. One removal was 0.16 ms late, and is now `babble-beside-two-failed-computers`. One run did not resume, since the script had removed a stream of a chain; that is mended. |
| 30 paced, with C programs, live injections, resumes and replays | The programs, and comparisons of logs | Nothing. |
| 45 that cut the power and lose disks once the computers report nothing to refill | The log | Nothing. |
| 779 aimed at babbles, rinses and dismissals | Kestrel's checker, and a quarter by the separate one | No loss or wrong answer. 13 slow removals, 4 runs with missed deadlines and 2 needless restarts. Three runs were shrunk into the corpus, but not traced. |
| 1,955 aimed misreadings | Submitted against delivered bytes, and Kestrel's checker | See below. |

Reading the quiet syncs found no way to count an entry before its real sync has returned.

## The veto

No wrong bytes were delivered in 1,645 misreadings of a data field or a control frame. But of 310 that turned a frame into the next frame of
another stream, 48 delivered a message that was not submitted yet, or was refused: 6 of 139 on Kestrel-9, and 42 of 171 on `six-nodes`. Each took 30 to 60 aimed flips, since it copied a
whole later frame. The first 42 were sorted by who owns the stream that was read:

| owner | runs | cause |
| --- | --- | --- |
| The same sender | 6 | Its veto is sealed with the streams that it really used, so it fits no reader's log. |
| Another node, which misread the frame too | 18 | In the two that were traced, its veto never reached the wire. The likely cause is that with three computers the vouches confirm the log before the objection is heard, and that cancels the veto. |
| Another node, which read the frame rightly | 18 | The manual allows this only while that node has a message waiting. Whether each had one was not checked. |

The first two kinds are new, and are expected failures in `test_misread_identifiers.py`.

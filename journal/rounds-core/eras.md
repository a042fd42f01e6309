# What a change of era costs, and when one is needed

**Problem.** A new era ended every open message as `unknown`. Its positions passed 2⁵³ after seven restarts with a blank
disk. While one could not be founded, members kept a view with failed nodes in it for 50 ms or more. Of 40 campaign seeds
with a late removal, eight were of that kind.

## Can members stay across an era?

No. An era is needed only when no majority can vote. The computers that are gone or have restarted were then a majority,
and may have decided rounds that no survivor saw, and that some node delivered. A member that stayed would skip those.
So the aim is to found an era only when it is needed, and to tell the members at once.

| rule | why |
| --- | --- |
| Computers *resign* when a quorum is there but no majority of voters. Members leave on that word. | It used to take a call, which needs working disks. |
| A hello counts only if it came after the last commit. | A 25 ms old one once made up a quorum in the middle of an ordinary election. |
| A promise shows a voter. A voter answers a stalled voter's hello at once. | Promises outrank hellos, and a voter that is a round ahead did not think itself stalled. |
| The wait for unheard voters starts when its own hello has gone, and again after a burst. | Otherwise a burst passes for their absence. |

**Tried and dropped.** Saying hello after three failed elections, without waiting out the longest lull. It saves up to
3 ms, but with flickering links 8 runs of 8 missed the rejoin time, against 4 without it.

## Failing disks

With three computers, {a, b} and {b, c} share only b. If b records nothing and restarts between the two, the second pair
cannot know which positions the first has used. Reserving numbers ahead does not help, since either pair may come first.
So there a failing disk is no part of a founding while a computer is missing.

A later quorum needs only one disk that holds the number or knows itself blank. So the missing and the failing must together be
a minority. That took the place of two rules, a majority of working disks or else every computer, and lets four computers restart on two disks.
The explorer finds nothing in 35.5 million states with four computers, two failing disks and two restarts. With three, it finds a counterexample if one disk more may fail.

With more than 2f+2 computers, f+1 disks would do within the stated limits, but a later restart with f+1 computers missing could then reuse positions. We kept half.

## Outcomes

| option | |
| --- | --- |
| Each sender asks each computer about the old era. | On paper 1,200 frames on Kestrel-9, over a second at the lowest priority. It remains for a sender that misses the announcements. |
| **Each computer announces where its log of the old era ends.** | Ten frames. Saying it at every sync took a quarter of a 125 kbit/s bus, so it is said twice. |

A message that the log lacks stays `unknown`: a round may have been delivered that reached no disk.

While most disks fail, a sender's room for open messages runs out after about 100 ms.

| option | |
| --- | --- |
| Refuse new messages. | Attitude control stops because of a disk. |
| End the oldest as `unknown`. | Built first. A sender learns some 9 ms late that the disks work again, so 6 of 3,000 seeds had an `unknown` that the interface forbids. Giving up one orphan also shifted its siblings onto wrong positions. |
| **Keep only a count, and find the positions in the log later.** | No outcome is lost. It needs consecutive serials, and costs a search afterwards. |

**Wrong guess.** We took the campaign's three `unknown` seeds for changes of era. None was. In two, a message submitted
without a sound clock bore a date below its stream's last, so nobody believed it. In the third, a sender had discarded its
own payload with the rest of a garbled batch.

## Positions

Fifty-three bits must cover both the number of eras and the length of one.

| option | eras | one lasts, at 6,000 a second |
| --- | --- | --- |
| 2⁴⁰ positions each, as before | 8,192 numbers, or 6 restarts in doubt | 5.8 years, and then overlaps the next |
| 2³⁶ each | 131,072 numbers | 132 days, and then the group must restart |
| **2³⁰ each, and a long era spends further numbers** | 8 million numbers, or 6,500 restarts in doubt | without limit |

A mark in the disk's record tells the new numbers from those of 0.1.0, which are multiplied by 2¹⁰.

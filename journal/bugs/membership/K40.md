# K40

**Found by** campaigns.

**How it showed.** A failed node stayed in the view for 0.5 to 4 ms too long, mostly after a carry.

**Causes and fixes.** Of 44 shrunk runs, 15 are cured.

- Only two beats were made up after a standstill, and a carry can take six. After a carry all are. A node may then owe two life-signs within its guardian's
  gap, so for those beats they hold a byte that differs.
- A computer that was no member carried the log, and then had to let it go, since it had delivered none of it. The era ended. It now leaves the carry to others.

**Cost.** Every quiet node sends a life-sign just after a carry. Of 7,000 campaign seeds, 113 miss a deadline where 111 did, and 38 a removal where 47 did.

**What failed.** Counting a vouch as in vain from when the beat was due cured none of the rest.

**Left.** A node fails, and over 13 ms later the quorum is lost and returns without votes. The members then need 5 ms to give the era up, which they no longer
have. At 125 kbit/s those 5,500 bit times are 44 ms, so with the default `removal_ms` any such failure is late: `test_short_beats.py` has the expected failure. And a node that fails between its request and an era's first view is counted from that view.

**Tests.** `test_the_beats_that_a_carry_held_up_are_made_up` and `test_a_leaver_leaves_the_carry_to_a_member`.

## A second attempt

All 49 of 20,000 runs from seed 81000000 were shrunk. 23 of the seeds still fail, although other changes to the frames moved some. On 8,000 fresh seeds 12 fail where 15 did, and on 4,000 without guardians 21 where 30 did.

| cause | fix | test, or its input in `tests/corpus` |
| --- | --- | --- |
| A paused node's controller sent a bulk frame up to 9 ms later, which counted as life. One fault is enough. | The slowest data is no sign of life, if its sender is heard anyway. The analysis no longer counts on it. | `Machine.PatientDataDoesNotPutOff…` |
| A restarted computer brought the quorum back, and the members waited 3 ms more for the silent ones. | They do not, if the channel has had no fault lately. | `quorum-without-votes` |
| Each computer in turn asked a dead sender five times. | The questions of all count. | `questions-in-vain` |
| Computers probed a fork that could win wherever it began. | They stop. | `probes-in-vain` |
| A sensor that had tired of a standstill listed its frames two at a time, for 20 ms. | It sums them up, if the questioner has vouched for its log. | `test_a_sensor_that_tired…` |
| A joiner that had said goodbye repeated a void request, which held the first view up. | It waits for the beat. | `void-joins` |

**What failed.** Ending the era at once also after errors restarted the group beside a computer that was error-passive, and spoke seldom.

**Left.** A node that is heard only by its slowest data; giving it a slot would cost Kestrel-9 1% of the bus. A second computer that restarts within a stall of the deadline. A leaver must give its outcomes before it
reports `excluded`, and cannot see a sensor fail while there is no group. In `slow-restart` a computer that cannot send on one bus is not heard at all, which is the gates' choice ([K38](K38.md)).

## A third look

43 of 20,000 runs from seed 93000000 remove a node late. All were shrunk, and seven traced. Nothing was changed.

| seed | cause | why it stays |
| --- | --- | --- |
| 93003727, 93008433 | A voter fails 12 to 15 ms after the node, while another computer is still rejoining and has no vote. | The members have 5 to 8 ms left, and until a stall has passed they see what they would of dead buses. |
| 93016509, 93009311 | The era ends while a node is leaving, and the next waits 50 ms for a missing computer. | The leaver holds its view until it has its outcomes. Giving them up would be a needless `unknown`. |
| 93004877 | The node paused in a jam, and no guardian emptied its mailboxes. What they held passed for life after the jam. | Making up every beat would remove the correct nodes that still rest. |
| 93001154 | Both buses return, one into a burst that rests stretch to 20 ms. | The gates trust the other only once a frame has passed. |

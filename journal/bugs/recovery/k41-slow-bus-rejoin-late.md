# k41-slow-bus-rejoin-late

**Found by** a recorded run under load (a model that did not write the code).

**How it showed.** At 125 kbit/s with the bus 86% full, a restarted computer took up to 263 ms to rejoin, and with this release 282.

**Cause.** The 200 ms are 25,000 bit times there, of which 14% are free. A plea and a snapshot wait for an idle bus, and the snapshot, the clock's
readings and the rinse need most of what is free.

**Fixed in part.** Traces showed a second cause. A snapshot that more urgent frames held up for 24 ms was given up, and a second one then held up the rinse.
A part that has had no chance of the bus is no longer overdue. The slowest of those ten rejoins takes 203 ms, and two are late. Of 3,000 campaign seeds one is cured, and none is new.
Test: `test_a_snapshot_that_is_only_held_up_is_not_sent_twice`.

**What is left.** The rinse could use the gaps between a snapshot's parts, as it did in 0.4.0. But until the snapshot is whole only 16 bits show that the group has
this node's plan (K14). Ranking them above more data would spend that data's deadlines, and the analysis would have to count it.

**Test.** `test_a_computer_rejoins_a_full_slow_bus_in_time`.

## A second attempt

Of 20,000 campaign runs from seed 93000000, 61 rejoined late. All were shrunk, and 24 of those inputs are cured. On 8,000 whole runs, 19 fail where 25 did.

| cause | fix |
| --- | --- |
| After an outage the backlog held a snapshot up until the sensors had no room for what had passed. The next one waited 145 ms. | None waits for 200 ms after a standstill. No deadline is owed then. |
| At a restart the computers rinsed in three groups, 13 ms each at 125 kbit/s. | Below 500 kbit/s only the founder keeps apart, until there is an error. |
| The first view waited 9 ms for further joiners, although every node had asked. | It does not, below 500 kbit/s. |
| A plea from before the founding got a snapshot that nobody needed. | A founding answers it. |

A power cycle at 125 kbit/s is 23 ms shorter. Faster buses have time enough, and are left as they are.

**Left, by cause.** About 15: a slow bus that is over 90% full. In seed 93005321 one member's 518 streams make a snapshot of 65 frames, which takes 145 ms. About 10: noise that takes half of all frames, and with it
all the time below the data. Three: [a blank, a missing and a failing disk](old-blank-and-missing-hide-a-skipped-era.md). One: a computer with a new disk that died between its rejoin and its first sync.
The rest are carries or restarts at 125 kbit/s beside further faults.

**Tests.** `test_a_snapshot_that_the_backlog_of_an_outage_has_spoilt_is_soon_replaced`, `test_a_slow_bus_restarts_with_two_rinses`, and `test_no_computer_answers_a_plea_from_before_the_founding`, which replaces the test that only one does.

**A tester's lead,** which the code before the blocks of era numbers passed. Of six computers at 125 kbit/s one had a blank disk, and the caller rebooted in the founding. It was heard but could not yet back the next call, which
therefore had skipped too little, and was replaced only after 47 ms. The group was back 19 ms late. It was traced, and no fix was tried.

## A third attempt

Announcements of the disks took a quarter of that bus, and a snapshot got only half of what they left. [Both are cured](../../strained-plans.md#a-slow-bus), and the ten rejoins are in time.

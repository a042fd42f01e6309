# Refills that starved

**Problem.** About one campaign seed in 60,000 lost accepted messages, always on a vehicle that is too much for one bus. We had put that
down to a lack of capacity. Bus time by kind of frame showed otherwise, on seed 10037174 (nine computers, 250 kbit/s): for three seconds
each bus had up to 10% to spare and carried no refill at all. Then it carried entries with five copies, and never those with one.

Their only holder lacked the last seat's inventory, and nobody refills without them all.

| cause | change | shown by, in `log_test.cpp` |
| --- | --- | --- |
| A parcel was given up after 100 ms without a frame. The last seat's inventory waited longer than that behind the others'. | Only one that the transmitter has dropped, or whose bus is out, is given up. | `UsesSpareTimeThatComesRarelyAndInLessThanAPage` |
| An inventory that goes behind data asked for nothing. So eight computers repeated theirs every half second, and the ninth never heard the question. | The first part asks, in either lane. | `AsksAgainForAnInventoryThatItHasMissed` |
| Those repeats took 5% of each bus, and outrank the answer. | A question stands for all who hear it, and the wait counts from then. | `IsNotStarvedByTheQuestionsOfComputersThatLackAnInventory` |
| A page that may now wait for long kept its low priority after its entries had become scarce. | It begins again as a rescue. | `APageThatIsWaitingGoesAheadOnceItsEntriesAreScarce` |

The first alone cured the seed, by luck. The second is the real cause, and needs only one missed inventory on any vehicle.

Refilling without every inventory was not built: a refill ranks below them, so it gains nothing while they starve.

## A rescue for more vehicles

`cubesat.crashes.41000` lost 48 messages with both buses full and the order right. Its script harms all three disks within 1.24 s, with a second of log to copy.

| prompt messages take one bus in a rescue | the rescue's share of each bus | |
| --- | --- | --- |
| If they fill a third of a bus, and are twice the slower ones | 31% | 1 of 150 seeds loses data. |
| Always | | None does, but every vehicle's bound for its prompt classes grows by a setback. |
| **If they fill a third of a bus** | 47% | None of 1,500 does. Of the shipped vehicles only `small-frames` and `sporadic` change. |

## When there is nothing to spare

At 85 to 95% application load, waiting messages take every moment, and a refill gets next to nothing. The idle 5 to 10% lies inside rounds, in gaps too
short for a frame. The verdict went by what the application alone leaves, and so never named the limit. It now goes by what the run had: the time of transfers,
and gaps that would hold a frame. It also counts an old disk as lost. The breach and the exit status stay.

It errs towards naming no limit. It copies an entry as a plain frame, where ours takes a tenth more, and counts as spare the inventories and
the time in which a group restarts. Those come to 20 to 40 ms of bus time for each restart, which matters when the log is as short.

One campaign seed in 51,000 still loses data so (14027616: thrift is on, and no page gets a turn in 2.7 s). The campaign takes the gaps inside rounds for spare.

A share for the refill ahead of data would cost deadlines, and on such a vehicle the log would still grow faster than its copy.

## Many small holes

In `two-cable-cuts` about one seed in 30 ended a message `unknown`: its sender needed its own disk for the third copy, and that had some
hundred holes. A refill's sender keeps 24 in mind, and the buses then stood idle for 200 ms until the next inventory. After a longer list
one now follows as soon as the pages pause. The sender also waited 132 ms before each question about a position that announcements had passed by. That
wait now counts from when it learned the position, which by itself cured no seed.

## Left

If every node is a computer and all send the same commit, nobody acknowledges it, and the bus is given up for 5 ms. An overloaded vehicle of three nodes
loses about half of its spare time so. Of 276 aimed runs with 3 to 17% of each bus idle, that cost one its 45 oldest messages.

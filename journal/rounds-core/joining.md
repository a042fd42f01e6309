# What joining may cost

## The problem

Twenty of 212 failed runs in 10,000 were put down to a restart's traffic, and seventeen more to slow or deaf joiners. Shrinking 66 fresh
failures showed no one flood, but frames that were of no use to anybody. The worst case had 64 nodes and 2,000 streams at 125 kbit/s,
where a snapshot takes 67 frames. Snapshots took 21 to 37% of the bus for seconds on end, each too old when it was whole. On three seeds
of four the restarted computers never got back, the group lost its quorum, and 724 to 1,323 messages ended `unknown`.

## The rules

| kind | rule | evidence |
| --- | --- | --- |
| Hellos and snapshots get between an election's votes. | They are held back. A hello stops waiting after the longest hold. | Two runs with nine computers, late by 0.3 and 0.5 ms. |
| Asks outrank the snapshot that they ask for. | Nobody asks while one is under way, unless the group stands still. | The worst case's `unknown` fell from 1,101 to 28. |
| A stale tip takes six round numbers in sixteen for past ones, so the next snapshot is useless too. | A node that is outside the view, has no vote and is too far behind keeps rounds as if it had no tip. | Without it one seed of four still lost its quorum. |
| A starved snapshot expires one frame short, and begins again. | The rest of it goes as pressing, if it is at most six rounds old. | Four seeds: 1,259 refusals with it, 5,100 without. |
| A node that is behind asks for the time every 3 ms, and cannot use it. | One ask for each round followed. | The answers outranked the snapshot. |
| Nine disks' announcements take 29% of a slow bus. | In a thrift they take the buses in turn, unless each is needed. | With all of these, no `unknown` on four seeds. |
| An error-passive controller never ends its error frame on a full slow bus. | Slow frames leave seven idle bits after a commit. | Four of the shrunk failures. Nothing changes above 350 kbit/s. |
| The wait for the clock is 160 ms at 125 kbit/s. | It is 100 ms. | The earlier study cured 2 of 6. |
| In heavy noise, computers' asks starve joining. | Past the bound they lose their priority, as listeners' did. | The earlier study cured 7 of 8. |
| An error and a recall use up the hold-back that the next round needs. | Between rounds a recall holds only for its replies. | The case `no-clock`. Every clock in it was sound, so its name was a wrong guess. |

Together they cure 36 of the 66 shrunk failures, many by chance. On fresh seeds the gain is within the noise: 67 against 61 failed runs of
4,000, and 127 against 124 of 7,500. Most deadlines that are still missed are on vehicles with next to no room even without faults.

## What lost

- **Pressing after three round periods**, however old the snapshot. It finishes doomed ones: 916 to 1,318 `unknown` in five runs of six.
- **Snapshots ahead of prompt data**, in the earlier study: failures went from 36 to 60 of 1,687 runs.
- **Not asking in a standstill either.** A stale voter's snapshot then silenced those that needed a newer one.
- **Letting a voter forget its tip.** A false lag after a snapshot left it deaf to the round that needed it, for good.
- **Holding snapshots with nothing else changed.** One that came after the group had resigned undid that, and cost 60 ms. Resigning now withdraws it.
- **A token bucket for all joining frames** was not built. A snapshot lasts about nine rounds, so pacing it only makes it go again.
- **Refusing a message whose mailbox never won the bus** was not built, since it would rest safety on the controller's timing. So a vehicle
  that is overloaded enough can still stop with `unknown` outcomes.

## A request that outlasts the first round

A request to join an era's first round needs no listening, since nothing has been sent. A computer that started a millisecond before that round ended
was admitted on it by the next, while still behind. It asked at every error, and with two omissions and no crash an attitude message took 1.99 ms. The first
round now voids earlier requests, as a removal does, and that input takes 0.81 ms.

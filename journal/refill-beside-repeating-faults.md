# A refill beside repeating faults

## The problem

`experiments/refill/paced.py` replaces every disk as early as the checker allows, beside one repeating fault. Release 0.6.0 lost accepted messages in 77 of its 681 plans from seed 5000, all inside the limits.

The promise counts all but data as spare time, with one rejoin for each node in 200 ms. Pages rank lowest, so repeated snapshots, rinses, carries and answers took up to half of the bus.
Pages were steered by tables that needed a whole round of lists. And a missed frame cost its page.

## A trial

A model that reviewed the release tried three cures on top of [two](refill-margins.md) [earlier](refill-beside-wire-faults.md) changes, which by themselves left 53 of those plans losing.
These figures are for 118 plans that some build had lost, with fixed times. Chance moves each by about 4.

| option | plans that lose with it alone | with all but it |
| --- | --- | --- |
| None | 77 | |
| Rejoins, foundings and answers wait for a lost disk's refill | 45 | 65 |
| Slow software uses a third mailbox while it has no vote | 67 | 40 |
| A broken page is resumed from the bytes that were kept | 74 | 36 |
| A computer with no table asks by its own disk | 77 | 38 |

With carries waiting too, 29 of 682 plans lost data. But 16 had a late rejoin, and 6 a needless restart of the group.

## What traces of the trial showed

| what went wrong | change |
| --- | --- |
| Beside a restarting sensor, a new computer was kept out until the next swap took the quorum. A node's rinse was held after its snapshot, which wasted that. | A first rejoin waits only for scarce entries, and a rejoin that has begun is finished. The refill goes first for 120 ms in 200, in place of 150. |
| Dead buses made every computer stand, and the held carry became a restart. | A computer that has just been cut off holds no carry. |
| A computer that waited for a rationed snapshot could not ask for pages, since nothing showed it the group's plan. | It is shown a banner, again and again. |
| A new disk that could read no page did not say so, because a holder had asked for them. | Any computer that lacks them asks again. |
| A new disk whose call was acknowledged inside a cut took the others for absent, and waited beside an idle bus. | It calls again when it next hears a computer. |
| A snapshot set the end of a lost disk's table to position 0, so that it needed nothing. | The table reaches what is safe. |
| A new computer, which knows of no accepted position, took over the asking and let data resume. So did an asker whose only holder was cut off for a moment. | Both keep the data yielding. |
| Each new disk stopped the pages for one or two rounds, of 42 frames each with nine computers. | It follows a refill that another leads. Its notice stands for its list, and one list answers two calls. |
| The ask that makes rejoins wait was itself behind a rejoin. | A computer that sees scarce entries holds its snapshot at once. |

## How they were compared

Counts of losing plans were too noisy to rank small changes. So 143 plans near the limit were each run 24 times with a random half of 30 switches, and the effects were fitted together.
57% of those runs lost data, and the standard error is 1.3 points. Only two switches stood out: not holding carries (+7.6), and one list for two calls (-2.9).
The rest of the table above was kept because each cures a trace, or a test, and not for a measured gain.

| on 440 plans that were fitted to the trial | plans that lose | late rejoins, with 490 more plans |
| --- | --- | --- |
| The trial | 30 | 25 |
| With banners, and pages as proof of the plan | 23 | 25 |
| With five changes to the steering as well | 14 | 28 |
| With first rejoins let through as well | 18 | 1 |

**Wrong guesses.** No gain came from asks that correct the others' tables, a server that ignores a flapping asker, salting every repeated ask, longer resumed pages, shorter timeouts,
a new disk that gropes for a server on an idle bus, or one that puts off its own rejoin. Forbidding a follower to ask for what it had missed lost far more beside cuts.

## Results on fresh plans

No choice was made on these. They were taken before the veto's waits went in.

| plans | how many | lose data inside the limits | late rejoins | needless restarts |
| --- | --- | --- | --- | --- |
| `paced.py`, from seed 20000 | 1,003 | 48, and 4,631 messages | 4 | 2 |
| `swaps.py`, from seed 910000 | 1,009 | 0. Past the limits 22 do, all of them `tight`. | | |

That is 4.8% of the first kind, against 11.3% for 0.6.0 and 4.3% for the trial on their own seeds. So the changes to the steering only won back what letting rejoins through had cost.
The 440 plans above had suggested more, because the changes were chosen on them. Of 1,500 campaign seeds from 700000, 16 fail, against 12 before and 27 for the trial. None loses data or gives a wrong answer.

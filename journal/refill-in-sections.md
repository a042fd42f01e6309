# A refill in sections

## The problem

[Swaps at the promised pace](refill-last-losses.md) still lost accepted messages in about one plan of 50, most often while one computer after another restarts.
In such runs, 27% of the time went on pages that no disk wrote, and 25% on first copies that lasted. Beside a cable that keeps being cut it was 32% and 35%.
A page took 2 to 5 ms, and nothing of it was written before its checksum. So each crash cost half a page, and the rest began its sync late.

## The holes

All seven plans that also broke the check `hole` were traced. Each has the usual loss: the refill had not reached those positions when their last disk went.
Later positions outlived them, because the scarcest entries go first and a new disk writes what is delivered after its rejoin. Other losses leave such gaps too.

The check names a gap only if its last position was delivered and never accepted. That is a view in three of the seven, and a message without an `accept` in four.
Every one of those gaps also holds accepted messages. So there is no second cause, and the count moves by chance: the fresh plans below had 5 holes before, and 6 now.

## What was tried

Each of 330 hard plans was played at several instants, with 90% of the time. The figure is the mean share of accepted messages that is lost, in percent. Chance moves it by about 0.3.
The letters are those of `section-variants.patch`, which applies to 27b06d44.

| change | letters | share lost |
| --- | --- | --- |
| None | | 12.0 |
| Entries are written as they come, with no checksum. This is only a bound: disks came to differ in 3 runs of 984. | | 7.8 |
| A checksum of five bytes every 64 | | 9.9 |
| **Every 96** | | 9.3 |
| Every 64, with four bytes | | 9.5 |
| Pages grow a third as fast | i | 11.3 |
| A restart halves the pages; or makes them shortest | b; j | 11.6; 11.8 |
| A founding waits for pages, as a call does | o | 11.6 |
| A resumed page ends at once; or shortens the next | a; B | 12.2; 12.1 |
| One complaint stands for another that is alike | c | 12.2 |
| Readers complain more often; or hold on to more broken pages | kl; def | 12.2; 12.1 |
| A computer that has just started reports first, and calls for lists later | gGmn | 11.8 |
| It says hello at once on an idle bus | h | 11.9 |
| The third mailbox is lent while hushed; or while all data yields | q; Q | 12.0; 11.9 |

Thirty switches were then fitted together on top of sections, in 7,216 pairs of runs. None gained over 0.5, with a standard error of 0.2.
The founding that waits made rejoins take 616 ms in `lost-disks`, and was dropped.

Sections take a twentieth of a refill's time. Used after every mishap, they lost 55 messages in "at the last moment, as a computer flaps", where cuts are rare and a broken page is resumed anyway.
So only a holder that is not in a working group sends them, which lost no more on the hard plans. Pages of twice the length gained about 0.3, and were dropped since a plan that had kept its data then lost some.
Those two choices were made with the tests in view.

Two ideas were only reasoned about. Keeping the parts after a gap helps only beside cuts, since a restart takes them too.
Loading mailboxes by a timer would have to begin before the frame ahead has won its arbitration, and would abort it whenever it had not.

## Results

No choice was made on these plans, from seed 400000. They are fitted as in [the last entry](refill-last-losses.md).

| build | plans | lose data inside the limits | messages lost |
| --- | --- | --- | --- |
| Before | 3,946 | 73 | 5,936 |
| With sections also while messages are scarce | 3,947 | 69 | 4,268 |
| As kept, with the same day's changes to the veto and the gates | 3,947 | 69 | 4,126 |

So fewer messages are lost, but no gain in the number of plans is shown. Of 600 fresh campaign seeds, one is cured of a late rejoin, and 91000576 newly has a refusal.
Among those plans, late rejoins went from 14 to 9, and needless restarts from 1 to 5. Neither is traced, and the other changes may have a part in both.

## What is left

The goal of no loss is not met. In the plans that still lose beside restarts, a fifth of the time goes on entries whose disk restarts within one sync. The promise counts those as copied.
Hellos, offers, reports and lists take another fifth, and slow software idles for as long.

These were seen in traces, and no cure showed a gain.

- A reader that misses parts of a page without checks says nothing until a later page is whole. With a cut in every page, seed 201783 copied 25 entries in 60 ms of pages (d).
- A report names only a disk's first gap, so a holder that has restarted can make second copies for 50 ms, as with seed 202599 (u).
- A complaint that another computer acknowledges inside a cut is not repeated (f).

| past the limit | messages lost before | now |
| --- | --- | --- |
| `slow-start-of-a-short-refill` | 45 | 0 |
| `slow-start-with-a-retention-limit` | some, up to 50 | 0 |
| `short-refill-at-the-limit` | 48 | 48 |
| `test_an_old_disk_is_refilled_although…` | some | some. Its group is at work, so it has no sections. |

| over its ceiling | ceiling | mark before | now |
| --- | --- | --- | --- |
| Seeds 20753 and 31001 of `paced.py` | 130 messages | 170 | under the ceiling |
| `swaps-new-disk-flaps-slowly` | 30 breaches, and one late rejoin | 44, and three | 36, and one |
| `swaps-new-disk-keeps-losing-its-links` | 2,218 µs for attitude, and 299 ms for bulk | 2,381, and 411 | 2,381, and 343 |
| `questions-starve-the-refill` | 435 breaches | 483 | 483 |

The late attitude message comes at 362 ms, before any swap, behind a veto and the releases that follow a cut. In `questions-starve-the-refill` no disk is lost.
There, mends for a computer that was away for 325 ms take over 40% of the bus for 270 ms, and outrank the slowest data.

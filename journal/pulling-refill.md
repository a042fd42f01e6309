# A refill that pulls, and data that steps aside

## The problem

0.5.0 lost accepted messages inside its promise. After 1,500 power cycles, disks that were replaced at a third of the promised pace lost 1,204.
Three programs that polled `fetch_latest` cost 4,688. In both, copying waited for the group to count its disks, and once no page went for 645 ms.

That refill had six classes and three priorities, and every computer imitated the checker's accounts of spare time. Three releases had added rules to it.
It could also hold up data for any time, so a vehicle at 2.4% load had no proof under `all`.

## How designs were compared

`experiments/refill/swaps.py` draws four kinds of plan on 29 vehicles. Half have a flapping node or a power cycle as well.

| kind | plan | inside the limit of f lost disks |
| --- | --- | --- |
| single | One disk is replaced. | yes |
| stated | f disks are replaced, and f more just as an ideal refill ends. | just |
| full | f disks are full, one is replaced, and then the other f. | just |
| tight | Every disk is replaced within one ideal refill. | no |

The table counts the plans that lose data, of 285 tight and 229 full ones from seed 70000. No design lost any in a stated or single plan.
These plans were used in development. Fresh ones are further down.

| design | tight | full | why it lost |
| --- | --- | --- | --- |
| 0.5.0 | 27 | 9 | The two bugs. It also went ahead of data while messages still had f+1 copies. |
| The disk that lacks entries pulls them, and may go ahead of the slowest class | 68 | 5 | Data. Joiners had to outrank that class, which cost proofs. |
| It goes ahead of all unprotected classes, at twice the spare time | 65 | 5 | Data. |
| At three times | 61 | 4 | Data. |
| With no limit, but pausing for the clock and for joiners | 58 | 3 | Data. Each pause repaid all that it had taken. |
| Pausing only for the clock | 41 | | 109 tight plans broke Recovery. |
| Never pausing | 18 | | 139 did. |
| Senders hold their data back, and pages keep the lowest rank | 35 | 2 | |
| And a blank disk says so in its first frame | 19 | 3 | Kept. |

An earlier study had tried less on 0.5.0 itself, with other plans. Spare time alone lost 109 of 278 tight plans, against 24. Always going first lost 10, but one swap then broke Timeliness
in 87 of 146 plans. Dropping only the accounts lost 73 of 374, against 31.

## What was built

1. **A short list.** A hole that all disks have closed is listed as held, and a page can cross it. So a settled log is one run, however many eras it has.
   Without this, 400 eras copied 13,152 entries in 10 s, against 25,911.
2. **A table at each computer.** The next range is a function of it: fewest copies, and then oldest. The first computer that lacks it asks a holder.
3. **No group is needed,** only a majority that has been heard with the same plan. Without this, the prototype lost 6 full plans, against 4.
4. **Data steps aside.** A high identifier for pages is also above the clock and the joiners, which rank below some unprotected data. To let those through, the pages must stop until all that data has
   caught up. So the ask says what yields, and the senders do not load it. Nothing changes rank, no proof is lost, and a page's frames get all the spare identifiers.
5. **The slowest first.** With at most f disks lost, as much yields as is spare anyway. Its backlog then clears in as long again, which is what the promise allows.
   With more lost, all unprotected data yields. Without that step, 41 tight plans lose, against 19.
6. **The notice.** A computer cannot list its disk before it has a snapshot, which takes 45 ms on Kestrel-9. Without the notice, 33 tight plans lose, against 19.
7. **One budget for all fetches,** of a twentieth of the refill's frames. A budget for each node would let 40 nodes slow a refill 2.6 times.

## Wrong guesses

- The share of the bus was expected to decide the tight plans. It hardly mattered. They are decided in the 170 ms after the entries become scarce.
- Prompt data was at first held like any other. Once released, its backlog kept the clock off the bus, and a joiner for 1.5 s. It is now refused while it yields.
- An absent computer was first counted as lacking everything. That saves 8 of 73 tight plans, but breaks deadlines while no message is scarce. Lists now say since when each computer has been away.
- A blank disk's round of lists went ahead of the slowest data, which made 2 of 141 single swaps late on a nearly full bus. It now does only if the others cannot count f+1 whole disks.
- Giving a computer its snapshot at once during a refill lost 19 tight plans, against 17 without. The rule is gone.
- Pages that take every gap, and wait for no lull, were taken out for fear of the proofs. The analysis already counts such a frame in every gap, so a lost disk has them again. Without them, 46 of 628 tight plans lose, against 41.
- Tables drift apart whenever a computer misses a page. Two computers then took turns to cancel each other's pages, and one held back data for entries that it alone thought scarce.
  An ask now tells the others what its sender has, and only a computer that lacks something may raise what yields.
- Lists of different ages made entries look scarce with no disk fault at all, in 95 of 300 runs with rolling restarts. Now a disk must say that it is lost or failing, or else one round's fresh lists must prove it.
  That leaves 9 of 400, each just after a power cycle, where nobody can tell which of the last entries were accepted.
- A silent bus was taken for a silent server, so buses that kept dying began one page 126 times. A second ask now has to pass first, and does not restart the page. Pages also shrink while they keep failing.
  That cured 8 of the 9 losses that an outside tester, a model, had found beside repeating faults.
- Copying without a group made a new state: disks that hold entries but have recorded no era. Once all were like that, the group started again at position 0. A computer now counts the era of its last entry too.
- Data at first yielded only once the new disk could ask. Beside a flapping node its snapshot and its round then came too late. Now the holders have data yield as soon as they hear the notice,
  and all of it if the refill still starves. Together those took the full plans that lose data from 5 of 498 to 2.

## Results

The two bugs' inputs lose nothing. These 1,048 plans, from seed 95000, had not been used in development. Each cell gives 0.5.0 and then this design.

| kind | plans | lose data | of those, inside the limit | late in a class other than `bulk`, unexcused |
| --- | --- | --- | --- | --- |
| single | 175 | 0, 0 | | 0, 0 |
| stated | 239 | 0, 0 | | 27, 2 |
| full | 275 | 11, 2 | 9, 2 | 38, 4 |
| tight | 359 | 24, 24 | 21, 0 | 110, 0 |

Each build was judged by its own checker, and the new one allows for rejoins and scarce stretches. So only the count of losses compares like with like.
The tight plans lose more messages than before: 12,399 against 7,728. In the 628 tight plans of the development, 42 lose against 54.

One of the two full plans has since been cured. Its new disk's computer flapped, and spent each stay fetching what outcomes were waiting for. That now waits 80 ms if scarce entries have starved.
The other, seed 95314, has nine computers, a slow bus, and a power cycle in the 244 ms that the new disk has. It loses 103 messages, against 315.

Of 3,000 campaign seeds from 640000, 39 fail against 61. That build also had the veto and the new checker, and lacked the last fixes above.

## What is left

Three tests that kept their data in 0.5.0 now lose some. Each replaces every disk within one refill, which is past the stated limit. 0.5.0 saved them by holding up data before any message was scarce.

In two, a node of Kestrel-9 flaps, and its snapshots take a quarter of the spare time. Two more disks then go, and the last two 170 ms later. The 3,100 entries need 310 ms of the bus.
The spare time gives them about 230, and all of the unprotected data about 60 more. Only yielding sooner could make up the rest, and that would break Timeliness after a single swap.

While f disks are full, the others announce every sync. That counts as spare time, so on a slow bus a refill then misses Recovery's pace: 13 of the 275 full plans.
A computer also cannot tell a full disk from one whose syncs fail. Data yields in both cases, although the promise excuses only the first.

The checker ends a scarce stretch as soon as an ideal refill would have. Ours is a few percent slower, so disks that are replaced exactly at the limit can make data yield for a little longer than is excused.

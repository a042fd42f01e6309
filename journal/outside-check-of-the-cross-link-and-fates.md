# An outside check of the cross-link and of gateways' fates

A tester, a model that wrote none of the product, checked 50f9dea7, which has the last change to the core. **Inside the limits, no accepted message was lost and no program was told anything wrong in 1,461 runs.**
The aim was 2,000, and the machine was too busy for that. Two finds are open: aimed faults still get wrong bytes past the veto, and one run lost its last two readings untold.

## Method

[`experiments/outside-check`](../experiments/outside-check/README.md) lists the promises and how each is judged. It flies random vehicles on real processes. Programs in C, C++ and Python write down all that they send and get,
and those diaries are held to the promises, the history and the disks. Its rules for gateways and the link were written from the promises and the manual, and not from the code.

The command was `load.py --seed 8000000`, with all 39 mixes. It had 587 runs on classic CAN, 600 on CAN FD and 274 on stock adapters. Of those, 657 had a cross-link, 478 gateways and 139 a retention limit.
They had 10.7 million accepts, 153,046 replays, 65 resumes, 435 real kills, 422 real stops, 7,970 crashes, 1,464 power cycles and 5,898 faults of the link. Senders were told of 421,642 commands `written`, 11,832 `dropped` and 6,010 `uncertain`.

| promise | runs judged | runs broken |
| --- | --- | --- |
| agreement | 1,459 | 0 |
| calls | 1,459 | 0 |
| clock | 1,459 | 0 |
| commands | 449 | 0 |
| durability | 1,459 | 0 |
| fates | 472 | 0 |
| fetches | 1,454 | 0 |
| gaps | 25 | 0 |
| leaving | 274 | 0 |
| link-fallback | 9 | 0 |
| link-refill | 130 | 0 |
| membership | 143 | 0 |
| order | 1,459 | 0 |
| outcomes | 1,459 | 0 |
| readings | 403 | 0 |
| record | 1,431 | 0 |
| recovery | 1,168 | 0 |
| repeatability | 38 | 0 |
| takeover | 12 | 0 |
| timeliness | 899 | 0 |

Two runs are left out, since they passed a stated limit. In one (seed 8000355) the group restarted with one of three computers down and another on an old disk, and positions went back. 0.7.0 does the same on its faults.
A further 643 runs at ca7ecd5b, which has the same core but lacks the last fixes of the gateways, broke none of these promises either.

Times are judged here only where a run is plainly within the bound. Kestrel's own checker judges more, and failed 57 of the 1,461 runs, 52 of them on vehicles that are unproved even without crashes.
It found missed deadlines in 45, late rejoins in 7, late removals in 4, needless exclusions in 3, and a late accept, a needless `unknown` and untold readings in one each.
Eight runs of the two sets failed that checker on a proved or stock vehicle. Five fail the same check on 0.7.0 when the programs are left out. Two need their programs, and one real signals, so those were not compared.
Ten runs gave `unknown` to a member. All had leavers, for whom that is allowed, and Kestrel's checker passed it. They were not read one by one. One replay stood still on an unproved vehicle.

## Finds

| find | kind | state at 50f9dea7 |
| --- | --- | --- |
| After a misreading, further faults that need no assent from the sender get wrong bytes delivered. One such is a split that parts two of five computers from the sender. | wrong answer | **Open.** `misread.py` gets 2 of 346. The design of assents, which is not merged, got 6 of 3,350 at first. It cured two, and in the other four an outage drives the sender's stock adapter bus-off. |
| A gateway that is still catching up after a long pause, on stock adapters, leaves the run's last two readings undelivered and untold (seed 8000819). | silent loss at a run's end | [Fixed since](gateway-reports.md#a-runs-end-overruns-and-slow-reports). Kestrel's checker reports it. The outside one does not, since it gives a gap a second. |
| A cut between a command's CRC and its acknowledgement: the device acts, and the sender is told `dropped`. | wrong answer | Fixed |
| A pool compared nothing, and passed, if a program wrote a file that its argument names. | false pass | Fixed |
| A campaign never tried a program's first boot. | false pass | Fixed |
| Fates that alternate fell 1.3 s behind, and the last never came. | broken promise | Fixed |
| The run that compiled a Python module had another history than later ones. | wrong answer | Fixed |
| A pool refused a program with a set of objects. | regression | Fixed |
| A pool refused a program for a file that its own rehearsal had made. | false refusal | Fixed |
| A campaign's programs could not walk a folder of over 256 files. | regression | Fixed |
| A resume that is powered off for 1.95 of its 2 s meets `--min-judged 0.6`. A campaign does not notice an edit of a module that is imported from another folder. | weak guards | Reported, and not tried again |

Each fix was confirmed by its find's own check. The cross-link had no find, apart from a resume that refused to add one, which is now allowed.

The outside checker had three false alarms of its own, all mended before these runs. They were a node that is killed before time 0, a gateway that dies in the last bits of an acknowledged frame, and a node that is cut off as the run ends.

## Not covered

- Flatsats, and so the link over UDP; firmware; plants and FMUs; several machines; and a pool whose servers fail.
- Readings with equal bytes or a `counter`, and commands that share an identifier.
- The time of a refill without a link, and logs of over about 15 s. Takeovers (12 runs), gaps (25) and the link's fallback (9) had few runs at this commit.
- The checks of the known bugs of groups A and B, and numbers with leading zeros. Fresh inputs tried the refill, fetches, campaigns' files, addresses and resumes.
- Marks. Triggers were used only as a source of faults.

# An outside check of the new refill and the veto

A model that wrote none of the code tried to lose an accepted message, or to get a wrong answer or a false pass. It began at 83585f38,
repeated the disk runs on the mended refill (7aa5554c, just before it was merged), and repeated the flips and every reproduction at f97d25c6.

## The promises that it listed

- Each position holds one thing everywhere and never repeats. Nothing is delivered twice, or without having been submitted.
- Every accepted message is delivered, and stays on the disks while at most f are lost at once.
- Final replays hold every accepted message, and `fetch_latest` is never stale.
- `to_refill` and `short_of_copies` are 0 only when that is true. A class yields to a refill only while messages are scarce.
- An overdue delivery is flagged `late`, a correct node is not removed, and the group does not restart without need.
- Timers are never early, and `now` never goes back, even when a backup is resumed.
- `--eager` and `kestrel replay` give the same history, and a run that is set aside keeps its log.

## What it ran

The *outside checker* here is a script that reads only `kestrel history`, `kestrel log` and the diaries that the programs wrote.

| runs | how they were judged | result |
| --- | --- | --- |
| 1,028 on real processes with recording programs: 1,206 real kills, 1,225 stops, 7.9 million accepts and 27,072 replays | The outside checker. | No loss or wrong answer. Some times were missed, mostly on slow buses. In 54 runs a fetch was unfinished at the end, which was not traced. |
| 16,067 aimed at disk swaps, repeating faults, babbles, outages and dismissals, most in one process | Kestrel's checker; 4,575 also by the outside checker, and 1,543 against `--eager`. | Most of the finds below. No other duplicate or missing `late` flag. |
| 1,984 power cuts at the moment when all computers first reported 0 | Each disk was read by itself. | Never early. As a control, cuts 60 ms sooner were caught in 11 of 15 runs. |
| 194 disks deleted in 15 live runs, each as soon as `status` allowed | The outside checker. | No loss. |
| 1,567 misreadings of a frame's data by a majority on Kestrel-9, 906 of them beside a second fault | Deliveries against submits. | None was delivered. With omissions aimed at the objection or the veto, 3 of 190 were. |
| 36 with C programs, live backups, resumes and replays | The programs' own checks, and the logs. | No early timer, and no clock went back. One replay differed. |

## What it found

| find | in 0.5.0 too? | state |
| --- | --- | --- |
| Disks that were refilled without a group held entries but no era. Once all were such, positions began again at 0, over accepted messages. | Yes, but it was judged past the limit. | Fixed. |
| After the first fix of that, an era that had synced no entry was founded twice, in 16 of 20 seeds. | Not compared. | Fixed: 0 of 20. |
| With reactions of 4 ms the refill stalled, and swaps 3 s apart lost data in 10 of 10 seeds. | No. | Fixed. |
| A computer that rebooted every 15 ms made each page begin again, which lost 662 messages. | No. | Fixed. |
| Buses that were down for half of every 11 ms starved the refill, which lost 277. | No. | That input is cured, but see below. |
| A frame that flips turned into another node's was delivered in 20 of 179 runs. | It had no veto. | Now 1 of 74. |
| A dismissal removed three correct nodes just after beats had been made up. | No. | The one reproduction passes. |
| The history differed from `--eager` after a computer babbled. | No. | Fixed. |
| A replay differed if a restart fell due after Ctrl-C. | It had no `replay`. | Fixed. |
| `clock-error` was a false alarm: readings from before time 0 were compared as if simultaneous. | Yes. | Fixed. |
| If one disk fails to sync while another is replaced, an unprotected class is refused although nothing is scarce. | No. | Open. |

## What is left

- **Accepted messages are still lost inside the stated limits.** With every disk replaced, 0.5 to 1.2 s apart, beside faults that repeat
  every few milliseconds, 21 of 1,563 runs lost some at first, and 4 of 329 fresh ones after the mending. That is too few to show a gain. Version 0.5.0 loses data in those four too.
- With computers away for long, 2 of 287 runs lost some. The cases of that kind that were traced had a flipped byte which no scrub had
  yet found, or two swaps under 200 ms apart.
- The vehicle with reactions of 4 ms loses data in 85 of a campaign's 3,000 seeds, down from 335. It no longer breaks any other promise there.
- When flips turn a frame into another node's, correct nodes are excluded without an excuse in 23 of 74 runs.
- `garbled` is also recorded for frames that fail Kestrel's own checks, so it could excuse more than the promise does. None of 292 garbled control frames led to a restart.

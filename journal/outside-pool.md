# An outside check of the pool

A model that wrote none of the pool listed its promises, tried to break each, and fixed what it could. It wrote the fixes, so they have had no outside check.

## Method

- **Storms.** `bench/pool_storm.py` runs three servers, each a network namespace with a worker. Two campaigns of 120 seeds, one with a planted bug in a program, run
  beside a paced fleet of four that gets injections throughout. For 120 s, one to three machines at a time are killed and come back with their own, an old or an empty folder,
  or are paused, cut off, interrupted, or lose one process. Submitters are killed too. It records each command and answer, and then checks them. Two storms shared two busy cores.
- **Aimed trials**, from reading the code for moments that random faults seldom hit.
- **The manual**, followed on one server, with about twenty wrong commands and settings.

Eight storms had 100 faults, and 189 confirmed and 100 refused injections. One found a bug, below. The last two, with that seed again and a new one, followed the last fix.
The storm's own checks were wrong three times. They expected a failure of a campaign that has none, compared relative paths from folders at different depths, and read
injections from a replay command, which lists only eight. They now read the history.

## The promises

| promise | result |
| --- | --- |
| A campaign's files and exit status are one machine's. | Kept in the storms, and for six sets of options with two submitters of one job. **Broken** when a file did not travel. |
| Each seed counts once, and saved failures replay. | Kept. |
| A vehicle's history is that of an undisturbed one. | Kept in the storms, and for Kestrel-9 and the closed loop after their machine's death. **Broken** by a third kill from outside. |
| A confirmed injection is applied once, and a refused one never. | Kept. |
| A vehicle that cannot be replayed is lost, and never passes. | **Broken** in three ways. |
| A vehicle's folder comes home. | **Broken** in two ways. |
| The same command carries on after a kill or a cancellation. | Kept, even with `--out` moved. A campaign with programs repeats what the servers have forgotten, which the manual now says. |
| `status`, `inject`, `report` and `watch` reach a fleet. | Kept, but there was no `watch` to try. |
| Bad input gets its cause and status 2. | Kept, but a wrong `--send` is ignored if the vehicle has no programs. |
| TLS, other builds, full disks, killing tasks, 20 s to recover, speed, real power loss, `--exhaustive` | Not checked here. The author's tests cover the first four. |

## What was fixed

| how it showed | cause | fix |
| --- | --- | --- |
| A vehicle ended with a failure, its machine died before it was collected, and the fleet passed. | The last 2 s of a flight never reached the deed, and the submitter dropped a result whose folder was gone. | The last checkpoint and the verdict go into the deed before the result, and into the result for the submitter to keep. |
| Six of six vehicles with random timers were replayed, and passed. | Only frames were compared, and a frame waits for its turn whenever it was submitted. | The nodes' events are hashed too, half a second late so that the order of reporting cannot matter. |
| In storm 5, a sound vehicle was given up as a killer of machines, with status 2. | Deaths during its replays counted as its tries. | A try counts only once its copy flies new ground as the owner. |
| Half a record was collected as the whole. | The shelf was not synced or measured. We truncated its files, in place of a power loss. | It is synced, and a folder of another size is flown again. |
| A vehicle was replayed for ever. | A program's file had a Latin-1 name, which JSON changed. | The shelf's requests are CBOR. |
| Every run failed on the pool, and none on one machine. | Linked folders, empty folders and the modules of a linked script did not travel. | They do. |
| The same, for a file that was not sent. | Only a program's start is compared. | If every run fails, one is tried on the submitter's machine. |

Our first guess for the random timers was that the copies stopped at different times, and so never compared. Their traces showed the same frames.

## What was not

[The pool's entry](pool.md#what-the-outside-check-left-open) says what became of these.

- **A flaky failure in the last seconds before a machine dies in mid-flight is dropped** if the replay passes. A shutdown can cause just such a failure, so keeping it would let
  a machine's death fail a sound vehicle. The command now says what happened.
- **A large folder with over eight injections has no replay command that works without it.** The submitter still has the injections.
- **A third kill from outside at about one vehicle time stays in the history**, marked inexact. A program that gets itself killed looks the same.
- **A file that was not sent is still blamed on the program** in a fleet, or if only some seeds need it. A program that does without the file silently gives another result.

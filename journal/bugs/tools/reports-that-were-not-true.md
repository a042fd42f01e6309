# reports-that-were-not-true: five small faults in what the tools say

**Found by** model testers.

| how it showed | cause | fix |
| --- | --- | --- |
| The replay of an interrupted run failed on a trigger that was still to come. | The replay took the shortened time for the scenario's own. | It knows that its run was cut short. The summary then names `kestrel replay`, since no option of `run` says that. |
| The replay command of a vehicle that resumed in lockstep gave another history. | No option of `run` says when the fleet's power returned. | The summary names `kestrel replay` whenever the power returned later than it would have alone. |
| After a reboot of 1 ms the verdict said that no failed node was removed, though one was. | Removals are timed only while the fault lasts, as the promise is. | The line says that. Timing them anyway would put figures of over 20 ms beside a promise that held. |
| With `--keep`, `logs/marks.jsonl` grew by 3 GB a day. | Only the plant's log was kept to the record's times. | `KeptLines` trims both. |
| The XTCE export renamed a signal in silence, and the DBC export remarked on names that it lacked. | One had no remark, and the other named the hidden streams too. | Each remarks on just the names that it changes. |

The invariant is that *a printed command repeats its run, and a printed line is true of it*.

**Cost.** None is known.

**Test.** `test_an_interrupted_run_replays_without_its_trigger`, and the rest of that file.

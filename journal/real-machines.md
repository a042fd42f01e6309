# Real machines, real power losses

A simulated power cycle drops only the writes that our own code knows to be unsynced, and `kill -9` keeps the page
cache. Neither can show a missing `fsync`. So we ran on separate virtual machines (AMD EPYC), where a power loss
killed every process without closing its connections and threw away all unsynced file data. Their network went through
tunnels and was slower than a real one. [The manual](../docs/machines.md) has the commands and the speeds.

## One vehicle on four machines

Kestrel-9 ran at full load with the bus alone on one machine and every third node on each of three others, which so
held two, two and one of the five computers. Three faults came in turn:

1. The machine with the leader lost power, and its `kestrel node` was started again 11 s later.
2. The machine with the next leader was cut off for 20 s. Its nodes came back unaided.
3. All four lost power. The run was then resumed for 2 s of bus time.

We checked the record and the disks twice: as they lay after the last power loss, and after the resume. Beside
`kestrel check`, a short script looked up each `accept` of `kestrel history` in `kestrel log`, by position, stream and
data.

| run | accepted at the last power loss | accepted in the end | missing from the disks | slowest removal |
| --- | --- | --- | --- | --- |
| first | at least 39,732 | could not be resumed | could not be checked | 20.226 ms, **broken** |
| with the record synced | 31,780 | 43,783 | 0 | 19.207 ms |
| with removal fixed too | 31,142 | 43,146 | 0 | 18.224 ms |
| the harder one below | 23,390 | 35,243 | 0 | 16.089 ms |

Every promise held in the last three. The second proves nothing about removal, which was not yet fixed: real faults
never land on the same instant twice.

The harder run began with `mission.toml`. The bus's machine lost power alone and was resumed with no scenario, and the
waiting launchers attached by themselves. Then two machines, with four of the five computers, were cut off for 12 s;
then the bus's machine for 10 s; then all lost power and resumed the mission. 555 messages were refused and 50 ended
`unknown`, none of them from a correct member. With all nodes cut off, 174 s of bus time went by in a few seconds.

The check covers the accepts that the record kept. Those of its last moments go with the bus's machine: after the
third run's power loss the disks held 32,813 positions, some 1,400 more than the record had submits.

## What failed

**The record was never synced.** After the first power loss of all machines the five disks were whole and `record.kr`
had 0 bytes, where it had had 1.1 MB. `--resume` needs its header, so the run was gone. Each pair of chunks is now
synced on another thread, while the next is made. We did not try syncing only the header: time and lives would start
again from zero, and the accepts to check the disks against would be lost. Test:
`Record.APowerLossTakesAtMostTheLastHalfSecond`.

**Removal took 20.226 ms** when 16 nodes went at once, the leader among them. Our first guess was the number of nodes,
but 100 scripted crashes of the same 16 took 19.2 ms at worst. The frames showed the cause: `payload-1` sent two, up
to 1 ms after its last turn, from mailboxes that were already loaded. A lost machine thus begins like a pause, and 2
of 300 scripted pauses of those nodes broke the limit too (20.071 ms at worst). The life-sign period left no room for
the 1.25 ms before the watchdog empties a stalled node's mailboxes. It now does: 14.03 ms in place of 15.28 ms on
Kestrel-9. The worst of the same 300 fell to 19.331 ms, and life-signs in `one-bus-edge.toml` rose from 8.3% of the
bus to 8.8%. Test: `tests/corpus/membership/stalled-nodes-send-from-their-mailboxes`.

Reading the code beside those two turned up three more, none of which the machines hit:

| fault | test |
| --- | --- |
| The token and the name of the run's `id` file were not synced. A resumed bus without its `id` looks like a new run, for which the launchers clear their disks. | none on one machine |
| A tail of zeros that began inside a chunk was refused as damage, not dropped as torn. | `Record.ZerosThatBeginInsideAChunkAreATornTail` |
| A resumed bus judged durability by copies of remote disks that had been gathered before the resume. | `test_remote_disks_gathered_before_a_resume_are_not_taken_for_current` |

## Shards on eight machines

Nothing needed fixing. The 20,000 seeds were 7.18 vehicle-hours, and 1,278 of them failed on the protocol of the day,
which made the comparison a better one.

These times were measured once, before 0.2.0, on machines of 4 cores, without copying and merging. A campaign of 20,000 seeds took 216.6 s on one and 29.6 s on eight,
and a fleet of 64 took 68.5 s and 8.2 s. One Kestrel-9 over four machines ran at about a tenth of real time.

The eight shards took from 19.7 to 29.6 s, 24.9 s on average. The spread came mostly from the machines: one and the
same short shard took from 1.9 to 2.7 s on them, and the machine that ran the whole campaign took 2.1 s for it. So 91%
is one sample, and a different draw of machines could put it on either side of 90%. The fleet's speed-up is above 8
for a like reason, and perhaps because the one machine ran all 64 vehicles at once.

We ran the shards again and destroyed one machine, disk and all, about 10 s in. `merge` reported on 17,500 runs and
named shard 5/8. With that shard rerun on another machine, the merged `summary.json` and the 35 shrunk failures were
byte for byte those of the one machine. The merge took 39 s, nearly all of it shrinking. The fleet lost a machine 1 s
in: `merge` named shard 7/8 and exited with 2, and after the rerun only `wall_s` differed from the one machine's
summary.

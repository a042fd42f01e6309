# The fixes in 0.5.0, and what each cost

That release only fixed bugs, and chose kept data and right answers over time wherever they conflicted. The figures are those of 0.5.0.

| fixed | cost |
| --- | --- |
| **Security.** A launcher obeyed any listener. Every TCP connection is now TLS 1.3 with the token as its key, and a launcher starts only the nodes that it offered. | A run over TCP takes about 1.7 times as long. |
| **The refill** goes on beside flapping nodes, replays, a full disk, many eras, a full channel, quick swaps and a restart of the group, and begins as soon as a disk is new or damage is found. | A computer of Kestrel-9 needs a third more RAM. With `disk_retention_s`, all disks drop what is past the span when one is replaced. A refill that is behind takes from the slowest class, which is then late or refused. If more than f disks lack an entry, it takes from every class but the urgent. A new disk syncs up to eight times a page. Meanwhile a node fetches three pages at once and then one in 1,500 refill frames, and one that drops out again waits up to 145 ms for its snapshot. |
| `status` shows 0 only after a count of synced copies, also while a computer returns. | The 0 comes about 45 ms later. After a restart of the group without some computer, it comes only once that is back. |
| **Disks.** Every block is scrubbed, on the medium itself. A read error, a deleted file or a failed sync never passes for an empty or a whole disk. Retention keeps its whole span, also when a stream runs fast. Every sync is a real one, so a failing disk is known at once. | A start waits up to 0.5 s for a disk that cannot be read. No era is founded while most disks fail. Simulation is [up to three times slower](../docs/speed.md#simulation), with all of this release's fixes. |
| **No command erases a run.** An earlier one is set aside, a refusal changes nothing, and no output overwrites an input, record or disk. A disk and a record belong to one log, which is checked at each start of a computer. A backup that was unpacked over newer disks or another run's is refused, and only one process writes a disk. | `DIR/earlier` grows, and disks that are mounted are copied there. A record that was copied before the last resume cannot be resumed, and a launcher that would complete a group of stale disks is turned away. A disk that is exchanged under a running computer counts as failing until that restarts. |
| **One computer's misreading** is never delivered, and a node that babbles again and again gets nothing delivered twice. | After a babble, or a stall with many errors, that node's data waits for 32 empty frames. A carry takes 0.5 ms longer. A dead sender's frame that too few computers read restarts the group. |
| A majority's misreading is [mostly caught](../docs/corruption.md): by each frame's count, by a message's free bytes, and on a light vehicle by a longer identifier. | About 2% of the channel, and on a light vehicle 21 bits for each frame of 7 or 8 bytes. Some vehicles are proved for fewer lost frames, or not at all. |
| A node with an old plan sends nothing that passes for data, founds no second group beside a working one, and holds up no rejoin. | A power cycle takes 33 ms, where it took 14. |
| **Positions** do not go back after failing, new or old disks, after any number of restarts that two disks miss, or when a jam hides a computer. No message is accepted that nobody delivered. | On a vehicle of computers alone, messages wait after a carry until a majority are members. Of five computers, no era is founded with one missing, one new disk and one failing. With two away, the group restarts 125 to 250 times and then waits for a fourth. Nine do not start with three missing and a new disk. With one away, a founding waits for 6,500 calm bit times in all. |
| **A final replay** or `fetch_latest` is whole, current and the same everywhere. It stays final when a computer later dies or a disk is replaced. It ends while one keeps restarting, beside others' replays and during a refill, and makes no stored message `unknown`. On a slow, full bus only one computer sends each page. | The first replay across a restart may wait 80 ms more, and is provisional while a disk has failed ever since. An old disk's entries stay provisional for good if all but f disks had recorded that there were none. A lost question can wait for 0.5 s on a bus that is never silent, or 1.9 s on a slow one. |
| **Late flags** count from the application's call, at any jitter, after any outage, and when a babbler repeats an old frame. | A stream whose jitter is over a quarter of its deadline takes 20 more bits a frame. Needless flags for 20 ms after a long outage or their sender's babble. A sender whose failed frame is four deadlines late sends a short frame in each beat. |
| `now`, `clock_error`, timers and `on_bus_health` are true after cuts, leaps, failed markers, a start in silence and a very late first view, and with 64 nodes. An error at the first view costs no needless flags. | After such an error the first view comes about 200 bit times later. |
| A leaver stays, or lends its vote and disk, while it is needed. It learns its outcomes from the next era, its open fetch ends before `on_left`, and no timer follows. Any of nine computers can leave. | The outcomes are `unknown` if that era waits for a missing computer. A leaver's vouch is up to 825 bit times later. |
| A member that is cut off and returns into a jam mostly reports `excluded` in time. | It then rejoins even if it missed nothing. |
| Brief cuts seldom restart the group, and a burst of urgent messages never does. Fewer removals and rejoins are late. A computer whose link returns hears a bus that is never idle. Urgent data passes a babbler that outranks only the beats. A node that a burst left error-passive stays a member, and a slow bus restarts sooner. | Every quiet node sends a life-sign just after a carry. A stand after a jam can be 1,000 bit times later. A computer that has missed a frame in a cut stands 0.3 ms later. |
| **Accepts** are on time with `disk_sync_ms` up to about 45, since slow syncs overlap. A member's message that was never sent is refused as the run ends, and a submit that waits for a wake gets its outcome. | The announcements of such syncs take up to three quarters of the spare time. |
| **A chattering bus** beside a sound one costs no deadline, and one with several wrong bits in every frame seldom does. The gates keep their choice between two cut cables. | The gates are larger. A frame is lost if each bus lacks one of its bits at one node. |
| Two flips turn no frame of a snapshot or a page into another. | One more short frame in about 1,000. |
| No standstill comes from a dead heir, a mute or flapping computer, a reset loop, heavy noise, long urgent messages, or a computer that reboots as it first joins. An open outcome, or a past surge, does not block its stream. | A vehicle's only computer goes on alone, so the others rejoin if it is cut off for 9 ms, or for less where a removal is due. They report no exclusion while they hear a burst. |
| **Programs.** One that hangs, fails or never starts never passes, a sound one is never blamed, not even after Ctrl-Z, and the history has what it was told. A program with `reacts` false may set its timer from any callback. A node whose link or name lookup fails comes back, and a remote one that is stopped has a `pause`. | A program must exit within 30 s of the run's end. A launcher that is silent for 5 s loses its nodes. A node that cannot reach the bus holds it for up to 20 s. Each line of a remote program costs a round trip. A bus does not end while a launcher on its machine is stopped, and waits 35 s for one that is silent. A mistyped name of a bus is reported only after `--wait`. |
| **Verdicts.** Nothing that was cut short or never run is green. The checker is right with long deadlines, equal payloads, retention, killed runs and earlier releases' runs, and has fewer excuses. It reports every skipped position, and a leaver that stays. No resume, `merge` or killed bus of a fleet hides a breach. | A run that passed may now fail. `merge` refuses shards of which only some were resumed. Submits stop 10 ms of bus time after an interrupt. |
| **Proofs.** `analyze` shows no time as proved that needs members to fail seldom, and counts a starved refill, a carry and full mailboxes. Long messages, restart loops and resumed vehicles keep their bounds. | Kestrel-9's control, telemetry and bulk are proved only with `--crashes 0`. Under `all`, no class that a refill can hold up has a bound. Of 200 generated vehicles 131 are proved, where 143 were. |
| A resume keeps the clocks and the plant going, keeps the new file's order of nodes, and may lengthen `removal_ms`. A full file system leaves a record that can be resumed. After a killed bus, time never goes back and no life is numbered twice. | After a killed part the clocks leap once, the power cycle lasts 1 s, and `life` may skip. Each restart of a node syncs the record. |
| `decode`, `export`, `import`, `report`, socketcand and the installs give the right value, or name the cause. | An imported bus below 1 Mbit/s gets a `removal_ms` of 20,000 bit times. In a bench's capture, `decode` gives `null` for about a third of the late flags. |
| The firmware runner winds down before it switches off, and fires no replaced timer. | A computer stays on for the longest deadline and 50 ms, for the others' outcomes. |

In all, data and right answers are kept at a cost in time: about a quarter more of the [campaign's runs](../docs/figures.md#random-faults) fail as on 0.4.0,
where 280 of the same 20,000 did.

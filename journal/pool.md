# The pool

## The problem

Past one machine, a user started a shard on each host, copied ledgers, merged them, and reran a dead host's shard by hand. A million seeds are
about 30 core-hours.

## The engine

A study ran a campaign of 1,500 seeds through two engines, on three network namespaces with real kills. Both waited 15 s for a silent worker.

| | NATS JetStream 2.9.10 | Slurm 22.05 |
| --- | --- | --- |
| no fault (one machine took 48 s) | 45 s | 50 s |
| idle time for each task | 11 ms | 562 ms |
| a worker dies: its task runs again after | 16 s | 62 s |
| the coordinator dies | lost tasks ran again within 18 s | did not finish, twice: the backup reused job numbers and drained nodes |
| all are killed and restarted | 58 s | 142 s |
| 500 tasks, and nine deaths with wiped disks | 151 ran again, most of them already finished | not tried |

Others were only read about. Dask and TaskVine lose the job with the coordinator. Ray needs a replicated Redis, and HTCondor shared storage. Nomad
brings no results back. So NATS hands the work out. But it syncs only every two minutes, and a server that comes back empty votes at once,
so it can forget what it has confirmed.

## What follows from that

- **Only the submitter's ledger says what is done.** The engine holds copies. Once a second the submitter looks whether the job is posted and its queue is alive.
  A lost job, a queue that ran dry too soon, and one that hands nothing out although cores are free all have one cure: a new queue with the missing items.
  We did not try to repair a consumer in place, since it may be ahead of a stream that has lost its end.
- **Three streams for the whole pool, and a consumer for each job.** A stream of three replicas needs three servers to be created, and a consumer only two.
  With a stream for each job, a campaign that had lost a server could not have gone on to shrink its failures. With one consumer for all, a machine could not
  pass over a job that it cannot run.
- **A task is one batch of the ledger**, where the study proposed 5 to 30 s. That is one seed, about 0.1 s, in a campaign of under 10,000, and four from 20,000. Nothing need be known of a seed's cost,
  and the last tasks end together. To pay for that, a runner process stays for the whole job, and each core's next task is fetched ahead while tasks take under a second.
- **A machine must not be able to change a result.** A missing Python library looked like a failure of the user's program in every seed, so a worker first starts
  the programs and compares with the submitter. A full disk would look like a fault of the vehicle's disks, so work stops at 256 MiB. A machine that is shut down
  one process at a time would report a crashed node or a killed simulator, so such a run is repeated, and counts only when it ends so three times.
- **Tries are counted by the workers**, and not by the engine's count of deliveries, which an election or a refusal also raises. From its third try a task runs apart from
  other such tasks, or the one that shared a machine with a killer would be redelivered with it, and blamed with it.
- **The program itself does not travel**, although the study proposed it. Users' programs load its library and Python package, which would still be the worker's own.
- **Certificates come from the token**, through PBKDF2 and an Ed25519 authority, since the server has no pre-shared keys. The servers need a second port for each other.

## Loading the client

Each node is a fork of `kestrel`, and the client brings OpenSSL. Starting and stopping Kestrel-9's 48 nodes, as the median of 40 runs in turn:

| | processor time | page faults |
| --- | --- | --- |
| 0.5.0 | 133 ms | 7,146 |
| with the pool, and the client loaded by `dlopen` on first use | 130 ms | 7,284 |
| the same, with the client loaded from the start (by `LD_PRELOAD`) | 139 ms | 7,519 |

A second program would have done as well, but each way of installing would have had to find it.

## Under faults

`bench/pool.py --seeds 600`, with three machines on two busy cores. One machine took 58 s, and every summary was the same as its. The lease was then 8 s.

| fault, 5 s in | whole campaign | lost work done after | longest time with no result |
| --- | --- | --- | --- |
| none | 62 s | | |
| the queue's leader dies | 77 s | 7 s | 4 s |
| it is cut off for 25 s | 75 s | **20.1 s** | 8 s |
| all die, and keep their disks | 70 s | 19 s | 15 s |
| all die, and lose their disks | 62 s | 8 s | 7 s |
| nine deaths in turn, each with its disk | 128 s | 8 s | 27 s |

The cut missed the aim of 20 s. **Our guess was the lease, and it was wrong.** With 5 s, a pause took 31 s. The tasks had run in time, but the submitter had missed their results
while it changed servers. It asked any replica for them, the failed one included, and then not again for 15 s. It now asks again at once, and asks the leader for the last few.
The shorter lease stayed, since one that ends too soon only runs a task twice. The [manual](../docs/pool.md#figures) has the present figures.

The three servers together took about 7 ms of processor time for each task, and the workers 2 ms, against 130 ms for the seed. Tasks of several seeds would save most of that, but
lengthen the end of a short campaign. Eight machines later showed that they are worth it in longer ones.

## Fleets

The study compared four ways to recover a vehicle whose machine has died.

| | same history | cost |
| --- | --- | --- |
| replay of the seed and the injections | yes | It ran at 2.2 to 3.7 times real time, so a day's flight takes hours. |
| a standby | yes | Twice the cores. |
| `--resume` from copied files | no: it adds a power cycle | 0.47 MB/s for each vehicle. |
| a checkpoint of memory | yes | Users' programs cannot be saved. |

We built the first two as one mechanism (`fleet/pooled/messages.hpp`). A standby is just a replay that has caught up, and a copy that learns of an injection in its past starts again.

- **The engine's lease does not say who owns a vehicle.** It would give a dead owner's task to any machine, and not to the standby, and it lapses in every election. So a lease only
  sees to it that a copy exists, and a second copy of one task leaves when it hears the first. The owner is whoever last wrote the deed, by compare-and-set.
- **The journal that counts is on the submitter's disk**, since the engine can forget what it has confirmed. A result with fewer injections is refused. The submitter keeps the deeds too.
- **The vehicle stops while an injection is journalled.** Dating it a little ahead would need no stop, but an unpaced vehicle would overrun any margin, and pay a replay.
- **Copies compare a hash of their frames.** The mark `inexact` does not know of a program that reads the clock, whose replay could pass where the first flight had failed.

**A wrong guess: that a deposed owner may finish, since the submitter refuses its result.** The test of a cut failed 10 times in 20 under load. The old owner flew to the end while it was cut off,
and its result displaced the true owner's, so the vehicle was flown a third time. The histories were right, but the standby had gained nothing. A copy must now write the deed after its
end before it reports. The same test, unchanged, then passed 25 times in 25.

## A standby that lost its place

The test of a cut then failed once on a loaded machine: the history was right, but the vehicle had not been finished by the standby's copy. That run left no logs, so its own cause is not known.
Crowding six tests on a core did not repeat it, and nor did slow syncs. Stopping one server, worker or command at a time for 1 to 10 s did, in 4 of 55 runs.

| what the logs showed | runs | what we did |
| --- | --- | --- |
| The job was missing from the engine's list, and [all workers dropped it](bugs/pool/pool-ends-flights-when-a-posting-is-missing.md). | 1 | A worker waits for word that it was removed. |
| A later copy caught up, and took the deed from a new owner that was alive but had not renewed it for 5 s. | 2 | The wait is 15 s while the owner's beacons are heard, or if its flight has ended. A dead owner still costs 5 s. |
| A third copy caught up during the election, and won the deed before the standby. | 1 | Nothing: either copy serves as well. |

So the test was also wrong, since an owner that stalls for long enough must lose its vehicle. It now keeps later copies from catching up, and only the standby's first flight can finish.
Our first guesses were others, and no run showed them, but the code allowed them and they are closed too. Two copies of one task compared their progress, so each could give way
to the other; now the older stays. A copy could read a deed that was newer than its journal, and fly past an injection; now it waits.

The same reading found waits that a stall could use up. `inject --vehicle all` silently passed over a vehicle that it had not heard within 0.8 s. A record whose machine was silent for 6 s was flown
again, `status` and `cancel` tried only once, and a worker ran a task twice if its lease lapsed meanwhile. Requests now share one retry loop, `insist`, which does not count the caller's own stalls.

## What the outside check left open

- **A failure just before a death** [now stands](bugs/pool/pool-drops-a-failure-before-a-death.md). The price is that a program which turns a shutdown's SIGTERM into an error of its own, while the worker
  outlives it, fails its vehicle. That would happen on one machine too, and we prefer it to a false pass. An orderly exit [is now told apart](bugs/pool/pool-fails-a-vehicle-whose-program-handles-sigterm.md).
- **Kills from outside** were told from a vehicle's own by falling within 5 s of each other. A vehicle is deterministic, so its own fall at the very same instant, and only those are kept now.
- **`pool stop`** is an entry in the journal, like an injection, so it outlives a machine. `pool cancel` could not do that, since it may run on a machine that lacks the journal.
- **Spare folders** are deleted on the submitter's word. Deleting those of every job that is not posted would be simpler, but would lose results whenever the engine forgot a job.
- **A file that was not sent** is recognised from the program's own message. Running each failure again on the submitter's machine would catch more, but would
  take a program that fails only sometimes for one that lacks a file, and a long flight would take hours.

## Servers that are slow to come back

Lost work once took 31 s, when a server was paused 11 s after another had come back empty. **We guessed that catching up simply takes that long, and that was wrong.** Twelve repeats of that sequence
stopped the work for at most 6.6 s, and an empty server usually had everything within 2 s. So we failed one server after another, 84 times, under a busy campaign and with the engine's debug log on.
Results stopped for under 10 s in 82 of them, and for 21 and 53 s in the other two. These had different causes, both in NATS 2.9.10.

**An empty server can be stuck for good.** A server that got a stream as a snapshot, and is elected before anything more is written, may label its own snapshot with its new term. The next
empty server takes that term, refuses the entry that follows, and asks again without end. Nothing shows until a second server fails. Our two quiet streams invite this.
The leader takes a new snapshot after each 8 MiB, so a server's worker now writes that much padding when its server has been behind for 4 s.
In pools that had been idle for three minutes, a returning server was still stuck after 40 s in 3 of 9 returns without that. With it, none of 150 was: 142 took up to 7 s, and the slowest 26 s.
Our first cure for the servers' own list of streams, to add a queue and delete it, failed once, since no snapshot is taken of an unchanged list.
We did not choose a write after each election, which would only narrow the moment, or a change of leader, which may pick the stuck server.

**A server that is behind holds elections up.** It stands after 4 to 9 s without a leader, as any does. It cannot win, but each try restarts the others' timers. Between two servers, each round of about 6 s
is thus lost with a chance of a half. We tried to start such a server again, since that restarts only its own timer ([the patch](../experiments/pool/README.md)).

| trials over 20 s, and the worst | as it is | with those starts |
| --- | --- | --- |
| One server is paused or cut off for 4 to 10 s: until its tasks have results | 0 of 60, 12 s | 1 of 58, 24 s |
| The same for 5 to 8 s: until results flow steadily after its return | 3 of 38, 27 s | 5 of 40, 26 s |
| Another dies 2 to 5 s after that return: likewise | 3 of 39, 36 s | 3 of 37, 32 s |

It gained nothing, since a new start also costs the leaderships that the server rightly had. Blocking its requests for votes would need a reload of route permissions, which that release applies to one account only.
Handing tasks out from the submitter meanwhile would be a scheduler of our own.

**We then took this for a matter of two faults, and real machines showed that one is enough.** A cut never reaches both other servers at once, so it leaves the busy replicas unequal: those of the queue and of the outcomes.
One such cut cost 39 s. A campaign now waits for neither. Workers hold the outcomes that cannot be stored, which the submitter hears anyway, and do not count a try meanwhile.
The submitter replaces a queue that has been silent for 10 s. To try that, we cut a busy leader off from one server 0.6 s before the other.

| | lost work took over 20 s | worst |
| --- | --- | --- |
| before | 10 of 34 | 35 s |
| with those changes | 3 of 38 | 25 s |
| and with the marks below written every 60 s, in place of 10 | 4 of 59 | 27 s |

In two of the first three, a quiet stream's election was the slow one, probably because a mark had just been written. Rarer marks gained nothing measurable, and we did not trace the last four.
A standby must still wait for the election, since only the deed makes it the owner. [A later change](pool-elections.md) shortened the elections themselves.

**What `pool status` asks.** The leader's list of replicas would not do, since it remembers the highest entry that each ever had, and so calls an empty server current.
**We then asked each server for its own health, which was wrong too:** between its tries, a stuck server calls itself healthy. So a mark is written to each stream, and a server is up once it has stored them all.
Queues are left out of that: after two restarts of all servers one was broken on all three, and the submitter replaces such a queue anyway.

## Resuming and following

**A resume's earlier runs come from the submitter, and not through the engine.** Twenty vehicles write 34 GB in an hour, which three servers would each have to store, and copy to any that came back empty.
The price is that a replay waits for the fleet's command. The runs are moved aside first. Left in place, they would have to be swapped for the new ones in several steps, and a kill between
those, with the loss of the worker, would leave nothing to replay from.

**`history --follow` copies the record, and not its lines,** which are many times larger. It prints only as far as the deed's checkpoint. Lines beyond that would come 3 s sooner,
but a replay undoes a kill from outside, and a printed line cannot be taken back. Two copies' records differ in their bytes, so after a takeover it carries on by time.

## Questions that only real machines can answer

We wrote the first two down beforehand, and then borrowed virtual machines for 24 core-hours. `bench/pool_machines.sh` has the steps.

### What does a power loss of all three servers leave?

Our own kills keep the page cache, or remove the whole folder. Here three servers of one core lost their unsynced writes together, and started again 3 s later. A fourth machine submitted.

**It leaves nearly nothing.** About nine in ten of a server's files were empty. The results did not suffer: over six losses, three campaigns of 2,500 seeds gave one machine's summary,
and three paced vehicles ended with the histories of their replays, with each of 127 confirmed injections once. But after one of those losses the pool did no work until the next.

| after a loss about 150 s from the last start | pools | at work again | of those, with one server broken |
| --- | --- | --- | --- |
| the server starts on what is left | 4 | 3 | 2 |
| its files are deleted first | 4, twice | 8 | 0 of the 4 whose logs we read |

A broken server's Raft log began at 0, while its store numbered the same entries from where it had been. So a server now starts empty if the machine has booted since the server last stopped cleanly,
or if a file that always has text is empty. The borrowed machines lose writes without booting, so only the second sign was tried on them. We did not empty it after every kill, since that would cost uncollected results for nothing.

**A wrong guess: that the streams' descriptions would always be among the empty files.** In a pool that was 18 minutes old they were whole, and only Raft's files were empty. That server never joined its streams again, and nothing showed it
until a second server died and the pool stopped. With all such files checked, the same faults left a working pool.

### Do eight machines run a campaign 7.2 times as fast as one, with cores 95% busy?

Eight machines of four cores ran 20,000 seeds. Three were servers too. Their processors were shared with other guests, and each took between 624 and 819 s to run the campaign alone. At their mean speed that is 712 s.

| seeds in a task | the pool's time | times as fast | cores with a task | a server, and its network tunnel |
| --- | --- | --- | --- | --- |
| 1 | 104.2 s | 6.8 | 95.2% | 30 to 40% of a core |
| 4 | 98.3 s | 7.25 | 95.8% | |
| 4, again | 101.5 s | 7.0 | 95.6% | 15 to 19% of a core |

So a task now has up to four seeds, and **the aim was met in one run and missed in the other**. In the second, the host took 27% of one machine away. Starting, the last tasks, and saving the failures leave the
cores without tasks for about 4 s, which a longer campaign would hide. The kernels showed 8 to 11% of the time as idle or waiting, and 6 to 13% without the pool.

### Faults on those eight

The [manual](../docs/pool.md#figures) has the figures. **One missed the 20 s.** A server was paused for 22 s, only 11 s after another had come back empty. Two streams elected leaders, but the queue's did not until the pause ended.
That run left no detailed log, but [both causes that we found later](#servers-that-are-slow-to-come-back) fit it.

### A second visit

These were written down before the machines were borrowed again. One machine cannot answer them, since its 32 cores are shared with the servers of all eight and with other work.

- **With less fetched ahead, and failures shrunk while seeds still run, do eight machines reach 7.2 times one, with and without shrinking?** If not, where does the rest go?
- **At that rate of messages, is lost work done within 20 s** when one server after another fails as soon as `pool status` shows all as up, and does a paced fleet of twenty full vehicles still outlive a machine?

It took 36 core-hours. All eight ran the 20,000 seeds alone at once. That took 739 to 1,146 s to the last seed, and 960 to 1,500 s with shrinking, or 888 and 1,117 s at their mean speed.

| | the pool's time | times as fast | cores with a task |
| --- | --- | --- | --- |
| no shrinking, while [requests to an empty queue held cores](bugs/pool/pool-cores-wait-for-an-empty-queue.md) | 113.3 s | 7.8, or 7.2 against eight shards that were timed just before | 96.5% |
| shrinking, likewise | 176.7 s | 6.3 | 71.9% |
| no shrinking | 115.4 and 117.6 s | 7.7 and 7.6 | 98.3 and 97.1% |
| shrinking | 186.4 and 223.8 s | 6.0 and 5.0 | 74.4 and 64.2% |
| no shrinking, with a later simulator; the first began just after all servers had restarted | 114.4 and 119.6 s | not timed alone | 93.9 and 91.9% |

The first row shows that the machines drift by more than our changes gain. Without shrinking, the start takes about 0.7 s, the last tasks 1.5 s, and the ledger, the report and the job's removal 0.6 s.
The servers and their tunnels take 1.7% of the cores. With the later simulator, one of the last tasks took 12 s by itself.

**With shrinking, the aim is missed.** Failures are now shrunk as soon as the seeds before them are in, so the last seed ended at 138 s with nearly all shrinking done. But seed 19,157 is an example too, and
shrinking it takes 44 s of one core on our own machine. We did not time the pool without the head start. The next step is to try several of one failure's candidates at once.

The kernels showed about 10% of the time as idle or waiting for a disk, with or without the pool. We suppose that this is the real syncs of resumed seeds.

Lost work was done after 9.4 s for a power loss, 9.2 s for a pause 12 s after that server's return, and **39 s for a cut**. After [the change that this led to](#servers-that-are-slow-to-come-back), three cuts took 8.6, 8.8 and 9.5 s.

### Still open

- **Do deeds and leases hold beside hundreds of full vehicles that sync real disks?** A false takeover costs no result, but may cost a replay.
- **Do different processors give the same history for users' floating-point programs?** If not, a vehicle that moves between them is reported as lost.

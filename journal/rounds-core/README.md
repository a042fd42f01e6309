# The rounds core

Until 0.3.0 Kestrel ordered messages by rounds of Paxos over two separate buses. Its last commit is **4752f98**.
[A critique](../replacing-the-core.md) says why it went.

These entries are as they were written, so all are superseded, and their paths and links are those of that commit.
An entry that is not here is [one folder up](../README.md), and their experiments are in `experiments/rounds-core`.

| entry | question | lesson |
| --- | --- | --- |
| [protocol-shape](protocol-shape.md) | How can 58 spare bits a message order a vehicle? | One Paxos instance at a time keeps a computer's state to a promise and a vote. |
| [protocol-alternatives](protocol-alternatives.md) | Would any rival design beat the first core? | Each was built. None was better overall, and only an unsafe one got under 15% overhead. |
| [protocol-bugs](protocol-bugs.md) | What did campaigns find in the first core? | Failures fell from 44% to about 1%, one named kind at a time. |
| [new-core](new-core.md) | How is a core safe without clocks? | Time may decide when a node speaks, and never what is decided. |
| [kernel-explorer](kernel-explorer.md) | How is the real kernel searched? | A small, pure kernel can be explored as it is, with no model beside it. |
| [scripted-recoveries](scripted-recoveries.md) | Why did regressions pass without their fixes? | A seed stops reaching its bug when timing moves. Aim at frames by kind. |
| [deliberate-bugs](deliberate-bugs.md) | Would the tests fail on a wrong protocol? | Plant bugs. A second defence often hides the first one's loss. |
| [analysis](analysis.md) | How is the worst case bounded? | Write the adversary first, and let it correct the sum. |
| [proof](proof.md) | How is a part of the bound proved? | Keep the plan and narrow the faults, or the proof is of a plan that nobody runs. |
| [tick-cases](tick-cases.md) | What does a returning node cost an urgent round? | The published bounds were too low, since the search could not aim a restart. |
| [bids](bids.md) | Can attitude be proved through two crashes? | Bids did no harm in runs, and gave no bound. |
| [slow-classes](slow-classes.md) | Can slow classes be proved under a crash? | Most of their bound was waiting, and not bus time. The rules stayed a patch. |
| [recovery-latency](recovery-latency.md) | Why is attitude late under faults? | Nodes had different ideas of what to wait for. |
| [turns](turns.md) | Who speaks next when one bus half works? | Read the first late message of every climb, and not the worst one's end. |
| [sitting-out](sitting-out.md) | What should a computer do that has been away? | One rule, to sit the round out, replaced an exemption for each case. |
| [away](away.md) | Why is a node that has been away late? | Small holes were made large. Curing them showed the next tail. |
| [short-of-a-majority](short-of-a-majority.md) | What makes the slowest attitude messages? | Rounds that need a voter who has just been away. |
| [worst-within-the-bound](worst-within-the-bound.md) | How slow can attitude get inside the bound? | A short search mostly measures its own length. |
| [what-is-still-late](what-is-still-late.md) | What still breaks Timeliness? | Sort failing runs by what filled the bus. A cure for safety had made relays crowd it. |
| [babblers](babblers.md) | What does a guarded babbler cost? | Not its own frames, but what they draw from others. |
| [replayed-data](replayed-data.md) | Can a receiver tell a replayed frame? | No: bit for bit it is what a sound sender would send. |
| [hearsay](hearsay.md) | Can a repeat pass for a second witness? | Yes, unless it says that it is a repeat. |
| [bus-load](bus-load.md) | Why did full vehicles starve their bulk? | Long forms and life-signs took the last few points of the bus. |
| [backlog](backlog.md) | Who should bear a backlog? | Strict priorities put all of it on the last stream. Sharing it costs a tenth. |
| [naming-a-burst](naming-a-burst.md) | Why is a burst of streams late without a fault? | The bus was busy with rounds, and not with messages. |
| [long-messages](long-messages.md) | How is a long message whole or absent? | One name for all its parts. Half-joined messages must not outlive a round. |
| [joining](joining.md) | What may joining cost? | Most of its traffic was of no use to anybody. Asks must not outrank what they ask for. |
| [catching-up](catching-up.md) | When should a member that is behind leave? | Early only after a lapse of its own. |
| [who-ends-a-round](who-ends-a-round.md) | Who may end a round? | Only a node that delivers it, or the order runs on with nobody delivering. |
| [cuts-and-restarts](cuts-and-restarts.md) | Why did cases pass on one seed only? | Sweep the seeds, and read the frames before each first breach. |
| [late-removals](late-removals.md) | Why are removals late? | Many causes, with a rule for each. They were later replaced. |
| [polls-by-a-majority](polls-by-a-majority.md) | What replaces those rules? | A verdict needs polls on each bus, and from a majority. |
| [removals-past-the-bound](removals-past-the-bound.md) | Why are removals late beyond the bound? | In half of the cases the view came in time, and a member was behind. |
| [stranded-members](stranded-members.md) | When do members leave an era that may be over? | Leaving is not resigning. A shrinker slides to other causes, so sort the drawn runs. |
| [hidden-voters](hidden-voters.md) | When is an unheard voter gone? | Only after both buses have been calm. |
| [standstills](standstills.md) | Why did groups with a quorum restart? | A timeout had been hiding deadlocks. |
| [eras](eras.md) | What does a new era cost, and when is one needed? | Members cannot stay across one, so found it only when no majority can vote. |
| [probation](probation.md) | When may a restarted computer vote? | Once the recent log is on f+1 disks. |
| [log-and-refill](log-and-refill.md) | Who drives a refill? | The fullest disk, since it sees what has the fewest copies. |
| [thrift](thrift.md) | Where is the room for a refill? | It had all the idle time already, and that was too little. |
| [refill-pace](refill-pace.md) | How fast must a refill be? | "Spare capacity" has three yardsticks. Say which one is meant. |
| [starved-refills](starved-refills.md) | Why did refills starve? | Not for lack of capacity: timeouts dropped inventories that were only waiting. |
| [accept-time](accept-time.md) | Why is an accept late when disks fail? | Lazy syncs, and announcements that wait behind other frames. |
| [synchronised-time](synchronised-time.md) | How do nodes share a clock for 0.4% of a bus? | Send readings about frames that go anyway. |
| [two-plans](two-plans.md) | What of nodes that stay on through a reflash? | The right to send must lapse unless it is renewed. |
| [flash](flash.md) | How does a sensor's code get smaller? | Tables and unrolled algorithms gave a little. No file held much. |
| [urgent-steps](urgent-steps.md) | Does an urgent step fit 20 µs on a Cortex-M4? | It was halved, and still did not. |
| [cost-of-a-node](cost-of-a-node.md) | Can the core's steps be made cheap? | The profile was flat, and time did not follow instructions. |
| [lazy-waking](lazy-waking.md) | Must every node be woken for every frame? | No, but a forecast that is wrong changes the history. |
| [late-wakes](late-wakes.md) | What if that forecast is wrong? | It was mended some twenty times, and runs then had to start again. |
| [fewer-turns](fewer-turns.md) | Where do the turns go? | Mostly to rules that stay wary for too long after a fault. |
| [cost-of-a-turn](cost-of-a-turn.md) | What does a turn in another process cost? | Twice a bare switch, since it begins with no page translations. |
| [speed-in-one-process](speed-in-one-process.md) | Can one process be twice as fast as 0.1.0? | No: 48 stacks each take every frame. |
| [quiet-syncs-and-training](quiet-syncs-and-training.md) | What is to be had outside the core? | Fewer real syncs and a trained build, each about a tenth. |

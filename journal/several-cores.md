# One vehicle on several cores

**Problem.** A long soak flew on one core, however many were idle ([the table](where-the-time-goes.md)). The aim on four cores was 1.8 times 0.7.0 in one process, and 1.6 with a process for each node.
A fleet, a campaign or a busy machine was to lose nothing.

**What makes it hard.** The bus cannot go on until a batch of turns is answered, and Kestrel-9 has 5,900 batches a second, of 2.1 turns each. So little can run side by side, and each wait lasts microseconds.

## The design

| part | what it does |
| --- | --- |
| `link/hands` | In one process, each other core has a thread that owns some of the nodes. |
| `link/feeder` | Between turns that thread lets its nodes hear the log as the bus writes it. This is the work that really runs side by side. |
| `link/deputies` | With processes, the nodes are pinned to the other cores. A thread on each spins, rings the bells there and yields, since waking a halted core takes longer than a turn. Nodes and programs are unchanged. |
| `Sequencer::go_on` | The bus sorts, records and checks in steps of a microsecond, while it waits. |
| `sim/spreading`, `sim/spare_cores` | When to take cores, and when to give them back. |

Nothing in the history may depend on how far a node has heard ahead. Three rules see to that.

- The *horizon* stops before the last report that all nodes hear, since the bus still writes that one's count of computers' reports.
- The horizon moves only between batches. So no node is fed while the bus reads its reply, and no line is copied.
- A node whose stack is alarmed hears no further, since what it then does depends on the turn's first command time.

## Options

| option | verdict |
| --- | --- |
| A study's prototype: a further thread for the record, with the lines sent to it in parcels | 1.6 to 1.8 in one process. It took one of four cores for a tenth of the work, raced on the log, and left out plants, segments, CAN FD and anything that reads the checker during a run. It is `experiments/speed/clerk-and-parcels.patch`. |
| **The bus keeps the record while it waits** | Taken. Observers stay on one thread, and are told the same things in the same order. |
| Threads fire timers while the bus finishes the frame | The study measured no gain on four cores. |
| Any thread takes any node, under a lock | Not built. A node's state would change cores at each turn, and the bus would do all the acting. |
| The bus rings bells on other cores itself | Not built. It costs the bus an interrupt between cores for each turn. |
| Judging a busy machine by its load alone | It misses quotas, shared hardware threads and a slow disk. The loss of speed shows them all, so idleness only decides when to try. |

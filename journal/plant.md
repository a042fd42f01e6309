# The plant

**Problem.** The example sent its physics over the bus under test, so the truth shared the bus's faults and added to its load. A user who
shared a model through a file got three histories from one seed. Nodes run late and in batches, so the order in which their
processes touch a file says nothing of vehicle time.

| option | why not, or why |
| --- | --- |
| Wake every node eagerly, and share memory | It repeats only while turns are taken in one order, gives up lazy waking, and cannot cross machines. |
| A node asks the bus in mid-turn | The plant would have to answer for a past instant, at which other nodes' writes are not yet known. |
| The plant as a node with a private bus | It would meet the faults that are drawn for nodes, and be in views. |
| Fixed steps, as in co-simulation | Taken. At each step the nodes with programs catch up, so all writes before it are known. |

None of the first three was built.

**Inputs keep their true times.** Rounding a write to its step would hide the very latency that the vehicle is meant to prove. So the
plant's step is cut at each change, and its author writes one function of a span.

**Outputs ride in the event log.** A node already takes that log in time order however late its turn is, over shared memory or TCP. So
outputs needed no new message and no second turn a step, and lazy and eager runs agree by construction. A node that starts, or wakes from a
pause, has not been following the log, and is given every output afresh.

**A dead node's inputs fall to 0.** Otherwise a crashed thruster fires for ever. A paused one does keep firing, as it would.

**Forces are in the scenario, and are no kind of fault.** The bound and the checker know nothing of them. One table serves for a stuck
sensor, a stuck valve and a gust.

**The example.** Its computers first were to answer the third sample of a cycle. With one IMU dead but still in the view, that sample never
comes, and no time for the answer can be declared. So they command from a timer, just after the samples' deadline, and only their state follows
the order. A computer that awaited a handover sent no command, so the report showed 48 ms beside the proved 3.9 ms. It now answers, and is outvoted. Its first integral term was saturated through the turn, which wiped out the differences that plain CAN makes: 87 of 147 cycles
differed, and 134 with a lower gain.

It flew 3 s in 1.0 s on a busy machine, with eight programs and steps of 1 ms.

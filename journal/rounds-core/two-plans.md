# Nodes that stay on while the computers are reflashed

**Problem.** A node held back only until its first snapshot. One that stayed on through a reflash went on asking and joining under
its old identifiers, and a member went on sending data, which the new group could take for another stream's. A new group forms
about 20 ms after its computers start, well before an old member excludes itself.

| option | |
| --- | --- |
| Hold back on hearing frames that the plan does not have. | Another plan's frames may all look like one's own, and a gateway's frames would silence a sound node. It also comes too late for a node that wakes from a pause. |
| Hold back only on giving up. | Leaves 30 ms in which old members send data to the new group. |
| New computers wait until every old member has given up. | Slows every power-on by up to half a second. |
| **The right to send lapses unless it is renewed, and a majority's foreign greetings end it at once.** | No new frame. A node that has been away for over 50 ms needs a snapshot anyway, and a greeting asks for one. |

A `hello` renews the right, so that a stalled group can found its next era. It counts only if its sender has itself heard a majority,
which one bit of it says. Otherwise two old computers would keep each other talking for good. Asking everyone to hear a majority
would not do, since a founder may be the only computer that has both buses.

With only those rules, 1 seed of 1,500 still had a message misread: its sender was cut off while the computers greeted, and came back
a member. So data now stops once a node has followed no round for the time that a founding takes to gather. Its other frames go on,
since a member that fell silent in every standstill would be removed.

On six nodes, over 12 seeds, a rejoin after a cut, a pause or a crashed quorum takes as long as before. After a paused quorum it takes
30 ms in place of 23.

**Wrong guess.** A greeting that never reaches the bus was first taken for a starved one, which is no reason to blame the plan. But a
guardian with the old tables stops it too. A frame of lower priority that passes the waiting greeting tells the two apart.

## A verdict from silence

**Problem.** A node blamed its plan after 200 ms of rounds without a snapshot. With 2,000 streams at 125 kbit/s a snapshot is a
hundred frames, and on a full bus four sound computers were reported as built from another file.

| option | |
| --- | --- |
| Wait longer, or not while the bus is full. | Any time can be exceeded. |
| Blame frames that the plan does not have. | A plan that differs in a name has the same frames. |
| Announce the fingerprint regularly. | Costs every vehicle bus time. |
| **The leader rebuffs a foreign greeting.** | No frame unless two plans meet. A greeting that the old guardian stops is evidence by itself. |

## Members that missed the greetings

**Problem.** A member's right to send did not lapse. Cut off for 25 ms while the computers were reflashed, it came back with
life-signs and asks, and an old computer with promises and polls, which another plan can take for data.

| option | |
| --- | --- |
| Give control frames the same identifiers in every plan. | Urgent data lies above them and prompt data among them, so both would need fixed ranges. Not built. |
| The new group announces itself. | The member has spoken before it hears that. |
| Hold back only after an absence that the node has noticed. | It cannot notice a cut that leaves it company. |
| **One lease for members and others, as long as a gathering.** | A standstill that outlasts it costs a greeting from each computer. |

**Wrong guesses.** Only computers gave assurances at first. But where two pairs of voters have one bus each, only the listeners
hear a majority. And lapsed computers greeted every 4 ms, which left a sound bus silent for long enough to pass for jammed.

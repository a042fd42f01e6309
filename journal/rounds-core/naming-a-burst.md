# Naming a burst

**Problem.** Vehicles with hundreds of streams on one tick missed a deadline by under a millisecond, without any fault. They are 2% of a campaign's
vehicles and were 14% of its late runs. Traces showed that the bus was busy with rounds, and not with messages. An accept held five names, so a
burst of prompt messages took seven rounds in a row. Senders of patient ones sent them again while the four lists waited for a round.

Of 50 such failing seeds, these still fail:

| option | alone | with those above |
| --- | --- | --- |
| What an accept has left out goes in lists at once, and then one round follows. | 43 | 43 |
| Slow streams that are released together are likely to be named together, which makes a name cheaper. | | 33 |
| A round starts early for a message that is nearly due, and when the lists are full while another has lingered. | 34 | 19 |

The last cannot be left to the next commit: 28 then failed. But a leader that woke for every slow frame would slow the simulator, so it
does so only after a batch that came near a deadline. `test_load.py` has a burst for each rule.

**Wrong guess.** Full lists first brought a round in a thrift too. No round can name a list that may yet be objected to, so empty rounds
filled the bus for a second.

**Left.** On a vehicle with no urgent class, a list in a thrift waits until the first class has drained. A burst of long messages
then takes twice its time, in repeats.

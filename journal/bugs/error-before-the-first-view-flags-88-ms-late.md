# error-before-the-first-view-flags-88-ms-late (open in part)

**Found by** a tester of the clients (a model), at 48a7129e.

**How it showed.** With one node's transmitter broken from power-on, or 1% noise, Kestrel-9 flagged the 460 timely messages of its first 88 ms.

**Cause.** Time 0 is taken from the beat that makes the first view. A node that kept a failed attempt at that beat, and missed the retry, would have another time.
So after any error in the half beat before, the others claimed no bound, and had to wait for that node's lease to lapse.

**Fix.** Only an error since the log's last frame counts, since a node that kept an earlier attempt has another log. That cures the broken transmitter. **Cost.** None.

**What is left** is an error in that very beat: 2 of 25 power-ons under that noise. The nodes that saw it cannot know whether some other did not.

| considered | why not |
| --- | --- |
| Take readings at once. | They would give a second bound that may contradict that node's. |
| Give a wider bound. | That node's own `clock_error` would be false, and a needless flag is the lesser wrong. |
| Let that node suspect a gap before the confirming vouches. | An error in any of those would then cost all nodes their bound. |

**Tests.** `test_a_node_whose_frames_fail_from_power_on_costs_the_others_no_flags`, and `test_an_error_in_the_beat_that_makes_the_first_view_costs_no_flags`, expected to fail.

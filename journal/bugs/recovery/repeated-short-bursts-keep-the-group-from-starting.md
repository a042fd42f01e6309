# repeated-short-bursts-keep-the-group-from-starting

**Found by** a tester of the core (a model). The [wait for a calm channel](burst-hides-a-starting-computer-positions-go-back.md) caused it.

**How it showed.** With one computer dead and a short burst every 5 ms, no era was ever founded.

**Cause.** The 6,500 calm bit times had to come in one piece.

**Fix.** Idle time after a frame that passed adds up too. Such a frame ends the senders' rests, so a computer that was there would have used that time. It costs nothing.

**Test.** `test_short_bursts_do_not_keep_a_majority_waiting_for_a_dead_computer`.

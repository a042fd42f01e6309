# burst-hides-a-starting-computer-positions-go-back

**Found by** a tester of the core (a model), at cb807c0b.

**How it showed.** With one old disk, the only computer that knew the last era started 49.8 ms after the others, into a burst. The same era was founded again, and positions went back.

**Causes.** The wait for a straggler ran on whether or not a frame could pass. And a hello with the very number of a call did not stop that call: only a higher one did.

**Fix.** With a computer absent, no call is made until the channel has been free of jams and bursts for longer than a sender rests, and has been idle or busy for longer than a starter listens.
A call also yields to a computer that has its number without having followed it.

**Cost.** A founding with a computer missing is up to 6,500 bit times later after a jam. Of 4,000 campaign seeds, one more and one fewer rejoin late.

**Left.** A straggler whose own link is down is missing, as before.

**Test.** `test_a_jam_hides_no_computer_that_starts_in_time`, with a burst, noise, stuck buses and a babbler.

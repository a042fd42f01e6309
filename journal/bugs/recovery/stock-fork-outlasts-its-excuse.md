# stock-fork-outlasts-its-excuse (open)

**Found by** `campaign --stock`, seeds 626200455, 626210150 and 626211023. A model traced them.

**How it showed.** An error in a frame's last bits parts the running computers so that no log has a majority. They give their logs up 190 to 330 ms later. The exclusions are needless, and in the first two seeds the restart is too.

**Cause.** A misled computer is behind for at most 100 ms, whatever the adapters. On slow adapters or a slow bus, the computers try for longer than that to carry a log on:

- Beside a dead computer whose vote has not lapsed, `Carrier::probes_in_vain` shows that no carry can come. Nobody acts on that, and all wait for `Stall::timeouts`.
- If the frame's sender has died, the computers that read it ask six times in vain. The others could carry, but `Carrier::try_to_carry` makes them yield to the longer log for a `confirm` before each probe.
  In seed 626200455 they were still probing at `Stall::at_the_latest`.

The instant of the misled frame would excuse the restart. But `AgreedOrder::restart_excused` looks only from the last delivery, and on stock adapters a round that was confirmed before that frame is delivered after it.

**Cures to try.** Give the log up as soon as every computer that can be heard has stood and the probes are in vain. Stop yielding to a computer whose questions are used up.
The checker should look from the last round's confirmation, and not from its delivery.

**Wrong guess.** That the late delivery was the whole cause. With adapters of 1 ms the computers give up within the 100 ms, and the restart is excused all the same.

A sweep that aimed such forks on a small vehicle with adapters of 2 ms broke no promise either, so the test keeps the shrunk run. That fails at 7 of its 40 tries.

**Test.** `test_no_seed_or_instant_shows_the_bug`, with the input `stock-fork-outlasts-its-excuse`.

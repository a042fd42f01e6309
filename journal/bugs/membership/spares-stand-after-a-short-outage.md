# spares-stand-after-a-short-outage

**Found by** a campaign of random faults.

**How it showed.** After both buses were dead for 3 to 7 ms, a healthy computer was excluded.

**Cause.** Its stall ran out while the backlog was being sent, so it stood, and the majority went on without it. Only a longer outage gave the beats more time.

**Fix.** Any silence of over a beat gives them 3,000 bit times.

**Wrong guess.** A first form took a node's own unheard attempts for the end of the silence.

**Test.** `test_no_seed_or_instant_brings_the_bug_back`, with `spares-stand-after-a-short-outage`.

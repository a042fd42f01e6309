# fetch-never-ends-on-a-slow-bus

**Found by** a tester (a model), as a lead. A script then drew 400 vehicles at 125 and 250 kbit/s. On six, each of seven computers and full to within a tenth or so, a fetch had not ended after 24 s.

**Cause:** after 120 ms without a part, the asker took its question for lost and asked the next computer. But the answer was only waiting for the bus. Soon all seven sent each page.

**Fix:** it asks again only once the bus has fallen silent, or has had time for a refill, or after 64 retries.

**Cost:** on a bus that is never silent, a lost question waits up to 512 ms at 1 Mbit/s, and 1.9 s below 250 kbit/s.

**Result:** a replay of 100 entries on such a vehicle takes 1.3 s for 5.2.

**Tried.** Going by the line's `last_idle` fails, since one reply after another counts as idle. The same rule for a census delayed a refill's start.

**Open.** A fetch has only the spare time. With 5% of 125 kbit/s a long one still takes over 24 s, and with none it waits, since anything else would cost deadlines.

**Test:** `test_a_replay_ends_on_a_slow_bus_that_is_rarely_idle`.

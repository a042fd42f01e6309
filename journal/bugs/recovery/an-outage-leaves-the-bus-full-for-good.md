# an-outage-leaves-the-bus-full-for-good

**Found by** a model tester, on three vehicles whose computers send most of the load.

**How it showed.** After an outage of 80 ms, a bus that was 64% full stayed at 100%. Every message was flagged late, and no sensor rejoined. So did one with small prompt messages.
On a third the sensors were back only after 343 ms.

**Cause.** The outage outlasted the clocks' lease. Messages then take the long form, and each urgent one got its own round. Both outrank the time, which would have ended that. On the third vehicle the backlog outranked the snapshot.

**Fix.** The invariant: upkeep gets the bus under any backlog. Data [makes way](../../making-way-for-upkeep.md) while no deadline is owed. Where rounds are shared, a late message waits for the beat.

**Cost.** For 200 ms after a standstill, data waits for the rejoins.

**Test.** `test_a_busy_vehicle_recovers_from_an_outage`.

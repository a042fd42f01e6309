# restarted-computer-stays-out-of-roll-calls

**Found by** a campaign at eebc6c1a, whose failures a model traced.

**How it showed.** With crossed links and a restarted computer, a removal was late. It cured 4 of 224 failing runs.

**Cause.** That computer stayed out of roll calls while it heard vouches, so no cable had a majority.

**Fix.** It stays out only while beats really pass, which it sees by their changing identifiers.

**Cost.** One fresh seed of Kestrel-9, 717000420, gained a late removal, which was not traced.

**Test.** `restart-between-crossed-links`.

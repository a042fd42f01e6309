# rejoin-behind-a-babbles-backlog

**Found by** a campaign at eebc6c1a, whose failures a model traced.

**How it showed.** A rejoin after a babble took over 200 ms.

**Cause.** A babbler that bars only the beats leaves a backlog, and the snapshot waited behind it.

**Fix.** A standstill of the beats counts as one of the log, after which no snapshot waits.

**Cost.** None was seen in 2,000 fresh seeds.

**Test.** `rejoin-behind-a-babbles-backlog`.

# opposite-bus-offs-are-called-crosswise

**Found by** a model that was fixing the gates, and did not write the checkers. It was 7 of 32 late removals in campaigns of wire faults.

**How it showed.** One node had `bus_off` on bus a, and another on b. Both went on sending and stayed members, and the checkers required the removal of one.

**Cause.** They took such a node off the bus, which made the buses crosswise. But it still hears that bus, and the promises say that it stays correct while it can use the other.

**Fix.** If all those nodes hear both buses, nobody is parted. So none need be removed, and no removal or restart has the excuse of crosswise buses.

**Tests.** `Removal.IsNotOwedOfNodesThatCannotSendOnOppositeBuses` and `Excuse.OfCrosswiseBusesIsNotFor…`.

# fd-plan-does-not-fit (K58; partly open)

**Found by** campaigns: many vehicles at 65% of load miss deadlines without a fault, most on CAN FD.

**Cause.** For some, the plan spent more on beats, life-signs and long identifiers than the bus had left. For the rest, see [the arithmetic](../../overloaded-fd-buses.md).

**Fix.** The savings of that entry, which had been kept aside, are now in the planner. Two things are new. On a slow bus the patch reserved 2,200 bit times of the removal time where the slots reserve a quarter, so it never lengthened a beat there.
And a plan that still fails gets musters even if a crash draws them out past a beat.

Of 51 vehicles that missed deadlines in 4,000 fresh runs, 29 did so without faults. With the old patch 23 do, and with the musters 22. Slots without riders cured no run, and nor did more than one by starting at 92% of strain.

**The fix caused a bug.** A vehicle whose life-signs alone filled the bus had been refused, with the `removal_ms` that works. A longer beat took it to 99%, so it ran and missed deadlines.
Such a vehicle gets no longer beat now. `test_a_joiner_is_not_starved…` no longer filled its bus, and has gained two heavier loads that do.

**Cost.** Only plans above 97% of strain change: see docs/protocol.md.

**Open.** In about half of the 22, data with its checks, upkeep and the fewest rounds exceed the bus. Most others release more at once than fits before its deadline. `test_no_seed_or_instant_shows_the_bug` has one.

**Tests.** `test_beats_are_longer_only_if_the_bus_has_no_time_for_them`, `test_rare_streams_get_short_identifiers_if_the_bus_needs_that`, and `corrupt-status-makes-a-second-leader` in the corpus.

# A replay flooded a C program's queue (closed)

**Found by** a model tester, at 0.8.0.

**How it showed.** A 50 Hz loop on a computer replayed 20,000 entries. It lost 3,937 events, among them live messages, outcomes and the end of the fetch.

**Cause.** A computer reads its own disk far faster than any bus delivers, and nothing held the fetch back. Its entries shared one limit with the live events.

**Fix.** The invariant is that only the program's own pace decides whether an event is dropped. A fetch's events have room of their own, and the replay is paused before that is full.
`Replicas` could already pause a program's replay, so that is now `PausableFetch`, which both use.

To ask for one window of positions after another would not do, since eras lie 2^30 positions apart. A queue without a limit would hold a whole mission's log for a program that sleeps.

**Cost.** A replay gives about 12,000 entries for each time that the program takes its events.

**Test.** `test_a_replay_goes_at_the_programs_pace_and_costs_no_live_event`, in [`test_c_programs.py`](../../../tests/system/hosting/test_c_programs.py).

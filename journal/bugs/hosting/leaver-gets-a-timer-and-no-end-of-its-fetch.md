# leaver-gets-a-timer-and-no-end-of-its-fetch

**Found by** a tester of the clients (a model), as leads from reading, at cb807c0b.

**How it showed.** In the simulator `on_timer` could come in the 400 bit times between `on_left` and the switch-off, which firmware never does.
In both, a fetch that was open as the node left never got its `on_fetch_done`.

**Cause.** Neither host looked at its timer or its fetch as the stack reported that it had left.

**Fix.** Both end an open fetch with `on_provisional` and `on_fetch_done`, and then call `on_left`. After that the application hears only of refusals.
Waiting for the fetch instead would let a chain of replays, or a refill, hold a leave up without limit.

**Cost.** From then on `replay` and `fetch_latest` are false, or a program that retries would never get to `on_left`.
A fetch that is open as a node is switched off without leaving still has no end, as in a crash.

**Tests.** `test_last_turns.py`: `test_no_timer_follows_on_left` and `test_a_leavers_open_fetch_ends_as_provisional`. `Flight.ALeaverReturnsFromFlyWithAllItsOutcomes`.

# interrupted-run-replays-differently

**Found by** a test of the operator's tools (a model that did not write the code).

**How interrupted-run-replays-differently showed.** The replay of an interrupted run differed after the interrupt in 12 of 20 runs.

**Cause.** Two causes. The news of the early end woke each stack once more than the replay did. And a node whose clock was ahead had made a release that the replay found to be past the end.

**Fix.** A node now drops its application's timer without waking, and the submits end 10 ms after the interrupt. Marking the command inexact was tried first, and was only a weaker promise. None of 31 interrupted runs of Kestrel-9 differs now.

**Cost.** 10 ms more of bus time after Ctrl-C.

**Test.** `test_the_replay_of_an_interrupted_run_gives_its_history`, in `tests/system/hosting/test_replay.py`.

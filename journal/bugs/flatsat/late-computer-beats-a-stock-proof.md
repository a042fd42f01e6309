# late-computer-beats-a-stock-proof: joiners counted only if members could crash

**Found by** a tester, a model that did not write the code, in 0.6.0.

**How it showed.** With one computer switched on late, a stream took 69 ms against a proved 50. With one that kept rebooting it took 538 against 259.

**Cause.** With `--crashes 0` the stock analysis left out snapshots, anchors and rinses. Otherwise it allowed one anchor for each removal, but a node that never gets in can ask at each retry.

**Fix.** It counts them whenever a node can be outside the view, as the analysis for gates does, with an anchor and its readings in each retry.

**Cost.** Most stock vehicles have no bound for a computer's own streams, and longer ones for the rest.

**Wrong turn.** Counting each joiner's vouch ahead of a beat's cost the example its proved removal. A computer has only one vouch waiting.

**Still open.** A computer that reboots every 15 ms does cost its server deadlines of 500 ms: `test_a_computer_that_keeps_rebooting_costs_its_server_no_deadline`. The server takes an idle bus as a sign that slow data has caught up, while that data waits for its own adapter.

**Test.** `test_a_computer_outside_the_view_beats_no_proved_time`. `test_the_adversary_stays_under_the_analysis` relied on such a bound, and now gives the computers' streams to a sensor.

# decode-lost-frame-flags-late

**Found by** a tester of the clients (a model), at cb807c0b.

**How it showed.** With one line cut from an export, timely messages were `late: true`, with no remark.

**Causes.** A vouch is not in the log, so its loss makes no gap, and the listener just confirms a round later. If that round held the first view or a
reading, the listener's clock also gets its bound later, and all that it appends meanwhile is flagged. No other kind of frame was at fault.

**Fix.** `trace/lost_vouches`. On a bench, a flag that would be true is null if its message waited through a silence that could hide a vouch.
A lost vouch looks just like a majority of computers that pause, and a whole export must equal the history. So an export gets that rule only after
a gap, or once nodes visibly go on without a vouch that it lacks.

**What failed.** Weaker proofs nulled flags in whole exports: held frames of paused nodes, error frames, a lone beat, and a computer that is back but has no vote.
The last version changed none of 1,500 whole exports with random faults.

**Cost.** On a bench about a third of the flags that were rightly true are now null.

**Still open.** In 300 bench captures with up to 30% of their vouches cut, wrong flags fell from 984 to 56, all on Kestrel-9. The listener delivered those at the right time,
so its clock or its idea of a standstill must differ; that was not traced. In exports with vouches cut, about one wrong flag in seven remains, since nothing shows the loss.

**Tests.** `test_decode_times.py`: `test_a_lost_vouch_makes_no_message_late_on_a_bench`, `test_an_export_that_lacks_a_vouch_for_the_first_view…`, and, expected to fail,
`test_an_export_that_lacks_whole_rounds_of_vouches…`.

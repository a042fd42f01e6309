# vetoes-crowd-out-a-carrys-calls

**Found by** a model, while it built an input for [another bug](../time/babbler-forks-its-own-log.md).

**How it showed.** Three of Kestrel-9's computers forked within 0.7 ms. The carry kept the sensors' log, but all 43 of them had reported `excluded` by then.

**Cause.** A member keeps its log for 1.5 ms after the last call of a computer that stands. Every sensor answered the question with a veto, and those took 5 ms and outranked the calls. Testimonies counted as calls for that reason, but vetoes did not.

**Fix.** The invariant is that no member gives up while a carry is making headway. Any answer to a question now counts as a call. The run has 3 exclusions, for 46.

**Test.** `vetoes-crowd-out-a-carrys-calls` in `tests/cured_bugs`.

# K62: known failures could hide worse ones (with K64 and K65)

**Found by** a second reader of the changed tests (a model that did not write them), at 59ef98c9.

**How it showed.** `questions-starve-the-refill` was listed with one message of 208 ms. It had 1,000 breaches, and bulk took 435 ms.

**Cause.** A line matched by the check's name alone, and the tool kept its old text. `expect_known` ended its test, so later assertions
never ran. `test_aims` stopped at its first failing turn. Only the campaign's test forbade listing a wrong answer.

**Fix.** A line pins the promise's count of breaches, the worst times and the first breach (`tests/breaches.py`), and must match exactly.
A test makes all its checks before it counts as an expected failure. Every turn of an aimed input has lines of its own. No line may name a
check of Agreement, Durability or a program, nor one of Order or No silent failure other than a needless restart and its `unknown`s.

Restored with it, as pinned failures: the bursts' limits of 42, 7 and 27 ms (K64; they take 43.1, 13.2 and 45.5), and Kestrel-9's bound of
1,000 µs without faults on both buses (K65; it is 2,474). Three runs that were played with `judged=False` are judged. "Back from a babble" looked for
a reason that only old records have, and now allows no refusal at all after the rejoin.

**Cost.** Any change that moves frames changes the pins, so `tests/known_failures.py` must be run, and its diff read.

**Test.** `test_known_failures.py`.

**Wrong turn.** The first version failed a test at its first difference, so a test with two runs needed two passes of the tool.

# shrinking-swaps-a-programs-failure-for-another-that-never-happened

**Found by** a model tester.

**How it showed.** Shrinking dropped the scenario's Arm, and reported the program's complaint about that in place of its bug.

**Cause.** Every check of every program is `program/assertion`, and any failure of that group was accepted.

**Fix.** A program must fail with the same words, apart from numbers. It also keeps the scenario's `send`s, since one check may fail for either reason.

**Cost.** Examples may be larger. Two checks whose words differ only in numbers are still taken for one.

**Test.** `test_shrinking_keeps_the_failure_and_the_commands`, in `tests/system/tools/test_seen_failures.py`, and `test_shrinking_does_not_take_one_check_for_another`.

# pool-erases-a-breach-when-a-program-names-a-missing-file

**Found by** a tester, a model that did not write the code.

**How it showed.** A vehicle broke Durability, and its program failed in `os.rename`. The fleet said only that a file had not been sent, and exited with 2.

**Cause.** Any quoted word counted as the missing file, even the target of a rename. The excuse then cleared every failure of the vehicle.

**Fix.** A rename's target does not count. The excuse covers only the program that missed the file, and `pool fetch` brings the record.

**Cost.** None.

**Test.** `test_pool_verdicts.py`: `test_a_missing_file_excuses_no_broken_promise`.

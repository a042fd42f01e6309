# passing-io-error-makes-own-segments-foreign-and-loses-the-log

**Found by** a tester of the fixes (a model), at 6fc9ec39.

**How it showed.** After 175 ms of failing syncs and truncations, every computer refused its own segment as another run's, and `kestrel log` had none of 185 accepted messages.

**Cause.** It came with the labels' lists of blocks. A truncation that failed left the failed batch listed, and the batch was then written again with other blocks.

**Fix.** A write that would belie the label first cuts the label there, and fails if it cannot.

**Cost.** No write succeeds while truncations fail. The tester's shim counts only syncs, so under it the errors now never end.

**Test.** `test_a_computer_still_knows_its_own_segments`.

# ages-and-odd-names-do-not-travel

**Found by** a tester (a model that did not write the code), with programs that read a file in one rare seed.

**How it showed.** A pooled campaign or fleet passed where one machine failed, in three ways. A sent file had another modification time. A file whose name was not UTF-8 had no decoy, and `--send .` left it out without a word. `.git/HEAD` had no decoy.

**Cause.** Only a file's bytes travelled. Names went through JSON, which replaced their invalid bytes. `.git` was passed over whole, to save decoys.

**Fix.** A nearby file either travels as it is or has a decoy under its true name. Times go beside the job and not in its hash, so that a `touch` does not make it another job.
A name that is not UTF-8 is refused if it is given to `--send` by itself. `.git`'s own files have decoys, and its objects none.

**Left.** `__pycache__` has none, since Python would read them unasked.

**Test.** `test_a_file_that_is_sent_keeps_its_age`, `test_a_file_that_send_leaves_out_has_a_decoy` and `test_a_name_that_cannot_travel_is_refused`.

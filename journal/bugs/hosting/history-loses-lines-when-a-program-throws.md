# history-loses-lines-when-a-program-throws: a turn's lines died with its exception

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** The history ended ten positions before the message that killed the program, and its failed check was not listed.

**Cause.** A turn's lines were sent only with its reply, which an exception replaced.

**Fix.** They go ahead in pieces: see [outside-kill-loses-history-lines](outside-kill-loses-history-lines.md). What is left goes before the
exception.

**Cost.** As there.

**Test.** `test_dying_programs.py`: `test_the_history_has_all_that_a_dying_program_was_told`.

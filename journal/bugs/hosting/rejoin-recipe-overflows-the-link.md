# rejoin-recipe-overflows-the-link: a busy callback killed its node

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** The example meter died at the end of its replay, of "more history in one turn than the link carries".

**Cause.** A turn had one reply of at most 8 MiB, which is 36,000 calls of `check_state`. A node's send also gave up after 5 s, even if the
bus was only waiting for another node.

**Fix.** Lines go in pieces of about 1,024, and the node waits when the bus has not yet read them. Its sends have no time limit. Endless
checking is a `hang`, in bounded memory.

**Cost.** None.

**Test.** `test_dying_programs.py`: `test_a_sound_program_may_do_any_amount_in_one_callback` and the two after it.

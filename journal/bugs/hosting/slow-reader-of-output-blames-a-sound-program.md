# slow-reader-of-output-blames-a-sound-program: the reader's time was charged to the program

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** With `kestrel run | less`, a program that printed was killed as a `hang`.

**Cause.** The launcher blocked on its own output, the program waited for the launcher, and that wait counted.

**Fix.** The launcher times its wait and tells the bus as it goes. The wait is taken off the limits to start, to take a turn and to exit, and such a launcher does not count as silent. The plant's limits leave it out too, which no test covers.

**Cost.** A program that prints without end to a slow reader takes longer to be named as a `hang`.

**Test.** `test_patience.py`: `test_a_reader_that_pauses_gets_no_program_blamed`.

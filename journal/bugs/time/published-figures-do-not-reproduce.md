# published-figures-do-not-reproduce

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Six of the 21 rows that `bench/protocols.py` makes differed from `docs/figures.md`.

**Cause.** The tables were not made again after the last changes to the core, and no test compared them.

**Fix.** They are made again, and a test makes two rows, one of them of a nearly full bus, which moves with any change.

**Cost.** A change that moves frames needs `bench/protocols.py --write`.

**Test.** `test_a_published_row_reproduces`.

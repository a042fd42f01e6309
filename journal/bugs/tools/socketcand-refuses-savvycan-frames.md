# socketcand-refuses-savvycan-frames: signed hex was refused

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** No 29-bit frame, and no byte over 7F, went out as SavvyCAN spells them.

**Cause.** Only unsigned numbers in range were read.

**Fix.** A byte or identifier may be negative or sign-extended, and bit 31 means a 29-bit identifier. What fits neither way is still refused. SavvyCAN itself was not run.

**Cost.** A byte of `-1` is now FF, and no error.

**Test.** `socketcand_test.cpp`: `ReadsSignedNumbersAsSavvyCanPrintsThem`.

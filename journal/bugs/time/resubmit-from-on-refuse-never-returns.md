# resubmit-from-on-refuse-never-returns

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A program that resubmitted from `on_refuse` spun at one instant, and took gigabytes.

**Cause.** A refusal can come at once, and its callback's calls were carried out in the same loop, without a limit.

**Fix.** After 100,000 such calls the program fails with a message that names the mistake. Firmware traps. **Cost.** None.

**Test.** `test_a_program_that_retries_from_on_refuse_is_told_so` and `Runner.SubmittingWithoutEndTraps`.

# joiner-cannot-testify

**Found by** `campaign`, seed 901001859.

**How it showed.** A computer died while another was taking its snapshot. The carry failed, and the group restarted.

**Cause.** The dead computer's last frame needed a majority of readers. The joiner had read it, but had noted it at the length of the log that it had lost, and so took it for an old one.

**Fix.** A frame that is read without a log has no place, and is listed for any question.

**Test.** `joiner-cannot-testify` in `tests/cured_bugs`. Of 40 seeds and instants, 15 failed before. None restarts now, but in 7 the carry still makes a removal late.

# decode-flags-late-after-a-clock-step-at-the-start: a step passed for a standstill

**Found by** a tester, a model that did not write the code, in 0.6.0.

**How it showed.** A logger's clock was set forward just before the first view, and 40 punctual messages were flagged.

**Cause.** A step is found against the listener's last bound, and it has none yet.

**Fix.** On a bench, flags are in doubt if the first view follows the founding later than members wait. Beside that, a stock vehicle's capture is no longer asked for length codes over 8, which it never has.

**Cost.** `late` is null for 140,000 bit times after such a start.

**Test.** `test_a_clock_step_while_the_group_starts_makes_no_message_late` and `test_a_stock_vehicle_is_not_asked_for_length_codes`.

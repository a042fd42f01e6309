# advice-that-does-not-prove

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** Advice on rates held only for one period, to the nanosecond. Advice on hardware gave a file that was refused.

**Cause.** The late flag's margin depends on a period's last digits, and the search stopped on a lucky one. It also scaled offsets without saying so. The reaction was lowered below its spread.

**Fix.** A slowed stream must have room for the largest margin. Offsets stay, and count as unknown where the new period has to be rounded. The spread is named.

**Cost.** Rates are advised a few points lower.

**Test.** `test_proved_times.py`: `test_advice_on_rates_holds_however_the_periods_are_rounded` and `test_advice_on_hardware_gives_a_file_that_is_accepted`.

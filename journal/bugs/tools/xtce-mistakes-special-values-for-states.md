# XTCE mistook special values for states, and states for special values

**Found by** a model tester of the cure for numbers with one label.

**How it showed.** A signed temperature with labels on -128 and -127 was an enumeration. A 3-bit argument with three states took any number.

**Cause.** Special values were sought only at the top of a range, and five of them in a range of any size.

**Fix.** They lie at either end, and only a signal of 8 bits or more has room for them.

**Test.** `test_special_values_lie_at_the_ends_of_a_wide_range`.

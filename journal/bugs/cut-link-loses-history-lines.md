# cut-link-loses-history-lines: open

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** A remote program's link stopped carrying its bytes in mid-turn and was then closed. The program had been told of two deliveries that the history lacks. No verdict was wrong.

**Cause.** A line is written to the socket before its callback runs, and nothing acknowledges it.

**Not fixed.** Two ways were weighed, and neither was built. An acknowledgement before each callback costs a round trip, and if it is lost the history has a line that the program was never told. The launcher could keep the turn's lines and hand them in, but when it is cut off too they come after the record has moved on.

**Test.** `test_returning_links.py`: `test_the_history_has_what_a_program_was_told_behind_a_dead_link`, an expected failure. It looks for two deliveries in one turn. The first check assumed that position 40 has one behind it, and passes now only because frames moved; aimed at 41 it fails.

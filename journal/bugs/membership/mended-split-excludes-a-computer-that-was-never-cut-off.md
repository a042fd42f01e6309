# mended-split-excludes-a-computer-that-was-never-cut-off

**Found by** a tester (a model that wrote none of the code).

**How it showed.** When a cut with 15 of Kestrel-9's nodes behind it was mended, a computer on the majority's side lost its membership, in 4 of 14 phases.

**Cause.** The returning nodes' vetoes outrank the beats, and held the round's last vouch up for 2.3 ms. That is too short for a jam, so the computer took its own vouch to be in vain, and stood.

**Fix.** That time starts again after nine vetoes in a row, which take half of it, as it does after a burst. With six, stands were put off on small vehicles too, and seed 13 of `moving-cut` went another way and excluded a correct computer 8 s later. That exclusion was not traced. Counting every veto would delay each carry. Nor do those count that answer a carrier's question: they did at first, and `stand-past-its-own-admission` then excluded a correct computer.

**Cost.** A carry that follows so many vetoes begins up to 2.2 ms later.

**Test.** `test_a_mended_split_excludes_nobody_on_the_majoritys_side`.

# decode-invents-a-clock-skew: repeated hellos moved every later time

**Found by** a tester, a model that did not write the code, at b8ef1beb.

**How it showed.** One bus was down for 20 ms while a lone computer repeated its hello. `decode` of the whole export then gave every later `t` 20 ms off,
and, if a bus also died, flagged timely messages `late` without a remark.

**Cause.** Six equal frames in a row on both interfaces counted as copies, and their distance as the skew of two clocks. Hellos and babble repeat for longer.

**Fix.** Only a frame that does not recur measures a new skew. Frames that recur go by their times, unless the order of the lines contradicts those.
A series such as a list of members may be sent once on each bus, so a step far beyond any seen so far takes 128 equal frames, or such a contradiction.

Of 900 runs with hellos or babble under outages of one bus after the other, these had shifted times:

| capture | before | after |
| --- | --- | --- |
| the export | 200 | 0 |
| clocks 8 ms or 1,000 s apart | 197 | 0 |
| polled once a millisecond | 162 | 0 |

**Cost.** Where one adapter's frames are now and then 6 ms late, and a bus fails too, 0.5% fewer deliveries are decoded, behind a gap with its remark.

**Wrong guesses.** That runs whose lines mingle are copies: short outages in turn mingle too. That 128 frames may be asked of every step over 6 ms: adapters polled every 8 ms then lost a tenth of the run.

**Unrelated clocks (K73).** If one adapter takes over before the two have shared a frame, nothing gives their offset. The deliveries were right, with `null` flags around the change, but the remark blamed a step of one clock.
It now names the change of interface. `test_unrelated_clocks_that_share_no_frame_are_not_set_back` also requires every delivery, and no false flag, for either sign of the offset.

**Test.** `test_decode_times.py`: `test_hellos_that_one_bus_misses_move_no_time` and `test_a_series_that_is_sent_once_on_each_bus_moves_no_time`.

# first-release-is-skipped

**Found by** a review of the outside checker (a model that did not write the code), at e82b3fe3.

**How it showed.** One lost frame just before the first view started Kestrel-9's clocks 490 bit times early, where 300 are allowed. The releases at offset 0 would then have
exceeded their rates, and the generated traffic left them out.

**Cause.** The clocks predict time 0 from the beat that makes the first view. After an error in that beat, [the vouches wait for a reading](error-before-the-first-view-flags-88-ms-late.md),
which the prediction left out. We had put that at 200 bit times. But the life-signs that the beat calls for outrank a reading, though not a vouch, so five of those went first too.

**Fix.** A node that has seen such an error adds the marker, the reading and the called life-signs to its prediction. The log says who is called, so all such nodes agree.
The clocks now start 20 bit times early in that case, and at most 210 with two lost frames or a last-bit error at any of the first 260 frames.

Of 3,000 campaign seeds the same 37 fail. Of 1,000 starts of `six-nodes` under 4% noise, none fails or flags a message, before or after.

**What is left.** Each further vouch that is destroyed delays the view, and not the clocks. So a burst beyond the bound, on exactly those vouches, still starts them early.

| considered | why not |
| --- | --- |
| Let the reading move time 0 to the moment at which it is sent. | It would no longer agree with the beat's time, and that agreement is what proves it. |
| Start the clock when a node sees the view confirmed, if that is late. | Vouches are not in the log. A node that merely missed one would lose its bound, and flag timely messages within the fault bound. |
| Rank a reading above the life-signs. | That delays every removal for the sake of one moment. |

**Test.** `test_errors_around_the_first_view_cost_no_release`.

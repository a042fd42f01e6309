# K10: bounds rest on figures that are not worst cases (open)

**Found by** a model that did not write the code, reading the printed assumptions at 59ef98c9.

**How it shows.** No run is known to beat a bound this way. Stuff bits are bounded at five standard deviations. For `all`, the lost frames, a babbler's repeats and a carry's
time come from searches.

**Why it is open.** Payloads are masked, so worst-case stuffing needs bytes that are chosen against the mask. Counting it adds about a sixth to each frame, which is more than Kestrel-9 has
to spare without any fault. That was tried: 59 of 200 generated vehicles stay proved, where 131 are, and of Kestrel-9 only attitude, even at f = 0. `six-nodes` would stay proved,
but to give such bounds only where they suffice would let fewer faults raise a bound. The gates' losses and the carry have no derivation yet.

**What was done.** `analyze` lists each of these figures among its assumptions. A carry was 10,000 bit times on any vehicle, but forced ones stop Kestrel-9's deliveries for up to 26 ms,
and those of a thousand streams for 43. It is now a stall, with its testimonies, snapshots and release, all from the plan. So long messages, which enlarge a snapshot, raise every bound for `all`, and one of 256 bytes is no longer proved there within 100 ms. A bus that dies and returns needed nothing more: in 150 runs of `six-nodes`
no time passed 52% of its bound for `all` at k = 0.

**Test.** `test_proved_times.py`: `test_a_carry_takes_no_longer_than_the_analysis_counts`, and `test_no_proof_rests_on_the_statistics_of_stuff_bits`, an expected failure.

# chattering-link-on-one-bus-stops-the-vehicle (and K49)

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** One sensor's link to bus b opened for 20 µs in every 100. Bus a had no fault, yet attitude took 484 ms.

**Cause.** A medium that drops out and returns within a frame looks like a second version of it. The gates destroyed the frame and named both media,
so neither was ever shut, and every frame longer than the chatter's period was destroyed again.

**Fix.** If only one medium has lacked bits, the controller is reading the other's version and can judge it. The gates hold their flag until the lacking
medium has been recessive for six bits, and name it. If the controller objects first, they name the other. The Verilog does the same.
The patch came with the find. Its options, on 160 chattering runs of which 39 failed before:

| option | runs that fail | nodes differ, of 1,600 under added dominant bits |
| --- | --- | --- |
| shut one medium on trial, then change over | 0 | 11 |
| always name the lacking medium | 0 | 15 |
| wait for the controller's ACK | 0 | 14 (7 of 800) |
| the fix | 0 | 1 (9 before) |

**Cost.** A counter of three bits. K49's worst case rose from 37 to 46 frames a window.

**Left.** If each medium lacked some bits of every frame, both were still named: [K49](K49.md).

**Test.** `test_a_bus_that_chatters_costs_no_deadline`.

**Moved.** `two-cable-cuts` (K38) fails on other seeds now: 9 is new and 1 is worse, while 3 passes. Of seeds 1 to 200, 31 failed before and 20 after.

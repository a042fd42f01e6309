# two-chatters-on-one-bus-miss-attitude (open)

**Found by** a tester of this round's fixes (a model).

**How it shows.** On bus b one link opens for 10 µs in every 129, and the whole bus drops out for 1 µs in every 122. Bus a is faultless, and attitude takes up to 2.3 ms. About 730 other chatters passed.

**Cause.** Not traced, and no fix was tried. The frames that are lost each time that the gates reopen bus b are the first thing to look at.

**Test.** `test_two_chatters_on_one_bus_cost_nothing`, a known failure.

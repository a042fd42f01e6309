# two-chatters-on-one-bus-miss-attitude

**Found by** a tester of the fixes for 0.5.0 (a model).

**How it showed.** On bus b one link opened for 10 µs in every 129, and the whole bus dropped out for 1 µs in every 122. Bus a was faultless, and attitude took up to 2.3 ms.

**Cause and fix.** Those of [K49](K49.md), whose rules cured it: on eight seeds attitude takes at most 1.30 ms. It was not traced by itself.

**Test.** `test_two_chatters_on_one_bus_cost_nothing`.

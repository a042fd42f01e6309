# fetch-latest-never-ends-on-a-rebooted-computer-with-a-slow-cross-link

**Found by** a model tester.

**How it showed.** With 150 streams and a faultless link of 0.2 or 0.3 Mbit/s, `fetch_latest` on a computer that had just rebooted had not ended after 30 s.

**Cause.** The asker lost patience before a full page could cross the link. `Courier` took the repeated ask for a new one, drew a new serial and set its tries to 0. So each page was dropped, and the ask never went over to the buses.

**Fix.** The invariant is that *only progress renews a timeout*. A repeat of the ask that is under way changes nothing, whatever it asks for.

**Cost.** None is known.

**Test.** `test_a_rebooted_computer_gets_the_latest_beside_a_slow_link`.

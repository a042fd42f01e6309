# cut-off-computer-delivers-in-a-dead-era

Found by a tester, a model that did not write the code.

At 125 kbit/s a computer was cut off in the middle of its vouch, and the others founded a new era. Its link came back during a refill,
and it stayed deaf for 1.33 s. Then its old vouch got out and completed a majority, so it delivered 11 entries of the ended era that
no other node has. It showed in 1 of 4,158 drawn runs. 0.4.0 passes this input.

Test: `test_a_computer_that_returns_during_a_refill_joins_the_new_era` in tests/system/recovery/test_returning_computers.py.

The wrong delivery is fixed, and `test_an_old_vouch_confirms_nothing_in_an_ended_era` shows it. Vouches never aged. A computer that has heard none
for a stall now forgets those that it had. 28 of 1,000 campaign seeds fail with that, as without. It moved the frames of another test onto a weakness
of its own: see refill-part-is-fragile.

The deafness was first put down to the refill. Waiting for a lull after every 48 parts cured it, but slowed refills so much that the refill tests
lost accepted messages. Shrunk campaign runs (seeds 202003482 and 202001836) then showed it with no refill, on any bus that is never idle.
A computer that is cut off goes error-passive for want of acknowledgements. If its link returns in mid-frame, its passive flag ends in the next
end of frame, the next start of frame falls in its delimiter, and so on for ever. That is how CAN is.

The driver now restarts a passive controller at an error in its delimiter, since joining takes only the 11 bits between two frames.
It costs the controller its error counts. Of 3,000 campaign seeds 72 fail, against 74, and none is new.
Test: `test_a_computer_whose_link_returns_hears_a_bus_that_is_never_idle`. Both tests failed without it.

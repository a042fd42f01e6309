# takeover-loses-all-commands-beside-a-shared-identifier

**Found by** a tester (a model that did not write the code), at 0ca75c54.

**How it showed.** A takeover lost every command without `repeat`, if one such shared its identifier with a set point. Steps with equal bytes were also lost behind a set point that readings outranked, which the tester filed as takeover-loses-equal-commands-after-a-set-point-was-outranked.

**Cause.** The standby listed no set points. So their frames matched nothing, and it did not see them hold the other commands up.

**Fix.** It lists them, and does not inherit them.

**Cost.** A set point that went unheard is repeated two frames later.

**Test.** `test_a_set_point_that_shares_an_identifier_costs_no_command`.

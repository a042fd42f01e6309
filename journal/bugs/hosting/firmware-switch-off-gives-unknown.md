# firmware-switch-off-gives-unknown

**Found by** a tester of the clients (a model), at 59ef98c9.

**How it showed.** A healthy member that was switched off in good order got `unknown` for a delivered message.

**Cause.** `fly` called `stop` at once, without `wind_down`.

**Fix.** It winds down, and runs until every outcome is known or a second has passed. What the last callbacks submit is refused.

**Cost.** `fly` returns up to a second after `switch_off`.

**Test.** `Runner.SwitchingOffWaitsForTheOutcomesForASecondAtMost`.

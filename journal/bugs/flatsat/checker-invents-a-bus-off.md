# checker-invents-a-bus-off: an excuse rested on an estimate

**Found by** an audit of the checker, by a model, in 0.6.0.

**How it showed.** With stock adapters, nodes that were bus-off passed for healthy, and healthy ones could be excused.

**Cause.** The checker counted omissions itself, and assumed the shortest recovery. Others' frames make a real one much longer.

**Fix.** The simulator writes `driven_off` when a controller goes bus-off, and a `repair` when it is back. The checker uses only those lines, and still grants nothing for one burst of 50 frames. Parts of a record that 0.6.0 wrote have no such lines, so they keep the estimate, and with it their verdict.

**Cost.** Two lines for each bus-off.

**Test.** `test_the_record_says_when_an_adapter_is_bus_off`. `test_random_faults_on_random_stock_vehicles` now passes.

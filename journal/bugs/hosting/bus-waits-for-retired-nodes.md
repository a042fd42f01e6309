# bus-waits-for-retired-nodes: the muster counted retired nodes

**Found by** a test of the operator's tools (a model that did not write the code), at 59ef98c9.

**How it showed.** `kestrel bus --resume` waited out all of `--wait`.

**Cause.** A retired node has no launcher, and so counted as away.

**Fix.** It no longer does.

**Cost.** None.

**Test.** `test_lost_links.py`: `test_a_bus_does_not_wait_for_a_retired_node`.

# kestrel-node-cannot-bring-back-a-killed-node: a dead node's name was still taken

**Found by** a test of the operator's tools (a model that did not write the code), at 59ef98c9.

**How it showed.** `kestrel node` said that another launcher had the node.

**Cause.** Any name that a live launcher offered was refused.

**Fix.** A node that died outside the scenario may be offered by a second launcher, which starts it for as long as it stays. A computer may
only if both use the run's own disks.

**Cost.** None.

**Test.** `test_lost_links.py`: `test_another_launcher_brings_back_a_killed_node_and_leaves_it_to_the_first`.

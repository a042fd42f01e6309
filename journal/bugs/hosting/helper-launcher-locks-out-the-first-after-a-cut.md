# helper-launcher-locks-out-the-first-after-a-cut: one shared node refused a whole launcher

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** A second launcher had brought back one node of a rig. After a cut the rig was refused for good, and its computer stayed dead.

**Cause.** The fix of `kestrel-node-cannot-bring-back-a-killed-node` let two launchers offer one node, but `seat_launcher` still refused any overlap.

**Fix.** A launcher says in its greeting that it is returning, and is seated behind its rival. It gives up a computer that the rival has on another disk.

**Cost.** None.

**Test.** `test_returning_links.py`: `test_a_launcher_comes_back_though_another_has_one_of_its_nodes`.

# link-cut-during-a-restart-leaves-nodes-dead: a launcher came back before its nodes were missed

**Found by** a test of the link's fixes (a model that did not write the code), at 7a4481fc.

**How it showed.** A launcher that was cut off while the bus waited for another node's restart came back, and its nodes stayed dead.

**Cause.** Its arrival was spent while they counted as alive. Their closed connections then waited for a word from the lost launcher.

**Fix.** A closed connection whose launcher is lost counts as the network's failure, so any launcher that offers the node starts it. So it does if a launcher is lost during a start.

**Cost.** None.

**Test.** `test_returning_links.py`: `test_a_launcher_that_is_cut_off_during_anothers_restart_gets_its_nodes_back`. In 1,030 rounds of random cuts, altered bits, crashes and pauses no node stayed dead; a like mix had left one in 8 of 768.

# reset-connection-leaves-node-dead: a reset looked like a kill

**Found by** a follow-up of leads in the tools (a model that did not write the code), at 59ef98c9.

**How it showed.** The node stayed dead under its live launcher.

**Cause.** The bus sees the same when a process dies and when its connection is reset, and the node then killed itself.

**Fix.** The launcher says which it was: a node notes that it has lost the bus before it ends, and one that lives on is seen by the next
probe. Either is started again. A node also retries attaching for 5 s.

**Cost.** None.

**Wrong turn.** A probe's answer from before a real crash could pass for a sign of life, and excuse the crash. Only a later one counts now.
And a program that closed its own socket would have been restarted without end.

**Test.** `test_lost_links.py`: `test_a_node_whose_connection_fails_comes_back_unblamed`.

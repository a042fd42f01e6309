# pool-token-is-given-to-the-plant

**Found by** a tester, a model that did not write the code.

**How it showed.** A plant that noted its environment had the pool's token, on the machine that submitted the job.

**Cause.** Every child inherited `KESTREL_TOKEN`, and only two places removed it. Reading for the same mistake showed that a node's program over TCP was given it on purpose,
and that any program could read it in `/proc/PID/environ` of its parent.

**Fix.** `main` takes the token out of the environment and wipes it there, so no child can inherit it. A runner gets it over its socket.
A bus makes a random key that admits only nodes, and launchers pass that on. We first thought of deriving the key from the token, but one that had been logged would then open every later run.

**Cost.** Rigs need this release to reach its bus over TCP. A program still runs as the same user, so one that sets out to can read a server's key or another process's memory.

**Test.** `test_pool_secrets.py`: `test_no_program_is_given_the_token` and `test_the_key_that_a_program_is_given_only_lets_a_node_attach`.

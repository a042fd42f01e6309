# launcher-quits-when-a-cut-takes-dns: one failed lookup ended `kestrel node`

**Found by** a tester, a model that did not write the code, at b8ef1beb, with a stand-in resolver.

**How it showed.** A launcher that had lost `tcp://bench:7400` exited at once in spite of `--wait`. A program that restarted meanwhile was blamed.

**Cause.** A failed lookup counted as bad input, and only network failures are retried. Each node looked the name up again.

**Fix.** It is a network failure, whatever the resolver says, since mDNS does not know a machine that is away. A launcher gives its nodes the address that it has reached, so they need no lookup.

**Cost.** `kestrel node` reports a mistyped name only after `--wait`, as it does a wrong port.

**Test.** `test_lost_links.py`: `test_a_launcher_waits_for_the_name_of_its_bus` and `test_a_restart_needs_no_name_service`. No real name service was cut.

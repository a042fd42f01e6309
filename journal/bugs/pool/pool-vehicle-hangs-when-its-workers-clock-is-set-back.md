# pool-vehicle-hangs-when-its-workers-clock-is-set-back

**Found by** a tester, a model that did not write the code.

**How it showed.** A worker's clock was set back by an hour, and its vehicles stood for that hour.

**Cause.** nats.c times every wait, request and ping by the wall clock.

**Fix.** When the client is loaded, its two imports that use that clock are bound to ones that use the steady clock. Taking messages by callback would have cured the waits, but not the requests or the pings that find a dead server.

**Cost.** It depends on 64-bit ELF, and one page of that library stays writable.

**Test.** `test_pool_workers.py`: `test_a_flight_ends_although_its_workers_clock_is_set_back`.

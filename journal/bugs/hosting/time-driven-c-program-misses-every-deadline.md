# time-driven-c-program-misses-every-deadline

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/time-driven-c-program-misses-every-deadline`.

**How it showed.** A program that slept for 1 ms after each reading, and then submitted, missed every deadline with `time_driven`.

**Cause.** Its events were saved up, so its timer was set after the bus had passed that time.

**Fix.** Events are saved up only while the program is in `kestrel_sleep_until`, where it cannot react. The node asks `reacts()` each time that it goes to sleep. To stop batching after the first such timer would still have made one message late.

**Cost.** A time-driven program that waits in `kestrel_receive` is now woken as often as any other.

**Test.** `test_a_time_driven_program_may_pick_its_time_after_an_event`.

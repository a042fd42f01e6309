# resumed-vehicle-beats-its-proof

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A stream that was added at the top of a file was proved at 4.1 ms, and took 5.3 after `--resume`. One retired stream could take a plan off the beats.

**Cause.** New streams come last in the log's numbering, and that broke ties in priority. Retired streams counted as urgent ones of unknown phase, and retired nodes had slots.

**Fix.** Where the orders differ, a resume gives each stream a `rank`, which is its place in the file, and ties follow that. What is retired takes no round and no slot.

**Cost.** A new optional key in vehicle files and records.

**Test.** `test_proved_times.py`: `test_a_stream_that_is_added_on_a_resume_keeps_the_bound_of_its_file` and `test_what_is_retired_takes_no_round_and_no_slot`.

**Not taken.** Ties by name need no key, but would change every existing plan.

**Left.** Retired streams keep their identifiers and their few bits in a snapshot. What a resumed run says is proved is worked out for the merged vehicle.

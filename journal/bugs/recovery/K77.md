# K77: three behaviours had no test

**Found by** a reading of the journal (a model that did not write the code). K77 broke no promise by itself.

| what | its test now |
| --- | --- |
| A joiner on a full bus does not starve. | `test_a_joiner_is_not_starved_by_data_that_fills_the_bus`. With the rule taken out, it is back only when the data stops. |
| The run's `id` and token are synced. | `test_the_id_and_the_token_are_synced_before_any_entry` |
| A firmware application's timer, with the real stack. | `Flight.*`, which found [a bug](../hosting/firmware-shutdown-gives-needless-unknowns.md) |

# pool-deletes-a-finished-record-when-the-desk-is-cut-off

**Found by** a tester, a model that did not write the code.

**How it showed.** The submitter lost its network for 22 s while it collected a vehicle. The vehicle was replayed, reported as lost, and its whole folder was deleted.

**Cause.** Any 15 s without an answer counted as the loss of the folder, and the fleet's end released every folder that was not a result.

**Fix.** A worker's silence counts only while the servers answer. That is found out in the background, so the folders of a dead worker no longer take 15 s each in turn.
A folder that could not be reached is noted in the logbook, and asked for again before its vehicle is called lost. A lost vehicle's folders are never released, and `pool fetch` salvages one.
Reading for the same mistake showed that a move into `--out` that was cut short began again by deleting its draft. The next command now completes it.

**Cost.** A lost vehicle's folders stay on the shelves until they are fetched or deleted.

**Test.** `test_pool_records.py`: `test_a_command_that_is_cut_off_while_it_collects_a_folder_waits_for_it`, `test_the_flight_of_a_lost_vehicle_is_kept_for_when_its_machine_returns` and `test_a_move_home_that_is_cut_short_is_completed_without_the_shelf`.

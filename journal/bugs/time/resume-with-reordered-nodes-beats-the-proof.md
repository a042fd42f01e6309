# resume-with-reordered-nodes-beats-the-proof

**Found by** a tester, a model that did not write the code.

**How it showed.** A resume with the computers listed in another order took 11.7 ms, without a fault, where `analyze` proved 7.1 for that file.

**Cause.** Nodes keep their old places for the log's sake, and the plan took the vouchers, and broke ties among the slots, by place. Only streams had a [`rank`](resumed-vehicle-beats-its-proof.md).

**Fix.** Nodes have one too, which a resume sets where the orders differ. With their nodes shuffled and ranked, 40 generated vehicles have exactly their own bounds.

**Cost.** One more optional key in vehicle files and records.

**Test.** `test_computers_that_are_reordered_on_a_resume_keep_the_bounds_of_the_file`.

**Left.** Retired streams keep their identifiers, so many of them can cost a resumed vehicle a proof that `analyze` gives its file. The resumed run says what is proved of it. No run was seen to beat such a bound, and no fix was tried.
`test_retired_streams_cost_a_resumed_vehicle_no_bound_of_its_file` retires up to 900 streams, and holds the run to its file's bounds without faults.

**The fix caused a bug,** which a tester of the tools (a model) found: resume-refuses-a-replaced-node. A retired node got a rank when the carried vehicle was carried once more, as `--resume` does to compare them,
so a vehicle with a replaced node was refused as another. Retired nodes now have none. `test_old_entries_keep_their_meaning_as_nodes_and_streams_come_and_go` failed without that.

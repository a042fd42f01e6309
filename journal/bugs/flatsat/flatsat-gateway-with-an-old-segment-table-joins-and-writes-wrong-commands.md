# flatsat-gateway-with-an-old-segment-table-joins-and-writes-wrong-commands

**Found by** a tester (a model that did not write the code), at f356a0b0. Its input is `shared/bugs/flatsat-gateway-with-an-old-segment-table-joins-and-writes-wrong-commands`.

**How it showed.** A gateway that had missed an update wrote commands under each other's identifiers.

**Cause.** The plan's fingerprint had nothing of the segments.

**Fix.** It has their gateways and mappings. It still has no signals.

**Cost.** Vehicles with segments have another fingerprint, and so other frames on the wire.

**Test.** `test_another_table_of_a_segment_is_another_plan`.

# A new stream renumbered the streams of a firmware's state

**Found by** a model tester, in 0.8.0.

**How it showed.** Firmware that was built from a file with one more stream took its old checkpoints for that stream's messages.

**Cause.** Kestrel's own streams follow those of the file. `after` and `reports_from` pin them, but nothing asked for those.

**Fix.** `kestrel plan --vehicle` refuses a file that does not pin them, so no firmware has numbers that can move. To number them from the top instead would have changed what stored logs mean.

**Test.** `test_firmware_gets_no_tables_that_a_new_stream_would_renumber`.

# k18-clock-error-too-small (K18)

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** A sensor's clock was 77 µs from the others', and claimed 30.

**Cause.** It kept a failed attempt at a marker and missed the retry, twice running. Its log was the same as the others', and both timestamps were a frame early, so they agreed.

**Fix.** The source reads no marker at which an attempt has failed. It sends a fresh one a beat later.

**Cost.** Noise that strikes most markers lets the lease lapse, which flags deliveries.

**Test.** `test_a_node_that_keeps_failed_markers_keeps_its_clock`.

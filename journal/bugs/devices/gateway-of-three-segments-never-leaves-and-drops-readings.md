# gateway-of-three-segments-never-leaves-and-drops-readings

**Found by** a tester (a model that did not write the code), at f0c34f13. Its input is `shared/bugs/gateway-of-three-segments-never-leaves-and-drops-readings`.

**How it showed.** Such a gateway stayed in the view, and dropped most readings.

**Cause.** Each nested gateway took the inner ones' readings for the application's, so they held theirs back in turn. The first went on before the third had finished.

**Fix.** No reading counts as the application's, so all hold back together.

**Cost.** None.

**Test.** `test_a_gateway_of_many_segments_leaves_as_quickly`.

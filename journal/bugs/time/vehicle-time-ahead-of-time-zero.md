# vehicle-time-ahead-of-time-zero

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** On `nodes-64`, every clock was 2.5 ms ahead of the first view.

**Cause.** A view is vouched for at once if it removes somebody, and "no view yet" was written as the set of all 64 nodes. With exactly 64, the first view removed nobody, and waited for a beat.

**Fix.** "No view yet" is an empty optional. **Cost.** None.

**Wrong guess.** That 64 nodes' life-signs held the vouches up. The trace showed an idle bus.

**Test.** `test_releases_are_counted_from_the_first_view`.

# new-class-excuses-an-earlier-breach

**Found by** a tester of the tools (a model), at cb807c0b.

**How it showed.** A resume that added an unused, more urgent class turned a missed deadline of the first part into "All promises held".

**Cause.** A node's grace ends with a message of the most urgent class, and the whole record was judged by the latest vehicle.

**Fix.** Each part has its own most urgent class, and one whose streams are all retired is not that. Any other change that would excuse a recorded breach is refused, as a longer `removal_ms` was.

**Cost.** A resume with a changed vehicle reads the record twice more.

**Test.** `test_a_more_urgent_class_does_not_lengthen_the_graces_of_earlier_parts`. The retired class and the wider refusal have none of their own.

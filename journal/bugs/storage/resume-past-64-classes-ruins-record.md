# resume-past-64-classes-ruins-record

**Found by** a test of the operator's tools (a model that did not write the code).

**How resume-past-64-classes-ruins-record showed.** A resume that made 65 classes, counting old ones, left a record that nothing could read.

**Cause.** The merged vehicle is stored as a file, but was not held to a file's limits.

**Fix.** `carry_over` requires that its result can be read back, which covers every such limit.

**Cost.** Such a resume is refused.

**Test.** `test_a_resume_past_the_limit_on_classes_is_refused`, in `tests/system/storage/test_stored_data.py`.

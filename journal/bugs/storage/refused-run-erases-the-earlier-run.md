# refused-run-erases-the-earlier-run

**Found by** a follow-up of leads in the tools (a model that did not write the code).

**How refused-run-erases-the-earlier-run showed.** A mistyped `program` or `--listen` gave status 2 after the earlier run was erased. A run that started erased it without a word.

**Cause.** `sim::run` cleared the folder first.

**Fix.** `admit` and the listening come first. The earlier run is then set aside, and is brought back if the new one ends before it has a record, as when a program never attaches.

**Cost.** Folders grow until the user removes `earlier/`.

**Test.** `test_a_refused_run_changes_nothing`, in `tests/system/storage/test_stored_data.py`.

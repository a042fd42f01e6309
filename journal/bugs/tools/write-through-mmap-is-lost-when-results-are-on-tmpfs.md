# write-through-mmap-is-lost-when-results-are-on-tmpfs

**Found by** a model tester.

**How it showed.** With `--out` in `/dev/shm`, what a program wrote to a mapped file was not kept.

**Cause.** tmpfs changes no time for a write to a page that was first read.

**Fix.** There, a file's stamp has a digest of its contents.

**Cost.** On tmpfs each copy is read twice more, and for each branch.

**Test.** `test_a_write_through_a_mapping_is_kept_on_any_volume`, in `tests/system/tools/test_working_copies.py`.

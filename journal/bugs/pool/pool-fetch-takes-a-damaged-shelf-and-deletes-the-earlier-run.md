# pool-fetch-takes-a-damaged-shelf-and-deletes-the-earlier-run

**Found by** a tester, a model that did not write the code.

**How it showed.** `pool fetch` took a folder that had lost a volume for whole, and then deleted the only sound copy of its first part.

**Cause.** Only small folders were compared with their landing, and only by size.

**Fix.** A folder is shelved with the SHA-256 of each file, and its landing has the hash of that list. Every copy is held against it before anything is set aside, moved or deleted.

**Cost.** Each folder is read once more at both ends. One that 0.6.0 shelved is checked only by size.

**Test.** `test_pool_records.py`: `test_a_folder_that_is_damaged_on_its_shelf_is_not_taken_for_whole`.

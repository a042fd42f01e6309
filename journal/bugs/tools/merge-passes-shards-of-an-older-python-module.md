# merge-passes-shards-of-an-older-python-module

**Found by** a tester of the operator's tools (a model), at 54b18277.

**How it showed.** Shards merged although a module that their program imports had been edited between them. Shards from identical checkouts at different paths were refused.

**Cause.** Only the words of `program` were hashed, and a campaign's plan was compared with its paths.

**Fix.** Modules and packages beside a script that its import lines name are inputs too. Plans are compared without paths. Hashing every file beside the script would have made any edit there another job.

**What failed.** A tester of the fix (a model) found that the first fix missed packages without `__init__.py`, scripts without `.py` and linked scripts (merge-still-passes-edited-python-modules). All three are now followed. Modules elsewhere on `sys.path` are not.

**Cost.** None.

**Test.** `test_merge_goes_by_the_programs_and_their_modules_and_not_by_their_folders`.

# saved-failure-replays-only-where-it-was-found

**Found by** a model that tried the product as a new user would.

**What it was.** A campaign saved the vehicle as it had loaded it, with the absolute path of each program. A failure that a CI job had found could
not be replayed at a desk.

**Fix.** The campaign keeps the vehicle as it was written, and the folder that its programs are relative to, apart (`vehicle/programs.hpp`). The saved
file has the user's own words, and an `[origin]` of relative paths.

Paths relative to the saved file would have been enough when everything moves together, but not for results that are downloaded by themselves,
nor for an argument such as the script in `["python3", "gyro.py"]`. Copying the programs beside the failure would replay the old programs after
the user had fixed them, and would miss whatever they import.

**Test.** `test_moved_failures.py`.

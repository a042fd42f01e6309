# resume-after-a-refusal-keeps-what-a-program-did-without-its-file

**Found by** a model tester.

**How it showed.** A fleet was refused for a file that had not been copied. Resumed with `--send`, it passed on the defaults that its program had written for lack of that file.

**Cause.** The refusal removed only the summary. This came in with the stand-ins.

**Fix.** The lack is noted among the vehicle's files, also after a kill, and a resume refuses such a vehicle.

**Cost.** The user must start a new fleet, or delete the note.

**Test.** `test_a_flight_that_lacked_a_file_is_not_resumed`, in `tests/system/tools/test_working_copies.py`.

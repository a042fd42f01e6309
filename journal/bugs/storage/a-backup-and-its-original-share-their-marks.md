# a-backup-and-its-original-share-their-marks

**Found by** model testers, as three bugs with one cause.

**How it showed.**

- A restored live backup was given one disk of the run that it was taken from. `fetch_latest` then gave a setting that this run never had, as final, and the run passed.
- Under a retention limit that disk made the two sound ones drop all 1,992 accepted messages.
- A live backup whose disks were copied a retention time after its record passed `check`, and could never be resumed.

**Cause.** Only a start or a resume adds a word to a lineage, so a live backup and its original keep the same one. To make up for that, a resume refused any disk whose limit was past the record's end by more than a kill explains.
That refused whole backups, passed an original's disk that had only restarted its group, and was not asked at all of a disk that came during a run.

**Fix.** The invariant is that *a disk of a part whose record broke off has nothing that the part's sequel rules out*. Until there is a sequel, any newer disk will do. After that, the disk must have no era from the sequel's first on, since a founding is above all that its own log has used.
Nor may it have been written after the sequel's first delivery, and have a newer era than the record or a limit past its end. A resume, each start of a computer, a launcher's greeting, `check` and `log` all ask `KnownEras::is_of_an_original`.

**What else was tried.** Refusing by the date alone also refuses a machine that comes late with its copy of the same backup, which the manual allows. Such a disk without a limit has only entries of an ended era, like any old disk.

A tester broke the first form in two ways. Era numbers go by the founder's seat, so an original's can be below the sequel's, which is why the date counts for eras too. And a resume that had met no disk ruled all of them out, which is why a sequel begins with a delivery.

**What is left.** An original that stopped before the sequel began passes for a kill's lost tail. Its entries lie before the sequel's, and win only while their place is not closed. A launcher that was started by hand has no record, so a disk that is swapped under it is judged only at its next greeting.

**Cost.** 20 bytes of each checkpoint for each kill. Checkpoints of 0.8.0 lack them, and go by the old rule.

**Test.** `test_a_resume_refuses_a_disk_of_the_original`, `test_a_computer_stays_off_on_a_disk_of_the_original` and `test_what_newer_disks_have_dropped_is_not_called_lost`.

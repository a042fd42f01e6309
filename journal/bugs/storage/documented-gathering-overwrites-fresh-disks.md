# documented-gathering-overwrites-fresh-disks

**Found by** a test of the fixes that keep stored data (a model that did not write the code).

**How documented-gathering-overwrites-fresh-disks showed.** After the manual's steps for spreading a local run, the last rig's stale copies overwrote the fresh disks just gathered.

**Cause.** Each rig kept its copies of the other computers' disks in `disks/`.

**Fix.** A launcher moves the disks of computers that have never run in its folder to `spare/`, and fetches its own back from there. Moving every disk that it does not serve was rejected: launchers may share a folder, and one may be absent.

**Cost.** A few empty files in each `--dir`.

**Test.** `test_the_manuals_spreading_and_gathering_keep_the_fresh_disks`, `test_a_spare_disk_comes_back_with_its_computer`, in `tests/system/storage/test_resumed_disks.py`.

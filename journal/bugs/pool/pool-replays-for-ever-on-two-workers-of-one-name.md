# pool-replays-for-ever-on-two-workers-of-one-name

**Found by** a tester, a model that did not write the code.

**How it showed.** With two workers of one host name and `--dir`, as containers may have, finished vehicles were replayed again and again.

**Cause.** Both answered for the shelf, and the first answer counted. Their heartbeats also replaced each other.

**Fix.** A worker says nothing of a folder that it has never had, and each worker's process has an id. An id kept in `--dir` would not do, since a cloned machine has the same one.
A command also ends with 2 after eight failed fetches of one vehicle.

**Cost.** A worker that comes back empty takes 15 s to be found out, as a dead one does.

**Test.** `test_pool_workers.py`: `test_two_workers_with_one_host_name_and_folder_finish_a_fleet`.

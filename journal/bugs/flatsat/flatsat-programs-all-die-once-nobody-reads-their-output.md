# flatsat-programs-all-die-once-nobody-reads-their-output

**Found by** a model tester.

**How it showed.** Three computers with C programs had their standard error on one pipe. Its reader ended, and at the next view all three died, and their programs were blamed.

**Cause.** The node prints each view from inside the program's process, where SIGPIPE has its default action.

**Fix.** The invariant is that *Kestrel's own remarks never end or hold up a node*. All three kinds go through `os::remark`, which holds that signal back, and skips a pipe that is full. The program's own signals stay as it set them.

**Cost.** A remark is left out while its reader is behind.

**Test.** `test_a_program_outlives_the_reader_of_its_nodes_output`.

# replay-from-another-folder-blames-the-program

**Found by** a tester (a model), at 54b18277.

**How it showed.** A program that was given `gains.txt` failed in a replay from another folder, with no warning.

**Cause.** Nothing recorded the working directory, and only files that exist were compared.

**Fix.** The journal has the directory, and the replay gives the program the file there, unless the one here is the same. A file that has gone is named.

**Considered.** Entering that directory would also serve files that are no argument, but a program would then write over the first run's outputs.

**Cost.** None.

**Test.** `test_a_replay_from_another_folder_finds_a_programs_files`.

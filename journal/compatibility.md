# Staying compatible with 0.1.0

**Problem.** The core, the link and parts of both stored formats changed after the release, and one stored run was the
only evidence that its users could upgrade.

**How we looked.** The released program wrote 14 runs: power cycles (up to 26 in a run), old, empty, corrupt and full
disks, a retention limit, a resume, a kill, Kestrel-9's storm and mission, and the four published protocols. `log` and
`history` printed the same bytes in both versions, and `check` gave the same exit status. The ten with a log resumed, and
the new log began with the old one. The programs in its manual and its examples built and ran.

**What failed.** A C++ program that was compiled against 0.1.0's headers died of a segmentation fault in today's library,
which still called itself `libkestrel.so.0.1`. We had guessed that the link's version check would refuse it. But that
check lives in the library, so it passed.

| option | why, or why not |
| --- | --- |
| Keep the old layout of `Host`, `Application` and `Vehicle`. | Code kept only for old binaries. |
| Tell users to rebuild, and nothing else. | Whoever forgets gets a crash with no cause. |
| Raise the version to 0.2.0, and say to rebuild. | Chosen. The library's name follows the version, so an old program does not load it. |

**Files.** Vehicle, scenario, DBC and history files, saved in other encodings and line ends or mistyped, gave the right
result or a message with the cause. Damage to the binary files showed two gaps. `history` and `export` printed a truncated
record without a word, and `log` could not read sound disks once the record's first bytes were gone. Storing the names on
every disk would have needed a new format, so `log` takes `--vehicle`.

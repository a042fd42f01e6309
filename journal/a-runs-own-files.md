# A run's own files

## The problems

All runs of a campaign shared one working directory. A program that counted its boots in a file passed each of eight seeds alone, and failed six of them together.

A campaign also hashed its programs once, and started them by their paths. A program that was mended after the first start passed under the faulty one's SHA-256.

## The working directory

| option | verdict |
| --- | --- |
| A variable that names a folder for each run | Taken, as `KESTREL_FILES`, since it serves fleets and resumes too. Alone it leaves every program that uses a relative path wrong. |
| An empty directory | Programs that read a file by a relative path would break. |
| An overlay in a user namespace | It is exact, and would cover absolute paths. Containers and some distributions forbid it. Not built. |
| A link to each entry | A file that exists is still shared, and one `kestrel run` leaves such a file. |
| **Copies of what is small and near, and links to the rest** | Taken. Code is linked, so that it finds its libraries and modules. The folders above are links too, for `..`. |

Programs may write their results in the working directory, so what a run has written is kept by its seed.

At first the campaign's trial start of the programs stayed in the real directory, so that a program could signal through it. That was wrong: every run then found the files of that start,
and a bug in a first boot passed every seed. The limit was also 256 entries at first, and `os.walk` does not enter the link that stood for a larger folder.

That had a price. A program could no longer signal to an outside process through a relative path, and the check that first showed the changed program does just that. It waited for a file that it never saw.

| option | verdict |
| --- | --- |
| Make the trial start in the real directory, and fly each seed that passes again from an earlier copy | Not built. It doubles the runs, and leaves the first boot's files where a saved failure is replayed. |
| Make it there, and then undo it | Nothing says which process wrote a file, so the other's answer would be undone too. |
| **Keep it in a copy, and after two seconds link each folder's new files into the other** | Taken. The links to the copy go when the start ends, so the runs find only what others wrote. No run follows another campaign's links. |

## Fleets

A fleet's vehicles still shared the directory, so the same program failed there. Each now gets the same kind of copy, and three things differ.

- Only the programs change directory. The bus stays, so its relative paths, and the directory that a replay is told, are the user's.
- A fleet is resumed. So what the programs have written is kept in the vehicle's folder, and laid over the next copy. After a kill the next start does that, from a list of the copied files that is stored beside them.
- The copy lies beside the vehicle's folder, and not in it. It has links to every folder above, and a pool copies and sends a vehicle's folder whole.

At first a file that a program had deleted was back after a resume, so a first-boot flag was taken twice. A model tester found that, and the deleted names are now kept too.
A script or module is linked, so a program that rewrites one still shares it.

## Programs that change

Copying the programs would move them away from their libraries and modules. So each run looks at their inodes and times before and after. If those differ, the run is flown again,
which covers a file that is changed and changed back. If the hash differs, the campaign stops.

An argument can name a file that the program writes. One that is written during the first start is taken for that, and is not watched.

`run` and `fleet` do not stop, since a restart with a mended script is useful. Each vehicle hashes its programs as it starts, and a restart adds any that have changed to `inputs`.

## Copy or refuse

The links and the relay above are gone. Model testers found thirteen bugs in them: runs wrote to the user's files, resumes lost work, and failing programs passed.
Each came from a link that stood in for a copy, or from a guess by a file's time, size or mode.

**The invariant: no relative path leads from a run's directory to a file of the user's.** Each name is a real copy, or a stand-in whose use is refused.

| option | verdict |
| --- | --- |
| Copy the whole directory, or refuse to start | Not built. The manual's own commands run in a checkout, which has over 5,000 entries and its build. It also says nothing about `..`. |
| An overlay in a user namespace | Not built. Containers forbid it, it breaks `sudo`, and it cannot rename a folder. |
| Forbid writes with Landlock | Not built. It cannot tell a relative path from an absolute one, which programs may write. |
| Fill a file when it is opened, under a lease | Not built. No lease holds up a lookup in a folder. |
| Copy what a run was found to lack, and fly it again | Not built. A fleet's vehicle cannot be flown again, so there would be two rules. |
| **Copy what is near and what is named, and refuse a run that touches anything else** | Taken. `--send`, which a pool already needed, names the rest. |

A stand-in is a link to a link that leads to itself. So every use fails, and the kernel stamps that one link's time of access: one `lstat` shows whether any program tried, even with `os.path.exists`.
An empty folder under inotify would not do, since a lookup that fails raises no event. On a volume with `noatime` the circle is kept in `/dev/shm`.
An editor or a backup follows links too, and would get a sound fleet refused. So a bait lies where no program comes, and once that is followed the stamp proves nothing. The program then still gets only an error.

At first nothing under `..` was copied. That refused many of the suite's own programs, which read `../far/gains.ini`. To copy outwards until the allowance is used would make every run under `/tmp` or a home pay for strangers' files, so the folder above is copied only if it is small.

A script in the working directory now runs from the copy, since `Path(__file__).parent` is the usual place for a program's state. So does a script elsewhere, since a later change. A compiled program stays where its libraries are, and so does a command on the `PATH`: their folders are absolute paths, which all runs share.

### What it costs

`examples/python` on three cores of a very busy machine, in seconds of processor time. The checkout had 5,200 entries.

| | in its own folder, before | after | in the checkout, before | after |
| --- | --- | --- | --- | --- |
| A campaign of 20 runs of 0.1 s | 1.8 | 1.8 | 10.5 | 11.2 |
| 32 aimed runs | 0.7 | 0.7 | 2.3 | 2.9 |
| A fleet of three | 0.24 | 0.24 | 2.3 | 1.7 |

At first a fleet synced its whole copy. In the checkout that took 12.6 s of wall time against 1.5 s, since it waited for all that others had written to the volume.
Now it syncs what it has restored, and the mere copies only if they are few. The stamp leaves out the size, so that a copy which a power loss empties is still known for a copy.

### What is still open

- A walk that follows no links, such as `find`'s, passes a stand-in by unnoticed, so a failing program can pass. To refuse any run that has listed a folder with stand-ins would refuse every Python script beside a `.git`, since an import lists its folder. It has not been built.
  Stand-ins of the right type were thought through, and not built either. A sparse file whose time of access shows a read would serve, but each branch reads its whole copy. A real folder needs a stand-in for each of its entries, or a lookup in it fails unnoticed, and folders are left out just because they have too many.
- A script's copy has a longer path than the original, which may be too long for a Unix socket beside it. That is a new fault, and loud. The script's old place let every run write to the user's files, silently.
- A program that uses a folder beside the working directory is refused until that is given to `--send`, if the folder above both is crowded. It used to get the user's real one.

The costs above were measured before the folder above was copied, which adds up to 500 entries to each run.

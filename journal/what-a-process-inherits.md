# What a process inherits

## The problem

Five bugs in 0.5.0 had one cause: the program assumed that an interactive shell had started it. An ignored `SIGCHLD` made
a broken promise exit with 0. A closed standard output sent text into a TLS socket. A reader that had gone cost the JUnit file.
Five places reaped children and four took locks, and they disagreed about errors: three took a failed `waitpid` for status 0, and two took a
failed lock for a held one.

## The choice

`src/os` has one of each mechanism, and `main` puts the process into a known state before any command runs.
A test runs `run`, `fleet` and `campaign` under nine kinds of parent, with a program that checks what it has inherited.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which signals are reset? | All but `SIGHUP` and the three of job control. | All: `nohup` would stop working, and a shell ignores the other three on purpose inside `$(...)`. Only `SIGCHLD`: a blocked `SIGTERM` or `SIGUSR1` keeps a run from winding up. |
| How does a command survive its output? | `stdout` and `stderr` are replaced by streams with our own write function. | Ignoring `SIGPIPE` alone: `fmt::print` then throws, from any of 128 calls. Clearing `O_NONBLOCK`: the parent shares that flag. |
| How does Python learn the status when its own process ignores `SIGCHLD`? | The program also writes it to the file that `KESTREL_STATUS_FILE` names. | Resetting the signal: it is the user's, and only the main thread may. Reading `summary.json`: a refused run leaves the earlier one's there. |
| How is an earlier life proved to be ours? | It holds the computer's byte of the lock file, and has a memory file named `kestrel-life` open. | The lock's shape: anybody can take the same one. A process id written in the file: the disk may be full. An abstract socket: it is not seen from another network namespace. |
| What if no lock can be had? | The run or launcher is refused. If that first happens at a restart, the computer flies on and does not write. | A warning: two writers can lose accepted messages. Keeping the computer off: a file system that has become read-only would cost a voter and a readable copy. |

## What it costs

A restart after the file system has lost its locks leaves that disk failing until the computer's next restart, even if the locks return.
Taking the lock later would be unsafe, since another life may have written in between.

# How a program's failure, output and checks reach the verdict

**Problem.** A program that threw or segfaulted was recorded as an injected crash, and the run exited 0. The bus sees only
a closed socket, which is also what an operator's `kill` looks like.

**Two witnesses.** An exception travels to the bus in place of the turn's reply, so it works for a program started by hand
too. For everything else only the launcher knows the exit status, so it sends that, and the bus waits for it before the
verdict. The status alone is not enough: a wrapper script exits with 137, or with 0, when the scenario kills its child.
So `ExitClassifier` also tracks whether the bus ended the process itself.

**Stamping output.** One turn can hold 40 ms of callbacks, so stamping by turn would be wrong for a program that is woken
lazily. These were weighed, and only the last was built:

| way | against it |
| --- | --- |
| Replace `stdout` inside the program | Misses `std::cout`, raw writes and child processes. |
| Write a time marker before each callback | Wakes the launcher thousands of times a second, and output could forge a marker. |
| A memory file as `stdout` | `> /dev/stderr` in a script truncates it. |
| Pipes, and a shared clock that moves on only when they are empty | Two `ioctl` calls for each new instant. |

The last also dates a segfault and its last words exactly, since the clock outlives the program.

**Whom a state check blames.** The first version blamed whoever reported second, and named the sound fc-b for a bug that
had struck fc-a. It now collects every digest at the first position that differs, and names the minority.

**The example's handover.** Replaying the log from position 0 would tie the example to the fetch rate and to what
survives a restart of the group. Having all computers restart from one reported angle needs only the agreed order. In 100
seeds the sound computer failed no check of its own, and the forgetful one failed 2 of the first 20.

**No resuming with programs.** A ledger names the build of Kestrel, but nothing can name all that a Python program
imports. Resuming would print the old failures after a fix, or a pass after a new bug.

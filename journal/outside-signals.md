# Real signals to a node

**Problem.** A slow host must change nothing, yet `kill -STOP` must be a pause. A stopped node may be half-way through
a turn, with history that the record needs before it can move on.

**Options.** Withdrawing the turn works only if the node has not begun it. Taking its lines when it comes back would
mean dating them wrongly, or holding the record in memory for as long as the stop lasts. So the bus asks the kernel why
a turn is unanswered, lets a stopped node run until it has answered, and starts the pause at that
instant. Time alone never makes a local node faulty: only processor time or sleep within one turn counts.

**The bug in that.** The bus first used `SIGCONT` and a second stop, which undid a user's `SIGCONT` that came in between.

| option | result |
| --- | --- |
| Continue, then stop again | 2 of 654 continuations lost at full load. |
| Block `SIGCONT`, and look for a pending one through `/proc` before stopping | None of 1,507 lost, but the test failed once on a busy machine. |
| The node looks and stops itself, one system call apart | Thought to be negligible. But a busy kernel preempts at exactly such a place: a failure in CI, and 3 of 3,088 lost on oversubscribed cores when aimed at the window (none of 5,840 when not). Any stop discards a pending `SIGCONT`, so no order of signals closes the window. |
| Never stop it again | No window, but `kill -STOP` would leave a process that looks awake, with a program's other threads running. Not built. |
| Step it on with `ptrace` (chosen) | The stop stays in force while the threads run, and on detaching the kernel restores it unless a `SIGCONT` came, under the lock that `SIGCONT` takes. None of 6,248 aimed ones was lost. |

Nodes no longer block or handle any signal for this. Where `ptrace` is forbidden a stopped node holds up bus time, and the
run says why. `test_a_continuation_is_never_lost_however_soon_it_follows_the_stop` sweeps the delay, and
`tests/link/stepper_test.cpp` places the signals exactly.

**Killing.** A node asks the kernel for `SIGKILL` on any event on its socket, which carries nothing once shared memory is
set up. A scripted crash and a dead bus are then the same thing, even for a node that is stopped or looping.

**A pause during a babble** left the babbling going, which an outside check noticed. It now ends it
(`Host.PausedSoftwareDoesNotBabble`).

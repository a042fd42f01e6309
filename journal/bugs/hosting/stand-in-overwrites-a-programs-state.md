# A stand-in overwrote the programs' state (closed)

**Found by** a model tester, at 0.8.0.

**How it showed.** A run was resumed without its `program` keys, and again with them. All replicas came into step with about 10^18 commands where the log had 200, and every verdict was green.
A run that began with stand-ins and gained programs did the same.

**Cause.** A stand-in loaded any image and published ordinary checkpoints. Nothing recorded whose state an image held.

**Fix.** The invariant is that an image is loaded only by the kind of replica that made it. A resume that goes from one kind to the other is refused, and so is a run or a campaign that mixes them.
That covers what 0.8.0 stored, whose record names the programs. A flatsat's files do not, so the spare byte of an image's size now names its maker, and the other kind fails instead of loading it.

We considered letting each kind ignore the other's checkpoints. Then neither knows who leads, the checker needs two histories, and a retention limit must keep the whole log for a program that may never come.

**Cost.** A design that was tried with stand-ins gives its state a new name when it gains programs. That state is then built from the whole log.

**Test.** `test_a_resume_cannot_pass_a_state_between_programs_and_stand_ins` and the two after it, in [`test_true_state.py`](../../../tests/system/state/test_true_state.py).

# firmware-shutdown-gives-needless-unknowns

**Found by** the first flight of a whole vehicle on `firmware::fly` with the real stacks, written by a model that did not write the runner. Until then one computer had
been played a tape (`port/closed_loop.py`), which never leaves or switches off.

**How it showed.** Every node was told to switch off at once, with no fault. In 50 of 400 flights a message ended `unknown`. Noise, stalls, cuts, replays, leaves and
power cycles showed nothing else.

**Cause.** A computer with no open message of its own went off at once, and took its vote and its disk with it. The simulator keeps all nodes on until all are settled.

**Fix.** A computer stays on for the longest deadline and the 50 ms that an `accept` may take, within the same second.

**Cost.** A computer's `fly` returns that much later.

**Test.** `Flight.*`, in `tests/firmware`, where every flight ends so.

# async-callback-never-runs

**Found by** a tester (a model), as a lead.

**How it showed.** A Python program with `async def on_deliver` passed its run, although no line of that callback had run, nor any check in it.

**Cause.** Calling a coroutine or generator function only makes an object, and the forwarder dropped what a callback returned.

**Fix.** Each callback of a node or a plant raises `TypeError` if it returns such an object. The result is looked at, and not the function, so that a decorator hides nothing.

**Cost.** Three comparisons for each callback.

**Test.** `test_a_callback_whose_body_would_never_run_fails_the_run`: all six cases failed without the fix. The plant shares the helper, and has no case of its own.

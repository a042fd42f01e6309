# sigint-blames-a-python-program: `SIGINT` passed for an exception

**Found by** a test of the clients (a model that did not write the code), at 59ef98c9.

**How it showed.** `kill -INT` of a Python node gave the cause `exception`, and status 1.

**Cause.** Python turns the signal into `KeyboardInterrupt` in the next callback.

**Fix.** `kestrel.run` restores the default action, unless the program has set a handler of its own.

**Cost.** A program that wants to catch it must set a handler.

**Test.** `test_dying_programs.py`: `test_sigint_is_no_failure_of_a_python_program`.

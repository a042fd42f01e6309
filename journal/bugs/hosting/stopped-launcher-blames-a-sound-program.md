# stopped-launcher-blames-a-sound-program

**Found by** a tester of the clients (a model), at b8ef1beb.

**How it showed.** Ctrl-Z on a local `kestrel node`, for longer than the stall limit, got a program that prints killed for a `hang`.

**Cause.** The program sleeps until its launcher has read its output. Only the launcher could tell the bus that such a wait was not the program's doing.

**Fix.** The bus counts no sleep of a program while its launcher is stopped. Processor time still counts. A remote launcher that is stopped loses its nodes, and none is blamed, as before.

**Cost.** A program that really hangs in a sleep is found only once its launcher goes on.

**Test.** `test_a_stopped_launcher_gets_no_program_blamed`.

# flatsat-node-flies-on-after-its-wrapper-is-stopped

**Found by** a tester (a model that did not write the code), at 54b18277. Its input is `shared/bugs/flatsat-node-flies-on-after-its-wrapper-is-stopped`.

**How it showed.** A program in a shell script stayed a member after `kestrel node` was stopped or killed.

**Cause.** Signals reached only the script.

**Fix.** The command sends `SIGTERM` to the process that holds the node's lock. That process ends once the command's own lock is gone. A pipe would not pass a wrapper that closes descriptors.

**Cost.** Such a program outlives a killed command by up to 20 ms.

**Test.** `test_a_wrapped_program_ends_with_its_command_and_fails_if_it_ends_early`.

# standby-that-once-rejoined-never-inherits-commands

**Found by** a tester (a model that did not write the code), at f0c34f13. Its input is `shared/bugs/standby-that-once-rejoined-never-inherits-commands`.

**How it showed.** After one absence, a standby inherited nothing at any later takeover.

**Cause.** It did not list a command that it doubted. That frame then matched nothing, which renewed the doubt.

**Fix.** Doubted commands are listed, and only not inherited. The list of frames heard ahead of their deliveries is gone: such a frame is a doubt of one deadline. The checker demands inherited commands at a crash with no other fault near it.

**Cost.** A standby that lags at a takeover loses the commands of one deadline.

**Test.** `test_a_standby_inherits_again_some_time_after_its_doubts`.

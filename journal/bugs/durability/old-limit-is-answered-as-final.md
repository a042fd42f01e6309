# old-limit-is-answered-as-final

**Found by** reading what `fetch_latest` does on the disks of 0.7.0.

**How it showed.** A setting that 0.7.0's retention limit had dropped was left out of an answer that was final, so a program would take it for never sent. 0.7.0 had called that answer provisional.

**Cause.** A disk that has all the last messages counts as whole below its limit, and nothing on a disk says which release raised that limit.

**Fix.** The first resume after such a release notes the disks' limit in the record, and later parts carry it on. An answer is provisional unless every stream has a message from there on.
A mark on the disks would serve a flatsat and firmware too. But it needs a new kind of block, and every refill would have to pass it on.

**Test.** `test_an_answer_is_provisional_if_0_7_0_may_have_dropped_a_last_message`.

# last-messages-are-refilled-too-slowly

**Found by** testers (models) at 03a5c694, in four forms.

**How it showed.** Disks that were replaced at the promised pace lost up to 860 last messages: with no other fault, beside programs that replay, beside a link that is slower than the buses, and beside one so slow that no page ever came in time.

**Cause.** Last messages had a mechanism of their own. It asked for one page at a time, for each disk by itself, took turns with the programs' fetches, and always took the link.

**Fix.** There is one way to copy. What a disk does not cover below its limit is an ordinary need of the refill, and the Heir is deleted. See [covered ranges](../../covered-ranges.md), which has the costs.

**Tests.** `test_swaps_at_the_promised_pace_lose_no_last_message`, and `tests/protocol/last_messages_test.cpp`.

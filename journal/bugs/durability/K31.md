# K31: replays across a restart stayed provisional once a computer had died

**Found by** the project's own journal ([final-replays](../../final-replays.md)), as not done.

**How it showed.** A replay that had been final became provisional for good when a computer went.

**Cause.** Each replay had to prove the era's end afresh, from every computer's inventory.

**Fix.** The disks record it, and all but f of them are proof enough: see
[final-replays-differ-after-old-disk-returns](final-replays-differ-after-old-disk-returns.md), which has the cost.

**Left.** A restart *after* a computer has died for good is never closed. Its disk may hold the only copy of an accepted message, as
[final-replays](../../final-replays.md) shows, so provisional is then the right answer.

**Test.** `Replay.StaysFinalWhenAComputerDiesForGoodEvenAfterEveryDiskWasReplaced`;
`test_a_replay_across_a_restart_stays_final_when_a_computer_dies_for_good`.

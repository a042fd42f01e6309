# A bar that waits in memory voids an accepted message (open)

**Found by** a model tester of [ending an era](../../ending-an-era.md). It is a regression of f5a6dbcd.

**How it showed.** Only a had an era's tail. c synced its bar, and b's waited for a full disk. c got a blank disk and a returned, so the tail was accepted and replayed as final. b then synced its bar. With c's first disk put back, final replays lacked the tail.

**Cause.** `Jury::judge` writes a bar that may be synced at any later time. Inventories show only synced bars, and `Inventories::stretch` takes a failing disk's answer as proof of none.

**To try.** Show a pending bar as disputing, without counting it towards a closing. Or let `ends_known` require that no disk fails. Neither is tested.

**Test.** `test_a_bar_that_waits_for_a_full_disk…`.

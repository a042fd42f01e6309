# restarting-computer-starves-fetch-latest

**Found by** a tester of the core (a model), at 48a7129e.

**How it showed.** On Kestrel-9, with one computer restarting every 200 ms, `fetch_latest` gave no answer until the faults stopped. A replay of an earlier era starved likewise.

**Cause.** Each view in which a computer came or went threw away every disk's inventory, and the page under way.

**Fix.** Only what that computer had said is forgotten. If it was the one being asked, the next fullest is.

**Cost.** An answer may be provisional although a computer that joined meanwhile could have made it final.

**Test.** `test_fetch_latest_ends_while_one_computer_keeps_restarting`.

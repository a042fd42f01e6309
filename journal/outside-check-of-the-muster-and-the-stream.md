# An outside check of the muster and the stream of pages

A tester (a model that wrote none of the code) ran C, C++ and Python clients on real processes while nodes failed, and judged their records with its own checker.

| | 4f0cbb5b | 64c2ae31 |
| --- | --- | --- |
| runs (of those, without a verdict) | 755 (4) | 161 (2) |
| accepts, millions | 3.9 | 0.79 |
| runs that broke Agreement, Order or Durability, or lacked a `late` flag | 0 | 0 |
| runs on SocketCAN, all sound | 8 | 2 |
| runs with a missed deadline; a late rejoin; a late removal | 21; 12; 8 | 4; 2; 4 |

Aimed faults found more. These were fixed: [a breach of Agreement](bugs/order/stand-past-its-own-admission.md), four ways [past the veto](sender-veto.md), a false pass and deleted files in a pooled resume, and false `late` flags with musters.

These are open.

- Swaps at the promised pace, beside repeating faults, lost accepted messages in 9 of 268 plans.
- One run with stock adapters broke the invariant that a confirmed log goes on in only one way, although no wrong delivery followed. It is not traced. The suspect is a computer that abstains while its admission is undelivered, and then votes.
- Wrong bytes were delivered in 1 of 660 aimed misreadings, and on an earlier build in 9 of 298 with stock adapters. They seem to be the documented cases.
- Fourteen runs had unfinished fetches, and four had doubtful `unknown`s. They are not traced.

It could not break these: 107 power cuts that kept only synced bytes, about 500 resumes that had to remember a breach, and about 1,000 short searches against proved bounds.

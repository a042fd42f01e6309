# Deliberate bugs

**Problem.** Clean fault tests show little unless they would fail on a wrong protocol.

## On the present core: scripts

The hunt below rebuilt a copy of the tree and ran campaigns for each bug, so it was too slow for CI, and its seeds
stopped reaching their bugs when timing moved. `tests/mutants/hunt.py` now compiles only the changed file, links it ahead
of the built libraries, and runs the [scripted recoveries](scripted-recoveries.md) and the log's and layout's unit tests.
30 bugs take about 40 s of processor time. Any failed test catches an ordinary bug, since the scripts list no times and so do not fail by chance.

Three of the first 29 survived the first 34 scripts, each hidden behind a second defence:

| bug | what hid it | caught by |
| --- | --- | --- |
| A restarted computer votes at once. | A stalled group gives it no snapshot. A script with two other computers dead missed it for that reason. | `newcomer_has_no_vote` |
| A removed node's messages live on. | It takes a second message waiting behind a lost first, and then a new life. | `removal_voids_messages` |
| A vouch is ignored. | The followers refuse the removal, so only the leader changes. | `vouch`, which now expects no change |

**Safety bugs.** A changed listing shows that a rule is used, not that the checker would see the harm of losing it. Of 46 bugs
that I took for safety bugs, only 15 broke a safety promise in any script. Nine new scripts carry nine more through to the
harm, as by losing the two disks that an early `accept` rested on. They have no listings, so a change of frames leaves them
alone. Two of the kernel's bugs go to the explorer. Campaigns of 120 seeds were no substitute: of ten bugs tried, one broke
Agreement, and two met a needless restart that had nothing to do with them.

## The last fourteen safety bugs

For these only a unit test or a listing failed. I wrote each script as a template with its times left open, played random
fillings on the bug, and kept one that the true protocol passes. Eleven now break a promise.

| bug | what it took | breaks |
| --- | --- | --- |
| A promise fits any history. | An old promise speaks for the only survivor that has voted. | Agreement |
| A vote counts after a later commit, or a later accept. | A vote that its sender never cast. `foresee` takes it from a twin run, in place of a collision of 16 bits. | Agreement |
| A wrapped stamp is believed. | A first replay before the stamp is old, and a dead sender. | Agreement |
| A list may name a doubted payload. | A denial that comes after the list, and reaches no other computer. | Agreement |
| Fragile frames are sent. | Nothing new: the hunt had not run the tests that aim two flips. | Agreement |
| A skipped round ends a message. A guessed state is served. | One flipped bit in a list, and a message that no computer has yet. | No silent failure |
| A minority of disks ends a search. | Over a second without the two disks that have the entry. | No silent failure |
| An excluded sender accepts over a hole. | Over 337 ms alone, which is a member's patience. | Durability |
| A run is accepted over a hole. | A hundred messages without an announcement, and then a new era. | Durability |

My first tries at the last three failed because a computer with a full disk still holds the entry in memory, and fills the hole.

Two are now ordinary bugs. The third is still marked `unshown`.

- **An outsider orders messages.** `Computer::may_conclude` lets no round with a message end at a computer that does not
  deliver it, so the bug only stalls that round. 400 variants of its script broke no safety promise. The rule is for progress.
- **Salts leave a stamp's top bits alone.** `salted_turn` came later, and flips the bit before the stamp. With the bug, no
  frame was fragile among 8.4 million: every identifier, 64 turns and the top six bits of a 10-bit stamp. Only a listing
  catches it, by chance. `stamp_pattern` is probably needless.
- **An orphan is withdrawn,** and so gets two outcomes. `Node::exclude` empties the outbox just before it makes orphans. The
  only other maker is `Delivery`, when a member finds its own removal in the log. For that, a wrong list must have hidden the
  removal, and the stop must be announced before the next commit excludes the member. I found no script: a node that was away for long enough
  to be removed gives up before it would skip a round. That is an argument and no proof, so the rule and its unit test stay.

## Scripts that passed without their fix

Two scripts passed on the commit before their fix. `noise_on_a_voters_only_bus` needed more noise: it failed there from 70% of the frames.
`phantom_then_a_message_in_its_cell` ended its round before any standstill, so `phantom_then_a_message_in_a_standstill` has the computers miss
forty asks. The fix has several rules, and any one left out still passes that script, so unit tests hold two of them one by one.
No script misses the third, that a computer still disputes in a standstill.
Five rules of the log and of snapshots had no test at all, and now have one each.

## The hunt's time

181 bugs took 373 s on 32 cores. Compiling one takes 3 s, whatever the optimisation, but each then played every script
(35 s), and some the unit tests too (25 s). Stopping at the first failure left 5,000 s of processor time. Now `catchers.toml`
names the test to try first, which leaves 640 s. If that test misses, the whole search follows, so no verdict depends on the file.

`scripts/test` ran its steps one after another, although one sanitized test alone takes three minutes and the system tests leave cores
idle. With eight cores or more, the linters and both sets of unit tests now run beside those, at a lower priority.

## On the former core: seeds

The hunt put each of 20 bugs
into a scratch copy of the source, and ran the shipped scenarios, the aimed ones in `tests/mutants`, 1,000
campaign seeds and one 200th of the exhaustive placements.

**A wrong first measure.** At first any newly failed run counted, and every bug looked caught. But a changed protocol
takes a different path through the same faults, and the protocol then still missed deadlines in many runs. Now a bug
counts only if a run breaks Agreement, Order, No silent failure or Durability, and keeps that promise without the bug.

**Results**, at commit `bb8e2c2`. All 20 are caught. Without a bug every scenario passed, and 15 campaign runs failed.

| bug | scenarios | campaign runs | exhaustive placements |
| --- | --- | --- | --- |
| A node delivers with one vote too few. | forgetful-voter, flickering-links, moving-cut, short-cuts, stalled-leaders (agreement, durability) | 103 (agreement, durability) | - |
| An echo counts whatever its ballot. | flickering-links, moving-cut, short-cuts, stalled-leaders (agreement, durability) | 6 (agreement, durability) | - |
| A signed vote and its group's echo count as two voters. | forgetful-voter, moving-cut, short-cuts, stalled-leaders (agreement, durability) | 1 (agreement, durability) | - |
| A batch is taken without comparing the accept's check. | flickering-links, moving-cut, short-cuts, stalled-leaders (agreement, durability) | 67 (agreement, durability) | - |
| A relayed proposal is taken as proof of a commit. | forgetful-voter, flickering-links, moving-cut, short-cuts, stalled-leaders (agreement, durability) | 3 (agreement, durability) | - |
| A candidate leads with one promise too few. | moving-cut, short-cuts, stalled-leaders (agreement, durability) | - | - |
| A computer votes in a ballot below its promise. | flickering-links, short-cuts, stalled-leaders (agreement, durability) | - | - |
| A candidate ignores the votes that promises report. | moving-cut, short-cuts (agreement, durability) | - | - |
| A candidate leads although a promiser has committed more. | moving-cut, short-cuts (agreement, durability) | - | - |
| A new leader proposes a new batch in place of the one already voted for. | flickering-links, moving-cut, short-cuts, stalled-leaders (agreement, durability) | 1 (agreement, durability) | - |
| A restarted computer votes as soon as it has a snapshot. | forgetful-voter (agreement, durability) | - | - |
| A computer announces its entries when the sync begins. | failing-disks, lost-disks (durability) | 8 (durability) | - |
| A failed sync is announced like any other. | failing-disks (durability) | 2 (durability) | - |
| A message is accepted once f disks have it. | failing-disks (durability) | 11 (durability) | - |
| A founder disregards the eras on the disks. | - | 40 (agreement, order) | - |
| An excluded sender refuses messages that are already on the bus. | storm, forgetful-voter, flickering-links, moving-cut, short-cuts, stalled-leaders (no_silent_failure) | 134 (no_silent_failure, agreement) | - |
| Unordered messages of a node that has left the view can still be ordered. | flickering-links, moving-cut, short-cuts, stalled-leaders (durability, no_silent_failure) | 19 (no_silent_failure, durability) | - |
| No delivery is flagged late. | any-vehicle, mission, storm, flickering-links, moving-cut, short-cuts, stalled-leaders (no_silent_failure) | 549 (no_silent_failure) | - |
| A node that loses track does not tell its application. | any-vehicle, mission, storm, forgetful-voter, flickering-links, moving-cut, short-cuts, stalled-leaders (agreement, order) | 509 (agreement, order) | - |
| Views are not written to disk. | any-vehicle, mission, one-bus-edge, storm, forgetful-voter, failing-disks, flickering-links, lost-disks, moving-cut, short-cuts, stalled-leaders (durability) | 682 (durability) | 7575 (durability) |

**What it taught.**

- The campaign alone misses five, all about elections or forgotten votes, and sees two more in only one run. They
  need a cut that falls inside a round and moves again during the election. The aimed scenarios repeat such faults
  thousands of times in a run, at periods that drift against the traffic.
- Leading from behind survived the first aimed scenarios. `moving-cut.toml` is one of 47 that caught it among 600
  random sequences of cuts.
- Voting without a quarantine survived at 1 Mbit/s, where a snapshot's source goes stale before a restarted computer
  asks it. At 125 kbit/s the window is wide enough: `forgetful-voter.toml`.
- Power cycles at one fixed period missed the early announcement. Syncs count from boot, so every cycle met them at
  the same phase. `lost-disks.toml` uses two periods.
- Views missing from the disks passed the checker, which looked only for accepted messages. It now has `durability/hole`.

**Real bugs that the aimed scenarios found.** `tests/system/test_aimed.py` runs those scenarios on the real protocol.

| scenario | bug | fix |
| --- | --- | --- |
| `stalled-leaders` | An `accept` named a later message's position. A search for lost outcomes, left from an earlier gap, had already passed the right one. | Each gap restarts the search. |
| `stalled-leaders` | An error-passive receiver missed every frame for 350 ms. A refill had filled the bus, so its error frame could never end. | Nobody fetches on a bus that has had no idle time lately. Failed runs went from 8 of 64 to none. |
| `forgetful-voter` | A new era came late, because an old round learnt by repair restarted the wait for it. | The wait counts from the last live commit. |

**On `9af76d2`** the hunt was cut short after ten bugs. Nine were caught. "A candidate leads although a promiser has
committed more" was not, though it had been on `bb8e2c2`; its aimed scenario needs aiming again.

# A round that is short of a majority

**Problem.** [The slowest attitude message](worst-within-the-bound.md) took 8 to 28 ms, and I had traced one case. This time I kept the
result of every climb (`adversary --keep`). Of 240 climbs of 1,500 steps, 53 passed 4 ms. I read about 40 beside each computer's state.
Nearly all leave three voters, one of which has been away for a moment.

## Kinds and rules

| kind | worst seen, ms | rule | script |
| --- | --- | --- | --- |
| A computer sat the round out until the others repeated their promises, several ballots later. | 13 | It steps in at the first silence after an accept, a vote or a promise. | `tick_sitter_is_needed` |
| A leader that stepped in proposed, and so could not back the bid. | 6 | It asks for the others' proposal. | `tick_sitter_proposes_no_rival` |
| A needed voter was a round behind, and its asks and their answers were held back. | 30 | In that silence both go at once. So do they for the next round, on a promise that it cannot read. | `voter_behind_is_needed`, `voter_two_rounds_behind_is_needed` |
| A voter counted a decision in a stall, and nobody else knew. | 12 | A promise of the last round draws its accept and commit. | `stalled_voter_has_the_decision` |
| Ballots passed through dead owners, at 0.25 ms each. | 11 | After a bid, the next owner is one that has just promised. | `tick_election_passes_the_dead` |
| Hold-back ended at 2.6 ms, just as the next tick came. Each step then waited for slow frames. | doubles any | An urgent message gets two longest holds. | `hold_back_outlasts_an_election` |
| A late copy of the leader's accept displaced the bid that was then committed. | 8 | A node keeps the last three that it has verified. That replaces two rules about which one to keep. | `tick_rival_accept_comes_last` |
| A replay from the lap before overwrote a message just ordered, so nobody could answer for it. | 11 | A stale stamp displaces no ordered message. | `replay_keeps_what_was_ordered` |
| A message that its round left out turned late before its repeat, and waited for the next tick's commit. | 8 | It goes again all the same. | `tick_message_is_left_out` |
| A listener lacked five payloads that were on their way, and turned to the log. | 31 | After an escort it waits. | `many_payloads_follow_the_accept` |
| A follower called for a whole tick because of an error before it. | 2.1 | Only an error while something is due counts. | `tick_old_error_draws_no_recall` |
| Ballot 5 revived ballot 0's value, with the same owner. A voter took it for new, and refused its [hearsay](hearsay.md) in ballot after ballot. | 85 | A later ballot's value that is not marked as a rival is a revived one. | none: only nominations, below, led there often |

## What each gains by itself

I replayed the 246 inputs that had passed 2.9 ms on some build, with one rule off at a time. A replay flatters every rule, since
any change of timing upsets an aimed fault. The mean with all was 1.85 ms.

| without | mean, ms | inputs worse; better, by 0.2 ms |
| --- | --- | --- |
| stepping in at a silence | 2.02 | 26; 4 |
| no rival from a leader that steps in | 1.97 | 9; 0 |
| prompt answers to a needed voter | 1.94 | 5; 1 |
| the longer hold | 1.90 | 13; 0 |
| passing over dead owners | 1.87 | 12; 3 |
| a bound owner taking up an accept that it had verified, in place of asking | 1.88 | 7; 0 |
| a sitter holding back on any vote | 1.87 | 4; 2 |
| no repeats of an accept once a rival has a promise | 1.86 | 5; 0 |
| no ask for a bid that it has verified | 1.86 | 3; 1 |

The last four have no script of their own. Nor has the rule that a voter with more than k+1 slow messages by hearsay goes to an election
when an urgent one waits. It changed none of these replays, and comes from a trace in which ten attestations came first.

## What lost

- **Nominations.** After one election in vain, each computer had a turn to ask for promises of its own ballot, in a frame that bound nobody.
  With stepping in and the longer hold, that took climbs over 4 ms from 53 to 31 of 240. But a promise already shows who lives. Once ballots
  went by that, replays without nominations were worse on 7 inputs and better on 12, so I deleted them. They also upset standstills unless they stopped at the bound.
- **An owner with a late message proposes without calling for the next tick.** Late messages come together after a commit, so it named the first and
  left out ten. A removal after an outage took 26 ms in place of 19. Without the rule, 210 replays were 15 µs slower on average.
- **Asking for up to twelve payloads before turning to the log.** It cured the listener above, but answers outrank control messages.
- **Holding back on return from any cut.** On an idle bus that delayed the node's own ask by 0.4 ms, and made it late.
- **Answering every voter's ask at once while votes are under way.** A voter that nobody needed then held up the round.

**Wrong guesses.** That the time source was the worst kind: that input no longer reproduces, and none of the slow climbs that I read was about
the clock. And that stepping in shows a node to be back: one that was still cut off took its own silence for the others'.

A wrong rule got as far as a campaign. Two voters that had been cut off for 64 ms drew each other's accept and commit, the majority took those for eight
missed rounds, and the era ended. Only a round of the last eight periods is now sent (`stale-voters-push-a-round`).

## Result

The aim of 4 ms is missed. Times are in ms, for climbs of 1,500 steps on Kestrel-9. The seeds differ between rows, and the last two have other changes too.

| build | climbs | median | over 4 ms | worst |
| --- | --- | --- | --- | --- |
| before | 240 | 2.5 | 22% | 43 |
| most of these rules, with nominations | 176 | 2.5 | 9% | 42 |
| those, and the rule on hearsay | 220 | 3.1 | 29% | 45 |
| as chosen: seeds 1 to 3, of which one climb had not ended | 191 | 3.0 | 27% | 157, 67 and 76 |
| 033dca3, seeds 11 to 13 | 192 | 3.1 | 29% | 40, 12 and 102 |

So the rule on hearsay costs more than these gain. Its own searches were too short to show that. Under `crashes` it took the worst from 2.09 to 7.2 ms
(87 climbs of 2,500 steps), and with these rules 48 climbs find 3.6. Of 45,000 campaign seeds 664 failed without these rules, and 676 with a late draft of them.

| what is left | ms | cause |
| --- | --- | --- |
| A member has a gap | 27 to 157 | It skips a round of which it lacks over four payloads, and may not leave, since it knows of no fault of its own or a burst hides that. It then needs every later entry from a log too, on a bus with almost no room. Seven of the eight worst: `experiments/gap-is-filled-slowly.toml`. |
| The clock lapses | 67 | The lead moves 15 ms after a new source's term began, and before the new leader has a sample of that term. It may not succeed the source, and must wait until every lease has lapsed. Meanwhile no clock is sound, no stamp is believed, and rounds are empty: `experiments/clock-lapses.toml`. |
| Hearsay with three voters | 6 to 15 | A sender dies after a last-bit error, or a cut makes relays come first. Each challenge and testimony takes 0.25 ms, and a new owner may name the same message again. |
| A needed voter lacks a dozen slow payloads | 7 | It asks for each, at 0.25 ms. |
| A node stalls just after missing a deadline | up to 3 more | The miss is real, but the figure includes the stall. So with a failure to spare, any miss of 2 ms can pass 4. |

In the worst of those the gap is a symptom. One computer has only bus b, and snapshots and life-signs put that bus a few frames behind. The leader then names
prompt messages that b has not carried, and computers bring each across as an answer, which outranks the sender's own copy. So b falls further behind: answers take 22% of it, and
data 17%. A cure would have to tell a bus that is behind from one that is cut.

**Not tried.** Keeping the entries that follow a gap, so that only the gap is fetched. Having an elected owner set aside a message for which there was
testimony. Short batches whenever the view has no voter to spare.

# Proofs that 0.4.0 gave (open)

**Found by** comparing `kestrel analyze` of the two releases. A model that did not write the analysis then tried to beat each old bound on today's product. [K52](K52.md) has what was tightened before.

| proof | 0.4.0 | now | slowest run within the model | finding |
| --- | --- | --- | --- | --- |
| 256 bytes in 100 ms, for `all` | 97 ms | none | 353 ms | False. It takes a log of 20 s, three lost disks and a computer that flaps. Two plain swaps cost 3 ms. |
| Kestrel-9 without faults, attitude in 1 ms | 2.47 ms | 2.47 ms | 1.41 ms | False, and not lost: only the old core had it. |
| Attitude beside long messages | 15.6 ms | 30.4 ms | 5.2 ms | Not beaten, and not shown to be loose: see below. Its deadline is 2 ms, so it was never proved. |
| Generated vehicles 2, 52 and 188 | just inside | 0.2% to 6% over | 78% to 93% of the old bound | The method is the same. Their urgent frames are longer by their checks. |
| Vehicle 12, bulk | 109 ms | none | 36 ms | The bus can be busy for 997 ms, and a census takes 16 more. After 1,000 a refill takes its share, which fills the bus. |
| Vehicles 35, 46, 73, 81, 89, 151, 161 and 191 | only if members fail seldom | not proved | at most 57% of the old bound | The model has no such limit, so these were no proofs ([K8](K8.md)). Restart loops and the adversary do not beat them. |

**The carry.** It is 24 ms of the 30, since the analysis counts two snapshots with room for every long message. That is no invention: two brief cuts with f = 1, which is beyond the bound, hold attitude for 23.9 ms,
and for 12.1 beside single frames. Within the bound, 18,000 such runs had carries of at most 5.7 ms, too short for that snapshot.

**Wrong guess.** Within the bound a majority has missed no frame, so it seemed that the term could go. But a computer that has just been cut off stands if the first vouch that it hears differs, even with the right log.
So carries do occur, and nothing shows that their heirs hold the log. The term stays.

**Not tightened.** No term of these vehicles was found that the code cannot incur. The searches reach a third to four fifths of most bounds, so a finer method would prove more.

**Tests.** `test_a_patient_message_is_proved_for_the_whole_bound` and `test_a_slow_long_message_costs_the_urgent_class_nothing[whole]`, expected to fail.

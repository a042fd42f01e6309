# pool-servers-stay-catching-up

**Found by** the pool's developer, a model, on a tester's lead.

**How it showed.** We killed, emptied, paused and cut off one to three of three servers, up to five times in a row. After 3 of 48 such rounds, servers were still `catching up` minutes later. In two of those the pool did no work. Each followed the loss of two disks.

**Cause.** nats-server 2.9.10 lets empty servers vote, so two of them found the list of streams anew. We saw five endings.

1. The survivor's log has the same term and length as the new one, so it follows that and keeps its old streams. Those never get a leader, and its refusals reach clients before the others' answers.
2. The survivor leads, with a snapshot whose term is wrong. Nobody can follow, so the padding that forces a new snapshot is never committed.
3. The old and the new leader both stay, in one term. The third server follows each in turn, and no stream has a quorum. This showed only after we had cured the first two.
4. The list has no leader. Two servers still name the third, which is empty, and never stand themselves. Our first rule made this worse: it emptied the third again and again. We misread it once, as an empty leader.
5. A stream's leader misnumbers its own log, and commits nothing more, though every replica looks level.

**Fix.** A server starts empty if it makes no progress while a quorum of the others can do without it: after 10 looks, a second apart, without a leader, or else 45. If every server is heard and the list still has no leader, or a stream has none, is not in the list or takes no write, they start empty in turn, from 45 looks on. The fleet's or campaign's command sends its job again, as after any loss of disks. We did not stop empty servers from voting, since a pool must also start after all have lost their disks.

**Measured.** Of 98 rounds in which most faults took two or three disks, 95 ended with every server up within 33 s, and two after 67 and 224 s. One met the fourth ending, which we then gave its rule. No trial has shown that rule at work.

**Still open.** With all the rules, 37 further rounds ended within 58 s. One more had not ended after over three minutes, when we stopped the trial, and no server had emptied itself. We did not trace it, and no test shows it.

In 285 later rounds we waited for as long as it took. All ended, 14 after over a minute and the slowest after 328 s. That one followed only a cut and a kill, in a pool that had lost disks in earlier rounds. So what is left seems to be a slow recovery, and no standstill for good.

**Cost.** Each server asks every server for its state once a second.

**Test.** `test_a_server_that_alone_has_kept_its_disk_joins_the_others_again` makes the first ending. The others are races inside the engine, and only random faults reach them.

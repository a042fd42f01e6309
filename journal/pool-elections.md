# Elections in a pool after an uneven cut

## The problem

Lost work must run again within 20 s. It took [22 to 27 s in 4 of 59 uneven cuts](pool.md#servers-that-are-slow-to-come-back). In nats-server 2.9.10, a server stands after
4 to 9 s without a leader, and any request for its vote starts that wait again, even one that it refuses. So the server that is behind spoils each round with a chance of a half.

## The idea

The same flaw can hold the right server back. A request for a vote in term 0 is refused, as Raft must refuse any old packet, and changes nothing but the timer.
All servers hear the subject of those requests, so each server's configuration imports a subject of its own into it, and an import reaches only that server's subscribers.
The engine still decides every election, so a wrong guess of ours can only cost time.

## What each rule gains

`bench/pool_cuts.py` ran as four copies on three cores. Its time includes about 4 s for the twelve seeds that might have been handed out at the cut.

| a server is held back for 6 s | cuts | over 20 s | median | worst |
| --- | --- | --- | --- | --- |
| never (the earlier trials, with shorter seeds) | 59 | 4 | | 27 s |
| once it has stood | 49 | 5 | 14.1 s | 25.6 s |
| also once another has heard more from the lost leader | 60 | 0 | 11.7 s | 15.1 s |

**We guessed that the first rule would do, and it did not.** It limits an election to two rounds, but two rounds can take 18 s. For the second, each machine listens to what
leaders send to its server, and the machines compare their last positions after 1.5 s of silence. That costs one more local copy of the replicated traffic.
The first rule stays for a server that has heard entries but not stored them, as when it is catching up. We did not measure the second alone.

In three of the last 60 cuts, some group elected a leader only after 12 to 17 s. We suppose that this was a new queue which preferred the lost server. The work did not wait long for it.

A standby used to begin its five seconds of waiting after the election. It now counts the election too, if the owner's beacons were missing meanwhile. We did not measure that alone.

## What did not work

- **An account of its own for the stale requests.** With a second account, the server turns JetStream off for the default one. The system account now imports from itself.
- **Eight copies of the benchmark on three cores,** with a program that failed at its start by mistake. That measured the crowding: 11 of 56 cuts took over 20 s with the first rule, and 1 of 42 with
  none, although the longest election fell from 39 to 22 s.

We did not try a newer server, since Debian 12 has none. The subjects and layouts used here are the server's internal ones. If a release changes them, elections take as long as that release makes them.

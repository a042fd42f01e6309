# Where a pool's limit lies

**The question for borrowed machines.** How near to its cores' worth does a pool fly 256 Kestrel-9s, unpaced and paced, and what does it cost when a server's machine fails at the peak?
One machine cannot answer it: paced, 256 vehicles need over a hundred cores, and their syncs already fill one disk at a hundred.

Sixteen virtual machines of eight cores flew `mission.toml`, and three were also servers. A seventeenth submitted. Their round trip was 2 ms.
The *limit* is the time in which all would end together if each flew at the speed that it had alone, which was timed with sixteen vehicles on each, all at once.

## Unpaced, for 10 s

| | before | with several downloads at once |
| --- | --- | --- |
| sixteen vehicles on one machine alone | 5.3 to 13.4 s | 6.5 to 18.8 s, on other machines and with an untrained build |
| limit | 7.5 s | 9.9 s |
| took | 86.9 and 68.2 s | 40.7, 24.8 and 23.7 s |
| took ÷ limit | 11.6 and 9.1 | 4.1, 2.5 and 2.4 |
| half, 90% and all of the folders were home | 46, about 73, and 87 s | 34, 39, 40 s; 21, 24, 25 s; 19, 22, 24 s |
| a server's machine loses its power after 5 s | not tried | 27.2 s, with all 256 histories equal to the undisturbed ones |

**The pool was not the limit: its command was.** Thirty seconds into the first runs no core of the pool was busy, and the submitting machine was 95% idle.
It fetched one folder at a time, at 0.3 s each: about fifteen round trips and thirty syncs for 4.7 MB.

It now fetches up to 32 at once. That number begins at one, grows with each brisk download and halves with each slow one. A fixed number would make every request time out on a slow network, where one at a time gets through.
The first of the new runs was the slowest, as was the first of the old. That is not traced.

What is left is the command's own thread, which saves each logbook and moves each folder in, with a sync at each step. It was fully busy in the last run. The slowest machine also takes 9 s over each of its vehicles.

## Paced, for 40 s

This was flown once, before the change. A server's machine lost its power after 24 s. Its sixteen vehicles were replayed elsewhere, and no promise was broken and no vehicle lost.

**Two paced vehicles for each core are too many.** Only 30 of the 256 stayed within 100 ms, the middle one fell 4 s behind, and the worst 51 s. The last ended after about 95 s, and fetching took until 246 s.
Vehicles are spread by a machine's cores and not by its speed, and the slowest machine flew sixteen at under half the pace. Give a paced vehicle a whole core of such machines.
Moving vehicles from slow machines to fast ones would help, and was not tried.

# Breaches that outlast their evidence

An outside check (by a model that did not write the code) made a run exit with 1, resumed it, and got 0. The checker read the disks only at the end of a run, and by then the retention limit had passed the lost messages.
The first fix noted a loss whenever a computer listed its disk, if the messages were still within the retention time. That left other ways to the same false pass:

| what happened | why it passed |
| --- | --- |
| The computers stayed off for longer than the retention time. | The lost messages were too old by the first list. |
| A disk held wrong bytes, and then dropped them or was replaced. | Nothing had read them. This needed no retention limit. |
| Every copy was damaged, and the limit came before the scrub. | The computers had not found out. |
| A disk dropped entries too soon, early in a long run. | The checker forgot them a few drops later. |
| The disks were repaired by hand, or the run was killed just after `status` had shown a breach. | Each command derived its verdict afresh. |

## Two mechanisms

**Whatever leaves a disk is read back first.** The record gets its sums, and the ranges that could not be read.

| option | why it won or lost |
| --- | --- |
| The bus process reads the disks before each drop. | It learns of a drop up to 40 ms later, when the files may be gone, and cannot reach the disks on other machines. |
| A computer reports sums of what it writes. | That misses whatever changes afterwards. A refill also writes parts of old spans, for which the checker has only one sum. |
| Each resume first checks the whole log. | A resume would grow with the log, and one long run would gain nothing. |
| A computer reports sums of what it is about to drop. | Chosen. Each entry is read once more on each disk, which costs one line of the record for 4,096 entries. |

The computer does not know how wide the checker's spans are, so it cuts each range into aligned powers of two, and the checker adds those up until they fill a span.
It reads through a copy of its index. If it found damage in the real one it would start a refill, and checking would change the history.

The first disk to drop a range may lack it while another still has it. So the checker follows such a range until some disk reads it back, or all that held it have failed to.
It also keeps the sums of what an absent computer held, which is one retention time of them however long that computer stays away.

**The record stores what was reported.** Any check that failed then, and does not fail now, is added to the verdict. That also covers any judgement at the end of a part that a resume might excuse, known or not.
The price is that a false alarm stays too, for example if the disks could not be read just as the run ended.

The tests in `test_lasting_breaches.py` came first, and all ten failed. On `six-nodes` with 0.1 s of retention, 1,500 relentless seeds failed in the same 22 runs before and after, and took the same CPU time to within 1%.

## Two smaller things that could mislead

A start takes old segments at a catalogue's word, and confirms them over its next lists. A segment that had been cut short meanwhile counted as a copy, so `status` could say that the next disk may go.
Confirming all at once would bring back a stall of seconds. Both figures now stay at 1 or more until the confirming is done, as they do whenever a count is not final.

A real sync that fails is dated from the quiet syncs that it covers, and the record is held open for that. A node's restart and a pause used to close it, which dated the failure up to 18 ms late in the test.
A restart no longer closes it, and a pause first makes the real syncs.

# After a resume, a command reached another stream (closed)

**Found by** model testers, at 0.8.0.

**How it showed.** The first stream of a file was removed, and the run resumed. A command with the APID that the file gives `safe` was accepted on `fire`. Exports likewise named each stream as its neighbour.
And on a vehicle with a state, a stream that was added at the end of the file shifted the state's own, so `log --vehicle` printed marks as that stream's messages.

**Cause.** A place was used as a name. APIDs and identifiers counted places in the record's vehicle, where a removed stream keeps its own. Identifiers counted the gateways' copies too.

**Fix.** The invariant is that one file gives one set of numbers, and that no resume changes where a command goes. `vehicle/numbering.hpp` derives both kinds of number from a stream's place in the latest file, which the record now keeps.
A resume that would move a command's APID, or hand it to another command, is refused unless the file pins it. One that moves other streams says so.
The first fix looked only at the part before, and a model tester then handed an APID on in two resumes. Every part now counts.

| option | |
| --- | --- |
| Keep the old numbers, and warn. | An XTCE from a fresh run of the new file still sends `safe` to `fire`. |
| Follow the new file, and warn. | Then the XTCE that the ground already has does so. |
| Refuse every resume that moves a number. | Nearly every removal of a stream would be refused, on vehicles that have no link. |
| **Follow the new file, and refuse what moves a command.** | Either XTCE sends each command to its own stream, or is rejected. |

The log's numbers cannot be derived from a file that does not say when each stream came. To put a state's streams at fixed numbers, or after its last input, would misread the disks of 0.8.0.
So a state's new key `after` pins them, as `reports_from` does the gateways' reports, and `log --vehicle` refuses a file by which an entry has the wrong size. Firmware that is updated without those keys is still not stopped.

**Cost.** With a pair of gateways, the default identifiers of later streams are lower than in 0.8.0, and are now those of the manual.

**Test.** [`test_stream_numbers.py`](../../../tests/system/ground/test_stream_numbers.py).

# A pooled vehicle with many files

## The problem

A worker listed a vehicle's folder in one message. Past 8 MiB, which Kestrel-9's segments reach in about three days, the client library dropped it, and the command blamed a machine that was running.
The size was only the first limit. Anything that grows with the number of files also had to fit in one request's 2 s, and the same thread answers for every other folder.

| step | before | now |
| --- | --- | --- |
| Listing | One message. | Pages, each bounded in bytes and in time. |
| Copying | A request for each file. | As many files as fill a message. |
| Syncing, on both machines | Each file, and on the submitter each folder above it again. | Each once, or above 1,000 the whole volume in one call. |
| Clearing the shelf | While the asker waited. | A rename, and then a thread of its own. |
| Following a flight | The whole list at each new volume of the record. | Only the record's folder. |

A flight that left a million files, of which one in a hundred had any bytes, was home and checked 87 s after the last was written. The command took 860 MB. That was one run, with both sides on one busy machine. We did not measure the steps apart.

We kept single syncs for small folders, since a sync of the volume waits for whatever anybody else has written. We did not pack the folder into one archive: that needs room for a second copy on the worker, and a flying vehicle's folder must be read too.

## The server's version and name

Elections read version 2.9's private messages, and nothing has been tried with another. So another is refused before it can open the server's files. To go on without that help would have been a silent change to every figure for recovery.
That version also matches a server's name as a substring, so the first answer could be another server's, every time. A tag is matched whole.

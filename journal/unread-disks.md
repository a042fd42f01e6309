# A disk that can be read again

A review read `record_era(hidden + 1)` in the journal, and asked whether that could open a block of era numbers with no wide quorum. It could.
Three of five computers had used up their block, and one started with a disk that could not be read. Once it could, that computer recorded the first number of the next
block, and the three founded an era there. A blank, an old and a missing disk could then hide two blocks, and a later skip would land on a used number.

The `+ 1` was there because a computer followed calls while its disk was unread. The call might be for the very era that the disk held, and a higher number made it leave.

| option | verdict |
| --- | --- |
| Add one only within a block. | At the block's last number it would go on following a call for an era that was founded before. |
| Leave the call, and record nothing new. | The caller remembers that it followed, and lets it renew its pledge. By reading, a reboot did that to the old rule too. |
| Follow no call until the disk is read. | Chosen. It could back none anyway, and no number is made up. The others must not wait for it to follow, or call higher numbers because it does not. |

`UnreadableDisks.OpenNoBlockOfNumbersWhenTheyCanBeReadAgain` fails with the old rule. We did not build the run in which positions then go back.

# odd-folders-get-wrong-verdicts

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e. These five were leads, and each was then reproduced.

| how odd-folders-get-wrong-verdicts showed | cause | fix |
| --- | --- | --- |
| A backup in `disks/node-00.old` made Durability hold. | Every folder in `disks/` was read. | Only the computers' own count. |
| `check` called the messages of an ungathered spread run of 0.4.0 lost. | Its record does not say that disks are remote. | Its summary does, by not judging them. A killed one has no summary, and must be gathered first. |
| `check DIR --history` missed outcomes in a killed run. | A history always counted as ended. | It has ended only if the record has. |
| A fleet's `status` left out a deleted vehicle. | It listed folders. | It goes by the summary's count too. |
| A computer's program that was attached by hand ran on any disk. | Only launchers looked at disks. | The bus looks at a local one's, and over TCP asks for `kestrel node`. |

**Cost.** None in time. A computer can no longer attach over TCP without a launcher, which no manual offered.

**Test.** `test_odd_folders.py`.

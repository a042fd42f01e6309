# The last outside check of 0.8.0

A tester, a model that wrote none of the product, used [`experiments/outside-check`](../experiments/outside-check/README.md). Its labels are model-labelled.

## The last check

`load.py` flew 2,063 runs on real processes at 1a8d1f1b, after the last change to the core. One run was past a stated limit.
The seeds began at 31500000, 31510000, 31520000, 31600000 and 31610000 with every mix. Of the runs, 693, from 31700000 and 31810000, had only 15 of the cheaper mixes. About 50 runs were stopped unjudged when workers were moved.
They had 17.5 million accepts, 9,306 crashes and 1,833 power cycles.

- **Nothing accepted was lost, and no wrong bytes were delivered.** The outside judges found no promise broken.
- **Two runs gave a wrong answer inside the limits,** which only Kestrel's own checker saw. Both are `fetch_latest` on a computer with a stock adapter, and neither answer was provisional. It is the known issue `lagging-computer-gives-an-older-latest`, and is not cured.

| seed | the computer | its answer |
| --- | --- | --- |
| 31500259, every mix | It lags under repeated flips, and asks 0.8 ms after four messages were accepted. | It lacks those. They are delivered 40 ms later. |
| 31810420, the mix `mended` | It has been cut off for 1.4 s, in which the group has restarted. The cut ends while it asks. | It is from before the cut. The computer reports `excluded` 17 ms later. Its earlier answer in the cut was provisional. |

The likely cause is that a computer now answers from its own disk, and takes its own log's end for the group's. That was not traced in the code. The outside judge of fetches missed both.

- Kestrel's own checker failed 60 runs, 46 of them on unproved vehicles. The rest of its findings are missed times, refusals, and seven of `command-lost`. Of three of those that were read, two had commands that outran their timeout and were told, and in one every command was written, three of them late.
- Two fetches stood still to the end, and five runs had an `unknown` that may lack an excuse. They were not traced.
- These mixes seldom replace disks at the promised pace beside a repeating fault, so they say little about [the known losses](../docs/known-issues.md#lost-data-and-wrong-answers) there.

Of the 292 checks of earlier bugs, 288 exit 0 on that build. Eight of those gave no verdict on the busy machine, and passed when run again. Three are open as in 0.7.0: two of late accepts, and FMI 3's structural parameters.
`two-plans-run-at-once-after-a-stall` gives no verdict, and passed on 0.7.0. It kills a flatsat's computer 0.8 s after its launch, which is now before the first accept, probably because of the wait for a twin. A copy that waits 1.2 s finds nothing wrong.

## Earlier tries

| part | build | tried | result |
| --- | --- | --- | --- |
| The veto | 46202223, and with fdc1d983 | `misread.py`, 1,824 and 3,671 runs | Wrong bytes in 1 and 3. Each time an outage or a burst had driven the sender's stock adapter bus-off, which is a stated case. |
| Gateways | e6b52033 | `gateway_duel.py --bytes 8`, 1,000 runs each of `aimed`, `wild` and `spaced` from seed 31110000 | No silent loss and no untold double. Nine runs told of gaps that were too large, which is now a known issue. |
| | | 500 lone crashes from 31120000 | With `"write"`, no command was lost or doubled. With `"drop"` one crash does lose some, and tells of them. |
| A pool's inputs | 46202223 | The twelve awkward programs, in a campaign and a fleet | Each gave one machine's status, or 2 where its inputs differed. |
| | | 17 more: mapped, renamed and deleted files, and edits between two submissions | No silent difference. |
| Earlier releases | 46202223 | The stored runs of 0.1.0 to 0.7.0, and their examples in C, C++ and Python | All open, resume, build and pass. |
| | 46202223, and with fdc1d983 | `upgrades.py`, 154 random runs of 0.7.0 | Each kept every accepted message through a resume. |

## Wrong guesses

- An old check of five computers failed, and looked like a regression. Its `old` disk is cut at a random byte, which had come to fall in the first block, so the disk was empty and there was no quorum. 0.7.0 does the same on another seed.
- A control on memory failed, and looked like the busy machine. It was real: a run's closing verdict took 8 MB for each core. That is cured.
- `--cores 2` or `3` on a machine with no idle core made single runs many times slower, so `load.py` now has `--most-cores`.

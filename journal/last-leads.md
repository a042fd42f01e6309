# What testers saw, and nobody traced

Model testers made these observations on the last builds of 0.7.0. None was repeated with a control, so none has a test.

| lead | what is known |
| --- | --- |
| Passing read errors on one disk, and then on another, broke Timeliness while nothing was scarce. | Seven times after the fix for read errors, and once before it. 18 further runs did not show it. `experiments/unlanded` has an unproved patch. |
| A correct node was excluded under crosswise cuts and noise. | See [the firm claims' regression](bugs/membership/sensors-return-moves-the-crosswise-choice-and-restarts.md). |
| A replay returned nothing for 1.6 s while disks were replaced. | Seen once. |
| A stream with a period of 0.3 ms and a deadline of 1 ms fills the bus, with clocks of 1% and `reaction_us = 50`. | `run` says that nothing is proved, but not that the vehicle is too much for its bus. 0.6.0 does the same. |
| A flatsat that began under 0.6.0 waits with all three computers present, if one is behind the retention limit and another's disk is replaced. | That is the price of not trusting disks that share no entry. |

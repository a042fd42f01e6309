# Removals behind a carry

Only the log removes a node, so a removal waits for any carry. On Kestrel-9 the senders' answers take 4 to 7 ms, the heirs' snapshot took 7, and the made-up beats up to 5. The promise is 20.
A carry that could not succeed was tried for 37 ms. These were a third of Kestrel-9's failed runs.

The figures are failed runs of 1,200, with `--relentless --kinds crash,pause,babble,link_down,split,bus_off`, which has about one carry in each run. Each was measured against the build before it.

| option | failed | price | kept |
| --- | --- | --- | --- |
| The carry calls the computers, so its first beat removes the silent ones. | 65 to 57 | The beat must start afresh, or it overtakes their life-signs. It also removes computers that are waiting for the carry's snapshot. | [no](../experiments/membership/README.md) |
| A computer testifies to frames that it read without a log. | 58 to 57 | none | yes |
| A computer gives a fruitless carry up as the removal time ends (`group/lease.hpp`). | 59 to 57 | 1,905 restarts in place of 1,899 | yes |
| Heirs vouch after the first third of their snapshot. | 61 to 61 on 0.7.0, 8 of them new | 160 lines that bear on safety | [no](../experiments/membership/README.md) |

The lease was first kept by every member, which cost a sensor flash. The members follow once the computers stop calling, so only computers need it.
It cures its own input at all 40 instants, of which 13 failed. Its gain in the campaign is within the noise, but so is its price, and it keeps a stated promise.

The call was left out last. With it, seed 37 of the relentless campaign restarts while a sensor is leaving, and the sensor gives three old messages up as `unknown` before the restart can excuse that.
The shrunk run does so without the call too, at 12 of 60 instants against 16. So the call only exposes that bug, but no run of the suite may have it.

## Rejoins on a slow bus

Where beats are over 5 ms apart, a request to join waits for one beat and its view for the next. If the request itself made the view, a rejoin would be 12 ms shorter at 125 kbit/s.
Of 800 slow vehicles from seed 904000000, 9 then fail in place of 10.

But the analysis must count a round for each joiner, and not one for each beat. A vehicle of nine computers at 250 kbit/s went from a bound of 36.7 ms to 42.0, and from a proof for k = 4 to k = 2.
With many streams, packing gains far more and costs no proof, so this is [not kept](../experiments/membership/README.md).

## What is left

Ten of 2,000 runs of Kestrel-9 from seed 920000000 had a late removal, with all of the above and every field packed. All ten were shrunk, and six were read frame by frame.

| runs | what fails | what happens |
| --- | --- | --- |
| 5 | Three of five computers within 20 ms, and one restarts. | The log stops a beat or two before the removal. Two voters cannot carry it, and the members give their view up only a stall later. Two of the three that we read miss by under 0.5 ms. |
| 4 | One or two computers, while another has a cut or spoilt cable. | In the two that we read, the forks are found after 8 to 10 ms. The stands, answers and the heir's snapshot take 9 more, and the view is confirmed under 1 ms late. |
| 1 | One computer, while half of all frames are lost. | Not read. |

The first kind needs every member to keep the lease, and to give up before a stall has passed. That would turn brief faults into restarts, so it was not built. The second needs a quicker carry, such as the early heirs.

The aims were that at most 0.4% of Kestrel-9's runs fail, and 0.6% of classic ones. Both [are missed](../docs/figures.md#random-faults), and late removals are still half of Kestrel-9's failures.

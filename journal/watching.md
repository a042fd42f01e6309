# Watching a fleet, and plotting signals

**Problem.** Tried as a new user would, a standing test of twenty vehicles could only be polled with `status`, and the cause of a pointing overshoot had to be dug out of `plant.csv` by hand.
We wanted a live page and metrics that cost twenty vehicles under 5%, change no history, and use no more memory after a year than after a minute.

## Where the figures come from

| option | cost | verdict |
| --- | --- | --- |
| Follow every record through a checker of its own (not built) | `report` takes 10 ms for a second of Kestrel-9, and flying it takes 250 ms, so up to 4%. It would have to read each record from its start, and a pool's records are on other machines. | No. |
| Ask each vehicle's bus for its `status` (not built) | It wakes every node. One stopped vehicle holds up the round, and it does not reach a pool. | No. |
| **Each bus puts its gauges in the memory that it shares with its fleet** | One copy of 6 kB in 100 ms. The fleet's roll and a pool's beacons carry them already. | Chosen, for the overview and the metrics. |
| **Read the record only for the vehicle and stretch on the screen** | See below. | Chosen, for the plots. |

So the server keeps nothing but the latest roll. The browser keeps the stretch that it shows and asks for the newest second. The same question goes back to any time at any zoom, and a pool's worker can answer it.
The price is that a fault from before the stretch shows only while it is in force, and that the plot of delivery times is not the checker's: it ties a submit to its deliveries by the accept.

With `bench/watch_cost.py`, on a busy machine, twenty Kestrel-9s took 94 to 110 s of processor time for 20 s each, watched or not. `watch` itself took 0.5 to 1.2 s.

## Libraries

- **HTTP.** cpp-httplib is the easier to call, but Debian's build loads OpenSSL, zlib and Brotli into every `kestrel` process. libmicrohttpd needs only GnuTLS, which was linked already.
- **Metrics.** Only prometheus-cpp's serializer is used. Its registry would keep the series of vehicles that are gone, and its server is a second one.
- **Charts.** dygraphs is 131 kB, is made for time series and zooms by itself. Debian has no uPlot, and Chart.js needs a plug-in to zoom. dygraphs builds its legend as markup, so it is given numbers for names, and the legend is ours.
  The report's timeline keeps its own canvas, since lanes of faults and frames are no line charts.

## Thinning

A curve keeps the lowest and highest sample of each step, each at its own time. A mean would hide the one-sample spike that the user is looking for, and a band of minima and maxima at fixed times would blur a sparse signal.

## What went wrong

- With 73 of 100 vehicles lagging, their strong blue hid the two that had stopped. Lag now has a pale tile.
- With both buses dead, every node showed as a member, since each still took itself for one. The page now goes by the view.
- A vehicle with stock adapters was always troubled, for the silence of a bus that it does not have.
- Eight copies of the browser test on one core timed out, since paced vehicles take all the time that they can get. The test now holds them whenever it can.
- The first metrics had more messages accepted than submitted, since the two counts were copied at different times.
- The sentences of `--why` were made in the page's script, so they could not be printed. They are now made once, in C++.
- `--why` told the checker beforehand which messages to time. A chain's slowest pass is known only afterwards, so the checker now runs a second time. On 200 s of Kestrel-9 that adds 0.7 s to 2.1.

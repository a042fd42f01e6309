# K50 and K51: a nearly full bus, and slow replies

**Found by** `bench/protocols.py`.

**K50.** `sporadic` missed its bulk deadline under `one-bus-edge.toml`, at 252 of 200 ms. On those seeds it now takes 165, and `test_figures.py` pins that row.
Nothing was aimed at it, and its bus is as full as it was, so other seeds may still miss.

**K51 (open).** With `reaction_us = 190`, Kestrel-9's attitude takes 2.3 ms under the same faults. No fix has been tried.
`test_kestrel_9_keeps_its_attitude_deadline_with_slow_replies` is expected to fail.

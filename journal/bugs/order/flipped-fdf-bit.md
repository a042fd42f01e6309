# flipped-fdf-bit (K15; no breach)

**Found by** a model's review of [the journal](../../can-fd.md): on a bus without gates, one flipped FDF bit can turn an FD frame into a valid classic one.

**Why no vehicle meets it.** Only stock adapters and the other protocols have no gates, and both refuse `data_bitrate`. With `monitor = false` the gates still watch the rate.

**Tests.** A search of random payloads found four such frames, at ratios of 2, 4 and 5 and with both lengths of identifier. `WrongFdf.MisleadsABareController` shows that they work.
`WrongFdf.MisleadsNobodyBehindGates` plays them with and without the monitor, on one cable or both, beside seven states of the other cable. Only the true frame is kept.

If `data_bitrate` equals `bitrate` there are no fast bits to watch. But a classic frame with a stream's identifier is void, whatever its bytes: `Fd.NoClassicFrameIsTakenForData`. Its reader has then only missed a frame.

**Not looked at.** Pairs of flips in classic control frames (K34).

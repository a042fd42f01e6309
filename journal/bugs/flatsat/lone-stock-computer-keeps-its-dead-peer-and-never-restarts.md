# lone-stock-computer-keeps-its-dead-peer-and-never-restarts

**Found by** a tester (a model that wrote none of the code).

**How it showed.** On stock adapters, a vehicle's only computer stood still for good once its last peer died.

**Cause.** Such a computer takes each unacknowledged frame as sent. But a stock adapter keeps trying the first, so no later frame ever failed.

**Fix.** Each further failure stands for the frame that would be next. When the old frame goes at last, its echo stays out of the log.

**Still open.** An adapter that reports no missing acknowledgements gives the computer nothing to go on. `Line::on_error` alone sets `alone_`, so a cure needs a timeout on the frame in the adapter.

**Test.** `test_a_lone_stock_computer_removes_its_last_peer_and_takes_it_back`. `MuteAdapter.ALoneComputerStillStandsStillOnceItsLastPeerHasDied` shows what is open.

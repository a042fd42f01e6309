# K34: any user of the machine can reach `--socketcand` (no breach)

**Found by** its author, and listed as a limit of 0.4.0. Judged by a model that did not write the code.

**How K34 shows.** With that option, whoever can connect to 127.0.0.1 can watch the run and send frames.

**Why it stays.** The socketcand protocol has no authentication, so any check would shut out its clients. The port is off unless asked for. A client cannot send the protocol's
identifiers, and its rate is limited, so it can forge no message.

**Test.** `test_the_protocols_frames_cannot_be_forged`.

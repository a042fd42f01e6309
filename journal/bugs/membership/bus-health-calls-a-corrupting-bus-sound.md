# bus-health-calls-a-corrupting-bus-sound

**Found by** a model that did not write the code, at 59ef98c9.

**How it showed.** With `bus_off` for one node on bus a, programs were told that a had failed, and 38 ms later that it worked again.

**Cause.** Only the sender's gates go on blaming the medium, so the others trust it again. Their register counted a frame as heard over a medium whenever the cable reached them.

**Fix.** A frame that was wrong on a medium starts its 25 ms again. It does not by itself report a failure, since rare noise is none.

**Cost.** Under steady noise a repaired bus is reported later.

**Wrong guess.** The find proposed the gates' own count of differences. The simulator shows this fault only to the sender, so no receiver has any. The register takes
what the record calls an omission of that medium.

**Test.** `test_bus_health.py`, "a computer's transmitter".

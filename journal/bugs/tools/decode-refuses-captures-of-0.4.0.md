# decode-refuses-captures-of-0.4.0

**Found by** a test of the operator's tools (a model that did not write the code), at 48a7129e.

**How decode-refuses-captures-of-0.4.0 showed.** `decode` blamed the vehicle for a capture of 0.4.0.

**Cause.** Frames and plans change between releases, and nothing said so.

**Fix.** The message names another release as a cause, and the manual and the changelog say to decode with the release that ran.

**Cost.** None.

**Test.** `test_decode.py` has the message.

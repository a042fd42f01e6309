# urgent-stream-limit-undocumented

**Found by** a test of the file readers (a model that did not write the code).

**How it showed.** 256 streams with short deadlines were refused with only "too many urgent streams".

**Fix.** The message gives the count, the deadline that makes a stream urgent, the limit and the first stream past it. The manual states the limit.

The plan is made after the file has been read, so each stream now keeps its file and line for the message. So does the baselines' refusal of a long message.

**Tests.** `test_the_limit_on_urgent_streams_is_explained` and `test_the_limit_on_urgent_streams_names_the_line`.

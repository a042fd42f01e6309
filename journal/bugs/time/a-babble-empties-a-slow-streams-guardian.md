# a-babble-empties-a-slow-streams-guardian

**Found by** a model tester.

**How it showed.** A second after a long babble, a stream with a period of 10 s took 3.6 s for its next message. That held its node's mailboxes, so other messages were refused.

**Cause.** The guardian passed a repeat whenever the stream had a token, so the babble left none, and a slow stream's come slowly.

**Fix.** The invariant: repeats cannot spend what new frames need. Such a rule is twice as deep, and repeats may use only half.

**Other options.** If repeats spent no token, a babbler would get more of the bus than it does. A longer `repeat_gap` would hold a healthy node's void frame for seconds.

**Cost.** A guardian needs one more comparison. One that lacks it works as before.

**Test.** `test_a_babble_leaves_a_slow_stream_the_tokens_for_its_next_message`.

# paused-leaver-under-a-babbler (open)

**Found by** `campaign`, seed 626213482. A model traced it, from the frames alone.

**How it showed.** A leaving computer is paused under a babbler that has no guardian. After the babble a view removes it, 6 ms before it reports `excluded`.

**Cause.** It finds only after the babble that its log differs, as in the known issue of frames that are missed in a jam. With a new log it says goodbye at once, in `Node::speak_for_itself`.
But `Node::tell_excluded` holds a leaver's report back until its last outcome, so it still counts as a correct member.

**Cure to try.** A leaver that owes that report says goodbye only after it. The lost log would still be a breach if the removal came first.

**Test.** `test_no_seed_or_instant_shows_the_bug`, with the input `paused-leaver-under-a-babbler`.

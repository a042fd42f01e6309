# misread-claim-makes-a-message-late-and-unflagged

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A message whose claim was misread as 1.2 ms later was delivered past its deadline with no `late` flag.

**Cause.** A veto's hash covered only the stream and the bytes.

**Fix.** It covers the stamp too.

**Cost.** A misread claim restarts the group, as misread bytes do.

**Test.** `VetoSweep.AFrameWithAnotherClaimIsVetoed`.

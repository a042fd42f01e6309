# resumes-grow-dearer: each resume of a short run cost more than the one before

**Found by** a tester, a model that did not write the code, in 0.8.0.

**How it showed.** After 32 parts of 0.05 s, a resume of `six-nodes` took 1.56 s of processor time. After one it took 0.12 s.

**Cause.** A resume opens the record five times or more. Each reader parsed every part's info three times, with its 2,000 identifiers.

**Fix.** `InfoFields` cuts the vehicle and the identifiers out of an info before it is parsed, if they are the last ones that it has met. That resume takes 0.26 s.

**Cost.** None. A reader still goes through the newest volume, which has at most 64 s.

**Test.** `ManyParts.DoNotEachParseTheIdentifiersThatTheyRepeat`, which counts allocations.

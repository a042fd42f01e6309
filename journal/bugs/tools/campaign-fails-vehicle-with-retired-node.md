# campaign-fails-vehicle-with-retired-node

**Found by** a tester (a model), at 59ef98c9.

**How it showed.** `campaign --proof` on a proved vehicle with a `retired` node failed every run with an overload or a segmentation fault, or else kept none inside the proof.

**Cause.** A retired node was the sign that a generated vehicle resumes a made-up earlier run. A user's vehicle got one too, with its retired streams back and its last stream cut from under its chains.

**Fix.** Only generated vehicles have an earlier part. It costs nothing.

**Test.** `test_campaign_retired.py`.

# fetch-latest-omits-stream-as-retention-drops-it: a stream dropped in mid-fetch was left out

**Found by** a recorded run under load, checked against every promise (a model that did not write the code), at 59ef98c9.

**How it showed.** The one fetch that spanned the first drop lacked a stream, and was final.

**Cause.** The limit rose between the survey and the page.

**Fix.** The range that the page tells of begins at that limit: see
[fetch-latest-gives-an-old-message](fetch-latest-gives-an-old-message.md).

**Cost.** 14 bytes in each `latest` page.

**Test.** `Latest.IsProvisionalIfRetentionDropsAStreamMeanwhile`.

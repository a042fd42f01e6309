# pool-of-seven-servers-stops-while-a-majority-runs

**Found by** a tester, a model that did not write the code.

**How it showed.** Seven servers stopped when three of them died.

**Cause.** JetStream keeps at most five copies of a stream. Three deaths can leave two of those, although four servers run.

**Fix.** More than five servers are refused.

**Cost.** A pool of six or more must name fewer.

**Test.** `test_pool_campaigns.py`: `test_bad_usage_is_refused_with_its_cause`.

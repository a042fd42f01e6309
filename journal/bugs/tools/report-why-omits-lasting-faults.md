# report-why-omits-lasting-faults: the report left out a fault that was still in force

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** Noise without `for_ms` explained only the messages of its first 20 ms.

**Cause.** The page compared with an `until` of -1.

**Fix.** The timeline and the explanation share one rule for a fault's end. It also lacked the disk faults and `wrong_plan`, and let a fault outlive a resume, or a pause its node's crash. A list of more than six faults now says how many more.

**Cost.** None.

**Test.** `test_report.py`: `test_a_message_is_explained_by_the_faults_in_force_and_no_others`.

# leaver-that-a-cut-has-put-out-is-blamed-for-refusals

**Found by** a tester (a model that wrote none of the code).

**How it showed.** A computer was cut off for 4.5 ms, and asked to leave 5 ms later. It refused its waiting messages as `excluded`, and the run broke Timeliness.

**Cause.** It had lost its membership, as it may for 20 ms after a fault. Any other node reports that first, and may then refuse. A leaver must give its outcomes first, so both checkers still took it for a member.

**Fix.** In those 20 ms, a leaver's refusal as `excluded` stands for that report. Any other reason, or that one without a fault, is still a breach.

**Cost.** None. It makes both checkers gentler, and has had no second reader.

**Test.** `test_a_leaver_that_a_cut_has_put_out_may_refuse_before_it_says_so`, which fails without the fix.

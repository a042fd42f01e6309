# python-set-gives-another-history-each-run

**Found by** a tester (a model), at eebc6c1a. Its input is `shared/bugs/python-set-gives-another-history-each-run`.

**How it showed.** One seed gave three histories for a program that popped a name from a set.

**Cause.** Python seeds the hashes of strings at random.

**Fix.** `PYTHONHASHSEED` is 0 for every program and plant, unless the user has set it. A seed for each node is not possible, since the nodes of one script are forked from one interpreter.

**Cost.** None.

**Test.** `test_a_set_of_names_has_one_order_in_every_run`.

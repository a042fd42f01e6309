# import-takes-filter-for-a-keyword

**Found by** a tester of the clients (a model), at 54b18277.

**How it showed.** A DBC file with a node or signal named FILTER was refused.

**Cause.** Any keyword within a line began a new statement.

**Fix.** There, only one that ends in an underscore does.

**Cost.** None.

**Test.** `test_a_node_or_signal_may_be_named_filter`.

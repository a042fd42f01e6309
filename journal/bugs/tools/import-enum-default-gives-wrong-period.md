# import-enum-default-gives-wrong-period: a default cycle time of "10" became 1,000 ms

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** `import` understated a load a hundredfold, with no remark, if `GenMsgCycleTime` was an enumeration of numbers.

**Cause.** Any whole number was taken for an index, in quotes or not.

**Fix.** A value in quotes, or a default that is one of the labels, is that label. Where it could be either, a remark says which was taken. With labels that are words, a quoted number is still an index.

**Cost.** None.

**Test.** `test_dbc_forms.py`: `test_a_number_in_quotes_is_a_label_and_no_index`.

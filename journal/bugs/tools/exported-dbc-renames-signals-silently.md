# exported-dbc-renames-signals-silently: the exported DBC gave one signal's name to another

**Found by** a tester, a model that did not write the code, in 0.4.0.

**How it showed.** `bus-voltage` took the name of `bus_voltage`, Chinese names vanished, a signal `VERSION` made the file unreadable, and labels changed, all without a remark.

**Cause.** Names were mended in file order, with no list of keywords.

**Fix.** Valid names are reserved first, then mended ones, then the cuts to 32 characters. Keywords count as taken. Each change gets a remark, mere punctuation one for all, and a renamed signal keeps its name in a comment.

canmatrix compares a signed multiplexer's value with the bit pattern, so it leaves out signals under negative values. DBC cannot write those values, and declaring the multiplexer unsigned would falsify it. The export now names each such signal.

**Cost.** A name outside Windows-1252 makes the file UTF-8, with a remark.

**Test.** `test_dbc_forms.py`: `test_no_signal_takes_anothers_name_and_every_change_is_told` and `test_a_signal_that_canmatrix_cannot_select_is_named`.

# import-joins-names-at-no-break-spaces

**Found by** a test of 0.5.0 from outside (a model that did not write the code).

**How it showed.** A `BU_` line with no-break spaces became one node.

**Cause.** Every byte beyond ASCII counted as a letter.

**Fix.** Outside quotes, every Unicode space parts words, in UTF-8 or Windows-1252. Invisible characters and typographic quotes and dashes are refused by name, since dropping one could join two names.

**Test.** `tests/system/tools/test_pasted_dbc.py`.
